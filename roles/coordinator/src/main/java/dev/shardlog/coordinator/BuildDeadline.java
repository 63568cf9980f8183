package dev.shardlog.coordinator;

import dev.shardlog.cluster.Layout;
import java.time.Duration;
import java.util.Optional;

/**
 * Gives up a split or a join that does not end. Meanwhile the indexers do double work and cleanup waits, which in the end would
 * fill the log's disks. It is tried again after a pause, with twice the time. A new coordinator counts on, but towards the first patience.
 */
final class BuildDeadline {
    /** Enough to wait out an indexer that is down. */
    private static final Duration FIRST_PATIENCE = Fleet.GIVE_UP_AFTER.multipliedBy(2);

    private static final Duration PAUSE = Duration.ofMinutes(10);

    /** @param version that of the layout from which it was taken back */
    private record GivenUp(int partitions, Duration after, long atNs, long version) {}

    private Optional<GivenUp> last = Optional.empty();
    private Duration patience = FIRST_PATIENCE;
    private int watchedId = -1;

    /** Whether what this layout builds is to be given up now. */
    boolean hasPassed(Layout layout, Stopwatches waits, long nowNs) {
        if (layout.next().isEmpty()) {
            last = last.filter(given -> layout.stale());
            return false;
        }
        if (watchedId != layout.next().getFirst().id()) {
            watchedId = layout.next().getFirst().id();

            patience = last.map(given -> given.after().multipliedBy(2)).orElse(FIRST_PATIENCE);
        }
        if (!waits.hasRun("build/" + watchedId, patience)) {
            return false;
        }
        last = Optional.of(new GivenUp(layout.next().size(), patience, nowNs, layout.version()));
        return true;
    }

    /** Why none may begin now. Any further change of the layout, such as an operator's order, ends the pause. */
    Optional<String> pause(Layout layout, long nowNs) {
        return last.filter(given -> layout.version() == given.version() + 1 && nowNs - given.atNs() < PAUSE.toNanos())
                .map(given -> "going to %d partitions was given up after %d minutes, and will be tried again"
                        .formatted(given.partitions(), given.after().toMinutes()));
    }
}
