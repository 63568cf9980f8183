package dev.shardlog.objectlog;

import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The incarnations whose objects this service knows. */
final class Surveys {
    private static final Duration KEPT_FOR = Duration.ofSeconds(30);

    private final ServiceContext context;
    private final Store store;
    private final Fences fences;
    private final NavigableMap<Long, Survey> byIncarnation = new TreeMap<>();

    Surveys(ServiceContext context, Fences fences) {
        this.context = context;
        this.store = context.lane(48);
        this.fences = fences;
    }

    Survey of(long incarnation) {
        Survey survey =
                byIncarnation.computeIfAbsent(incarnation, key -> new Survey(context.loop(), store, fences, key));
        survey.touch();
        return survey;
    }

    List<Catalog> catalogs() {
        return byIncarnation.values().stream().map(Survey::catalog).toList();
    }

    /** Forgets the incarnations that nobody asks about, unless their objects are this service's to clean up. */
    void forgetIdle() {
        byIncarnation.values().removeIf(survey -> {
            long incarnation = survey.catalog().incarnation();
            return incarnation != context.presence().incarnation()
                    && survey.isIdleFor(KEPT_FOR)
                    && (survey.catalog().isEmpty() || !context.looksAfter(incarnation));
        });
    }
}
