package dev.shardlog.index.analysis;

import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.StemmerOverrideFilter;
import org.apache.lucene.analysis.snowball.SnowballFilter;

/** The stemmers, by OpenSearch's names. */
final class Stemmers {
    private Stemmers() {}

    static UnaryOperator<TokenStream> named(String given) {
        String name = given.toLowerCase(Locale.ROOT);
        String stock = switch (name) {
            case "english", "porter" -> "porter_stem";
            case "light_english", "kstem" -> "kstem";
            case "possessive_english" -> "english_possessive";
            case "portuguese_rslp" -> "portuguese_stem";
            case "arabic",
                    "bengali",
                    "brazilian",
                    "bulgarian",
                    "czech",
                    "galician",
                    "greek",
                    "hindi",
                    "indonesian",
                    "latvian",
                    "persian",
                    "sorani" -> name + "_stem";
            default -> name.replaceFirst("^(light|minimal)_(.+)", "$2_$1_stem");
        };
        return stock.endsWith("stem") || !stock.equals(name)
                ? TokenFilters.stock(stock, Map.of())
                : snowball(name.equals("porter2") ? "english" : name);
    }

    static UnaryOperator<TokenStream> snowball(String language) {
        String name = language.equalsIgnoreCase("german2") ? "german" : language;
        if (!name.matches("[A-Za-z]{2,20}")) {
            throw Failure.invalid("the stemmer [" + language + "] is not supported");
        }
        return in -> new SnowballFilter(in, name.substring(0, 1).toUpperCase(Locale.ROOT) + name.substring(1));
    }

    static UnaryOperator<TokenStream> overriding(Part part) throws IOException {
        StemmerOverrideFilter.Builder rules = new StemmerOverrideFilter.Builder(false);
        part.rules("rules")
                .forEach(rule -> Stream.of(rule.getKey().split(",", -1))
                        .forEach(word -> rules.add(word.trim(), rule.getValue())));
        StemmerOverrideFilter.StemmerOverrideMap stems = rules.build();
        return in -> new StemmerOverrideFilter(in, stems);
    }
}
