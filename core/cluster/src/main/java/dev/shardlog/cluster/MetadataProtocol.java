package dev.shardlog.cluster;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What nodes ask of the metadata members. A member that cannot serve a request fails it as {@code RETRYABLE}. */
public final class MetadataProtocol {
    /** The longest that a member holds a {@link FollowCommands} when nothing happens. */
    public static final Duration POLL_HOLD = Duration.ofMillis(300);

    /** The largest encoded command. */
    public static final int MAX_COMMAND_BYTES = 4 << 20;

    /** A caller that has a relay gives this as its version, so that the leader's answer carries no commands. */
    public static final long VERSION_ONLY = Long.MAX_VALUE;

    private MetadataProtocol() {}

    /**
     * The newest commands, the last of which made {@code version}. If they do not reach back to the caller's version,
     * the caller needs {@link FetchState}.
     */
    public record Delta(long version, List<Command> commands) {}

    /** Why the state machine refused a command. */
    public record Refusal(Failure.Kind kind, String message) {}

    /** A refusal comes with a delta too, so that the caller can see what it lost to. */
    public record Outcome(Delta delta, @Nullable Refusal refusal) {}

    /** To the leader. Here and below, {@code since} is the version that the caller has. */
    @WireName("metadata.commit-command")
    public record CommitCommand(Command command, long since) implements Request<Outcome> {}

    /** To the leader, which answers once a majority has confirmed that it still leads. */
    @WireName("metadata.sync-state")
    public record SyncState(long since) implements Request<Delta> {}

    /** A long poll, to any member that knows of a leader. */
    @WireName("metadata.follow-commands")
    public record FollowCommands(long since) implements Request<Delta> {}

    /** A long poll, to the node that is the caller's relay. */
    @WireName("metadata.relay-commands")
    public record RelayCommands(long since) implements Request<Delta> {}

    /** To any member that has reached version {@code atLeast}. */
    @WireName("metadata.fetch-state")
    public record FetchState(long atLeast) implements Request<ClusterState> {}

    /** To the leader. Its answer backs up the feed, whose member may be paused. */
    @WireName("metadata.node-heartbeat")
    public record NodeHeartbeat(String name, long incarnation, Condition condition, long since)
            implements Request<Delta> {}

    /** From the leader, to a node that has gone quiet. None serves it: saying so is all the answer that is needed. */
    @WireName("metadata.knock")
    public record Knock() implements Request<Done> {}

    /** To the leader. */
    @WireName("metadata.list-conditions")
    public record ListConditions() implements Request<Map<String, Condition>> {}

    /** To any member, with or without a leader. The answer is empty if the member waits for nothing. */
    @WireName("metadata.ask-waiting-for")
    public record AskWaitingFor() implements Request<String> {}

    /** Tells a member that waits at its gate to go on without what {@code member} held. */
    @WireName("metadata.declare-member-lost")
    public record DeclareMemberLost(Address member) implements Request<Done> {}
}
