package dev.shardlog.node.warmup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.backends.StoredTails;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.cluster.feed.MetadataProtocol.Delta;
import dev.shardlog.cluster.feed.Patch;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A metadata store of one member, with no consensus and no disk. */
final class LoneMetadata {
    private static final Duration FEED_PERIOD = Duration.ofMillis(20);

    private final List<Patch> log = new ArrayList<>();
    private final Map<String, Condition> conditions = new TreeMap<>();
    private CheckedState state = CheckedState.UNCREATED;

    LoneMetadata(Loop loop, Network network) {
        network.serve(MetadataProtocol.CommitCommand.class, commit -> {
            commit(commit.command());
            return completedFuture(new MetadataProtocol.Outcome(since(commit.since()), null));
        });
        network.serve(MetadataProtocol.SyncState.class, sync -> completedFuture(since(sync.since())));
        network.serve(
                MetadataProtocol.FollowCommands.class,
                follow -> loop.sleep(FEED_PERIOD).thenApply(woken -> since(follow.since())));
        network.serve(MetadataProtocol.NodeHeartbeat.class, beat -> {
            conditions.put(beat.name(), beat.condition());
            return completedFuture(since(log.size()));
        });
        network.serve(MetadataProtocol.ListConditions.class, list -> completedFuture(conditions));
        network.serve(StoredTails.Vouch.class, vouch -> Done.now());
    }

    void commit(Command command) {
        Patch.Step step = Patch.between(state, state.state().apply(command));
        state = step.after();
        log.add(step.patch());
    }

    private Delta since(long version) {
        return new Delta(log.size(), List.copyOf(log.subList((int) version, log.size())));
    }
}
