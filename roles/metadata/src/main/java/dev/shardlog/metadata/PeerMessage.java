package dev.shardlog.metadata;

import dev.shardlog.cluster.feed.Transfers.Piece;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's messages as records. {@code round} numbers a round of linearizable reads, and {@code flow} lets the leader
 * match a reply to its request.
 */
sealed interface PeerMessage {
    /** Travels as the answer to the request that caused it. */
    sealed interface Reply extends PeerMessage {}

    @WireName("AskPreVote")
    record AskPreVote(int term, Image.Tip tip) implements PeerMessage {}

    @WireName("PreVote")
    record PreVote(int term, boolean granted) implements Reply {}

    @WireName("AskVote")
    record AskVote(int term, Image.Tip tip, boolean sticky) implements PeerMessage {}

    @WireName("Vote")
    record Vote(int term, boolean granted) implements Reply {}

    /** From a leader that hands over, to the follower that should stand at once. */
    @WireName("Stand")
    record Stand(int term, Image.Tip tip) implements PeerMessage {}

    /** Each entry is encoded by name, so that a later release may add to it. */
    @WireName("AppendEntries")
    record AppendEntries(int term, Image.Tip previous, List<byte[]> entries, long committed, long round, long flow)
            implements PeerMessage {}

    @WireName("Appended")
    record Appended(int term, long lastIndex, long round, long flow) implements Reply {}

    /** The last two describe the follower's log, for {@link Backtracking}. */
    @WireName("NotAppended")
    record NotAppended(int term, long expectedIndex, long round, long flow, long lastIndex, long committed)
            implements Reply {}

    /** Comes first without a piece, and with one once the follower has asked. The follower fetches the rest. */
    @WireName("OfferSnapshot")
    record OfferSnapshot(int term, Image.Tip tip, @Nullable Piece first, long round, long flow)
            implements PeerMessage {}

    @WireName("WantSnapshot")
    record WantSnapshot(int term, long index, long round, long flow) implements Reply {}
}
