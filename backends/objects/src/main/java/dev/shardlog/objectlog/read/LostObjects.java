package dev.shardlog.objectlog.read;

import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What readers and sealers have asked for in vain, for health to show. The service asks again by itself: a request that
 * fails twice is a loss, until it succeeds or its segment is dead. What an earlier bucket has lost says nothing
 * against this one, and is left out.
 */
public final class LostObjects {
    private static final Logger LOG = LoggerFactory.getLogger(LostObjects.class);
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final int MAX_SEGMENTS = 1024;

    private final Loop loop;
    private final Registry registry;

    /** The next to be asked again comes first. */
    private final LinkedHashMap<SegmentId, Supplier<CompletableFuture<?>>> failed = new LinkedHashMap<>();

    private final LinkedHashMap<SegmentId, String> lost = new LinkedHashMap<>();

    public LostObjects(ServiceContext context) {
        this.loop = context.loop();
        this.registry = context.registry();
        loop.schedule(PAUSE, this::askAgain);
    }

    public void note(SegmentId segment, Supplier<CompletableFuture<?>> request) {
        if (failed.size() < MAX_SEGMENTS && !registry.isLossAccepted(segment)) {
            failed.putIfAbsent(segment, request);
        }
    }

    public List<String> problems() {
        return summary().map(loss -> Condition.BUCKET_PROBLEM + loss).stream().toList();
    }

    public Optional<String> summary() {
        return lost.isEmpty()
                ? Optional.empty()
                : Optional.of(lost.firstEntry().getValue()
                        + (lost.size() == 1 ? "" : "; " + lost.size() + " segments are affected"));
    }

    private void askAgain() {
        failed.keySet()
                .removeIf(segment -> registry.fate(segment) instanceof Fate.Dead || registry.isLossAccepted(segment));
        lost.keySet().retainAll(failed.keySet());
        Map.Entry<SegmentId, Supplier<CompletableFuture<?>>> next = failed.firstEntry();
        if (next == null) {
            loop.schedule(PAUSE, this::askAgain);
            return;
        }
        loop.when(
                next.getValue().get(),
                answer -> {
                    failed.remove(next.getKey());
                    loop.execute(this::askAgain);
                },
                failure -> {
                    if (lost.put(next.getKey(), failure.getMessage()) == null) {
                        LOG.warn("{}", failure.getMessage());
                    }
                    failed.putLast(next.getKey(), next.getValue());
                    loop.schedule(PAUSE, this::askAgain);
                });
    }
}
