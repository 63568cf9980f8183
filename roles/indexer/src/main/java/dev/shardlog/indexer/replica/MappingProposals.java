package dev.shardlog.indexer.replica;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.runtime.Loop;
import java.time.Duration;

/** Proposes the fields that a replica's writes wait for. Whether its proposal or a rival's wins, the next round finds them decided. */
final class MappingProposals {
    private static final Duration RETRY = Duration.ofMillis(20);

    /** Longer than an election, and shorter than a get's wait for a replica. */
    private static final Duration STALLED_AFTER = Duration.ofSeconds(1);

    private final Loop loop;
    private final Metadata metadata;
    private final Runnable onEnd;
    private boolean underWay;
    private long begunAwakeNs;
    private boolean closed;

    MappingProposals(Loop loop, Metadata metadata, Runnable onEnd) {
        this.loop = loop;
        this.metadata = metadata;
        this.onEnd = onEnd;
    }

    boolean isUnderWay() {
        return underWay;
    }

    /** Whether other writes should no longer wait behind those. */
    boolean isStalled() {
        return underWay && loop.hasBeenAwake(begunAwakeNs, STALLED_AFTER);
    }

    /** It stays under way until it is answered, or the state is no longer the one that it was made from. */
    void commit(Command.Put proposal, long version) {
        begunAwakeNs = loop.awakeNs();
        underWay = true;
        loop.when(
                loop.retry(
                        RETRY, () -> !closed && metadata.state().version() == version, () -> metadata.commit(proposal)),
                done -> end(),
                failure -> loop.schedule(RETRY, this::end));
    }

    void close() {
        closed = true;
    }

    private void end() {
        underWay = false;
        onEnd.run();
    }
}
