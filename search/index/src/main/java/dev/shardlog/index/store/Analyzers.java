package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.index.analysis.WordGraph;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPlan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/** Lucene's side of {@link Analysis}. An analyser keeps nothing between texts but its threads' buffers. */
public final class Analyzers {
    private static final AnalyzerCache BUILT = new AnalyzerCache(HeapPlan.OF_THIS_PROCESS.analyzerBytes());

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

    /**
     * A word, and where it stands. Stop words leave gaps.
     *
     * @param length the positions that it spans
     */
    public record Word(String text, int position, int length) {}

    private Analyzers() {}

    public static Analyzer of(Analysis analysis) {
        return analysis.equals(Analysis.STANDARD) ? STANDARD : BUILT.of(analysis);
    }

    /** The term that a keyword field makes of a value. It fails if the normaliser refuses the value. */
    public static String normalize(@Nullable Analysis normalizer, String value) {
        try {
            return normalizer == null
                    ? value
                    : words(normalizer, value, 1).stream()
                            .map(Word::text)
                            .findFirst()
                            .orElse(value);
        } catch (IOException impossible) {
            throw new IllegalStateException("a string cannot fail to be read", impossible);
        }
    }

    /** The same for a value that is stored. Only a write under earlier rules can have left one that is refused, and that stays as it is. */
    public static String normalizeStored(@Nullable Analysis normalizer, String value) {
        try {
            return fitted(normalize(normalizer, value));
        } catch (Failure refused) {
            return value;
        }
    }

    /** Cuts a term short if no index could hold it. */
    static String fitted(String term) {
        int sureToFit = IndexWriter.MAX_TERM_LENGTH / UnicodeUtil.MAX_UTF8_BYTES_PER_CHAR;
        return term.length() > sureToFit
                        && UnicodeUtil.calcUTF16toUTF8Length(term, 0, term.length()) > IndexWriter.MAX_TERM_LENGTH
                ? term.substring(0, sureToFit)
                : term;
    }

    /** Whether any of these words stands in the place of others. */
    public static boolean haveAlternatives(List<Word> words) {
        for (int i = 0; i < words.size(); i++) {
            if (words.get(i).length() > 1
                    || (i > 0 && words.get(i).position() == words.get(i - 1).position())) {
                return words.size() > 1;
            }
        }
        return false;
    }

    /** Those of one path that a {@link WordGraph} gave: a term or a phrase. */
    public static List<Word> wordsOf(Query path) {
        if (!(path instanceof PhraseQuery phrase)) {
            return List.of(new Word(((TermQuery) path).getTerm().text(), 0, 1));
        }
        return IntStream.range(0, phrase.getTerms().length)
                .mapToObj(i -> new Word(phrase.getTerms()[i].text(), phrase.getPositions()[i], 1))
                .toList();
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
            PositionLengthAttribute length = tokens.addAttribute(PositionLengthAttribute.class);
            tokens.reset();
            int position = -1;
            while (words.size() < most && tokens.incrementToken()) {
                position += step.getPositionIncrement();
                words.add(new Word(term.toString(), position, length.getPositionLength()));
            }
            tokens.end();
        }
        return words;
    }
}
