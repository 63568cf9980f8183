package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.DocumentWalker;
import dev.shardlog.query.model.TieOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;

/** The layout of {@link Schema}, by way of Lucene's own documents, analysers and inverter. */
final class StockIndexing {
    private static final org.apache.lucene.document.Field.Store UNSTORED = org.apache.lucene.document.Field.Store.NO;

    private StockIndexing() {}

    static Analyzer analyzer(Mapping mapping) {
        return new DelegatingAnalyzerWrapper(Analyzer.PER_FIELD_REUSE_STRATEGY) {
            @Override
            protected Analyzer getWrappedAnalyzer(String name) {
                Field field = mapping.searchable(name.substring(name.indexOf('/') + 1));
                return Analyzers.of(field == null ? Analysis.STANDARD : mapping.analysisOf(field));
            }

            @Override
            public int getPositionIncrementGap(String name) {
                return 100;
            }
        };
    }

    static List<IndexableField> fieldsOf(int shard, Mapping mapping, Document document) {
        String index = mapping.index();
        List<IndexableField> fields = new ArrayList<>();
        fields.add(new StringField(Schema.KEY, new BytesRef(Schema.scoped(index, document.id())), UNSTORED));
        fields.add(new StringField(Schema.INDEX, index, UNSTORED));
        fields.add(new StringField(Schema.SHARD, Integer.toString(shard), UNSTORED));
        fields.add(new SortedNumericDocValuesField(Schema.TIE, TieOrder.hash(document.id())));
        DocumentWalker.walk(mapping, document.source(), new DocumentWalker.Sink() {
            @Override
            public void text(String path, Field field, String text) {
                fields.add(new TextField(Schema.scoped(index, path), text, UNSTORED));
            }

            @Override
            public void keyword(String path, Field field, String term) {
                if (field.indexed()) {
                    fields.add(new StringField(Schema.scoped(index, path), new BytesRef(term), UNSTORED));
                }
                if (field.docValues()) {
                    fields.add(new SortedSetDocValuesField(Schema.scoped(index, path), new BytesRef(term)));
                }
            }

            @Override
            public void number(String path, Field field, long value) {
                if (field.indexed() && !field.docValues()) {
                    fields.add(new LongPoint(Schema.scoped(index, path), value));
                }
                if (field.docValues()) {
                    fields.add(new SortedNumericDocValuesField(Schema.scoped(index, path), value));
                }
            }
        });
        return fields;
    }
}
