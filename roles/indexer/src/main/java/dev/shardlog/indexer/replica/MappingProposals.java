package dev.shardlog.indexer.replica;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.runtime.Loop;
import java.time.Duration;

/** Proposes the fields that a replica's writes wait for. Whether its proposal or a rival's wins, the next round finds them decided. */
final class MappingProposals {
    private static final Duration RETRY = Duration.ofMillis(20);

    private final Loop loop;
    private final Metadata metadata;
    private final Runnable onEnd;
    private boolean underWay;

    MappingProposals(Loop loop, Metadata metadata, Runnable onEnd) {
        this.loop = loop;
        this.metadata = metadata;
        this.onEnd = onEnd;
    }

    boolean isUnderWay() {
        return underWay;
    }

    void commit(Command.Put proposal) {
        underWay = true;
        loop.when(metadata.commit(proposal), done -> end(), failure -> loop.schedule(RETRY, this::end));
    }

    private void end() {
        underWay = false;
        onEnd.run();
    }
}
