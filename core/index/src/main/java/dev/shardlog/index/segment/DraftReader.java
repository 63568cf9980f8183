package dev.shardlog.index.segment;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.ByteVectorValues;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.LeafMetaData;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.TermVectors;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.AcceptDocs;
import org.apache.lucene.search.KnnCollector;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;

/** Shows Lucene a {@link SegmentDraft}, which it can copy but not search. */
final class DraftReader extends LeafReader {
    private final Map<String, DraftField> fields;
    private final FieldInfos infos;
    private final int documents;

    DraftReader(Map<String, DraftField> fields, int documents) {
        this.fields = fields;
        this.documents = documents;
        List<FieldInfo> all = new ArrayList<>();
        fields.forEach((name, field) -> all.add(field.layout().toInfo(name, all.size())));
        this.infos = new FieldInfos(all.toArray(FieldInfo[]::new));
    }

    static UnsupportedOperationException onlyInOrder() {
        return new UnsupportedOperationException("a draft can only be read from its start to its end");
    }

    @Override
    public @Nullable Terms terms(String name) {
        return switch (fields.get(name)) {
            case TextDraft text -> text.postings();
            case KeywordDraft keywords -> keywords.postings();
            case null, default -> null;
        };
    }

    @Override
    public @Nullable NumericDocValues getNormValues(String name) {
        return fields.get(name) instanceof TextDraft text ? text.norms() : null;
    }

    @Override
    public @Nullable SortedSetDocValues getSortedSetDocValues(String name) {
        return fields.get(name) instanceof KeywordDraft keywords ? keywords.column() : null;
    }

    @Override
    public @Nullable SortedNumericDocValues getSortedNumericDocValues(String name) {
        return fields.get(name) instanceof NumberDraft numbers ? numbers.column() : null;
    }

    @Override
    public @Nullable PointValues getPointValues(String name) {
        return fields.get(name) instanceof NumberDraft numbers ? numbers.points() : null;
    }

    @Override
    public @Nullable BinaryDocValues getBinaryDocValues(String name) {
        return fields.get(name) instanceof BinaryDraft strings ? strings.column() : null;
    }

    @Override
    public FieldInfos getFieldInfos() {
        return infos;
    }

    @Override
    public int numDocs() {
        return documents;
    }

    @Override
    public int maxDoc() {
        return documents;
    }

    @Override
    public LeafMetaData getMetaData() {
        return new LeafMetaData(Version.LATEST.major, Version.LATEST, null, false);
    }

    @Override
    public StoredFields storedFields() {
        return new StoredFields() {
            @Override
            public void document(int doc, StoredFieldVisitor visitor) {}
        };
    }

    @Override
    public TermVectors termVectors() {
        return TermVectors.EMPTY;
    }

    @Override
    public @Nullable Bits getLiveDocs() {
        return null;
    }

    @Override
    public @Nullable NumericDocValues getNumericDocValues(String name) {
        return null;
    }

    @Override
    public @Nullable SortedDocValues getSortedDocValues(String name) {
        return null;
    }

    @Override
    public @Nullable DocValuesSkipper getDocValuesSkipper(String name) {
        return null;
    }

    @Override
    public @Nullable FloatVectorValues getFloatVectorValues(String name) {
        return null;
    }

    @Override
    public @Nullable ByteVectorValues getByteVectorValues(String name) {
        return null;
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }

    @Override
    public void searchNearestVectors(String name, float[] target, KnnCollector nearest, AcceptDocs accepted) {}

    @Override
    public void searchNearestVectors(String name, byte[] target, KnnCollector nearest, AcceptDocs accepted) {}

    @Override
    public void checkIntegrity() {}

    @Override
    protected void doClose() {}
}
