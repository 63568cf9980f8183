package dev.shardlog.index.sources;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import java.nio.ByteBuffer;

/**
 * A copy of a dictionary with room for one text right after it, for one thread at a time. Most of a short text is pieces of the
 * dictionary. Zstd calls {@code memmove} for each, unless they lie just before its output. It takes up to 110 KiB off the heap,
 * which a collection frees.
 */
final class Workspace {
    static final int MOST_TEXT_BYTES = 16 << 10;

    private final ByteBuffer buffer;
    private final int textAt;
    private final ZstdDictDecompress inPlace;

    Workspace(byte[] dictionary) {
        this.textAt = dictionary.length;
        this.buffer = ByteBuffer.allocateDirect(textAt + MOST_TEXT_BYTES).put(0, dictionary);
        this.inPlace = new ZstdDictDecompress(buffer.slice(0, textAt), true);
    }

    /** Returns the length that the text turned out to have. */
    int decompress(ZstdDecompressCtx decompressor, byte[] packed, int from, int to, byte[] plain) {
        int length = decompressor
                .loadDict(inPlace)
                .decompressByteArrayToDirectByteBuffer(buffer, textAt, MOST_TEXT_BYTES, packed, from, to - from);
        buffer.get(textAt, plain, 0, Math.min(length, plain.length));
        return length;
    }
}
