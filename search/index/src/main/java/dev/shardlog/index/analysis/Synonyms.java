package dev.shardlog.index.analysis;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.StringReader;
import java.text.ParseException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.synonym.SolrSynonymParser;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.CharsRef;
import org.apache.lucene.util.CharsRefBuilder;

/** Reads rules of synonyms in Solr's format. A rule of n words makes n times n pairs, so it is those that are counted. */
final class Synonyms extends SolrSynonymParser {
    private static final int MOST_PAIR_CHARS = 8 << 20;
    private static final int MOST_CHARS_FOR_ONE = 2048;
    private static final int BUILDING_STEPS_PER_PAIR_CHAR = 16;

    private final boolean lenient;
    private final Map<String, Integer> charsByInput = new HashMap<>();
    private long pairChars;

    private Synonyms(Part part, Analyzer rules) {
        super(true, part.flag("expand", true), rules);
        this.lenient = part.flag("lenient", false);
    }

    private record Filter(SynonymMap map, boolean graph) implements UnaryOperator<TokenStream>, Accountable {
        @Override
        @SuppressWarnings("deprecation") // Only the filter that makes no graph can index several words for one.
        public TokenStream apply(TokenStream in) {
            TokenStream metered = new Lookahead(in, map.maxHorizontalContext);
            return graph
                    ? new SynonymGraphFilter(metered, map, false)
                    : new org.apache.lucene.analysis.synonym.SynonymFilter(metered, map, false);
        }

        @Override
        public long ramBytesUsed() {
            return map.fst.ramBytesUsed() + map.words.ramBytesUsed();
        }
    }

    /** Counts each word as often as the longest rule may read it. */
    private static final class Lookahead extends TokenFilter {
        private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
        private final WorkMeter meter = WorkMeter.ofThread();
        private final long words;

        Lookahead(TokenStream input, int words) {
            super(input);
            this.words = words;
        }

        @Override
        public boolean incrementToken() throws IOException {
            boolean more = input.incrementToken();
            meter.spend(more ? 4 * words * (1 + term.length()) : 0);
            return more;
        }
    }

    static UnaryOperator<TokenStream> of(Part part, Analyzer rules) throws IOException {
        part.only("format", "solr");
        part.only("synonym_analyzer", "");
        Synonyms parser = new Synonyms(part, rules);
        try {
            parser.parse(new StringReader(String.join("\n", part.requiredTexts("synonyms"))));
        } catch (ParseException malformed) {
            throw Failure.invalid("[synonyms] cannot be read: " + malformed.getMessage() + ": "
                    + requireNonNullElse(malformed.getCause(), malformed).getMessage());
        }
        WorkMeter.ofThread().spendOnBuilding(BUILDING_STEPS_PER_PAIR_CHAR * parser.pairChars);
        SynonymMap map = parser.build();
        return map.fst == null ? in -> in : new Filter(map, part.type().equals("synonym_graph"));
    }

    @Override
    public CharsRef analyze(String text, CharsRefBuilder reuse) throws IOException {
        WorkMeter.ofThread().begin(text.length(), 1, false);
        try {
            return super.analyze(text, reuse);
        } catch (IllegalArgumentException hasGaps) {
            if (lenient) {
                return new CharsRef();
            }
            throw hasGaps;
        }
    }

    @Override
    public void add(CharsRef input, CharsRef output, boolean keepsOriginal) {
        pairChars += input.length + output.length + 1;
        if (pairChars > MOST_PAIR_CHARS) {
            throw Failure.invalid("the pairs of [synonyms] may have " + MOST_PAIR_CHARS + " characters together");
        }
        if (input.length > 0 && output.length > 0) {
            if (input.length + charsByInput.merge(input.toString(), output.length, Integer::sum) > MOST_CHARS_FOR_ONE) {
                throw Failure.invalid(
                        "a word and its [synonyms] may have " + MOST_CHARS_FOR_ONE + " characters together");
            }
            super.add(input, output, keepsOriginal);
        }
    }
}
