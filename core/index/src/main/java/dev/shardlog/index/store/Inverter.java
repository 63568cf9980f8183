package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.Cut;
import dev.shardlog.documents.writes.DocumentWalker;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.index.sources.Row;
import dev.shardlog.query.model.TieOrder;
import dev.shardlog.runtime.Invariants;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.apache.lucene.document.Field.Store;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Turns documents into Lucene's fields, as {@link Schema} lays them out, and analyses those. It is for one thread. */
final class Inverter extends DelegatingAnalyzerWrapper implements DocumentWalker.Sink {
    /** Between the values of an array, so that no phrase spans two. */
    private static final int POSITION_GAP = 100;

    private final Map<String, Analysis> analyses = new HashMap<>();
    private final FieldNames names = new FieldNames();
    private final List<IndexableField> fields = new ArrayList<>();

    Inverter() {
        super(PER_FIELD_REUSE_STRATEGY);
    }

    /** @param mapping null if the index has been deleted, so that no search will ask for its fields */
    List<IndexableField> fieldsOf(Row row, byte[] text, @Nullable Mapping mapping) {
        String scope = row.scope();
        fields.clear();
        fields.add(new StringField(Schema.KEY, new BytesRef(row.key().bytes()), Store.NO));
        fields.add(new StringField(Schema.INDEX, scope, Store.NO));
        fields.add(new StringField(Schema.SHARD, Schema.shardTerm(row.shard()).bytes(), Store.NO));
        fields.add(new SortedNumericDocValuesField(Schema.TIE, TieOrder.hash(row.id())));
        if (mapping != null && !scope.equals(Notes.INDEX)) {
            names.enter(scope);
            Map<String, Field> missing = DocumentWalker.walk(mapping, Cut.join(row.skeleton(), text), this);
            Invariants.require(missing.isEmpty(), "an applied document has only mapped fields");
        }
        return fields;
    }

    @Override
    public void text(String path, Field field, String text) {
        analyses.putIfAbsent(names.of(path), field.analysis());
        fields.add(new TextField(names.of(path), text, Store.NO));
    }

    @Override
    public void keyword(String path, Field field, String term) {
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
    protected Analyzer getWrappedAnalyzer(String name) {
        return Analyzers.of(analyses.getOrDefault(name, Analysis.STANDARD));
    }

    @Override
    public int getPositionIncrementGap(String name) {
        return POSITION_GAP;
    }
}
