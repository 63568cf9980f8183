package dev.shardlog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Invariants;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The writes to one shard of one request, or of consecutive ones. They are logged together or not at all. This is a view of the bytes, which a
 * client encodes once and the log keeps unchanged.
 *
 * <pre>
 * entry: 0      4         5       9          25         33       37      41    45
 *        | size | version | shard | producer | sequence | window | count | crc | request? | epoch:8? | writes
 * request: | hash:8 | shards:4 |
 * write: | op:1 | index size:1 | id size:2 | doc size:4 | conditions size:2 | index | id | doc | conditions
 * </pre>
 *
 * The CRC-32C covers the writes. The {@link #fingerprint} tells a resend from other content. {@code window} is 0 for a producer that
 * sends one request at a time, whose sequences in one shard have gaps. A pipelining producer numbers its entries in
 * each shard 1, 2, 3, so that a gap shows, and its window counts the entries that it may still resend, this one
 * included.
 *
 * <p>The version's four high bits announce optional fields between the header and the writes, in the order of their bits. 0x10 is
 * the request that the entry is part of: a hash of all its entries, and their number. 0x20 is a named producer's
 * {@linkplain ProducerEpoch epoch}, which comes only with a request. 0x40 is kept for a codec and 0x80 for a dictionary, and both are refused for now.
 */
public final class Entry {
    private static final byte VERSION = 1;
    private static final int VERSION_AT = 4;
    private static final int SHARD_AT = 5;
    private static final int PRODUCER_AT = 9;
    private static final int SEQUENCE_AT = 25;
    private static final int WINDOW_AT = 33;
    private static final int COUNT_AT = 37;
    private static final int CRC_AT = 41;
    private static final int HEADER_BYTES = 45;
    private static final int HAS_REQUEST = 0x10;
    private static final int REQUEST_HASH_AT = HEADER_BYTES;
    private static final int REQUEST_SHARDS_AT = REQUEST_HASH_AT + Long.BYTES;
    private static final int REQUEST_BYTES = Long.BYTES + Integer.BYTES;
    private static final int HAS_EPOCH = 0x20;
    private static final int NAMED_VERSION = VERSION | HAS_REQUEST | HAS_EPOCH;
    private static final int EPOCH_AT = HEADER_BYTES + REQUEST_BYTES;
    private static final int WRITE_HEADER_BYTES = 10;

    private record Name(byte[] bytes, String text) {}

    /** Threads race for it, and any value will do. */
    private static Name lastIndex = new Name(new byte[0], "");

    private final byte[] array;
    private final int at;

    private Entry(byte[] array, int at) {
        this.array = array;
        this.at = at;
    }

    /** Encodes writes that have passed {@link WriteRules}. The entry must be {@link #number}ed before it is sent. */
    public static Entry of(int shard, List<Write> writes) {
        return encode(VERSION, shard, writes);
    }

    /** The same, with room for {@link #setRequest}. */
    public static Entry partOfRequest(int shard, List<Write> writes) {
        return encode(VERSION | HAS_REQUEST, shard, writes);
    }

    /** The same, from one holder of a named producer. */
    public static Entry partOfNamedRequest(int shard, List<Write> writes, long epoch) {
        Entry entry = encode(NAMED_VERSION, shard, writes);
        Bytes.putLong(entry.array, EPOCH_AT, epoch);
        return entry;
    }

    private static Entry encode(int version, int shard, List<Write> writes) {
        byte[][] names = new byte[2 * writes.size()][];
        int size = headerBytes(version);
        for (int i = 0; i < writes.size(); i++) {
            Write write = writes.get(i);
            names[2 * i] = write.index().getBytes(UTF_8);
            names[2 * i + 1] = write.id().getBytes(UTF_8);
            size += sizeOf(names[2 * i].length, names[2 * i + 1].length, write);
        }
        ByteBuffer out = ByteBuffer.allocate(size).position(headerBytes(version));
        for (int i = 0; i < writes.size(); i++) {
            Write write = writes.get(i);
            out.put(write.op().code()).put((byte) names[2 * i].length).putChar((char) names[2 * i + 1].length);
            out.putInt(write.doc().length).putChar((char) write.conditions().length);
            out.put(names[2 * i]).put(names[2 * i + 1]).put(write.doc()).put(write.conditions());
        }
        return framed(out.array(), version, shard, writes.size());
    }

    /** The bytes of an entry of shard 0 with {@code count} writes of these entries, after their first {@code skip}. */
    public static byte[] excerpt(List<Entry> entries, int skip, int count) {
        List<ByteBuffer> parts = new ArrayList<>(entries.size());
        int size = HEADER_BYTES;
        int passed = 0;
        for (Entry entry : entries) {
            int from = entry.startOfWrite(skip - passed);
            int length = entry.startOfWrite(skip + count - passed) - from;
            parts.add(ByteBuffer.wrap(entry.array, from, length));
            size += length;
            passed += entry.count();
        }
        Invariants.require(passed >= skip + count, "an excerpt lies within its entries");
        ByteBuffer out = ByteBuffer.allocate(size).position(HEADER_BYTES);
        parts.forEach(out::put);
        return framed(out.array(), VERSION, 0, count).array;
    }

    private static int headerBytes(int version) {
        return HEADER_BYTES
                + ((version & HAS_REQUEST) == 0 ? 0 : REQUEST_BYTES)
                + ((version & HAS_EPOCH) == 0 ? 0 : Long.BYTES);
    }

    private int writesAt() {
        return at + headerBytes(array[at + VERSION_AT]);
    }

    private static Entry framed(byte[] array, int version, int shard, int count) {
        ByteBuffer.wrap(array)
                .putInt(0, array.length)
                .put(VERSION_AT, (byte) version)
                .putInt(SHARD_AT, shard)
                .putInt(COUNT_AT, count);
        return new Entry(array, 0).checksummed();
    }

    /** A number out of range gives the start or the end of the writes. */
    private int startOfWrite(int number) {
        if (number >= count()) {
            return at + size();
        }
        int start = writesAt();
        for (int passed = 0; passed < number; passed++) {
            start += (int) lengthOfWriteAt(start);
        }
        return start;
    }

    /**
     * An entry with these writes and then those of {@code more}. It reuses the array of this one, which must come from
     * {@link #of} or from here, and leaves room to go on. It must be {@link #checksummed} before it is sent.
     */
    public Entry followedBy(Entry more) {
        int size = size() + more.at + more.size() - more.writesAt();
        Entry joined = size <= array.length ? this : new Entry(Arrays.copyOf(array, size + size / 2), 0);
        System.arraycopy(more.array, more.writesAt(), joined.array, size(), size - size());
        Bytes.putInt(joined.array, COUNT_AT, count() + more.count());
        Bytes.putInt(joined.array, 0, size);
        return joined;
    }

    /** Makes the checksum match the writes, and returns this entry. */
    public Entry checksummed() {
        Bytes.putInt(array, at + CRC_AT, checksumOfWrites());
        return this;
    }

    private int checksumOfWrites() {
        return Bytes.crc32c(array, writesAt(), at + size() - writesAt());
    }

    static int sizeOf(Write write) {
        return sizeOf(write.index().getBytes(UTF_8).length, write.id().getBytes(UTF_8).length, write);
    }

    private static int sizeOf(int indexBytes, int idBytes, Write write) {
        return WRITE_HEADER_BYTES + indexBytes + idBytes + write.doc().length + write.conditions().length;
    }

    /** Views entries that lie end to end in stored bytes, which a checksum already covers. */
    public static List<Entry> split(byte[] array, int from, int limit) {
        List<Entry> entries = new ArrayList<>();
        int at = from;
        while (at < limit) {
            int size = limit - at < HEADER_BYTES ? 0 : Bytes.getInt(array, at);
            if (size < HEADER_BYTES
                    || size > limit - at
                    || ((array[at + VERSION_AT] & ~HAS_REQUEST) != VERSION && array[at + VERSION_AT] != NAMED_VERSION)
                    || size < headerBytes(array[at + VERSION_AT])) {
                throw Failure.invalid("a malformed entry");
            }
            entries.add(new Entry(array, at));
            at += size;
        }
        return entries;
    }

    /** Refuses an entry from a client unless readers will be able to decode it, and to apply it in this shard. */
    public void verify(int shards) {
        WriteRules.checkEntry(count(), size());
        int limit = at + size();
        int next = writesAt();
        int found = 0;
        while (limit - next >= WRITE_HEADER_BYTES) {
            Op.coded(array[next]);
            long length = lengthOfWriteAt(next);
            if (length > limit - next) {
                break;
            }
            verifyWriteAt(next, shards);
            next += (int) length;
            found++;
        }
        boolean sound = next == limit
                && found > 0
                && found == count()
                && shard() >= 0
                && shard() < shards
                && sequence() > 0
                && (!hasRequest() || (requestShards() > 0 && requestShards() <= shards))
                && (!isNamed() || (window() == 0 && producer().isNamed()))
                && window() >= 0
                && window() <= Limits.PIPELINE_DEPTH
                && checksum() == checksumOfWrites();
        if (!sound) {
            throw Failure.invalid("a malformed entry");
        }
    }

    /** The names are hashed as readers decode them, so bytes that are no UTF-8 cannot give a document two shards. */
    private void verifyWriteAt(int start, int shards) {
        int indexBytes = Byte.toUnsignedInt(array[start + 1]);
        int idBytes = charAt(start + 2);
        WriteRules.checkIdSize(idBytes);
        int indexAt = start + WRITE_HEADER_BYTES;
        byte[] key = new byte[indexBytes + 1 + idBytes];
        System.arraycopy(array, indexAt, key, 0, indexBytes);
        key[indexBytes] = '/';
        System.arraycopy(array, indexAt + indexBytes, key, indexBytes + 1, idBytes);
        int docBytes = Bytes.getInt(array, start + 4);
        if (isAscii(key) && docBytes <= Limits.DOCUMENT_BYTES && Write.shardOf(key, shards) == shard()) {
            return;
        }
        String id = new String(key, indexBytes + 1, idBytes, UTF_8);
        WriteRules.checkDocumentSize(id, docBytes);
        int home = Write.shardOf(new String(key, 0, indexBytes, UTF_8), id, shards);
        if (home != shard()) {
            throw Failure.invalid("document '" + id + "' belongs to shard " + home + ", not " + shard());
        }
    }

    private static boolean isAscii(byte[] bytes) {
        int all = 0;
        for (byte each : bytes) {
            all |= each;
        }
        return all >= 0;
    }

    /** Refuses the ops that only the cluster logs. It reads only the writes' headers, and may come before {@link #verify}. */
    void refuseClusterOps() {
        int limit = at + size();
        for (long next = writesAt(); limit - next >= WRITE_HEADER_BYTES; next += lengthOfWriteAt((int) next)) {
            Op op = Op.coded(array[(int) next]);
            if (!op.isForDocument()) {
                throw new Failure(Failure.Kind.DENIED, "only the cluster itself logs a " + op.label());
            }
        }
    }

    /** As {@link #writesTo}, for an entry that is not verified yet. */
    boolean mayWriteTo(Predicate<String> indexes) {
        int limit = at + size();
        long next = writesAt();
        while (limit - next >= WRITE_HEADER_BYTES) {
            next += lengthOfWriteAt((int) next);
        }
        return next != limit || writesTo(indexes);
    }

    /** Whether some write to a document names one of these indexes. It decodes a name only where it changes. */
    public boolean writesTo(Predicate<String> indexes) {
        int lastFrom = 0;
        int lastTo = -1;
        for (int next = writesAt(); next < at + size(); next += (int) lengthOfWriteAt(next)) {
            int from = next + WRITE_HEADER_BYTES;
            int to = from + Byte.toUnsignedInt(array[next + 1]);
            if (Op.coded(array[next]).isForDocument()
                    && (lastTo < 0 || !Arrays.equals(array, from, to, array, lastFrom, lastTo))) {
                if (indexes.test(new String(array, from, to - from, UTF_8))) {
                    return true;
                }
                lastFrom = from;
                lastTo = to;
            }
        }
        return false;
    }

    /** Whether some write may change a document with one of these ids, in any index. Ids are compared as readers decode them. */
    public boolean mayChange(List<String> ids) {
        for (int next = writesAt(); next < at + size(); next += (int) lengthOfWriteAt(next)) {
            int idAt = next + WRITE_HEADER_BYTES + Byte.toUnsignedInt(array[next + 1]);
            if (!Op.coded(array[next]).isForDocument()
                    || ids.contains(new String(array, idAt, charAt(next + 2), UTF_8))) {
                return true;
            }
        }
        return false;
    }

    /** Whether some write deletes a document. It reads only the writes' headers. */
    public boolean deletes() {
        int limit = at + size();
        int next = writesAt();
        while (next < limit && array[next] != Op.DELETE.code()) {
            next += (int) lengthOfWriteAt(next);
        }
        return next < limit;
    }

    private long lengthOfWriteAt(int start) {
        return WRITE_HEADER_BYTES
                + Byte.toUnsignedLong(array[start + 1])
                + charAt(start + 2)
                + Integer.toUnsignedLong(Bytes.getInt(array, start + 4))
                + charAt(start + 8);
    }

    /** Sets who sends the entry, and as what. */
    public void number(ProducerId producer, long sequence, int window) {
        Bytes.putLong(array, at + PRODUCER_AT, producer.issuedMicros());
        Bytes.putLong(array, at + PRODUCER_AT + 8, producer.nonce());
        Bytes.putLong(array, at + SEQUENCE_AT, sequence);
        Bytes.putInt(array, at + WINDOW_AT, window);
    }

    /** Says which request an entry from {@link #partOfRequest} belongs to, and how many shards have a part of that. */
    public void setRequest(long hash, int shards) {
        Invariants.require(hasRequest(), "an entry has room for its request");
        Bytes.putLong(array, at + REQUEST_HASH_AT, hash);
        Bytes.putInt(array, at + REQUEST_SHARDS_AT, shards);
    }

    private boolean hasRequest() {
        return (array[at + VERSION_AT] & HAS_REQUEST) != 0;
    }

    /** Whether a named producer has sent it. */
    public boolean isNamed() {
        return (array[at + VERSION_AT] & HAS_EPOCH) != 0;
    }

    /** Who has sent an entry that {@link #isNamed}. */
    public ProducerEpoch holder() {
        return new ProducerEpoch(Bytes.getLong(array, at + PRODUCER_AT), Bytes.getLong(array, at + EPOCH_AT));
    }

    /** How many shards have a part of its request, or 0 if it does not say. */
    public int requestShards() {
        return hasRequest() ? Bytes.getInt(array, at + REQUEST_SHARDS_AT) : 0;
    }

    /** What a shard remembers of the content: of these writes, and of the whole request if it names one. */
    public int fingerprint() {
        return checksum() ^ (hasRequest() ? Long.hashCode(Bytes.getLong(array, at + REQUEST_HASH_AT)) : 0);
    }

    /** Whether it has the content of the entry with this fingerprint. Up to 0.4.0 that was the checksum alone. */
    public boolean matches(int fingerprint) {
        return fingerprint == fingerprint() || fingerprint == checksum();
    }

    public List<Write> writes() {
        return writes(0, count());
    }

    /** Decodes only {@code count} of its writes, after the first {@code skip}. */
    public List<Write> writes(int skip, int count) {
        List<Write> writes = new ArrayList<>(count);
        for (int start = startOfWrite(skip); writes.size() < count; ) {
            int end = start + Objects.checkIndex(Math.toIntExact(lengthOfWriteAt(start)), at + size() - start + 1);
            int indexAt = start + WRITE_HEADER_BYTES;
            int idAt = indexAt + Byte.toUnsignedInt(array[start + 1]);
            int docAt = idAt + charAt(start + 2);
            int conditionsAt = end - charAt(start + 8);
            writes.add(new Write(
                    Op.coded(array[start]),
                    indexBetween(indexAt, idAt),
                    new String(array, idAt, docAt - idAt, UTF_8),
                    Arrays.copyOfRange(array, docAt, conditionsAt),
                    Arrays.copyOfRange(array, conditionsAt, end)));
            start = end;
        }
        return writes;
    }

    /** Most writes name the same index, and one string for them all is hashed only once. */
    private String indexBetween(int from, int to) {
        Name known = lastIndex;
        if (!Arrays.equals(array, from, to, known.bytes(), 0, known.bytes().length)) {
            known = new Name(Arrays.copyOfRange(array, from, to), new String(array, from, to - from, UTF_8));
            lastIndex = known;
        }
        return known.text();
    }

    private int charAt(int index) {
        return (Byte.toUnsignedInt(array[index]) << 8) | Byte.toUnsignedInt(array[index + 1]);
    }

    public int size() {
        return Bytes.getInt(array, at);
    }

    public int shard() {
        return Bytes.getInt(array, at + SHARD_AT);
    }

    public ProducerId producer() {
        return new ProducerId(Bytes.getLong(array, at + PRODUCER_AT), Bytes.getLong(array, at + PRODUCER_AT + 8));
    }

    public long sequence() {
        return Bytes.getLong(array, at + SEQUENCE_AT);
    }

    public int window() {
        return Bytes.getInt(array, at + WINDOW_AT);
    }

    /** How many writes it holds, and so how many positions it takes. */
    public int count() {
        return Bytes.getInt(array, at + COUNT_AT);
    }

    public int checksum() {
        return Bytes.getInt(array, at + CRC_AT);
    }

    /** The same entry in an array of its own. */
    public Entry copy() {
        return new Entry(Arrays.copyOfRange(array, at, at + size()), 0);
    }

    public void copyTo(ByteBuffer target) {
        target.put(array, at, size());
    }
}
