package dev.shardlog.index.store;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.CompletionInput;
import dev.shardlog.documents.writes.Cut;
import dev.shardlog.documents.writes.DocumentWalker;
import dev.shardlog.documents.writes.NestedObjects;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.index.columns.ChildSpace;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.text.InvertedText;
import dev.shardlog.query.model.TieOrder;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Invariants;
import dev.shardlog.runtime.Printable;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.document.Field.Store;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NoMergeScheduler;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Indexes documents in memory, as {@link Schema} lays them out. Their text goes to an {@link InvertedText}, and all else to
 * Lucene's own writer. It is for one thread.
 */
final class Inverter implements DocumentWalker.Sink, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Inverter.class);

    /** Lucene must not divide a batch, whose size is bounded by the caller. */
    private static final double WHOLE_BATCH_MIB = 1900;

    private final InvertedText texts;
    private final FieldNames names = new FieldNames();
    private final List<IndexableField> fields = new ArrayList<>();
    private final IndexWriter writer;
    private final Map<Integer, Inverter> spaces = new TreeMap<>();
    private @Nullable DirectoryReader written;
    private int doc;

    /** That of the document in hand. */
    private @Nullable Mapping walked;

    Inverter() throws IOException {
        this(new InvertedText());
    }

    private Inverter(InvertedText texts) throws IOException {
        this.texts = texts;
        this.writer = new IndexWriter(
                new ByteBuffersDirectory(),
                new IndexWriterConfig(Analyzers.of(Analysis.STANDARD))
                        .setMergeScheduler(NoMergeScheduler.INSTANCE)
                        .setUseCompoundFile(false)
                        .setRAMBufferSizeMB(WHOLE_BATCH_MIB)
                        .setCommitOnClose(false));
    }

    /** @param mapping null if the index has been deleted, so that no search will ask for its fields */
    void add(Row row, byte[] text, @Nullable Mapping mapping) throws IOException {
        fields.clear();
        write(row, text, mapping);
    }

    /** See {@link Schema#SET_ASIDE}. */
    void setAside(Row row, byte[] text) throws IOException {
        fields.clear();
        fields.add(new StringField(Schema.SET_ASIDE, row.scope(), Store.NO));
        write(row, text, null);
    }

    private void write(Row row, byte[] text, @Nullable Mapping mapping) throws IOException {
        String scope = row.scope();
        fields.add(new StringField(Schema.KEY, new BytesRef(row.key().bytes()), Store.NO));
        fields.add(new StringField(Schema.INDEX, scope, Store.NO));
        fields.add(new StringField(Schema.SHARD, Schema.shardTerm(row.shard()).bytes(), Store.NO));
        fields.add(new SortedNumericDocValuesField(Schema.TIE, TieOrder.hash(row.id())));
        if (mapping != null && !scope.equals(Notes.INDEX)) {
            names.enter(scope);
            walked = mapping;
            try {
                byte[] source = Cut.join(row.skeleton(), text);
                if (mapping.definition().nests()) {
                    divide(row, mapping, NestedObjects.of(mapping, source));
                } else {
                    Invariants.require(
                            DocumentWalker.walk(mapping, source, this).isEmpty(),
                            "an applied document has only mapped fields");
                }
            } catch (JacksonException | Failure unreadable) {
                // Release 0.2.0 could take a name that is no UTF-8. Such a document must not keep the others from
                // opening.
                LOG.warn(
                        "[{}] of [{}] is searchable only in part: {}",
                        Printable.line(row.id()),
                        scope,
                        Printable.line(unreadable.toString()));
            }
        }
        endDocument();
    }

    private void divide(Row row, Mapping mapping, NestedObjects objects) throws IOException {
        Map<Integer, Integer> counts = new TreeMap<>();
        for (NestedObjects.Part child : objects.children()) {
            int space = ChildSpace.numberOf(child.path());
            if (!spaces.containsKey(space)) {
                spaces.put(space, new Inverter(new InvertedText(texts)));
            }
            spaces.get(space).addChild(row, mapping, child);
            counts.merge(space, 1, Integer::sum);
        }
        counts.forEach((space, count) -> fields.add(new NumericDocValuesField(ChildSpace.countField(space), count)));
        addValues(objects.root());
    }

    private void addChild(Row row, Mapping mapping, NestedObjects.Part child) throws IOException {
        fields.clear();
        names.enter(mapping.index());
        walked = mapping;
        fields.add(new StringField(Schema.INDEX, mapping.index(), Store.NO));
        fields.add(new StringField(ChildSpace.PATH, names.of(child.path()), Store.NO));
        fields.add(new SortedNumericDocValuesField(Schema.TIE, TieOrder.hash(row.id())));
        addValues(child);
        endDocument();
    }

    private void addValues(NestedObjects.Part part) {
        part.descendants()
                .forEach((path, count) -> fields.add(
                        new NumericDocValuesField(Schema.descendantsOf(names.of(path), part.path()), count)));
        part.walk(this);
    }

    /** Those that have taken its documents' nested objects, by the number of their {@link ChildSpace}. */
    Map<Integer, Inverter> spaces() {
        return spaces;
    }

    private void endDocument() throws IOException {
        texts.endDocument((name, words) -> fields.add(new NumericDocValuesField(Schema.wordsPastNormOf(name), words)));
        writer.addDocument(fields);
        doc++;
    }

    /** All that was added, in order. Call once. */
    LeafReader finish() throws IOException {
        written = DirectoryReader.open(writer);
        Invariants.require(written.leaves().size() == 1, "a batch is one segment");
        return texts.over(written.leaves().getFirst().reader());
    }

    @Override
    public void completion(String path, Field field, CompletionInput input) {
        Analysis analysis = requireNonNull(walked).analysisOf(field);

        try {
            texts.addTerms(
                    doc,
                    nameOfText(path),
                    () -> CompletionTerms.termsOf(
                            analysis, requireNonNull(field.options().values().completion()), input));
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    private String nameOfText(String path) {
        String name = names.of(path);
        if (!texts.has(name)) {
            fields.add(new TextField(name, "", Store.NO));
        }
        return name;
    }

    @Override
    public void text(String path, Field field, String text) {
        String name = nameOfText(path);
        Analysis analysis = requireNonNull(walked).analysisOf(field);
        texts.add(doc, name, text, Analyzers.of(analysis), analysis.equals(Analysis.STANDARD));
        if (field.options().withoutNorms()) {
            texts.forgetLength(name);
        }
    }

    @Override
    public void keyword(String path, Field field, String value) {
        String term = Analyzers.normalize(requireNonNull(walked).normalizerOf(field), value);
        if (field.indexed() && field.docValues()) {
            fields.add(new KeywordField(names.of(path), new BytesRef(term), Store.NO));
        } else if (field.indexed()) {
            fields.add(new StringField(names.of(path), new BytesRef(term), Store.NO));
        } else if (field.docValues()) {
            fields.add(new SortedSetDocValuesField(names.of(path), new BytesRef(term)));
        }
    }

    @Override
    public void number(String path, Field field, long value) {
        if (field.docValues()) {
            fields.add(new SortedNumericDocValuesField(names.of(path), value));
        } else if (field.indexed()) {
            fields.add(new LongPoint(names.of(path), value));
        }
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(written, writer, () -> IOUtils.close(spaces.values()));
    }
}
