package dev.shardlog.loglet;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a loglet stores: an opaque payload that covers {@code span} offsets of one segment. A block is the same bytes
 * on the wire, on a broker's disk and in an object, so its checksum is end to end. This is a view of those bytes.
 *
 * <pre>
 * 0      4      8         9       13      17       21       29     33
 * | crc  | size | version | shard | epoch | number | offset | span | payload
 * </pre>
 *
 * The CRC-32C covers all that follows it, and {@code size} is that of the whole block. Version 2 marks a <em>bundle</em>,
 * in which a backend stores several blocks. No loglet takes or gives one.
 */
public final class Block {
    public static final int HEADER_BYTES = 33;
    public static final int MAX_BYTES = 32 << 20;

    private static final byte VERSION = 1;
    private static final byte BUNDLE = 2;
    static final int SIZE_AT = 4;
    private static final int VERSION_AT = 8;
    private static final int SHARD_AT = 9;
    private static final int EPOCH_AT = 13;
    private static final int NUMBER_AT = 17;
    private static final int OFFSET_AT = 21;
    static final int SPAN_AT = 29;

    private final byte[] array;
    private final int at;

    /** Copies of what is asked for again after the bytes have left the processor's cache. */
    private final int size;

    private final int span;

    private Block(byte[] array, int at) {
        this.array = array;
        this.at = at;
        this.size = Bytes.getInt(array, at + SIZE_AT);
        this.span = Bytes.getInt(array, at + SPAN_AT);
    }

    /** Makes a block in place, from an array whose payload starts at {@link #HEADER_BYTES}. */
    public static Block frame(SegmentId segment, long offset, int span, byte[] array) {
        return frame(VERSION, segment, offset, span, array);
    }

    public static Block frameBundle(SegmentId segment, long offset, int span, byte[] array) {
        return frame(BUNDLE, segment, offset, span, array);
    }

    private static Block frame(byte version, SegmentId segment, long offset, int span, byte[] array) {
        require(span > 0 && offset >= 0 && array.length <= MAX_BYTES, "a block covers offsets and fits the limit");
        Bytes.putInt(array, SIZE_AT, array.length);
        array[VERSION_AT] = version;
        Bytes.putInt(array, SHARD_AT, segment.shard());
        Bytes.putInt(array, EPOCH_AT, segment.epoch());
        Bytes.putInt(array, NUMBER_AT, segment.number());
        Bytes.putLong(array, OFFSET_AT, offset);
        Bytes.putInt(array, SPAN_AT, span);
        return new Block(Bytes.stamp(array), 0);
    }

    public static Block of(SegmentId segment, long offset, int span, byte[] payload) {
        byte[] array = new byte[HEADER_BYTES + payload.length];
        System.arraycopy(payload, 0, array, HEADER_BYTES, payload.length);
        return frame(segment, offset, span, array);
    }

    /** Returns the block at {@code at}, or null unless a whole, undamaged one lies there, below {@code limit}. */
    public static @Nullable Block parse(byte[] array, int at, int limit) {
        if (limit - at < HEADER_BYTES) {
            return null;
        }
        int size = Bytes.getInt(array, at + SIZE_AT);
        boolean whole = size >= HEADER_BYTES
                && size <= limit - at
                && (array[at + VERSION_AT] == VERSION || array[at + VERSION_AT] == BUNDLE)
                && Bytes.isIntact(array, at, size);
        return whole ? new Block(array, at) : null;
    }

    /**
     * The size that the header at {@code at} claims, or 0 if those bytes cannot begin a block of at most {@code room}
     * bytes. It is a cheap test for a search through damaged data: only {@link #parse} checks the checksum.
     */
    public static int claimedSize(byte[] array, int at, int room) {
        int size = array[at + VERSION_AT] == VERSION ? Bytes.getInt(array, at + SIZE_AT) : 0;
        return size >= HEADER_BYTES
                        && size <= Math.min(room, MAX_BYTES)
                        && Bytes.getInt(array, at + SHARD_AT) >= 0
                        && Bytes.getLong(array, at + OFFSET_AT) >= 0
                        && Bytes.getInt(array, at + SPAN_AT) > 0
                ? size
                : 0;
    }

    /** Views the blocks that {@link #join} made. Damage is a {@link Failure} of kind {@code UNKNOWN}. */
    public static List<Block> split(byte[] array) {
        List<Block> blocks = new ArrayList<>();
        int at = 0;
        while (at < array.length) {
            Block block = parse(array, at, array.length);
            if (block == null) {
                throw Failure.unknown("a block fails its checksum");
            }
            blocks.add(block);
            at += block.size();
        }
        return blocks;
    }

    public static int sizeOf(Collection<Block> blocks) {
        int size = 0;
        for (Block block : blocks) {
            size = Math.addExact(size, block.size());
        }
        return size;
    }

    public static byte[] join(Collection<Block> blocks) {
        ByteBuffer joined = ByteBuffer.allocate(sizeOf(blocks));
        for (Block block : blocks) {
            block.copyTo(joined);
        }
        return joined.array();
    }

    /** The same payload, addressed to another place. */
    public Block movedTo(SegmentId segment, long offset) {
        return frame(segment, offset, span(), Arrays.copyOfRange(array, at, at + size()));
    }

    public boolean isBundle() {
        return array[at + VERSION_AT] == BUNDLE;
    }

    public SegmentId segment() {
        return new SegmentId(
                Bytes.getInt(array, at + SHARD_AT),
                Bytes.getInt(array, at + EPOCH_AT),
                Bytes.getInt(array, at + NUMBER_AT));
    }

    public long offset() {
        return Bytes.getLong(array, at + OFFSET_AT);
    }

    public int span() {
        return span;
    }

    /** The offset of the block that follows. */
    public long nextOffset() {
        return offset() + span();
    }

    /** Bytes, with the header. */
    public int size() {
        return size;
    }

    /** The payload, between the position and limit of a buffer over the shared array. Do not write to it. */
    public ByteBuffer payload() {
        return ByteBuffer.wrap(array, at + HEADER_BYTES, size() - HEADER_BYTES);
    }

    public void copyTo(ByteBuffer target) {
        target.put(array, at, size());
    }
}
