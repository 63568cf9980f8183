package dev.shardlog.gateway.operate;

import dev.shardlog.documents.values.Json;
import dev.shardlog.gateway.http.Permission;
import dev.shardlog.query.EndedSearch;
import dev.shardlog.runtime.Principal;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Times one node's requests by token, and its searches by index too. It does nothing until the node is first scraped. It lives on a loop. */
public final class UsageMetrics {
    /** Past so many, new indexes and tokens are counted together. */
    static final int MOST_SERIES = 2000;

    private static final String OTHERS = "_other";

    /** @param subject an index, or the right that a request needs */
    private record Series(boolean ofSearches, String subject, String token, boolean failed) {}

    private final MeterRegistry registry;
    private final Map<Series, Timer> timers = new HashMap<>();
    private boolean wanted;

    UsageMetrics(MeterRegistry registry) {
        this.registry = registry;
    }

    void begin() {
        wanted = true;
    }

    public void note(Principal caller, Permission needed, int status, long tookNs) {
        if (wanted) {
            add(new Series(false, Json.label(needed), caller.name(), status >= 400), tookNs);
        }
    }

    public void note(EndedSearch search) {
        if (wanted) {
            search.indexes()
                    .forEach(index ->
                            add(new Series(true, index.name(), search.token(), search.failed()), search.tookNs()));
        }
    }

    private void add(Series own, long tookNs) {
        Series series = timers.size() < MOST_SERIES || timers.containsKey(own)
                ? own
                : new Series(own.ofSearches, own.ofSearches ? OTHERS : own.subject, OTHERS, own.failed);
        timers.computeIfAbsent(series, this::timer).record(tookNs, TimeUnit.NANOSECONDS);
    }

    private Timer timer(Series series) {
        return Timer.builder(series.ofSearches ? "shardlog.index.search" : "shardlog.token.request")
                .description(
                        series.ofSearches
                                ? "Time of the searches of an index, on this node"
                                : "Time of a token's requests, on this node")
                .tags(
                        series.ofSearches ? "index" : "right",
                        series.subject,
                        "token",
                        series.token,
                        "outcome",
                        series.failed ? "error" : "ok")
                .register(registry);
    }
}
