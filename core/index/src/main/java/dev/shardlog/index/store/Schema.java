package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.runtime.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;

/**
 * How documents lie in Lucene. One Lucene index holds every user index of its shards, so a user's field is named
 * {@code INDEX/PATH}, which also keeps types and statistics apart.
 *
 * <p>The document itself is an uncompressed binary doc value, because an update has to read it and write it again:
 *
 * <pre>
 * | CRC32C of the rest: 4 | version: 8 | seq_no: 8 | id length: 4 | id | source |
 * </pre>
 */
public final class Schema {
    public static final String KEY = "_key";
    public static final String INDEX = "_index";
    static final String SHARD = "_shard";
    static final String STORED = "_stored";

    private static final int HEADER_BYTES = 24;

    private Schema() {}

    /** Names a document or a field within a partition. No index name holds a slash. */
    public static String scoped(String index, String name) {
        return index + '/' + name;
    }

    public static String indexOf(String scoped) {
        return scoped.substring(0, scoped.indexOf('/'));
    }

    public static Query inShard(int shard) {
        return new TermQuery(new Term(SHARD, Integer.toString(shard)));
    }

    static byte[] encode(Document document) {
        byte[] id = document.id().getBytes(UTF_8);
        byte[] bytes = ByteBuffer.allocate(HEADER_BYTES + id.length + document.source().length)
                .putInt(0)
                .putLong(document.version())
                .putLong(document.seqNo())
                .putInt(id.length)
                .put(id)
                .put(document.source())
                .array();
        return Bytes.stamp(bytes);
    }

    /** Each call allocates a buffer as large as the segment's largest document, so callers keep the result. */
    public static BinaryDocValues documentsOf(LeafReader segment) throws IOException {
        return DocValues.getBinary(segment, STORED);
    }

    public static Document read(BinaryDocValues column, int doc) throws IOException {
        BytesRef value = column.advanceExact(doc) ? column.binaryValue() : new BytesRef();
        byte[] bytes = value.bytes;
        int at = value.offset;
        if (value.length < HEADER_BYTES || !Bytes.isIntact(bytes, at, value.length)) {
            throw new CorruptIndexException("a document fails its checksum", STORED);
        }
        int idLength = Bytes.getInt(bytes, at + 20);
        return new Document(
                new String(bytes, at + HEADER_BYTES, idLength, UTF_8),
                Bytes.getLong(bytes, at + 4),
                Bytes.getLong(bytes, at + 12),
                Arrays.copyOfRange(bytes, at + HEADER_BYTES + idLength, at + value.length));
    }
}
