package dev.shardlog.coordinator;

import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Drops the segments whose retention has passed and which no consumer needs. */
final class Trimmer {
    private Trimmer() {}

    /** The clock only sets how eager this is. The state machine checks the consumers again when it applies the trim. */
    static Optional<Command> plan(ClusterState state, long nowMicros) {
        long expiredMicros = state.settings().expiredMicros(nowMicros);
        List<SegmentId> keep = new ArrayList<>();
        for (Shard shard : state.shards()) {
            Chain chain = shard.chain();
            chain.segments().stream()
                    .filter(segment -> segment.end() == null || segment.end().atMicros() > expiredMicros)
                    .map(Segment::id)
                    .findFirst()
                    .filter(id -> chain.trim(id, state.needed(shard.number()))
                                    .segments()
                                    .size()
                            < chain.segments().size())
                    .ifPresent(keep::add);
        }
        return keep.isEmpty() ? Optional.empty() : Optional.of(new ChainCommand.Trim(keep));
    }
}
