package dev.shardlog.index.details;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.index.store.Analyzers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.uhighlight.FieldOffsetStrategy;
import org.apache.lucene.search.uhighlight.OffsetsEnum;
import org.apache.lucene.search.uhighlight.UHComponents;
import org.apache.lucene.search.uhighlight.UnifiedHighlighter;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Finds where a query's words stand in a text, by analysing that again. Lucene's highlighter does the finding. */
final class WordFinder extends UnifiedHighlighter {
    /** Stands between the values of a field. */
    static final char SEPARATOR = MULTIVAL_SEP_CHAR;

    /** As in the index, so that no phrase runs from one value into the next. */
    private static final int GAP = 100;

    private static final Analyzer KEYWORD = apart(new KeywordAnalyzer());

    /** @param frequency of its term in the text */
    record Found(int start, int end, BytesRef term, int frequency) {}

    private final FieldOffsetStrategy offsets;

    WordFinder(@Nullable Analysis analysis, Collection<Query> sought) {
        super(builderWithoutSearcher(analysis == null ? KEYWORD : apart(Analyzers.of(analysis)))
                .withWeightMatches(false)
                .withPassageRelevancyOverSpeed(true));
        Query any = new DisjunctionMaxQuery(sought, 0);
        UHComponents parts = getHighlightComponents(SoughtWords.FIELD, any, extractTerms(any));
        this.offsets = getOffsetStrategy(getOptimizedOffsetSource(parts), parts);
    }

    private static Analyzer apart(Analyzer analyzer) {
        return new DelegatingAnalyzerWrapper(Analyzer.GLOBAL_REUSE_STRATEGY) {
            @Override
            protected Analyzer getWrappedAnalyzer(String field) {
                return analyzer;
            }

            @Override
            public int getPositionIncrementGap(String field) {
                return GAP;
            }
        };
    }

    /** In the order of the text. */
    List<Found> find(String text) throws IOException {
        List<Found> found = new ArrayList<>();
        try (OffsetsEnum each = offsets.getOffsetsEnum(null, -1, text)) {
            while (each.nextPosition()) {
                found.add(new Found(
                        each.startOffset(), each.endOffset(), BytesRef.deepCopyOf(each.getTerm()), each.freq()));
            }
        }
        return found;
    }
}
