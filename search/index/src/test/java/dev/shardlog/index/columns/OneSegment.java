package dev.shardlog.index.columns;

import dev.shardlog.documents.writes.Document;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;

/** Live columns with one segment, whose documents are all live and were each built with the number {@code n} and the keyword {@code k}. */
public final class OneSegment implements AutoCloseable {
    public final LiveColumns columns = new LiveColumns(Long.MAX_VALUE);
    public final SegmentColumns segment;

    public OneSegment(int documents) throws IOException {
        this(
                documents,
                doc -> List.of(
                        new SortedNumericDocValuesField("n", 0), new SortedSetDocValuesField("k", new BytesRef("0"))));
    }

    /** With other fields. */
    public OneSegment(int documents, IntFunction<List<IndexableField>> fields) throws IOException {
        Directory folder = new ByteBuffersDirectory();
        try (IndexWriter writer = new IndexWriter(folder, new IndexWriterConfig().setRAMBufferSizeMB(256))) {
            for (int doc = 0; doc < documents; doc++) {
                writer.addDocument(fields.apply(doc));
            }
        }
        try (DirectoryReader reader = DirectoryReader.open(folder)) {
            segment = columns.prepare(reader.leaves().getFirst().reader(), () -> new SegmentDocuments() {
                @Override
                public Document read(int doc) {
                    return withoutSource(doc);
                }

                @Override
                public Document withoutSource(int doc) {
                    return new Document("d" + doc, 1, 1, new byte[0]);
                }
            });
            columns.add(segment);
        }
        IntStream.range(0, documents).forEach(doc -> columns.revive(segment, doc));
        columns.publish();
    }

    @Override
    public void close() throws IOException {
        columns.close();
    }
}
