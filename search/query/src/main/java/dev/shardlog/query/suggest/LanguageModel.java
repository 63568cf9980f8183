package dev.shardlog.query.suggest;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * How likely a word is after those before it, by how often the field has them joined as one term.
 *
 * @param weight the discount of a backoff, or the alpha of Laplace
 */
record LanguageModel(String path, String separator, boolean laplace, double weight) {
    private static final double NEVER_ZERO = 1e-11;

    static LanguageModel parse(JsonNode options) {
        String separator = options.has("separator") ? Json.scalar("separator", options.get("separator")) : " ";
        JsonNode smoothing = options.has("smoothing") ? options.get("smoothing") : Json.object();
        Json.allow("smoothing", smoothing, "stupid_backoff", "laplace");
        boolean laplace = smoothing.has("laplace");
        String name = laplace ? "alpha" : "discount";
        smoothing.forEach(model -> Json.allow("smoothing", model, name));
        double weight = Json.number(smoothing.path(laplace ? "laplace" : "stupid_backoff"), name, laplace ? 0.5 : 0.4);
        if (weight < 0 || separator.length() > 1) {
            throw Failure.invalid(
                    "[phrase] needs [" + name + "] from 0 up, and a [separator] of at most one character");
        }
        return new LanguageModel(Json.scalar("field", options.path("field")), separator, laplace, weight);
    }

    /** @param gram one to three words, of which the last is the one judged */
    double likelihood(List<String> gram, Words all) {
        long count = occurrences(gram, all);
        // Like an index of OpenSearch that has several segments, it takes the documents for the number of distinct
        // terms.
        if (gram.size() == 1) {
            double alpha = laplace ? weight : 1;
            return (alpha + count) / (all.words() + alpha * all.documents());
        }
        // As in OpenSearch, three words are weighed against their last two, and not their first two.
        long part = occurrences(gram.size() == 2 ? gram.subList(0, 1) : gram.subList(1, 3), all);
        if (laplace) {
            return (weight + count) / (part + weight * all.documents());
        }
        return count > 0 && (part > 0 || gram.size() == 2)
                ? count / (part + NEVER_ZERO)
                : weight * likelihood(backedOff(gram, all), all);
    }

    private List<String> backedOff(List<String> gram, Words all) {
        List<String> shorter = gram.subList(1, gram.size());
        return occurrences(shorter, all) > 0 ? shorter : List.of(gram.getLast());
    }

    private long occurrences(List<String> gram, Words all) {
        return all.countOf(path, String.join(separator, gram)).occurrences();
    }
}
