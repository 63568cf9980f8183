package dev.shardlog.bench.verdict;

import dev.shardlog.client.api.ApiJson;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * What a search asks for, read from its body by code that the indexers do not share. It knows only what the generated
 * catalogs send: words to find in texts, filters by terms and ranges, and at most one rising sort.
 */
public final class Question {
    private static final String IN_VARIANT = HashedDocument.VARIANTS + ".";

    private final JsonNode request;
    private final Set<String> words;
    /** One of these must have {@link #leastWords} of the words. */
    private final List<String> textFields;

    private final int leastWords;
    private final List<Predicate<HashedDocument>> filters;
    /** Empty if the best scores come first. */
    private final String sortField;

    public Question(String body) {
        request = ApiJson.MAPPER.readTree(body);
        JsonNode title = request.path("query").path("match").path("title");
        JsonNode several = request.at("/query/bool/must/multi_match");
        JsonNode sought = title.isString() ? title : several.path("query");
        words = sought.isString() ? Set.copyOf(split(sought.asString())) : Set.of();
        textFields = title.isString()
                ? List.of("title")
                : several.path("fields")
                        .valueStream()
                        .map(field -> field.asString().replaceFirst("\\^.*", ""))
                        .toList();
        int percent = Integer.parseInt(
                several.path("minimum_should_match").asString("0%").replace("%", ""));
        leastWords = Math.max(1, words.size() * percent / 100);
        filters = filtersOf(request.path("query"));
        sortField = request.path("sort").path(0).propertyNames().stream()
                .findFirst()
                .orElse("");
    }

    private static List<Predicate<HashedDocument>> filtersOf(JsonNode query) {
        List<Predicate<HashedDocument>> filters = new ArrayList<>();
        for (JsonNode clause : query.path("bool").path("filter")) {
            clause.path("term").forEachEntry((field, term) -> {
                long key = HashedDocument.keyOf(term.asString());
                filters.add(document -> document.key(field) == key);
            });
            clause.path("range")
                    .forEachEntry((field, ends) -> ends.forEachEntry(
                            (end, limit) -> filters.add(bound(field.replace(IN_VARIANT, ""), end, limit.asDouble()))));
            if (clause.has("nested")) {
                Predicate<HashedDocument> all =
                        filtersOf(clause.at("/nested/query")).stream().reduce(any -> true, Predicate::and);
                filters.add(document -> document.variants().stream().anyMatch(all));
            }
        }
        return filters;
    }

    /** What shows that an answer is wrong, whichever state of the index it came from. */
    public Optional<String> flawIn(JsonNode answer) {
        JsonNode hits = answer.path("hits").path("hits");
        long total = totalIn(answer);
        if (answer.path("timed_out").asBoolean(false)
                || answer.path("_shards").path("failed").asInt(0) > 0) {
            return Optional.of("the answer is partial");
        }
        if (hits.size() != Math.min(total, request.path("size").asInt())) {
            return Optional.of(hits.size() + " hits came with a total of " + total);
        }
        if (request.path("track_total_hits").asBoolean(false)
                && !answer.path("hits")
                        .path("total")
                        .path("relation")
                        .asString("")
                        .equals("eq")) {
            return Optional.of("the total is not exact");
        }
        Set<String> ids = new HashSet<>();
        double previous = Double.NEGATIVE_INFINITY;
        for (JsonNode hit : hits) {
            String id = hit.path("_id").asString("");
            HashedDocument source = HashedDocument.ofHit(hit);
            if (!ids.add(id)) {
                return Optional.of(id + " is listed twice");
            }
            if (!passesFilters(source) || !hasWords(hit.path("_source"))) {
                return Optional.of("the source of " + id + " does not match");
            }

            double place = isSorted() ? sortValue(source) : -hit.path("_score").asDouble(0);
            if (place < previous) {
                return Optional.of(id + " is out of order");
            }
            previous = place;
        }
        return Optional.empty();
    }

    /** Every product has one value for each facet but its tags, so buckets of another instant than the total do not add up. */
    public Optional<String> flawInFacets(JsonNode answer) {
        for (String name : aggregations().propertyNames()) {
            JsonNode facet = answer.path("aggregations").path(name);
            long counted = facet.path("sum_other_doc_count").asLong(0);
            for (JsonNode bucket : facet.path("buckets")) {
                counted += bucket.path("doc_count").asLong(0);
            }
            boolean tags = name.equals(HashedDocument.TAGS);
            if (tags ? counted < totalIn(answer) : counted != totalIn(answer)) {
                return Optional.of("the " + name + " add up to " + counted + ", with a total of " + totalIn(answer));
            }
        }
        return Optional.empty();
    }

    @Override
    public String toString() {
        return request.toString();
    }

    static long totalIn(JsonNode answer) {
        return answer.path("hits").path("total").path("value").asLong(-1);
    }

    /** The words of a generated text, which has only small letters and spaces. */
    static List<String> split(String text) {
        return List.of(text.split(" ", -1));
    }

    /** Empty if any text will do. */
    Set<String> words() {
        return words;
    }

    List<String> textFields() {
        return textFields;
    }

    int leastWords() {
        return leastWords;
    }

    private boolean hasWords(JsonNode source) {
        return words.isEmpty()
                || textFields.stream()
                        .map(field -> source.path(field).asString(""))
                        .anyMatch(text ->
                                words.stream().filter(word -> has(text, word)).count() >= leastWords);
    }

    /** The same as looking in its {@link #split}, which would make a string of each word of each hit. */
    private static boolean has(String text, String word) {
        for (int at = text.indexOf(word); at >= 0 && at < text.length(); at = text.indexOf(word, at + 1)) {
            int end = at + word.length();
            if ((at == 0 || text.charAt(at - 1) == ' ') && (end == text.length() || text.charAt(end) == ' ')) {
                return true;
            }
        }
        return false;
    }

    JsonNode aggregations() {
        return request.path("aggs");
    }

    boolean passesFilters(HashedDocument document) {
        for (Predicate<HashedDocument> filter : filters) {
            if (!filter.test(document)) {
                return false;
            }
        }
        return true;
    }

    boolean isSorted() {
        return !sortField.isEmpty();
    }

    double sortValue(HashedDocument document) {
        if (sortField.startsWith(IN_VARIANT)) {
            long name = sortField.substring(IN_VARIANT.length()).hashCode();
            return document.variants().stream()
                    .mapToDouble(variant -> variant.number(name))
                    .min()
                    .orElse(Double.POSITIVE_INFINITY);
        }
        return document.number(sortField.hashCode());
    }

    private static Predicate<HashedDocument> bound(String field, String end, double limit) {
        long name = field.hashCode();
        return switch (end) {
            case "gt" -> document -> document.number(name) > limit;
            case "gte" -> document -> document.number(name) >= limit;
            case "lt" -> document -> document.number(name) < limit;
            case "lte" -> document -> document.number(name) <= limit;
            default -> throw new IllegalArgumentException("a range has no end '" + end + "'");
        };
    }
}
