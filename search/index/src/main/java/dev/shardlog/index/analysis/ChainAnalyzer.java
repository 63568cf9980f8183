package dev.shardlog.index.analysis;

import dev.shardlog.documents.mapping.Analyses;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.util.Accountable;

/** Character filters, a tokenizer and token filters, with a bound on what each passes on. */
final class ChainAnalyzer extends Analyzer implements Accountable {
    private record Step<T>(UnaryOperator<T> wrap, boolean normalizes) {}

    private final List<Step<Reader>> charFilters;
    private final Supplier<Tokenizer> tokenizer;
    private final List<Step<TokenStream>> filters;
    private final boolean flat;

    private ChainAnalyzer(
            List<Step<Reader>> charFilters,
            Supplier<Tokenizer> tokenizer,
            List<Step<TokenStream>> filters,
            boolean flat) {
        this.charFilters = List.copyOf(charFilters);
        this.tokenizer = tokenizer;
        this.filters = List.copyOf(filters);
        this.flat = flat;
    }

    static ChainAnalyzer of(List<Part> charParts, Part cutter, List<Part> tokenParts) throws IOException {
        List<Step<Reader>> charFilters = new ArrayList<>();
        charParts.forEach(part -> charFilters.add(new Step<>(CharFilters.of(part), Analyses.normalizes(part.type()))));
        charFilters.add(new Step<>(Tokenizers.rescansOf(cutter), false));
        Supplier<Tokenizer> tokenizer = Tokenizers.of(cutter);
        Step<TokenStream> bound = new Step<>(BoundedTokens::new, false);
        List<Step<TokenStream>> all =
                new ArrayList<>(cutter.type().equals("standard") && charParts.isEmpty() ? List.of() : List.of(bound));
        if (cutter.type().equals("lowercase")) {
            all.add(new Step<>(LowerCaseFilter::new, true));
        }
        // Rules of synonyms go through the filters before them, apart from those that give a word several forms.
        List<Step<TokenStream>> forRules = new ArrayList<>(all);
        boolean flat = false;
        for (Part part : tokenParts) {
            try (Analyzer rules = new ChainAnalyzer(charFilters, tokenizer, forRules, false)) {
                Step<TokenStream> step = new Step<>(
                        TokenFilters.of(part, rules),
                        Analyses.normalizes(part.type()) && !part.flag("preserve_original", false));
                List<Step<TokenStream>> steps =
                        all.isEmpty() && part.type().equals("lowercase") ? List.of(step) : List.of(step, bound);
                all.addAll(steps);
                if (part.type().equals("asciifolding")) {
                    forRules.add(new Step<>(ASCIIFoldingFilter::new, true));
                } else if (!part.type()
                        .matches("synonym.*|word_delimiter.*|.*gram|shingle|keyword_repeat|.*decompounder")) {
                    forRules.addAll(steps);
                }
            }
            flat |= part.type().equals("shingle") || part.type().equals("cjk_bigram");
        }
        return new ChainAnalyzer(charFilters, tokenizer, all, flat);
    }

    /** Whether a query takes each word for one position long. The paths through shingles are too many to try. */
    boolean isFlat() {
        return flat;
    }

    /** Only what is out of proportion to its recipe. */
    @Override
    public long ramBytesUsed() {
        return filters.stream()
                .mapToLong(step -> step.wrap() instanceof Accountable sized ? sized.ramBytesUsed() : 0)
                .sum();
    }

    private static <T> T through(List<Step<T>> steps, T input, boolean onlyNormalizing) {
        T output = input;
        for (Step<T> step : steps) {
            output = step.normalizes() || !onlyNormalizing ? step.wrap().apply(output) : output;
        }
        return output;
    }

    @Override
    protected TokenStreamComponents createComponents(String field) {
        Tokenizer words = tokenizer.get();
        return new TokenStreamComponents(words, through(filters, words, false));
    }

    @Override
    protected TokenStream normalize(String field, TokenStream word) {
        return through(filters, word, true);
    }

    @Override
    protected Reader initReader(String field, Reader text) {
        return through(charFilters, text, false);
    }

    @Override
    protected Reader initReaderForNormalization(String field, Reader text) {
        return through(charFilters, text, true);
    }
}
