package dev.shardlog.index.sources;

import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Invariants;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.IndexOutput;

/** Writes a {@link SourceFile}. */
public final class SourceWriter implements Closeable {
    private static final int MOST_DICTIONARIES = 8;

    private final IndexOutput out;
    private final List<Compressor> compressors = new ArrayList<>();
    private final long[] places;
    private final int[] keys;
    private final long[] marks;
    private final List<Dictionary> dictionaries = new ArrayList<>();
    private final IdentityHashMap<Dictionary, Integer> numbers = new IdentityHashMap<>();
    private final byte[] header = new byte[SourceFile.HEADER_BYTES];
    private byte[] packed = new byte[0];
    private int added;
    private long plainBytes;

    /** Takes over the output. */
    public SourceWriter(IndexOutput out, int documents, Dictionary dictionary) {
        Invariants.require(documents <= SourceFile.MOST_DOCUMENTS, "a segment's documents fit its table of keys");
        this.out = out;
        this.places = new long[documents + 1];
        this.keys = new int[SourceFile.slotsFor(documents)];
        this.marks = new long[2 * documents];
        dictionaries.add(dictionary);
        compressors.add(dictionary.newCompressor());
    }

    public void add(Row row, byte[] text) throws IOException {
        begin(row, 0);
        int length = text.length == 0 ? 0 : pack(text, 0);
        out.writeBytes(packed, length);
    }

    /** Copies the text as it is, unless it had no dictionary, or this file has too many. */
    public void copy(Row row, SourceFile.Entry entry) throws IOException {
        int number = numbers.computeIfAbsent(entry.dictionary, this::adopt);
        if (number < 0) {
            add(row, entry.text(row));
        } else {
            begin(row, number);
            out.writeBytes(entry.bytes, entry.textAt, entry.bytes.length - entry.textAt);
        }
    }

    /** Returns how much of {@link #packed} it fills. */
    private int pack(byte[] plain, int dictionary) {
        Compressor compressor = compressors.get(dictionary);
        int length = compressor.pack(plain);
        packed = compressor.packed();
        return length;
    }

    /** Rows are read far more often than texts, so one is compressed only if it is much of its document. */
    private static boolean isWorthPacking(Row row) {
        return row.bytes().length > row.textBytes() / 2;
    }

    /** What a dictionary should learn of a document. */
    public static byte[] sampleOf(Row row, byte[] text) {
        if (!isWorthPacking(row)) {
            return text;
        }
        byte[] both = Arrays.copyOf(row.bytes(), row.bytes().length + text.length);
        System.arraycopy(text, 0, both, row.bytes().length, text.length);
        return both;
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
        compressors.add(dictionary.newCompressor());
        return dictionaries.size() - 1;
    }

    /** Writes a record up to its text. */
    private void begin(Row row, int dictionary) throws IOException {
        if (added == 0) {
            CodecUtil.writeHeader(out, SourceFile.FORMAT, SourceFile.VERSION);
        }
        long hash = row.key().hash();
        int slot = SourceFile.firstSlot(hash, keys.length);
        while (keys[slot] != 0) {
            slot = slot + 1 == keys.length ? 0 : slot + 1;
        }
        RowMark mark = RowMark.of(row, hash);
        marks[2 * added] = mark.write();
        marks[2 * added + 1] = mark.sums();
        boolean packs = isWorthPacking(row);
        int length = packs ? pack(row.bytes(), dictionary) : row.bytes().length;
        places[added++] = (out.getFilePointer() << SourceFile.ROW_BITS) | (header.length + length);
        keys[slot] = ((int) hash & ~SourceFile.numberMaskFor(places.length - 1)) | added;
        plainBytes += (long) row.bytes().length + row.textBytes();
        Bytes.putInt(header, 0, (dictionary << SourceFile.ROW_BITS) | (packs ? row.bytes().length : 0));
        out.writeBytes(header, header.length);
        out.writeBytes(packs ? packed : row.bytes(), length);
    }

    public void finish(String id, Map<Integer, Long> positions, Vintage vintage) throws IOException {
        Invariants.require(added > 0 && added == places.length - 1, "a segment has the documents that were announced");
        places[added] = out.getFilePointer() << SourceFile.ROW_BITS;
        long placesAt = out.alignFilePointer(Long.BYTES);
        for (long place : places) {
            out.writeLong(place);
        }
        for (int slot : keys) {
            out.writeInt(slot);
        }
        long marksAt = out.alignFilePointer(Long.BYTES);
        for (long half : marks) {
            out.writeLong(half);
        }
        long summaryAt = out.getFilePointer();
        out.writeString(id);
        out.writeVInt(added);
        out.writeVLong(plainBytes);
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
        out.writeVLong(vintage.sinceMillis());
        out.writeByte((byte) (vintage.borrows() ? 1 : 0));
        out.writeVLong(marksAt);
        out.writeLong(summaryAt);
        CodecUtil.writeFooter(out);
    }

    @Override
    public void close() throws IOException {
        compressors.forEach(Compressor::close);
        out.close();
    }
}
