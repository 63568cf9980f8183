package dev.shardlog.objectlog.catalog;

import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.objectlog.service.ServiceContext;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The incarnations whose objects this service knows. */
public final class BucketScans {
    private static final Duration KEPT_FOR = Duration.ofSeconds(30);

    private final ServiceContext context;
    private final BucketQueue store;
    private final Fences fences;
    private final NavigableMap<Long, BucketScan> byIncarnation = new TreeMap<>();

    public BucketScans(ServiceContext context, Fences fences) {
        this.context = context;
        this.store = context.queue(128);
        this.fences = fences;
    }

    public BucketScan of(long incarnation) {
        BucketScan survey =
                byIncarnation.computeIfAbsent(incarnation, key -> new BucketScan(context, store, fences, key));
        survey.touch();
        return survey;
    }

    /** Whether writes are waiting for some scan. Whatever can be put off then leaves it the loop and the store. */
    public boolean servesTakeover() {
        return byIncarnation.values().stream().anyMatch(BucketScan::servesTakeover);
    }

    public List<BucketScan> all() {
        return List.copyOf(byIncarnation.values());
    }

    public List<ObjectIndex> catalogs() {
        return byIncarnation.values().stream().map(BucketScan::catalog).toList();
    }

    /** Forgets the incarnations that nobody asks about, unless their objects are this service's to clean up. */
    public void forgetIdle() {
        byIncarnation.values().removeIf(survey -> {
            long incarnation = survey.catalog().incarnation();
            return incarnation != context.presence().incarnation()
                    && survey.isIdleFor(KEPT_FOR)
                    && (survey.catalog().isEmpty() || !context.looksAfter(incarnation));
        });
    }
}
