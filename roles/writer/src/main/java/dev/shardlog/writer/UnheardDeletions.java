package dev.shardlog.writer;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.protocol.EndingNames;
import dev.shardlog.protocol.Entry;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds back the writes that a deletion may overtake which this writer has not heard of from the metadata. A deletion that cannot
 * fence a writer is answered all the same, and its caller may go on to fill the index anew.
 */
final class UnheardDeletions {
    /** Half of the time for which a deletion waits for a writer. */
    private static final Duration LONG_PAUSE = Duration.ofSeconds(5);

    /** Writes must go on without the metadata. By then, what gateways sent during the pause has been read. */
    private static final Duration LONGEST_CATCH_UP = Duration.ofSeconds(1);

    private final Loop loop;
    private final Metadata metadata;

    /** For each name, the version of the aliases that ends it. */
    private final Map<String, Long> announced = new HashMap<>();

    private long known;
    private long pausedNs;
    private int catchingUp;

    UnheardDeletions(Loop loop, Metadata metadata) {
        this.loop = loop;
        this.metadata = metadata;
        this.pausedNs = loop.pausedNs();
    }

    Done hear(EndingNames ending) {
        if (ending.aliases() > known) {
            ending.names().forEach(name -> announced.merge(name, ending.aliases(), Math::max));
        }
        return Done.DONE;
    }

    void follow(long aliases) {
        known = aliases;
        announced.values().removeIf(version -> version <= aliases);
    }

    boolean mayOvertake(Entry entry) {
        long before = pausedNs;
        pausedNs = loop.pausedNs();
        if (pausedNs - before >= LONG_PAUSE.toNanos()) {
            catchingUp++;
            loop.when(
                    loop.within(LONGEST_CATCH_UP, "reading the metadata", metadata.sync()),
                    state -> {
                        hear(AliasHistory.endingNames(state));
                        catchingUp--;
                    },
                    failure -> catchingUp--);
        }
        return catchingUp > 0 || (!announced.isEmpty() && entry.writesTo(announced::containsKey));
    }
}
