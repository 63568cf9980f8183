/**
 * Who builds a partition's segments, and how they reach its other copies.
 *
 * <p>Every copy applies the log. Inverting new text and merging cost ten times as much, so in each zone one copy, the
 * leader, does that for all. None of this carries safety: a copy shows a document of a segment only if its own table says
 * that the text is the right one, and it inverts for itself whatever is late.
 *
 * <p>Start at {@link dev.shardlog.indexer.segments.Indexing}, which decides what one copy does. {@code Leaders} ranks the
 * copies, and {@code Peers} hears how they are. {@code Offers} serves segments, and {@code SegmentIntake} takes the leader's. A new copy
 * starts by {@link dev.shardlog.indexer.segments.Borrowing} a checkpoint from a peer's {@code PeerCheckpoints}. Both use a {@code Transfer}.
 */
@NullMarked
package dev.shardlog.indexer.segments;

import org.jspecify.annotations.NullMarked;
