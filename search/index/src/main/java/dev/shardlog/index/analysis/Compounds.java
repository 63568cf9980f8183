package dev.shardlog.index.analysis;

import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.compound.DictionaryCompoundWordTokenFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;

/** The {@code dictionary_decompounder} filter. Lucene's tries every stretch of a word, and holds all that it finds, so each word is paid for first. */
final class Compounds extends TokenFilter {
    private static final int LONGEST_PART = 64;

    /** A stretch costs a step more for so many characters of its word. That refuses words whose parts would fill the heap. */
    private static final int CHARS_PER_STEP = 16;

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final TypeAttribute type = addAttribute(TypeAttribute.class);
    private final int shortest;
    private final int longest;
    private String typeOfWord = TypeAttribute.DEFAULT_TYPE;

    private Compounds(TokenStream input, int shortest, int longest) {
        super(input);
        this.shortest = shortest;
        this.longest = longest;
    }

    static UnaryOperator<TokenStream> of(Part part) {
        CharArraySet words = new CharArraySet(part.requiredTexts("word_list"), part.flag("word_list_case", false));
        int shortestWord = part.count("min_word_size", 5);
        int shortest = part.count("min_subword_size", 2);
        int longest = part.count("max_subword_size", 15, LONGEST_PART);
        boolean onlyLongest = part.flag("only_longest_match", false);
        if (shortest == 0) {
            // Lucene's would find an empty word at one place for ever.
            throw Failure.invalid("[min_subword_size] must be 1 or more");
        }
        return in -> {
            Compounds whole = new Compounds(in, shortest, longest);
            return whole.new Typed(new DictionaryCompoundWordTokenFilter(
                    whole, words, shortestWord, shortest, longest, onlyLongest));
        };
    }

    /** As in OpenSearch, the parts have the type of their word. */
    private final class Typed extends TokenFilter {
        Typed(TokenStream parts) {
            super(parts);
        }

        @Override
        public boolean incrementToken() throws IOException {
            boolean found = input.incrementToken();
            type.setType(typeOfWord);
            return found;
        }
    }

    @Override
    public boolean incrementToken() throws IOException {
        if (!input.incrementToken()) {
            return false;
        }
        typeOfWord = type.type();
        long chars = term.length();
        long most = Math.min(chars, longest);
        WorkMeter.ofThread().spend(chars * Math.max(1, most - shortest + 1) * (1 + most / 2 + chars / CHARS_PER_STEP));
        return true;
    }
}
