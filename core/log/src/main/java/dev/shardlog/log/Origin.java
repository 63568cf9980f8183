package dev.shardlog.log;

import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a segment says of its own place in the log, so that a chain can be rebuilt without the metadata. It is the extension of the
 * segment's opening batches, from release 0.5.0 on.
 *
 * <pre>
 * | 1 | epoch:4 | number:4 | follows:4 | blocks:4 | durable:8 | epoch start:8 | prior epoch:4 | prior end:8 | places:1 | place...
 * place: | backend | servers:1 | server...          each name is a length of 2 bytes, and its characters
 * </pre>
 *
 * <p>From level 6 on, a {@link RollNote} may follow the places.
 *
 * @param id the segment's own, since a drain's copy is stored under another
 * @param follows the number of the segment before it, which matters only for a roll
 * @param blocks how many the opening checkpoint has
 * @param durable the positions below this one were durable when the segment was opened. A roll starts beyond it
 * @param places its own, and that of the segment before it, without incarnations
 * @param roll in an announced segment, the roll that its takeover has finished, whose segment the chain lacks
 */
record Origin(
        SegmentId id,
        int follows,
        int blocks,
        long durable,
        Epoch epoch,
        List<Destination> places,
        @Nullable RollNote roll) {
    /** The level from which a takeover looks for {@link #roll}. */
    static final int ROLL_LEVEL = 6;

    private static final byte TAG = 1;

    Origin(SegmentId id, int follows, int blocks, long durable, Epoch epoch, List<Destination> places) {
        this(id, follows, blocks, durable, epoch, places, null);
    }

    /**
     * How an owner's epoch began.
     *
     * @param start its first position. It lies beyond {@code priorEnd} only after a gap
     * @param prior the epoch of the last write before it; 0 if cleanup had left none
     * @param priorEnd the position after that write
     */
    record Epoch(long start, int prior, long priorEnd) {
        /** Stands for the prior epoch of a segment that has no origin. */
        static final int UNKNOWN = Integer.MAX_VALUE;

        /** That of an owner who goes on at {@code start}, after these ended segments. */
        static Epoch after(List<Segment> ended, long start) {
            return ended.reversed().stream()
                    .filter(segment -> segment.reach() > segment.start())
                    .findFirst()
                    .map(last -> new Epoch(start, last.id().epoch(), last.reach()))
                    .orElseGet(() -> new Epoch(
                            start, 0, ended.isEmpty() ? 0 : ended.getFirst().start()));
        }
    }

    static Origin of(Segment segment, @Nullable Segment before, long durable, Epoch epoch) {
        List<Destination> places = Stream.concat(Stream.of(segment), Stream.ofNullable(before))
                .map(Destination::of)
                .distinct()
                .toList();
        return new Origin(
                segment.id(),
                before == null ? 0 : before.id().number(),
                segment.openingLength(),
                durable,
                epoch,
                places);
    }

    byte[] encode() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            out.writeByte(TAG);
            out.writeInt(id.epoch());
            out.writeInt(id.number());
            out.writeInt(follows);
            out.writeInt(blocks);
            out.writeLong(durable);
            out.writeLong(epoch.start());
            out.writeInt(epoch.prior());
            out.writeLong(epoch.priorEnd());
            out.writeByte(places.size());
            for (Destination place : places) {
                out.writeUTF(place.backend());
                out.writeByte(place.placement().holders().size());
                for (Placement.Holder holder : place.placement().holders()) {
                    out.writeUTF(holder.name());
                }
            }
            if (roll != null) {
                out.write(roll.encode(false));
            }
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return bytes.toByteArray();
    }

    /** Null if the extension is no origin. */
    static @Nullable Origin decode(int shard, byte[] extension) {
        try (DataInputStream in = new DataInputStream(new ByteArrayInputStream(extension))) {
            if (in.read() != TAG) {
                return null;
            }
            SegmentId id = new SegmentId(shard, in.readInt(), in.readInt());
            int follows = in.readInt();
            int blocks = in.readInt();
            long durable = in.readLong();
            Epoch epoch = new Epoch(in.readLong(), in.readInt(), in.readLong());
            List<Destination> places = new ArrayList<>();
            for (int left = in.readByte(); left > 0; left--) {
                String backend = in.readUTF();
                List<Placement.Holder> holders = new ArrayList<>();
                for (int servers = in.readByte(); servers > 0; servers--) {
                    holders.add(new Placement.Holder(in.readUTF(), 0));
                }
                places.add(new Destination(backend, new Placement(holders)));
            }
            return new Origin(id, follows, blocks, durable, epoch, places, RollNote.decode(in.readAllBytes()));
        } catch (IOException cutShort) {
            throw new UncheckedIOException(cutShort);
        }
    }

    /** Whether it was opened where the segment before it lay, as a roll is. A survey may place the two differently. */
    boolean keepsPlace() {
        return places.size() == 1;
    }

    Origin durableUntil(long position) {
        return new Origin(id, follows, blocks, position, epoch, places, roll);
    }

    Origin afterRoll(@Nullable RollNote finished) {
        return new Origin(id, follows, blocks, durable, epoch, places, finished);
    }
}
