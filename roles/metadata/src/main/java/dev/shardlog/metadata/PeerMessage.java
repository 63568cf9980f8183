package dev.shardlog.metadata;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.metadata.Image.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's messages as records. {@code round} numbers a round of linearizable reads, and {@code flow} lets the leader
 * match a reply to its request.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface PeerMessage {
    /** Travels as the answer to the request that caused it. */
    sealed interface Reply extends PeerMessage {}

    record AskPreVote(int term, Image.Tip tip) implements PeerMessage {}

    record PreVote(int term, boolean granted) implements Reply {}

    record AskVote(int term, Image.Tip tip, boolean sticky) implements PeerMessage {}

    record Vote(int term, boolean granted) implements Reply {}

    record AppendEntries(int term, Image.Tip previous, List<Entry> entries, long committed, long round, long flow)
            implements PeerMessage {}

    record Appended(int term, long lastIndex, long round, long flow) implements Reply {}

    record NotAppended(int term, long expectedIndex, long round, long flow) implements Reply {}

    /** Comes first without its state, which the follower then asks for. */
    record OfferSnapshot(int term, Image.Tip tip, @Nullable ClusterState state, long round, long flow)
            implements PeerMessage {}

    record WantSnapshot(int term, long index, long round, long flow) implements Reply {}
}
