package dev.shardlog.index.sources;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.Closeable;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Compresses texts by one {@link Dictionary}, for one thread. With {@link Tokens}, a first byte tells whether a text was left to zstd. */
final class Compressor implements Closeable {
    static final byte BY_TOKENS = 0;
    static final byte BY_ZSTD = 1;

    /** A longer text mostly repeats itself, which only zstd can use. */
    private static final int LONGEST_FOR_TOKENS = 16 << 10;

    /** A text that keeps more of its size is unlike those that the tokens were chosen for. */
    static final double POOR = 0.7;

    private final @Nullable Tokens tokens;
    private final ZstdCompressCtx zstd;
    private byte[] packed = new byte[0];

    /** Takes over the context. */
    Compressor(@Nullable Tokens tokens, ZstdCompressCtx zstd) {
        this.tokens = tokens;
        this.zstd = zstd;
    }

    /** Returns how much of {@link #packed} it fills. */
    int pack(byte[] plain) {
        if (tokens == null) {
            return byZstd(plain, 0);
        }
        int size = plain.length > LONGEST_FOR_TOKENS ? Integer.MAX_VALUE : byTokens(tokens, plain);
        if (size <= POOR * plain.length) {
            return size;
        }
        int otherwise = byZstd(plain, 1);
        packed[0] = BY_ZSTD;
        return otherwise < size ? otherwise : byTokens(tokens, plain);
    }

    private int byTokens(Tokens own, byte[] plain) {
        packed = ArrayUtil.growNoCopy(packed, 1 + Tokens.mostBytes(plain.length));
        packed[0] = BY_TOKENS;
        return own.write(plain, packed, 1);
    }

    private int byZstd(byte[] plain, int from) {
        packed = ArrayUtil.growNoCopy(packed, from + (int) Zstd.compressBound(plain.length));
        return from + zstd.compressByteArray(packed, from, packed.length - from, plain, 0, plain.length);
    }

    /** Starts with the last text. */
    byte[] packed() {
        return packed;
    }

    @Override
    public void close() {
        zstd.close();
    }
}
