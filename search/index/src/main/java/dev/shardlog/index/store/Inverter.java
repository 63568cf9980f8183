package dev.shardlog.index.store;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.Cut;
import dev.shardlog.documents.writes.DocumentWalker;
import dev.shardlog.documents.writes.NestedObjects;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.index.columns.ChildSpace;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.text.InvertedText;
import dev.shardlog.index.text.Words;
import dev.shardlog.query.model.TieOrder;
import dev.shardlog.runtime.Invariants;
import dev.shardlog.runtime.Printable;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.lucene.document.Field.Store;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NoMergeScheduler;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Indexes documents in memory, as {@link Schema} lays them out. Their text goes to an {@link InvertedText}, and all else to
 * Lucene's own writer. It is for one thread.
 */
final class Inverter implements TermMaker.Output, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Inverter.class);

    /** Lucene must not divide a batch, whose size is bounded by the caller. */
    private static final double WHOLE_BATCH_MIB = 1900;

    private final InvertedText texts = new InvertedText();
    private final FieldNames names = new FieldNames();
    private final DocumentFields fields = new DocumentFields();
    private final IndexWriter writer;
    private final Map<Integer, Inverter> spaces = new TreeMap<>();
    private @Nullable DirectoryReader written;
    private @Nullable Mapping ofDocument;
    private BooleanRepeats booleans = new BooleanRepeats();
    private int doc;
    private long heapBytes;

    Inverter() throws IOException {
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
            enter(scope, mapping);
            TermMaker maker = new TermMaker(mapping, TermMaker.Bounds.APPLIED, this);
            List<NestedObjects.Part> children = new ArrayList<>();
            maker.contain(() -> walk(mapping, Cut.join(row.skeleton(), text), maker, children));
            addChildren(row, children, maker);
            heapBytes += maker.cost().heapBytes();
            String loss = maker.loss();
            if (loss != null) {
                // Only earlier rules could take such a document. It must not keep the others from opening.
                // The reason may quote a hidden value, so it is left out.
                LOG.warn("[{}] of [{}] is searchable only in part", Printable.line(row.id()), scope);
            }
        }
        endDocument();
    }

    private void enter(String scope, Mapping mapping) {
        names.enter(scope);
        ofDocument = mapping;
        booleans = new BooleanRepeats();
    }

    /** Takes the document's own values, and lists its children. */
    private void walk(Mapping mapping, byte[] source, TermMaker maker, List<NestedObjects.Part> children) {
        if (mapping.definition().nests()) {
            NestedObjects objects = NestedObjects.of(mapping, source);
            children.addAll(objects.children());
            addValues(objects.root(), maker);
        } else {
            Invariants.require(
                    DocumentWalker.walk(mapping, source, maker).isEmpty(),
                    "an applied document has only mapped fields");
        }
    }

    private void addChildren(Row row, List<NestedObjects.Part> children, TermMaker maker) throws IOException {
        Map<Integer, Integer> counts = new TreeMap<>();
        for (NestedObjects.Part child : children) {
            int space = ChildSpace.numberOf(child.path());
            if (!spaces.containsKey(space)) {
                spaces.put(space, new Inverter());
            }
            spaces.get(space).addChild(row, child, maker);
            counts.merge(space, 1, Integer::sum);
        }
        counts.forEach((space, count) -> fields.add(new NumericDocValuesField(ChildSpace.countField(space), count)));
    }

    private void addChild(Row row, NestedObjects.Part child, TermMaker maker) throws IOException {
        fields.clear();
        enter(row.scope(), maker.mapping());
        fields.add(new StringField(Schema.INDEX, row.scope(), Store.NO));
        fields.add(new StringField(ChildSpace.PATH, names.of(child.path()), Store.NO));
        fields.add(new SortedNumericDocValuesField(Schema.TIE, TieOrder.hash(row.id())));
        maker.contain(() -> addValues(child, maker));
        endDocument();
    }

    private void addValues(NestedObjects.Part part, TermMaker maker) {
        part.descendants()
                .forEach((path, count) -> fields.add(
                        new NumericDocValuesField(Schema.descendantsOf(names.of(path), part.path()), count)));
        part.walk(maker.into(this));
    }

    /** About the most that the terms so far take. */
    long heapBytes() {
        return heapBytes;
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

    private String nameOfText(String path) {
        String name = names.of(path);
        if (!texts.has(name)) {
            fields.add(new TextField(name, "", Store.NO));
        }
        return name;
    }

    @Override
    public void plainText(String path, Field field, String text, Analysis analysis) {
        String name = nameOfText(path);
        texts.add(doc, name, text, Analyzers.of(analysis), analysis.equals(Analysis.STANDARD));
        endValue(name, field);
    }

    @Override
    public void words(String path, Field field, Consumer<Words> maker) {
        String name = nameOfText(path);
        maker.accept(texts.value(doc, name));
        endValue(name, field);
    }

    private void endValue(String name, Field field) {
        if (field.options().withoutNorms()) {
            texts.forgetLength(name);
        }
    }

    @Override
    public void keyword(String path, Field field, String term) {
        fields.addKeyword(names.of(path), field, term);
        if (BooleanRepeats.areKept(requireNonNull(ofDocument), field) && booleans.isRepeat(path, term)) {
            number(BooleanRepeats.columnOf(path), field, BooleanRepeats.numberOf(term));
        }
    }

    @Override
    public void number(String path, Field field, long value) {
        fields.addNumber(names.of(path), field, value);
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(written, writer, () -> IOUtils.close(spaces.values()));
    }
}
