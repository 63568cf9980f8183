package dev.shardlog.indexer.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Invariants;
import dev.shardlog.search.Document;
import dev.shardlog.search.mapping.Field;
import dev.shardlog.search.mapping.Mapping;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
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

    private static final String STORED = "_stored";
    private static final int HEADER_BYTES = 24;

    private Schema() {}

    /** Names a document or a field within a partition. No index name holds a slash. */
    public static String scoped(String index, String name) {
        return index + '/' + name;
    }

    static List<IndexableField> fieldsOf(int shard, Mapping mapping, Document document) {
        String index = mapping.index();
        List<IndexableField> fields = new ArrayList<>();
        fields.add(term(KEY, scoped(index, document.id())));
        fields.add(term(INDEX, index));
        fields.add(term(SHARD, Integer.toString(shard)));
        fields.add(new BinaryDocValuesField(STORED, new BytesRef(encode(document))));
        Map<String, Field> missing = DocumentWalker.walk(mapping, document.source(), new DocumentWalker.Sink() {
            @Override
            public void text(String path, Field field, String text) {
                fields.add(Analyzers.field(scoped(index, path), field.analysis(), text));
            }

            @Override
            public void keyword(String path, Field field, String term) {
                String name = scoped(index, path);
                if (field.indexed()) {
                    fields.add(term(name, term));
                }
                if (field.docValues()) {
                    fields.add(new SortedSetDocValuesField(name, new BytesRef(term)));
                }
            }

            @Override
            public void number(String path, Field field, long value) {
                String name = scoped(index, path);
                if (field.indexed()) {
                    fields.add(new LongPoint(name, value));
                }
                if (field.docValues()) {
                    fields.add(new SortedNumericDocValuesField(name, value));
                }
            }
        });
        Invariants.require(missing.isEmpty(), "an applied document has only mapped fields");
        return fields;
    }

    private static IndexableField term(String name, String term) {
        return new StringField(name, new BytesRef(term), org.apache.lucene.document.Field.Store.NO);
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
