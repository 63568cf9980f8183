package dev.shardlog.writer.cuts;

import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.log.Link;
import dev.shardlog.log.ShardLog;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.writer.shard.OwnedShard;
import dev.shardlog.writer.shard.OwnedShards;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Commits the links and checkpoints of all of a writer's shards together, and repeats until the chains show them. */
public final class Linker {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

    private final Loop loop;
    private final Metadata metadata;
    private final OwnedShards shards;
    private final Trigger commit;
    /** What is in a commit that has not ended. */
    private final Set<SegmentId> linking = new HashSet<>();

    /** The links that have been in any commit. */
    private final Set<SegmentId> offered = new HashSet<>();

    private final Set<SegmentId> recording = new HashSet<>();
    /** The newest commit, while the next has to wait for it. */
    private ChainCommand.@Nullable Extend awaited;

    public Linker(Loop loop, Metadata metadata, OwnedShards shards) {
        this.loop = loop;
        this.metadata = metadata;
        this.shards = shards;
        this.commit = new Trigger(loop, Duration.ofMillis(2), this::commit);
    }

    public void request() {
        if (awaited == null) {
            commit.request();
        }
    }

    private void commit() {
        if (awaited != null) {
            return;
        }
        List<Link> links = new ArrayList<>();
        List<SegmentId> checkpointed = new ArrayList<>();
        Set<SegmentId> proposed = new HashSet<>();
        for (OwnedShard shard : shards.all()) {
            ShardLog log = shard.log();
            if (log != null) {
                Link link = log.proposal();
                if (link != null
                        && proposed.add(link.next().id())
                        && linking.add(link.next().id())) {
                    links.add(link);
                }
                Optional.ofNullable(log.newCheckpoint()).filter(recording::add).ifPresent(checkpointed::add);
            }
        }
        if (links.isEmpty() && checkpointed.isEmpty()) {
            return;
        }
        ChainCommand.Extend extend = new ChainCommand.Extend(links, checkpointed);
        awaited = extend;
        // Links gather while a commit is under way, but one that is slow must not hold up those behind it.
        loop.schedule(loop.timings().metadataHedge(), () -> stopAwaiting(extend));
        // The leader drops a command that its sender has given up, so a slow link would be overtaken again and again.
        // One commit therefore stays awaited for as long as a seal, beside the quick repeats.
        Duration usual = loop.timings().metadataCall();
        boolean isFirst = offered.addAll(proposed);
        offered.retainAll(proposed);
        loop.when(
                isFirst
                        ? loop.within(usual, "a link", metadata.commit(extend, Loglet.SEAL_TIMEOUT))
                        : metadata.commit(extend),
                state -> ended(extend),
                unknown -> loop.schedule(RETRY_PAUSE, () -> ended(extend)));
    }

    private void ended(ChainCommand.Extend extend) {
        extend.links().forEach(link -> linking.remove(link.next().id()));
        extend.checkpointed().forEach(recording::remove);
        stopAwaiting(extend);
        request();
    }

    private void stopAwaiting(ChainCommand.Extend extend) {
        if (extend.equals(awaited)) {
            awaited = null;
            request();
        }
    }
}
