package dev.shardlog.writer.pacing;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** The copies of one partition that say they are being opened. Each is waited for only so long, until it has caught up once more. */
final class Openings {
    private static final long SILENT_NS = Duration.ofSeconds(2).toNanos();

    /** Enough to fetch some gigabytes. One that needs longer may never open. */
    private static final long LONGEST_NS = Duration.ofSeconds(30).toNanos();

    private record Opening(long sinceNs, long heardNs, boolean over) {}

    private final Map<String, Opening> byIndexer = new TreeMap<>();

    void hearOpening(String indexer, long nowNs) {
        byIndexer.merge(
                indexer, new Opening(nowNs, nowNs, false), (old, now) -> new Opening(old.sinceNs(), nowNs, false));
    }

    void hearOpen(String indexer, boolean recovering) {
        byIndexer.computeIfPresent(
                indexer, (name, old) -> recovering ? new Opening(old.sinceNs(), old.heardNs(), true) : null);
    }

    void retainAll(Collection<String> indexers) {
        byIndexer.keySet().retainAll(indexers);
    }

    boolean isAnyAwaited(long nowNs) {
        return byIndexer.values().stream()
                .anyMatch(opening -> !opening.over()
                        && nowNs - opening.heardNs() < SILENT_NS
                        && nowNs - opening.sinceNs() < LONGEST_NS);
    }
}
