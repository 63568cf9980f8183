package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Analysis;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;

/** Lucene's side of {@link Analysis}. An analyser keeps nothing between texts but its threads' buffers. */
public final class Analyzers {
    private static final Analyzer ENGLISH = new EnglishAnalyzer();
    private static final Analyzer STANDARD = new Analyzer() {
        @Override
        protected TokenStreamComponents createComponents(String field) {
            StandardTokenizer words = new StandardTokenizer();
            return new TokenStreamComponents(words, new LowerCaseFilter(words));
        }

        @Override
        protected TokenStream normalize(String field, TokenStream word) {
            return new LowerCaseFilter(word);
        }
    };

    /** A word, and where it stands. Stop words leave gaps. */
    public record Word(String text, int position) {}

    private Analyzers() {}

    public static Analyzer of(Analysis analysis) {
        return switch (analysis) {
            case STANDARD -> STANDARD;
            case ENGLISH -> ENGLISH;
        };
    }

    /** Whether nothing follows the last word, not even a space or a stop word, so that it may be unfinished. */
    public static boolean endsInWord(Analysis analysis, String text) throws IOException {
        try (TokenStream tokens = of(analysis).tokenStream("", text)) {
            OffsetAttribute place = tokens.addAttribute(OffsetAttribute.class);
            tokens.reset();
            int end = -1;
            while (tokens.incrementToken()) {
                end = place.endOffset();
            }
            tokens.end();
            return end == place.endOffset();
        }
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
