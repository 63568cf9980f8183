package dev.shardlog.index.sources;

import static java.util.Objects.requireNonNullElseGet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import dev.shardlog.documents.writes.TokenTable;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/** What texts have in common, so that each compresses well by itself: {@link Tokens}, or a dictionary of zstd's. Any thread may use it. */
public final class Dictionary {
    /** Compresses without one. */
    public static final Dictionary NONE = new Dictionary(new byte[0], null);

    private static final int LEVEL = 3;
    private static final int MOST_BYTES = 64 << 10;
    private static final int SAMPLE_BYTES_PER_BYTE = 16;

    /** Tokens are read four times as quickly, which is worth this many times the bytes. */
    private static final double WORTH_OF_TOKENS = 1.3;

    /** Those that no thread is using. They are no thread's own, since idle workers end, and no collection frees a context's native memory. */
    private static final Deque<ZstdDecompressCtx> WITH = new ConcurrentLinkedDeque<>();

    private static final Deque<ZstdDecompressCtx> WITHOUT = new ConcurrentLinkedDeque<>();

    /** Those that files have been opened with, each for as long as it is in use, since it holds its own key. */
    private static final Map<ByteBuffer, WeakReference<Dictionary>> OPEN = new WeakHashMap<>();

    private final byte[] bytes;
    private final ByteBuffer key;
    private final @Nullable Tokens tokens;
    private final @Nullable ZstdDictDecompress forReading;
    private @Nullable ZstdDictCompress forWriting;

    Dictionary(byte[] bytes, @Nullable Tokens tokens) {
        this.tokens = tokens;
        this.bytes = bytes;
        this.key = ByteBuffer.wrap(bytes);
        this.forReading = bytes.length == 0 || tokens != null ? null : new ZstdDictDecompress(bytes);
    }

    /** Most segments carry the same dictionary, and one copy of it stays in the processor's cache. */
    static Dictionary shared(byte[] bytes) throws IOException {
        synchronized (OPEN) {
            WeakReference<Dictionary> known = OPEN.get(ByteBuffer.wrap(bytes));
            Dictionary dictionary = known == null ? null : known.get();
            if (dictionary == null) {
                dictionary =
                        new Dictionary(bytes, TokenTable.isTable(bytes) ? new Tokens(TokenTable.decode(bytes)) : null);
                OPEN.put(dictionary.key, new WeakReference<>(dictionary));
            }
            return dictionary;
        }
    }

    /**
     * {@link #NONE} if the samples teach nothing.
     *
     * @param others like them, to choose its kind by
     */
    static Dictionary trainedOn(List<byte[]> samples, List<byte[]> others) {
        Dictionary ofZstd = ofZstd(samples);
        Tokens chosen = TokenTrainer.trainOn(samples);
        Dictionary ofTokens = new Dictionary(chosen.table().encode(), chosen);
        double ratio = ofTokens.ratioOn(others);
        return ratio <= Compressor.POOR && ratio <= WORTH_OF_TOKENS * ofZstd.ratioOn(others) ? ofTokens : ofZstd;
    }

    private static Dictionary ofZstd(List<byte[]> samples) {
        int total = samples.stream().mapToInt(sample -> sample.length).sum();
        ZstdDictTrainer trainer = new ZstdDictTrainer(total, Math.min(MOST_BYTES, total / SAMPLE_BYTES_PER_BYTE));
        samples.forEach(trainer::addSample);
        try {
            return new Dictionary(trainer.trainSamples(), null);
        } catch (ZstdException tooFew) {
            return NONE;
        }
    }

    private static ZstdDecompressCtx newDecompressor() {
        return new ZstdDecompressCtx().setMagicless(true);
    }

    static int idleDecompressors() {
        return WITH.size() + WITHOUT.size();
    }

    byte[] bytes() {
        return bytes;
    }

    boolean isSameAs(Dictionary other) {
        return Arrays.equals(bytes, other.bytes);
    }

    /** The caller closes it. */
    synchronized Compressor newCompressor() {
        ZstdCompressCtx compressor = new ZstdCompressCtx()
                .setLevel(LEVEL)
                .setMagicless(true)
                .setDictID(false)
                .setContentSize(false);
        if (forReading == null) {
            return new Compressor(tokens, compressor);
        }
        if (forWriting == null) {
            forWriting = new ZstdDictCompress(bytes, LEVEL);
        }
        return new Compressor(null, compressor.loadDict(forWriting));
    }

    /** The share of their size that these texts keep. */
    double ratioOn(List<byte[]> texts) {
        try (Compressor compressor = newCompressor()) {
            return texts.stream().mapToDouble(compressor::pack).sum()
                    / texts.stream().mapToDouble(text -> text.length).sum();
        }
    }

    /** Null unless the text that begins there is a byte and then codes. */
    @Nullable
    TokenTable tableOf(byte[] packed, int from) {
        return tokens != null && packed[from] == Compressor.BY_TOKENS ? tokens.table() : null;
    }

    byte[] decompress(byte[] packed, int from, int to, int length) throws IOException {
        byte[] plain = new byte[length];
        if (length == 0) {
            return plain;
        }
        TokenTable table = tableOf(packed, from);
        if (table != null) {
            table.read(packed, from + 1, to, plain);
        } else {
            byZstd(packed, tokens == null ? from : from + 1, to, plain);
        }
        return plain;
    }

    private void byZstd(byte[] packed, int from, int to, byte[] plain) throws IOException {
        Deque<ZstdDecompressCtx> idle = forReading == null ? WITHOUT : WITH;
        ZstdDecompressCtx decompressor = requireNonNullElseGet(idle.poll(), Dictionary::newDecompressor);
        try {
            if (forReading != null) {
                decompressor.loadDict(forReading);
            }
            if (decompressor.decompressByteArray(plain, 0, plain.length, packed, from, to - from) != plain.length) {
                throw new IOException("a record is shorter than it says");
            }
        } catch (ZstdException damaged) {
            throw new IOException(
                    "a record cannot be decompressed: " + Zstd.getErrorName(damaged.getErrorCode()), damaged);
        } finally {
            idle.push(decompressor);
        }
    }
}
