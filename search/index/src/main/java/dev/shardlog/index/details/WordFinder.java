package dev.shardlog.index.details;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.store.Analyzers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.DelegatingAnalyzerWrapper;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.uhighlight.FieldOffsetStrategy;
import org.apache.lucene.search.uhighlight.LabelledCharArrayMatcher;
import org.apache.lucene.search.uhighlight.MemoryIndexOffsetStrategy;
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

    /** In the index that Lucene makes of one text. */
    private static final int BYTES_PER_WORD = 32;

    /** A longer word counts as several. */
    private static final int TERM_BYTES_PER_WORD = 32;

    /** With its place in a fragment. */
    private static final int BYTES_PER_MATCH = 96;

    /** Lucene keeps the index of a text until the next comes. */
    private static final int MOST_KEPT_BYTES = 128 << 10;

    /** @param frequency of its term in the text */
    record Found(int start, int end, BytesRef term, int frequency) {}

    private final FieldOffsetStrategy offsets;
    private final Budget budget;
    private final long stepsPerWord;

    /** A text has paid for one word for each of its characters. Synonyms and grams can make hundreds. */
    private long paidWords;

    private long borrowedBytes;

    WordFinder(@Nullable Analysis analysis, Collection<Query> sought, Budget budget, long stepsPerWord) {
        super(builderWithoutSearcher(analysis == null ? KEYWORD : apart(Analyzers.of(analysis)))
                .withWeightMatches(false)
                .withPassageRelevancyOverSpeed(true));
        Query any = new DisjunctionMaxQuery(sought, 0);
        UHComponents parts = getHighlightComponents(SoughtWords.FIELD, any, extractTerms(any));
        this.budget = budget;
        this.stepsPerWord = stepsPerWord;
        this.offsets = getOptimizedOffsetSource(parts) == OffsetSource.NONE_NEEDED
                ? getOffsetStrategy(OffsetSource.NONE_NEEDED, parts)
                : new MemoryIndexOffsetStrategy(parts, getIndexAnalyzer()) {
                    @Override
                    protected TokenStream tokenStream(String text) throws IOException {
                        return new CountedWords(super.tokenStream(text));
                    }
                };
    }

    @Override
    protected LabelledCharArrayMatcher[] getAutomata(String field, Query any, Set<HighlightFlag> flags) {
        Stream<AnyWord> sets = ((DisjunctionMaxQuery) any)
                .getDisjuncts().stream().filter(AnyWord.class::isInstance).map(AnyWord.class::cast);
        return Stream.concat(Stream.of(super.getAutomata(field, any, flags)), sets)
                .toArray(LabelledCharArrayMatcher[]::new);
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

    /** In the order of the text. Their memory is borrowed until {@link #release}. */
    List<Found> find(String text) throws IOException {
        paidWords = text.length();
        borrow(BYTES_PER_WORD * paidWords);
        List<Found> found = new ArrayList<>();
        Map<BytesRef, BytesRef> terms = new HashMap<>();
        try (OffsetsEnum each = offsets.getOffsetsEnum(null, -1, text)) {
            while (each.nextPosition()) {
                borrow(BYTES_PER_MATCH);
                BytesRef term = terms.computeIfAbsent(BytesRef.deepCopyOf(each.getTerm()), first -> first);
                found.add(new Found(each.startOffset(), each.endOffset(), term, each.freq()));
            }
        }
        return found;
    }

    void release() throws IOException {
        if (borrowedBytes > MOST_KEPT_BYTES) {
            offsets.getOffsetsEnum(null, -1, "").close();
        }
        budget.borrow(-borrowedBytes);
        borrowedBytes = 0;
    }

    private void borrow(long bytes) {
        budget.borrow(bytes);
        borrowedBytes += bytes;
    }

    /** Counts each word as it is made, and the work of making it. A field's values are analysed one by one, each with its own limit. */
    private final class CountedWords extends TokenFilter {
        private final TermToBytesRefAttribute term = getAttribute(TermToBytesRefAttribute.class);

        CountedWords(TokenStream input) {
            super(input);
        }

        @Override
        public boolean incrementToken() throws IOException {
            if (!budget.analysing("", input::incrementToken)) {
                return false;
            }
            int words = 1 + term.getBytesRef().length / TERM_BYTES_PER_WORD;
            long unpaid = Math.max(0, words - paidWords);
            paidWords -= words - unpaid;
            if (unpaid > 0) {
                budget.spendOnDetails(stepsPerWord * unpaid);
                borrow(BYTES_PER_WORD * unpaid);
            }
            return true;
        }
    }
}
