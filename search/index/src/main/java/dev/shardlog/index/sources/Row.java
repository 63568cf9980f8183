package dev.shardlog.index.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.writes.Cut;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.NestedObjects;
import dev.shardlog.runtime.Bytes;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * One state of a document, without its text. It is one array that never changes, the same in memory and in files.
 *
 * <pre>
 * | version: 8 | seq_no: 8 | text's hash: 16 | text's length: 4 | shard: 2 | key's length: 2 | key | skeleton |
 * </pre>
 */
public record Row(byte[] bytes) {
    /** Its version and its position. */
    static final int NUMBERS_BYTES = 16;

    private static final int SEQ_NO = 8;
    private static final int HASH = NUMBERS_BYTES;
    private static final int TEXT_BYTES = HASH + Cut.HASH_BYTES;
    private static final int SHARD_AND_KEY = TEXT_BYTES + 4;
    private static final int KEY = SHARD_AND_KEY + 4;

    public static Row of(DocumentKey key, int shard, long version, long seqNo, Cut cut) {
        int keyBytes = key.bytes().length;
        byte[] bytes = new byte[KEY + keyBytes + cut.skeleton().length];
        System.arraycopy(cut.textHash(), 0, bytes, HASH, Cut.HASH_BYTES);
        Bytes.putInt(bytes, TEXT_BYTES, cut.textBytes());
        Bytes.putInt(bytes, SHARD_AND_KEY, (shard << Short.SIZE) | keyBytes);
        System.arraycopy(key.bytes(), 0, bytes, KEY, keyBytes);
        return finish(bytes, version, seqNo, cut.skeleton());
    }

    /** A later state with the same text. */
    public Row amended(long version, long seqNo, byte[] skeleton) {
        return finish(Arrays.copyOf(bytes, keyEnd() + skeleton.length), version, seqNo, skeleton);
    }

    private static Row finish(byte[] bytes, long version, long seqNo, byte[] skeleton) {
        Bytes.putLong(bytes, 0, version);
        Bytes.putLong(bytes, SEQ_NO, seqNo);
        System.arraycopy(skeleton, 0, bytes, bytes.length - skeleton.length, skeleton.length);
        return new Row(bytes);
    }

    public static Row readFrom(DataInput in) throws IOException {
        byte[] bytes = new byte[in.readVInt()];
        in.readBytes(bytes, 0, bytes.length);
        return new Row(bytes);
    }

    public void writeTo(DataOutput out) throws IOException {
        out.writeVInt(bytes.length);
        out.writeBytes(bytes, bytes.length);
    }

    public long version() {
        return Bytes.getLong(bytes, 0);
    }

    public long seqNo() {
        return Bytes.getLong(bytes, SEQ_NO);
    }

    public int textBytes() {
        return Bytes.getInt(bytes, TEXT_BYTES);
    }

    public int shard() {
        return Bytes.getInt(bytes, SHARD_AND_KEY) >>> Short.SIZE;
    }

    public DocumentKey key() {
        return new DocumentKey(Arrays.copyOfRange(bytes, KEY, keyEnd()));
    }

    public boolean has(DocumentKey key) {
        return Arrays.equals(bytes, KEY, keyEnd(), key.bytes(), 0, key.bytes().length);
    }

    public String scope() {
        return new String(bytes, KEY, slash() - KEY, UTF_8);
    }

    /** @param scope in ASCII */
    boolean isIn(String scope) {
        for (int i = 0; i < scope.length(); i++) {
            if (bytes[KEY + i] != scope.charAt(i)) {
                return false;
            }
        }
        return bytes[KEY + scope.length()] == '/';
    }

    public String id() {
        int start = slash() + 1;
        return new String(bytes, start, keyEnd() - start, UTF_8);
    }

    public byte[] skeleton() {
        return Arrays.copyOfRange(bytes, keyEnd(), bytes.length);
    }

    /** It has no more nested objects than this. */
    public int mostChildren() {
        return Math.min(
                NestedObjects.MOST, bytes[keyEnd()] == '"' ? textBytes() / 3 : NestedObjects.mostIn(skeleton()));
    }

    public boolean hasTextOf(Row other) {
        return Arrays.equals(bytes, HASH, SHARD_AND_KEY, other.bytes, HASH, SHARD_AND_KEY);
    }

    public boolean isSameAs(Row other) {
        return Arrays.equals(bytes, other.bytes);
    }

    public Document with(byte[] text) {
        return new Document(id(), version(), seqNo(), Cut.join(skeleton(), text));
    }

    public Document withoutSource() {
        return new Document(id(), version(), seqNo(), new byte[0]);
    }

    private int keyEnd() {
        return KEY + (Bytes.getInt(bytes, SHARD_AND_KEY) & 0xFFFF);
    }

    private int slash() {
        int at = KEY;
        while (bytes[at] != '/') {
            at++;
        }
        return at;
    }
}
