package dev.shardlog.query.suggest;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code suggest} of one search. */
public final class Suggestions {
    /** Counting each once for each index. */
    private static final int MAX_SUGGESTIONS = 32;

    private static final int MAX_TEXT_CHARS = 1000;

    /** @param lookups one for each index */
    private record Named(String name, String kind, Suggestion suggestion, List<Lookup> lookups) {
        String key(boolean typed) {
            return (typed ? kind + "#" : "") + name;
        }
    }

    private final List<Named> all = new ArrayList<>();

    private final @Nullable SourceFilter source;

    /** @param source what completions show of their documents; null for nothing */
    public Suggestions(List<Mapping> mappings, JsonNode json, @Nullable SourceFilter source) {
        this.source = source;
        for (Map.Entry<String, JsonNode> member : Json.members("suggest", json)) {
            if (!member.getKey().equals("text")) {
                add(mappings, member.getKey(), member.getValue(), json.path("text"));
            }
        }
    }

    private void add(List<Mapping> mappings, String name, JsonNode json, JsonNode commonText) {
        Json.allow("suggest", json, "text", "prefix", "term", "phrase", "completion");
        String text = Json.scalar(
                "text",
                json.has("prefix") && json.has("completion")
                        ? json.get("prefix")
                        : json.has("text") ? json.get("text") : commonText);
        if (text.length() > MAX_TEXT_CHARS
                || (all.size() + 1) * Math.max(1, mappings.size()) > MAX_SUGGESTIONS
                || Stream.of("term", "phrase", "completion").filter(json::has).count() != 1) {
            throw Failure.invalid("[suggest] takes at most " + MAX_SUGGESTIONS
                    + " suggestions, counting each index, and each needs one of [term], [phrase] and [completion], and a [text] of at most "
                    + MAX_TEXT_CHARS + " characters");
        }
        if (json.has("completion")) {
            CompletionSuggestion completion =
                    CompletionSuggestion.parse(mappings, json.get("completion"), text, source);
            all.add(new Named(name, "completion", completion, completion.lookups()));
            return;
        }
        String kind = json.has("term") ? "term" : "phrase";
        JsonNode options = json.get(kind);
        Suggestion suggestion = json.has("term") ? TermSuggestion.parse(options) : PhraseSuggestion.parse(options);
        String path = options.get("field").asString();
        all.add(new Named(
                name,
                kind,
                suggestion,
                mappings.stream()
                        .map(mapping -> {
                            Field field = mapping.searchable(path);
                            if (field == null
                                    || (field.type() != FieldType.TEXT && field.type() != FieldType.KEYWORD)) {
                                throw Failure.invalid(
                                        "[suggest] needs a text or keyword field, which [" + path + "] is not");
                            }
                            boolean analysed = field.type() == FieldType.TEXT || options.has("analyzer");
                            return new Lookup(
                                    mapping.index(),
                                    path,
                                    analysed ? mapping.searchAnalysisOf(field, options) : null,
                                    text,
                                    suggestion.spellers(),
                                    List.of());
                        })
                        .toList()));
    }

    /** Whether any is a completion, whose options are documents. */
    public boolean completes() {
        return all.stream().anyMatch(named -> named.suggestion() instanceof CompletionSuggestion);
    }

    /** By the names that their suggestions have in the answer. */
    public Map<String, Collate> collates(boolean typedKeys) {
        Map<String, Collate> collates = new LinkedHashMap<>();
        for (Named named : all) {
            if (named.suggestion() instanceof PhraseSuggestion phrase && phrase.collate() != null) {
                collates.put(named.key(typedKeys), phrase.collate());
            }
        }
        return collates;
    }

    public List<Lookup> firstLookups() {
        return all.stream().flatMap(named -> named.lookups().stream()).toList();
    }

    /** Adds up, for each lookup, what each group of partitions has answered. */
    public static List<Words> sums(List<List<Words>> answers) {
        return IntStream.range(0, answers.getFirst().size())
                .mapToObj(place -> Words.sum(
                        answers.stream().map(answer -> answer.get(place)).toList()))
                .toList();
    }

    /** What must be counted besides; none if nothing must. */
    public List<Lookup> secondLookups(List<Words> first, SuggestSteps steps) {
        List<Lookup> more = new ArrayList<>();
        for (Named named : all) {
            named.lookups()
                    .forEach(asked -> more.add(new Lookup(
                            asked.index(),
                            asked.path(),
                            null,
                            "",
                            List.of(),
                            named.suggestion().moreTerms(first.get(more.size()), steps))));
        }
        return more.stream().allMatch(lookup -> lookup.terms().isEmpty()) ? List.of() : more;
    }

    public ObjectNode write(
            List<Words> first,
            List<Words> second,
            boolean typedKeys,
            SearchMemory.Reservation memory,
            SuggestSteps steps) {
        for (int place = 0; place < second.size(); place++) {
            Words known = first.get(place);
            second.get(place)
                    .counts()
                    .forEach((path, terms) -> known.counts()
                            .computeIfAbsent(path, none -> new HashMap<>())
                            .putAll(terms));
        }
        ObjectNode json = Json.object();
        int place = 0;
        for (Named named : first.isEmpty() ? List.<Named>of() : all) {
            named.suggestion()
                    .write(
                            json.putArray(named.key(typedKeys)),
                            named.lookups().getFirst().text(),
                            first.subList(place, place + named.lookups().size()),
                            memory,
                            steps);
            place += named.lookups().size();
        }
        return json;
    }

    /** A lower one would make OpenSearch give fewer options, as many as its shards happen to have. */
    static void checkShardSize(JsonNode options, int size) {
        if (Json.count(options, "shard_size", size) < size) {
            throw Failure.invalid("a [shard_size] below [size] is not supported in this suggester");
        }
    }
}
