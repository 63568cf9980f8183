package dev.shardlog.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.MetadataProtocol;
import dev.shardlog.cluster.MetadataProtocol.AskWaitingFor;
import dev.shardlog.cluster.MetadataProtocol.CommitCommand;
import dev.shardlog.cluster.MetadataProtocol.DeclareMemberLost;
import dev.shardlog.cluster.MetadataProtocol.FetchState;
import dev.shardlog.cluster.MetadataProtocol.FollowCommands;
import dev.shardlog.cluster.MetadataProtocol.ListConditions;
import dev.shardlog.cluster.MetadataProtocol.NodeHeartbeat;
import dev.shardlog.cluster.MetadataProtocol.Outcome;
import dev.shardlog.cluster.MetadataProtocol.SyncState;
import dev.shardlog.metadata.Gate.HandOver;
import dev.shardlog.metadata.Gate.Standing;
import dev.shardlog.metadata.Gate.SurveyMember;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One member of the metadata store. It waits at its {@link Gate}, stores what it learned there, and then runs Raft. */
public final class MetadataMember {
    /** The parts that exist once the gate is passed. */
    private record Running(MemberStore store, Consensus consensus, FailureDetector detector) {}

    private final Loop loop;
    private final Network network;
    private final Disk disk;
    private final Address self;
    private final List<Address> members;
    private final MetadataTuning tuning;
    private final Feed feed;
    private @Nullable Gate gate;
    private @Nullable Running running;

    /**
     * Reads the disk and starts. Call it on the loop.
     *
     * @param members all of them, {@code self} included: one, three or five
     */
    public MetadataMember(
            Loop loop, Network network, Disk disk, Address self, List<Address> members, MetadataTuning tuning) {
        if (!List.of(1, 3, 5).contains(members.size()) || Set.copyOf(members).size() != members.size()) {
            throw Failure.invalid("the metadata store needs 1, 3 or 5 different members, not " + members);
        }
        if (!members.contains(self)) {
            throw Failure.invalid(self + " is not among the metadata members " + members);
        }
        this.loop = loop;
        this.network = network;
        this.disk = disk;
        this.self = self;
        this.members = List.copyOf(members);
        this.tuning = tuning;
        this.feed = new Feed(loop, tuning.feedCommands());
        Gate opened = new Gate(loop, network, self, this.members, read(disk));
        this.gate = opened;
        loop.when(
                opened.passed()
                        .thenCompose(image -> loop.worker("metadata-start").run(() -> {
                            MemberStore.write(disk, image);
                            return image;
                        })),
                this::run,
                loop::fail);
        serveMembers();
        serveNodes();
    }

    /**
     * Creates a cluster, on the disk of one member that is not running; the others copy it. Giving several members the
     * same command comes to the same. It refuses a disk that has been used.
     */
    public static void create(Disk disk, Command.Create create) {
        try {
            if (disk.list().contains(MemberStore.FILE)) {
                throw Failure.conflict("this metadata member's folder holds a cluster already");
            }
            MemberStore.write(disk, Image.created(create));
        } catch (IOException fatal) {
            throw new UncheckedIOException(fatal);
        }
    }

    /** What the node's heartbeats should say. */
    public Condition condition() {
        String reason = gate != null
                ? gate.waitingFor()
                : running().consensus().knowsLeader() ? "" : "a leader, which needs a majority of " + members;
        return new Condition(reason, Map.of());
    }

    /** The state that this member has applied. */
    public ClusterState state() {
        return feed.state();
    }

    /** Whether this member believes that it leads. */
    public boolean leads() {
        return running != null && running.consensus().leads();
    }

    private static StoreFormat.Contents read(Disk disk) {
        try {
            return MemberStore.read(disk);
        } catch (IOException fatal) {
            throw new UncheckedIOException(fatal);
        }
    }

    private void run(Image image) {
        try {
            MemberStore store = new MemberStore(loop, disk, image, tuning.compactBytes());
            AwakeClock clock = new AwakeClock(loop);
            Consensus consensus = new Consensus(loop, network, self, members, store, feed, clock, tuning);
            running = new Running(store, consensus, new FailureDetector(loop, network, clock, consensus, feed));
            gate = null;
        } catch (IOException fatal) {
            throw new UncheckedIOException(fatal);
        }
    }

    private void serveMembers() {
        network.serve(SurveyMember.class, survey -> {
            if (!Set.copyOf(survey.members()).equals(Set.copyOf(members))) {
                throw Failure.invalid("it lists other members: " + members);
            }
            Image image = image();
            return completedFuture(
                    gate != null ? gate.standing() : new Standing(image.term(), image.tip(), false, leads()));
        });
        network.serve(
                HandOver.class,
                request -> request.barrier()
                        ? leader().consensus().barrier().thenApply(committed -> image())
                        : completedFuture(image()));
        network.serve(
                AskWaitingFor.class, request -> completedFuture(condition().waitingFor()));
        network.serve(DeclareMemberLost.class, request -> {
            if (gate == null) {
                throw Failure.conflict(self + " waits for no member");
            }
            gate.declareLost(request.member());
            return Done.now();
        });
    }

    private void serveNodes() {
        network.serve(
                CommitCommand.class,
                request -> leader().consensus()
                        .commit(checked(request.command()))
                        .thenApply(applied -> new Outcome(feed.since(request.since()), applied.refusal())));
        network.serve(
                SyncState.class, request -> leader().consensus().read().thenApply(read -> feed.since(request.since())));
        network.serve(NodeHeartbeat.class, beat -> {
            leader().detector().heard(beat);
            return completedFuture(feed.since(beat.since()));
        });
        network.serve(
                ListConditions.class,
                request -> completedFuture(leader().detector().conditions()));
        network.serve(FollowCommands.class, request -> {
            if (!running().consensus().knowsLeader()) {
                throw waiting();
            }
            return feed.poll(request.since());
        });
        network.serve(FetchState.class, request -> {
            if (feed.state().version() < request.atLeast()) {
                throw Failure.retryable(self + " is behind");
            }
            return completedFuture(feed.state());
        });
    }

    private static Command checked(Command command) {
        int bytes = Wire.encode(command).length;
        if (bytes > MetadataProtocol.MAX_COMMAND_BYTES) {
            throw new Failure(
                    Failure.Kind.TOO_LARGE,
                    "a command of " + bytes + " bytes passes the limit of " + MetadataProtocol.MAX_COMMAND_BYTES);
        }
        return command;
    }

    private Image image() {
        return gate != null ? gate.stored() : running().store().image();
    }

    private Running running() {
        if (running == null) {
            throw waiting();
        }
        return running;
    }

    private Running leader() {
        Running parts = running();
        if (!parts.consensus().leads()) {
            throw parts.consensus().knowsLeader() ? Failure.retryable(self + " is not the leader") : waiting();
        }
        return parts;
    }

    private Failure waiting() {
        return Failure.retryable(self + " waits for " + condition().waitingFor());
    }
}
