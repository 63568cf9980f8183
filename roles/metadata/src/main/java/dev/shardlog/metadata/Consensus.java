package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.MetadataProtocol;
import dev.shardlog.metadata.RaftCodec.Nothing;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.exception.CannotReplicateException;
import io.microraft.exception.IndeterminateStateException;
import io.microraft.exception.NotLeaderException;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** A member's part in Raft: MicroRaft, assembled on this node's loop, network and store, and applying to a feed. */
final class Consensus {
    private static final int MAX_UNCOMMITTED = 4096;

    /** With the largest commands, one append stays below the largest message. */
    private static final int MAX_APPEND_ENTRIES = Network.MAX_MESSAGE_BYTES / MetadataProtocol.MAX_COMMAND_BYTES - 2;

    private final Address self;
    private final RaftNode node;

    Consensus(
            Loop loop,
            Network network,
            Address self,
            List<Address> members,
            MemberStore store,
            Feed feed,
            AwakeClock clock,
            MetadataTuning tuning) {
        RaftCodec codec = new RaftCodec(members);
        RaftScheduler scheduler = new RaftScheduler(loop, store::lastFlushNs);
        RaftTransport transport = new RaftTransport(loop, network, self, members, codec);
        RaftNode built = RaftNode.newBuilder()
                .setGroupId(RaftCodec.GROUP)
                .setRestoredState(codec.restore(self, store.image()))
                .setConfig(config(tuning))
                .setExecutor(scheduler)
                .setClock(RaftScheduler.clock(clock))
                .setRandom(new Random(loop.random().nextLong()))
                .setTransport(transport)
                .setStore(new RaftStorage(loop, store))
                .setStateMachine(new Machine(loop, feed))
                .setRaftNodeReportListener(report -> {
                    if (report.getStatus() == RaftNodeStatus.TERMINATED) {
                        loop.fail(new IllegalStateException("Raft has stopped: " + report));
                    }
                })
                .build();
        this.self = self;
        this.node = built;
        loop.when(
                built.start(),
                started -> transport.deliverTo(message -> scheduler.handleNow(built, message)),
                loop::fail);
    }

    /** In real time: heartbeats and resends every 100 ms, and an election after 600 ms without a leader. */
    private static RaftConfig config(MetadataTuning tuning) {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(6)
                .setLeaderElectionTimeoutMillis(3000)
                .setRaftNodeReportPublishPeriodSecs(3600)
                .setCommitCountToTakeSnapshot(tuning.snapshotEvery())
                .setMaxPendingLogEntryCount(MAX_UNCOMMITTED)
                .setAppendEntriesRequestBatchSize(MAX_APPEND_ENTRIES)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
    }

    int term() {
        return node.getTerm().getTerm();
    }

    boolean knowsLeader() {
        return node.getTerm().getLeaderEndpoint() != null;
    }

    /** Whether this member believes that it leads. It may have been deposed. */
    boolean leads() {
        return new RaftCodec.Peer(self).equals(node.getTerm().getLeaderEndpoint());
    }

    CompletableFuture<Applied> commit(Command command) {
        return result(node.replicate(command));
    }

    /** Commits an entry that changes nothing. It completes while this member is still the leader. */
    CompletableFuture<Applied> barrier() {
        return result(node.replicate(Nothing.NOTHING));
    }

    /** Completes once the feed holds every command committed before this call. */
    CompletableFuture<Applied> read() {
        return result(node.query(Nothing.NOTHING, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()));
    }

    private CompletableFuture<Applied> result(CompletableFuture<Ordered<Applied>> ordered) {
        return ordered.handle((value, error) -> switch (error) {
            case null -> value.getResult();
            case NotLeaderException notLeader -> throw Failure.retryable(self + " is not the leader");
            case CannotReplicateException busy -> throw Failure.retryable(self + " has too much uncommitted");
            case IndeterminateStateException deposed -> throw Failure.unknown(self + " was deposed meanwhile");
            default -> throw new CompletionException(error);
        });
    }

    /** A snapshot is a reference to the immutable state, so taking one costs nothing. */
    private record Machine(Loop loop, Feed feed) implements StateMachine {
        @Override
        public Object runOperation(long index, Object operation) {
            try {
                return operation instanceof Command command ? feed.apply(command) : new Applied(feed.state(), null);
            } catch (RuntimeException | Error fatal) {
                loop.fail(fatal); // The library would skip the command on this member alone.
                throw fatal;
            }
        }

        @Override
        public void takeSnapshot(long index, Consumer<Object> chunks) {
            chunks.accept(feed.state());
        }

        @Override
        public void installSnapshot(long index, List<Object> chunks) {
            feed.install((ClusterState) chunks.getFirst());
        }

        @Override
        public Object getNewTermOperation() {
            return Nothing.NOTHING;
        }
    }
}
