package dev.shardlog.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Since;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
record PackedChain(
        int shard,
        int epoch,
        int copies,
        List<Destination> places,
        byte[] rows,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Segment announced,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RebuildMark rebuild,

        @Since(Hole.LEVEL) @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Hole> holes) {
    static final int ROW_BYTES = 49;
    private static final int NONE = -1;
    private static final Segment.End OPEN = new Segment.End(NONE, 0, 0);

    static PackedChain of(Chain chain) {
        Map<Destination, Integer> places = new LinkedHashMap<>();
        ByteBuffer out = ByteBuffer.allocate(chain.segments().size() * ROW_BYTES);
        write(chain.segments(), places, out);
        int shard = chain.segments().isEmpty()
                ? 0
                : chain.segments().getFirst().id().shard();
        return new PackedChain(
                shard,
                chain.epoch(),
                chain.copies(),
                List.copyOf(places.keySet()),
                out.array(),
                chain.announced(),
                chain.rebuild(),
                Hole.allIn(chain.segments()));
    }

    /** Writes a row for each segment, and numbers the places that it has not met before. */
    static void write(List<Segment> segments, Map<Destination, Integer> places, ByteBuffer out) {
        int place = NONE;
        Segment before = null;
        for (Segment segment : segments) {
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
            before = segment;
        }
    }

    Chain unpack() {
        return new Chain(
                epoch,
                copies,
                read(shard, Math.ceilDiv(rows.length, ROW_BYTES), places, holes, ByteBuffer.wrap(rows)),
                announced,
                rebuild);
    }

    static List<Segment> read(int shard, int count, List<Destination> places, List<Hole> holes, ByteBuffer in) {
        if (count > in.remaining() / ROW_BYTES) {
            throw Failure.invalid("a chain ends in the middle of a segment");
        }
        List<Segment> segments = new ArrayList<>(count);
        while (segments.size() < count) {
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
                            end.length() == NONE ? null : end)
                    .withHoles(holes));
        }
        return List.copyOf(segments);
    }
}
