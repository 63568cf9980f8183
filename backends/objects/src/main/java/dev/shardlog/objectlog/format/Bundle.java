package dev.shardlog.objectlog.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.shardlog.loglet.Block;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Consecutive blocks of one segment, compressed into one that covers all their offsets. Tables, windows, packs and repairs treat
 * it like any block, and only a reader gets the blocks back. Its payload:
 *
 * <pre>
 * 0             4
 * | plain bytes | one zstd frame of the blocks, each with its header and checksum
 * </pre>
 */
public final class Bundle {
    /** Blocks are bundled once they have this many bytes. More would gain little, and damage would spoil more. */
    public static final int FULL_BYTES = 32 << 10;

    /** More would hold up the loop for over 3 ms. */
    private static final int MOST_BYTES = 1 << 20;

    private static final int LEAST_BYTES = 1 << 10;
    private static final int LEVEL = 1;
    private static final int ZSTD_AT = Block.HEADER_BYTES + Integer.BYTES;

    private static final ThreadLocal<Compressor> COMPRESSOR = ThreadLocal.withInitial(Compressor::new);

    /** What a thread keeps. Making a context takes longer than a small bundle, and new arrays would be most of a service's garbage. */
    private static final class Compressor {
        private static final int KEPT_BYTES = 4 * FULL_BYTES;

        final ZstdCompressCtx context = new ZstdCompressCtx().setLevel(LEVEL);
        private final byte[] kept = new byte[KEPT_BYTES];

        byte[] room(int bytes) {
            return bytes <= kept.length ? kept : new byte[bytes];
        }
    }

    private Bundle() {}

    /** Unpacking zstd takes many milliseconds, which no write should wait for. */
    public static void prepare() {
        Native.load();
    }

    /** One bundle of these blocks, or the blocks themselves unless that saves an eighth. */
    public static List<Block> of(List<Block> blocks) {
        int plainBytes = Block.sizeOf(blocks);
        if (plainBytes < LEAST_BYTES || plainBytes > MOST_BYTES) {
            return blocks;
        }
        Block first = blocks.getFirst();
        long span = blocks.getLast().nextOffset() - first.offset();
        Compressor compressor = COMPRESSOR.get();
        int mostBytes = (int) Zstd.compressBound(plainBytes);
        int plainAt = ZSTD_AT + mostBytes;
        byte[] array = compressor.room(plainAt + plainBytes);
        ByteBuffer plain = ByteBuffer.wrap(array).position(plainAt);
        blocks.forEach(block -> block.copyTo(plain));
        int bytes =
                ZSTD_AT + compressor.context.compressByteArray(array, ZSTD_AT, mostBytes, array, plainAt, plainBytes);
        if (bytes > plainBytes - plainBytes / 8 || span > Integer.MAX_VALUE) {
            return blocks;
        }
        Bytes.putInt(array, Block.HEADER_BYTES, plainBytes);
        return List.of(Block.frameBundle(first.segment(), first.offset(), (int) span, Arrays.copyOf(array, bytes)));
    }

    /** The blocks of a bundle, or any other block itself. Damage is a {@link Failure} of kind {@code UNKNOWN}. */
    public static List<Block> open(Block stored) {
        if (!stored.isBundle()) {
            return List.of(stored);
        }
        ByteBuffer payload = stored.payload();
        int plainBytes = payload.remaining() < Integer.BYTES ? 0 : payload.getInt();
        byte[] plain = new byte[Math.clamp(plainBytes, Block.HEADER_BYTES, MOST_BYTES)];
        try {
            var _ = Zstd.decompressByteArray(
                    plain,
                    0,
                    plain.length,
                    payload.array(),
                    payload.arrayOffset() + payload.position(),
                    payload.remaining());
        } catch (ZstdException malformed) {
            throw Failure.unknown(
                    "a bundle of segment " + stored.segment() + " is malformed: " + malformed.getMessage());
        }
        List<Block> blocks = Block.split(plain);
        if (blocks.getFirst().offset() != stored.offset() || blocks.getLast().nextOffset() != stored.nextOffset()) {
            throw Failure.unknown("a bundle of segment " + stored.segment() + " holds other offsets than it claims");
        }
        return blocks;
    }
}
