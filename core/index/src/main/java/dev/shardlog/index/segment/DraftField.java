package dev.shardlog.index.segment;

import java.util.HashMap;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;

/** One field of a {@link SegmentDraft}. Its documents come in rising order. */
public sealed interface DraftField permits TextDraft, KeywordDraft, NumberDraft, BinaryDraft {
    /** How Lucene holds a field. It refuses a segment that differs in this from the others. */
    record Layout(IndexOptions postings, DocValuesType column, boolean points) {
        FieldInfo toInfo(String name, int number) {
            int dimensions = points ? 1 : 0;
            return new FieldInfo(
                    name,
                    number,
                    /* storeTermVector= */ false,
                    /* omitNorms= */ postings == IndexOptions.DOCS,
                    /* storePayloads= */ false,
                    postings,
                    column,
                    DocValuesSkipIndexType.NONE,
                    /* dvGen= */ -1,
                    new HashMap<>(),
                    dimensions,
                    dimensions,
                    dimensions * Long.BYTES,
                    /* vectorDimension= */ 0,
                    VectorEncoding.FLOAT32,
                    VectorSimilarityFunction.EUCLIDEAN,
                    /* softDeletesField= */ false,
                    /* isParentField= */ false);
        }
    }

    Layout layout();
}
