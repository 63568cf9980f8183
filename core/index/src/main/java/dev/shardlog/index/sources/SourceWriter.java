package dev.shardlog.index.sources;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.shardlog.runtime.Invariants;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;

/** Writes a {@link SourceFile}. */
public final class SourceWriter implements Closeable {
    private static final int MOST_DICTIONARIES = 8;

    private final IndexOutput out;
    private final ZstdCompressCtx compressor;
    private final long[] places;
    private final int[] keys;
    private final List<Dictionary> dictionaries = new ArrayList<>();
    private final IdentityHashMap<Dictionary, Integer> numbers = new IdentityHashMap<>();
    private byte[] packed = new byte[0];
    private int added;
    private long textBytes;

    /** Takes over the output. */
    public SourceWriter(IndexOutput out, int documents, Dictionary dictionary) {
        Invariants.require(documents <= SourceFile.MOST_DOCUMENTS, "a segment's documents fit its table of keys");
        this.out = out;
        this.compressor = dictionary.newCompressor();
        this.places = new long[documents + 1];
        this.keys = new int[SourceFile.slotsFor(documents)];
        dictionaries.add(dictionary);
    }

    public void add(Row row, byte[] text) throws IOException {
        packed = ArrayUtil.growNoCopy(packed, (int) Zstd.compressBound(text.length));
        int length =
                text.length == 0 ? 0 : compressor.compressByteArray(packed, 0, packed.length, text, 0, text.length);
        append(row, 0, packed, 0, length);
    }

    /** Copies the text as it is, unless it had no dictionary, or this file has too many. */
    public void copy(Row row, SourceFile.Entry entry) throws IOException {
        int number = numbers.computeIfAbsent(entry.dictionary, this::adopt);
        if (number < 0) {
            add(row, entry.text());
        } else {
            append(row, number, entry.bytes, entry.rowBytes + 1, entry.bytes.length - entry.rowBytes - 1);
        }
    }

    private int adopt(Dictionary dictionary) {
        for (int number = 0; number < dictionaries.size(); number++) {
            if (dictionaries.get(number).isSameAs(dictionary)) {
                return number;
            }
        }
        if (dictionary.isSameAs(Dictionary.NONE) || dictionaries.size() == MOST_DICTIONARIES) {
            return -1;
        }
        dictionaries.add(dictionary);
        return dictionaries.size() - 1;
    }

    private void append(Row row, int dictionary, byte[] text, int from, int length) throws IOException {
        if (added == 0) {
            CodecUtil.writeHeader(out, SourceFile.FORMAT, SourceFile.VERSION);
        }
        long hash = row.key().hash();
        int slot = SourceFile.firstSlot(hash, keys.length);
        while (keys[slot] != 0) {
            slot = slot + 1 == keys.length ? 0 : slot + 1;
        }
        places[added++] = (out.getFilePointer() << SourceFile.ROW_BITS) | row.bytes().length;
        keys[slot] = ((int) hash & ~SourceFile.numberMaskFor(places.length - 1)) | added;
        textBytes += row.textBytes();
        out.writeBytes(row.bytes(), row.bytes().length);
        out.writeByte((byte) dictionary);
        out.writeBytes(text, from, length);
    }

    public void finish(String id, Map<Integer, Long> positions) throws IOException {
        Invariants.require(added > 0 && added == places.length - 1, "a segment has the documents that were announced");
        places[added] = out.getFilePointer() << SourceFile.ROW_BITS;
        long placesAt = out.alignFilePointer(Long.BYTES);
        for (long place : places) {
            out.writeLong(place);
        }
        for (int slot : keys) {
            out.writeInt(slot);
        }
        long summaryAt = out.getFilePointer();
        out.writeString(id);
        out.writeVInt(added);
        out.writeVLong(textBytes);
        out.writeVLong(placesAt);
        out.writeVInt(positions.size());
        for (Map.Entry<Integer, Long> position : positions.entrySet()) {
            out.writeVInt(position.getKey());
            out.writeVLong(position.getValue());
        }
        out.writeVInt(dictionaries.size());
        for (Dictionary dictionary : dictionaries) {
            out.writeVInt(dictionary.bytes().length);
            out.writeBytes(dictionary.bytes(), dictionary.bytes().length);
        }
        out.writeLong(summaryAt);
        CodecUtil.writeFooter(out);
    }

    @Override
    public void close() throws IOException {
        compressor.close();
        out.close();
    }
}
