package dev.shardlog.cluster.feed;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.Testimony;
import dev.shardlog.cluster.feed.Transfers.Piece;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What nodes ask of the metadata members. A follower passes on what is for the leader, and a member that cannot serve a request
 * fails it as {@code RETRYABLE}.
 */
public final class MetadataProtocol {
    /** The largest encoded patch. */
    public static final int MAX_PATCH_BYTES = 4 << 20;

    /** A caller that has a relay gives this as its version, so that the leader's answer carries no patches. */
    public static final long VERSION_ONLY = Long.MAX_VALUE;

    /** The least time between two linearizable reads of a member, or of a gateway. Those asked for meanwhile share one. After a read that served one caller, the next may begin at its end. */
    public static final Duration READ_GAP = Duration.ofMillis(2);

    private MetadataProtocol() {}

    /**
     * The patches that follow the caller's version, up to about one piece's worth, so they may end before {@code
     * version}. If there are none although the caller is behind, it needs {@link FetchState}.
     *
     * @param leader the member that leads, as far as the sender knows; null in the feed
     * @param era that of {@code version}, in the leader's answer to a commit or a sync
     */
    @Compact
    public record Delta(
            long version, List<Patch> patches, @Nullable Address leader, long era) {
        public Delta(long version, List<Patch> patches) {
            this(version, patches, null, 0);
        }

        public Delta ledBy(Address member, long inEra) {
            return new Delta(version, patches, member, inEra);
        }
    }

    /**
     * Why a command was not applied, or, with the kind {@code UNKNOWN}, why nobody can tell any more.
     *
     * @param overtaken whether the only reason is an order that its sender had not seen
     */
    public record Refusal(Failure.Kind kind, String message, boolean overtaken) {
        public Failure failure() {
            return new Failure(kind, message).as(overtaken ? Failure.OVERTAKEN : "");
        }
    }

    /** A refusal comes with a delta too, so that the caller can see what it lost to. */
    public record Outcome(Delta delta, @Nullable Refusal refusal) {}

    /**
     * What all copies of one command share.
     *
     * @param session drawn at random by each client
     * @param sequence counts the session's commands
     * @param oldestAwaited the client has the outcome of every command below this, or has given it up
     * @param issuedAt the newest version that the client knew before it first sent the command
     */
    public record Stamp(long session, long sequence, long oldestAwaited, long issuedAt) {}

    /** To the leader. Here and below, {@code since} is the version that the caller has. */
    @WireName("metadata.commit-command")
    public record CommitCommand(Command command, Stamp stamp, long since) implements Request<Outcome> {}

    /** To the leader, which answers once a majority has confirmed that it still leads. */
    @Compact
    @WireName("metadata.sync-state")
    public record SyncState(long since) implements Request<Delta> {}

    /**
     * A long poll, to any member that knows of a leader.
     *
     * @param testimony null from a process that is no node
     */
    @WireName("metadata.follow-commands")
    public record FollowCommands(long since, @Nullable Testimony testimony) implements Request<Delta> {}

    /** A long poll, to the node that is the caller's relay. */
    @WireName("metadata.relay-commands")
    public record RelayCommands(long since) implements Request<Delta> {}

    /**
     * To one of the {@link dev.shardlog.cluster.ServingNodes} or a broker, which answers only if it has joined since it started.
     *
     * @param awaited a version that it should wait a moment for
     */
    @WireName("metadata.ask-seen")
    public record AskSeen(String name, long awaited) implements Request<SeenBy> {}

    /** @param incarnation the latest under which the process has joined */
    public record SeenBy(long incarnation, Seen seen) {}

    /** To a broker, which answers only if it has joined since it started. */
    @WireName("metadata.ask-notices")
    public record AskNotices(String name) implements Request<Notices> {}

    /** To a node that keeps the archive, about all that was archived before the call. */
    @WireName("metadata.ask-archived-notices")
    public record AskArchive() implements Request<Notices> {}

    /** No {@link dev.shardlog.cluster.RestartNotice} after this version is known. */
    public record Notices(long upTo) {}

    /** To a writer or an indexer. The answer is the version that its gateway would give a request now. */
    @WireName("metadata.ask-dating")
    public record AskDating() implements Request<Dating> {}

    public record Dating(long version) {}

    /** To any member, or serving node, that has reached version {@code atLeast}. */
    @WireName("metadata.fetch-state")
    public record FetchState(long atLeast) implements Request<Piece> {}

    /**
     * To every member. One that knows of a leader answers with its version, which backs up the feed.
     *
     * @param ageNs by how much it is dated back. A node that gets no answers is of no use, however well it is heard, so its
     *     heartbeats count only as of the member's last answer
     * @param seen its {@link Testimony}
     */
    @Compact
    @WireName("metadata.node-heartbeat")
    public record NodeHeartbeat(String name, long incarnation, Condition condition, long ageNs, Seen seen)
            implements Request<Delta> {}

    /** From the leader, to a node that has gone quiet. Any answer will do, also that it is not served yet. */
    @Compact
    @WireName("metadata.knock")
    public record Knock() implements Request<Knock.Heard> {
        @Compact
        public record Heard() {}
    }

    /** To the leader. */
    @WireName("metadata.list-conditions")
    public record ListConditions() implements Request<Map<String, Condition>> {}

    /** To the leader. See {@link dev.shardlog.cluster.Metadata#lowDisks}. */
    @Since(ListLowDisks.LEVEL)
    @WireName("metadata.list-low-disks")
    public record ListLowDisks() implements Request<Map<String, Condition>> {
        public static final int LEVEL = 6;
    }

    /** To any member, with or without a leader. The answer is empty if the member waits for nothing. */
    @WireName("metadata.ask-waiting-for")
    public record AskWaitingFor() implements Request<String> {}

    /** To any member, with or without a leader. */
    @WireName("metadata.ask-list")
    public record AskList() implements Request<MemberList> {}

    /** The members that one of them runs with. */
    public record MemberList(List<Address> members) {}

    /** From the leader, to a node that is not up, and may know only members that have been replaced. */
    @WireName("metadata.name-members")
    public record NameMembers(List<Address> members) implements Request<Done> {}

    /** To any member, with or without a leader. It answers from its disk, or fails as {@code NOT_FOUND}. */
    @WireName("metadata.locate-member")
    public record LocateMember(String name) implements Request<Address> {}

    /** To the leader. See {@link dev.shardlog.cluster.Metadata#testify}. */
    @WireName("metadata.testify")
    public record Testify(Testimony testimony) implements Request<Done> {}

    /** To any member. The answer is true if it runs on a disk that is neither empty nor damaged. */
    @WireName("metadata.ask-sound")
    public record AskSound() implements Request<Boolean> {}

    /** To any member, which passes {@link AskSound} on to {@code member}. Silence counts as false. */
    @WireName("metadata.probe-member")
    public record ProbeMember(Address member) implements Request<Boolean> {}

    /** Tells a member that waits at its gate to go on without what {@code member} held. */
    @WireName("metadata.declare-member-lost")
    public record DeclareMemberLost(Address member) implements Request<Done> {}

    /** Tells a member that waits at its gate to go on without a node's {@link Testimony}. The answer is whether it does. */
    @WireName("metadata.declare-witness-lost")
    public record DeclareWitnessLost(String node) implements Request<Boolean> {}
}
