package dev.shardlog.log;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A {@link Chain} as it is stored and sent. Chains are nearly all of the metadata, which every node fetches when it
 * starts, so each place is named once and a segment is one row:
 *
 * <pre>
 * 0       4        8      12      16      24       32         40      48
 * | epoch | number | copy | place | start | length | ended at | bytes | flags 1 |
 * </pre>
 *
 * The copy is -1 if there is none, and the length is -1 while the segment is open. The lowest bit of the flags says
 * whether it is checkpointed, and the others count its extra blocks.
 */
record PackedChain(int shard, int epoch, int copies, List<Destination> places, byte[] rows) {
    private static final int ROW_BYTES = 49;
    private static final int NONE = -1;
    private static final Segment.End OPEN = new Segment.End(NONE, 0, 0);

    static PackedChain of(Chain chain) {
        Map<Destination, Integer> places = new LinkedHashMap<>();
        ByteBuffer out = ByteBuffer.allocate(chain.segments().size() * ROW_BYTES);
        int shard = 0;
        int place = NONE;
        Segment before = null;
        for (Segment segment : chain.segments()) {
            if (before == null || !segment.liesWith(before)) {
                place = places.computeIfAbsent(Destination.of(segment), unseen -> places.size());
            }
            Segment.End end = segment.end() == null ? OPEN : segment.end();
            out.putInt(segment.id().epoch()).putInt(segment.id().number());
            out.putInt(segment.copy() == null ? NONE : segment.copy().number()).putInt(place);
            out.putLong(segment.start())
                    .putLong(end.length())
                    .putLong(end.atMicros())
                    .putLong(end.bytes());
            out.put((byte) ((segment.extraBlocks() << 1) | (segment.checkpointed() ? 1 : 0)));
            shard = segment.id().shard();
            before = segment;
        }
        return new PackedChain(shard, chain.epoch(), chain.copies(), List.copyOf(places.keySet()), out.array());
    }

    Chain unpack() {
        if (rows.length % ROW_BYTES != 0) {
            throw Failure.invalid("a chain ends in the middle of a segment");
        }
        List<Segment> segments = new ArrayList<>(rows.length / ROW_BYTES);
        for (ByteBuffer in = ByteBuffer.wrap(rows); in.hasRemaining(); ) {
            SegmentId id = new SegmentId(shard, in.getInt(), in.getInt());
            int copy = in.getInt();
            Destination at = places.get(in.getInt());
            long start = in.getLong();
            Segment.End end = new Segment.End(in.getLong(), in.getLong(), in.getLong());
            int flags = Byte.toUnsignedInt(in.get());
            segments.add(new Segment(
                    id,
                    copy == NONE ? null : Chain.copyId(shard, copy),
                    at.backend(),
                    at.placement(),
                    start,
                    flags >> 1,
                    (flags & 1) != 0,
                    end.length() == NONE ? null : end));
        }
        return new Chain(epoch, copies, List.copyOf(segments));
    }
}
