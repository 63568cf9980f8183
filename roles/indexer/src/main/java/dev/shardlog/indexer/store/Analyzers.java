package dev.shardlog.indexer.store;

import dev.shardlog.search.mapping.Analysis;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexableField;

/** Lucene's side of {@link Analysis}. An analyser keeps nothing between texts but its threads' buffers. */
public final class Analyzers {
    /** Keeps a phrase from matching across two values of an array. */
    private static final int GAP_BETWEEN_VALUES = 100;

    private static final Analyzer ENGLISH = new EnglishAnalyzer();
    private static final Analyzer STANDARD = new Analyzer() {
        @Override
        protected TokenStreamComponents createComponents(String field) {
            StandardTokenizer words = new StandardTokenizer();
            return new TokenStreamComponents(words, new LowerCaseFilter(words));
        }

        @Override
        public int getPositionIncrementGap(String field) {
            return GAP_BETWEEN_VALUES;
        }
    };

    /** A word, and where it stands. Stop words leave gaps. */
    public record Word(String text, int position) {}

    private Analyzers() {}

    static Analyzer of(Analysis analysis) {
        return switch (analysis) {
            case STANDARD -> STANDARD;
            case ENGLISH -> ENGLISH;
        };
    }

    /** A field that brings its own analyser, since a writer knows no mappings. */
    static IndexableField field(String name, Analysis analysis, String text) {
        return new org.apache.lucene.document.Field(name, text, TextField.TYPE_NOT_STORED) {
            @Override
            public TokenStream tokenStream(Analyzer writers, TokenStream reuse) {
                return of(analysis).tokenStream(name, text);
            }
        };
    }

    /** Stops at {@code most} words. */
    public static List<Word> words(Analysis analysis, String text, int most) throws IOException {
        List<Word> words = new ArrayList<>();
        try (TokenStream tokens = of(analysis).tokenStream("", text)) {
            CharTermAttribute term = tokens.addAttribute(CharTermAttribute.class);
            PositionIncrementAttribute step = tokens.addAttribute(PositionIncrementAttribute.class);
            tokens.reset();
            int position = -1;
            while (words.size() < most && tokens.incrementToken()) {
                position += step.getPositionIncrement();
                words.add(new Word(term.toString(), position));
            }
            tokens.end();
        }
        return words;
    }
}
