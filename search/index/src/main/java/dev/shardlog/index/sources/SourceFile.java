package dev.shardlog.index.sources;

import dev.shardlog.documents.writes.TokenTable;
import dev.shardlog.query.hits.PackedSource;
import dev.shardlog.runtime.Bytes;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;
import org.jspecify.annotations.Nullable;

/**
 * A segment's documents, in the order of their numbers in Lucene. Only the dictionaries are kept on the heap. The tables
 * are read through the page cache, and the records past it.
 *
 * <pre>
 * | header | records | places | keys | marks | summary | where the summary starts: 8 | footer |
 *
 * record    | dictionary's number: 1 | the row's length if it is compressed, or 0: 3 | row | compressed text |
 * places    for each record, and for the end of the last: | its start: 5 | its length without the text: 3 |
 * keys      a hash table with linear probing, 4 bytes a slot: | bits of the key's hash | document's number + 1 |
 * marks     since 0.7.0, each row's {@link RowMark}
 * summary   the segment's id, counts, the positions, the dictionaries, and since 0.7.0 the {@link Vintage} and where the marks start
 * </pre>
 */
public final class SourceFile implements Closeable {
    /** Leaves a slot enough bits of the hash. */
    public static final int MOST_DOCUMENTS = 1 << 23;

    static final String FORMAT = "shardlog sources";
    static final int VERSION = 1;
    static final int ROW_BITS = 24;
    static final int HEADER_BYTES = 4;

    private final IndexInput in;
    private final int documents;
    private final long plainBytes;
    private final long placesAt;
    private final long keysAt;

    /** 0 if it has none. */
    private final long marksAt;

    private final int slots;
    private final int numberMask;
    private final Map<Integer, Long> positions = new TreeMap<>();
    private final List<Dictionary> dictionaries = new ArrayList<>();
    private final Vintage vintage;

    /** Takes over the input, which must be the file of the segment with this id. */
    public SourceFile(IndexInput in, String id) throws IOException {
        this.in = in;
        CodecUtil.checkHeader(in, FORMAT, VERSION, VERSION);
        long summaryEnd = in.length() - CodecUtil.footerLength() - Long.BYTES;
        in.seek(summaryEnd);
        in.seek(in.readLong());
        if (!in.readString().equals(id)) {
            throw new CorruptIndexException("it is another segment's", in);
        }
        this.documents = in.readVInt();
        this.plainBytes = in.readVLong();
        this.placesAt = in.readVLong();
        this.keysAt = placesAt + (documents + 1L) * Long.BYTES;
        this.slots = slotsFor(documents);
        this.numberMask = numberMaskFor(documents);
        for (int left = in.readVInt(); left > 0; left--) {
            positions.put(in.readVInt(), in.readVLong());
        }
        for (int left = in.readVInt(); left > 0; left--) {
            byte[] bytes = new byte[in.readVInt()];
            in.readBytes(bytes, 0, bytes.length);
            dictionaries.add(bytes.length == 0 ? Dictionary.NONE : Dictionary.shared(bytes));
        }
        this.vintage = in.getFilePointer() < summaryEnd
                ? new Vintage(in.readVLong(), in.readByte() != 0)
                : new Vintage(0, hasDictionary());
        this.marksAt = in.getFilePointer() < summaryEnd ? in.readVLong() : 0;
    }

    public Vintage vintage() {
        return vintage;
    }

    public boolean hasDictionary() {
        return dictionaries.stream().anyMatch(dictionary -> !dictionary.isSameAs(Dictionary.NONE));
    }

    static int slotsFor(int documents) {
        return 2 * documents + 1;
    }

    static int numberMaskFor(int documents) {
        return (Integer.highestOneBit(documents + 1) << 1) - 1;
    }

    static int firstSlot(long hash, int slots) {
        return (int) (((hash >>> Integer.SIZE) * slots) >>> Integer.SIZE);
    }

    public int documents() {
        return documents;
    }

    /** Of its rows and texts, before compression. */
    public long plainBytes() {
        return plainBytes;
    }

    /** By shard. Each row reflects every write to its document below these. */
    public Map<Integer, Long> positions() {
        return positions;
    }

    public Reader newReader() throws IOException {
        return new Reader(in.clone().randomAccessSlice(0, in.length()));
    }

    /** A record as it is stored. */
    public static final class Entry {
        final byte[] bytes;
        final int textAt;
        final Dictionary dictionary;

        private Entry(byte[] bytes, int textAt, Dictionary dictionary) {
            this.bytes = bytes;
            this.textAt = textAt;
            this.dictionary = dictionary;
        }

        public Row row() throws IOException {
            int length = lengthOf(Bytes.getInt(bytes, 0));
            return new Row(
                    length == 0
                            ? Arrays.copyOfRange(bytes, HEADER_BYTES, textAt)
                            : dictionary.decompress(bytes, HEADER_BYTES, textAt, length));
        }

        /** @param row any that the document has had with this text */
        public byte[] text(Row row) throws IOException {
            return dictionary.decompress(bytes, textAt, bytes.length, row.textBytes());
        }

        /** The source of a row with this text, if it can go to a gateway as it is stored. */
        public @Nullable PackedSource packed(Row row, Packing packing) {
            TokenTable table = row.textBytes() == 0 ? null : dictionary.tableOf(bytes, textAt);
            int place = table == null ? -1 : packing.placeOf(table);
            return place < 0
                    ? null
                    : new PackedSource(
                            place,
                            row.skeleton(),
                            Arrays.copyOfRange(bytes, textAt + 1, bytes.length),
                            row.textBytes());
        }
    }

    private static int lengthOf(long bits) {
        return (int) bits & ((1 << ROW_BITS) - 1);
    }

    /** Tells whether a document that may have a key does. */
    public interface Candidate {
        boolean isWanted(int doc) throws IOException;
    }

    /** For one thread. */
    public final class Reader {
        private final RandomAccessInput file;

        private Reader(RandomAccessInput file) {
            this.file = file;
        }

        /** The first document that is wanted, of the few whose keys have a hash like this one's; or -1. */
        public int find(DocumentKey key, Candidate candidate) throws IOException {
            int bits = (int) key.hash();
            for (int slot = firstSlot(key.hash(), slots); ; slot = slot + 1 == slots ? 0 : slot + 1) {
                int held = file.readInt(keysAt + (long) slot * Integer.BYTES);
                if (held == 0) {
                    return -1;
                }
                if (((held ^ bits) & ~numberMask) == 0 && candidate.isWanted((held & numberMask) - 1)) {
                    return (held & numberMask) - 1;
                }
            }
        }

        public Row row(int doc) throws IOException {
            long place = placeOf(doc);
            return read(place, lengthOf(place)).row();
        }

        public RowMark mark(int doc) throws IOException {
            long at = marksAt + (long) doc * RowMark.BYTES;
            return marksAt == 0 ? RowMark.NONE : new RowMark(file.readLong(at), file.readLong(at + Long.BYTES));
        }

        public Entry entry(int doc) throws IOException {
            long place = placeOf(doc);
            return read(place, (int) ((placeOf(doc + 1) >>> ROW_BITS) - (place >>> ROW_BITS)));
        }

        private long placeOf(int doc) throws IOException {
            return file.readLong(placesAt + (long) doc * Long.BYTES);
        }

        private Entry read(long place, int length) throws IOException {
            byte[] bytes = new byte[length];
            file.readBytes(place >>> ROW_BITS, bytes, 0, length);
            return new Entry(bytes, lengthOf(place), dictionaries.get(Bytes.getInt(bytes, 0) >>> ROW_BITS));
        }
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
