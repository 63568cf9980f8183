package dev.shardlog.metadata;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.shardlog.cluster.feed.Patch;
import dev.shardlog.metadata.Image.Entry;
import dev.shardlog.runtime.WireName;
import java.util.List;

/** One step from an {@link Image} to the next. Changes are stored, so their names and fields are a file format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
sealed interface Change {
    @WireName("Term")
    record Term(int term) implements Change {}

    @WireName("Append")
    record Append(List<Entry> entries) implements Change {}

    /** Drops the entries from this index on. */
    @WireName("Truncate")
    record Truncate(long from) implements Change {}

    /** Applies the entries up to this index to the snapshot, so that a snapshot costs the disk a few bytes. */
    @WireName("Fold")
    record Fold(long through) implements Change {}

    /** One of the {@link StatePieces} of the next {@link Install}. */
    @WireName("Part")
    record Part(Patch piece) implements Change {}

    /** Replaces the snapshot with the parts so far, and drops every entry. */
    @WireName("Install")
    record Install(long index, int term, Sessions sessions) implements Change {}

    @WireName("Sit")
    record Sit(Image.Seat seat) implements Change {}
}
