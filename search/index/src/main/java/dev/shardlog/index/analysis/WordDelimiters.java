package dev.shardlog.index.analysis;

import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterGraphFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterIterator;

/** The filters that split words such as {@code Wi-Fi} and {@code XL500}. */
final class WordDelimiters {
    private WordDelimiters() {}

    @SuppressWarnings("deprecation") // Shops still name the filter that makes no graph, and its positions differ.
    static UnaryOperator<TokenStream> of(Part part) {
        int flags = flag(part, "generate_word_parts", true, WordDelimiterGraphFilter.GENERATE_WORD_PARTS)
                | flag(part, "generate_number_parts", true, WordDelimiterGraphFilter.GENERATE_NUMBER_PARTS)
                | flag(part, "catenate_words", false, WordDelimiterGraphFilter.CATENATE_WORDS)
                | flag(part, "catenate_numbers", false, WordDelimiterGraphFilter.CATENATE_NUMBERS)
                | flag(part, "catenate_all", false, WordDelimiterGraphFilter.CATENATE_ALL)
                | flag(part, "split_on_case_change", true, WordDelimiterGraphFilter.SPLIT_ON_CASE_CHANGE)
                | flag(part, "preserve_original", false, WordDelimiterGraphFilter.PRESERVE_ORIGINAL)
                | flag(part, "split_on_numerics", true, WordDelimiterGraphFilter.SPLIT_ON_NUMERICS)
                | flag(part, "stem_english_possessive", true, WordDelimiterGraphFilter.STEM_ENGLISH_POSSESSIVE);
        byte[] types =
                part.options().has("type_table") ? typesOf(part) : WordDelimiterIterator.DEFAULT_WORD_DELIM_TABLE;
        CharArraySet whole = part.words("protected_words", CharArraySet.EMPTY_SET, false);
        if (part.type().equals("word_delimiter")) {
            return in -> new org.apache.lucene.analysis.miscellaneous.WordDelimiterFilter(in, types, flags, whole);
        }
        int all = flags | flag(part, "ignore_keywords", false, WordDelimiterGraphFilter.IGNORE_KEYWORDS);
        return in -> new WordDelimiterGraphFilter(in, part.flag("adjust_offsets", true), types, all, whole);
    }

    private static int flag(Part part, String name, boolean usual, int bit) {
        return part.flag(name, usual) ? bit : 0;
    }

    /** By character, as {@link WordDelimiterIterator} codes them. */
    private static byte[] typesOf(Part part) {
        NavigableMap<Integer, Integer> given = new TreeMap<>();
        for (Map.Entry<String, String> rule : part.rules("type_table")) {
            String letter = CharFilters.unescaped(rule.getKey());
            int type = List.of("LOWER", "UPPER", "ALPHA", "DIGIT", "", "", "ALPHANUM", "SUBWORD_DELIM")
                            .indexOf(rule.getValue())
                    + 1;
            if (letter.length() != 1 || type == 0 || rule.getValue().isEmpty()) {
                throw Failure.invalid("each rule of [type_table] needs one character and a type, such as [- => ALPHA]");
            }
            given.put((int) letter.charAt(0), type);
        }
        byte[] types = new byte
                [Math.max(
                        WordDelimiterIterator.DEFAULT_WORD_DELIM_TABLE.length,
                        given.isEmpty() ? 0 : given.lastKey() + 1)];
        for (int letter = 0; letter < types.length; letter++) {
            types[letter] = given.getOrDefault(letter, (int) WordDelimiterIterator.getType(letter))
                    .byteValue();
        }
        return types;
    }
}
