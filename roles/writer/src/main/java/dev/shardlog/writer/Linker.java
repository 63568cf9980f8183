package dev.shardlog.writer;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.log.Link;
import dev.shardlog.log.ShardLog;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Commits the links and checkpoints of all of a writer's shards together, and repeats until the chains show them. */
final class Linker {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

    private final Loop loop;
    private final Metadata metadata;
    private final OwnedShards shards;
    private final Trigger commit;
    private boolean committing;

    Linker(Loop loop, Metadata metadata, OwnedShards shards) {
        this.loop = loop;
        this.metadata = metadata;
        this.shards = shards;
        this.commit = new Trigger(loop, Duration.ofMillis(2), this::commit);
    }

    void request() {
        if (!committing) {
            commit.request();
        }
    }

    private void commit() {
        List<Link> links = new ArrayList<>();
        List<SegmentId> checkpointed = new ArrayList<>();
        for (OwnedShard shard : shards.all()) {
            ShardLog log = shard.log();
            if (log != null) {
                Optional.ofNullable(log.proposal()).ifPresent(links::add);
                Optional.ofNullable(log.newCheckpoint()).ifPresent(checkpointed::add);
            }
        }
        if (committing || (links.isEmpty() && checkpointed.isEmpty())) {
            return;
        }
        committing = true;
        loop.when(
                metadata.commit(new Command.Extend(links, checkpointed)),
                state -> resume(),
                unknown -> loop.schedule(RETRY_PAUSE, this::resume));
    }

    private void resume() {
        committing = false;
        commit.request();
    }
}
