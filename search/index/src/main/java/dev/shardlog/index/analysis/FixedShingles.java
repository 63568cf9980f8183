package dev.shardlog.index.analysis;

import dev.shardlog.documents.mapping.Shingles;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenFilter;
import org.apache.lucene.analysis.shingle.FixedShingleFilter;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.util.Accountable;

/** What the multi-fields of a {@code search_as_you_type} make of its words: runs of so many, or else the starts of those. */
final class FixedShingles extends AnalyzerWrapper implements Accountable {
    private final Analyzer plain;
    private final int words;
    private final boolean prefixes;

    FixedShingles(Analyzer plain, int words, boolean prefixes) {
        super(GLOBAL_REUSE_STRATEGY);
        this.plain = plain;
        this.words = words;
        this.prefixes = prefixes;
    }

    @Override
    public long ramBytesUsed() {
        return plain instanceof Accountable sized ? sized.ramBytesUsed() : 0;
    }

    @Override
    protected Analyzer getWrappedAnalyzer(String field) {
        return plain;
    }

    @Override
    protected TokenStreamComponents wrapComponents(String field, TokenStreamComponents parts) {
        TokenStream runs = new BoundedTokens(new Explained(new FixedShingleFilter(
                prefixes ? new Padded(parts.getTokenStream(), words - 1) : parts.getTokenStream(), words, " ", "")));
        return new TokenStreamComponents(
                parts.getSource(), prefixes ? new EdgeNGramTokenFilter(runs, 1, Shingles.PREFIX_CHARS, true) : runs);
    }

    /** Names the limits that Lucene's filter has. */
    private static final class Explained extends TokenFilter {
        Explained(FixedShingleFilter input) {
            super(input);
        }

        @Override
        public boolean incrementToken() throws IOException {
            try {
                return input.incrementToken();
            } catch (IllegalStateException tooWide) {
                throw Failure.invalid(
                        "[search_as_you_type] takes at most 100 words that overlap, with 1000 runs from one word");
            }
        }
    }

    /** Adds gaps at the end, so that the last words start runs too. */
    private static final class Padded extends TokenFilter {
        private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
        private final int gaps;

        Padded(TokenStream input, int gaps) {
            super(input);
            this.gaps = gaps;
        }

        @Override
        public boolean incrementToken() throws IOException {
            return input.incrementToken();
        }

        @Override
        public void end() throws IOException {
            super.end();
            step.setPositionIncrement(gaps);
        }
    }
}
