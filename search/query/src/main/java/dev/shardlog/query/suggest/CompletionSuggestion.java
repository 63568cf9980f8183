package dev.shardlog.query.suggest;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Completion;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.CompletionInput;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The best inputs of a {@code completion} field that start with a text.
 *
 * @param lookups one for each index
 */
record CompletionSuggestion(List<Lookup> lookups) implements Suggestion {
    private static final int MOST_OPTIONS = 1000;
    private static final int MOST_CATEGORIES = 256;
    private static final int OPTION_BYTES = 512;

    static CompletionSuggestion parse(
            List<Mapping> mappings, JsonNode json, String text, @Nullable SourceFilter source) {
        Json.allow(
                "completion", json, "field", "size", "shard_size", "skip_duplicates", "fuzzy", "contexts", "analyzer");
        String path = Json.scalar("field", json.path("field"));
        int size = Json.count(json, "size", USUAL_SIZE);
        if (size < 1 || size > MOST_OPTIONS) {
            throw Failure.invalid("[size] of [completion] must be from 1 to " + MOST_OPTIONS);
        }
        Suggestions.checkShardSize(json, size);
        List<Lookup> lookups = new ArrayList<>();
        for (Mapping mapping : mappings) {
            Field field = mapping.searchable(path);
            Completion options = field == null ? null : field.options().values().completion();
            if (field == null || options == null) {
                throw Failure.invalid("[completion] needs a field of that type, which [" + path + "] is not");
            }
            if (Stream.iterate(path, outer -> !outer.isEmpty(), Mapping::parentOf)
                    .anyMatch(mapping::isNested)) {
                throw Failure.invalid("[completion] is not supported on [" + path + "], which lies in a nested object");
            }
            // As in OpenSearch, an [analyzer] has to exist, but the field's own reads the prefix.
            var _ = mapping.searchAnalysisOf(field, json);
            Completing asked = new Completing(
                    options,
                    size,
                    Json.flag(json, "skip_duplicates", false),
                    typosOf(json),
                    categoriesOf(mapping, options, json),
                    SourceFilter.shownBy(mapping),
                    source);
            lookups.add(new Lookup(
                    mapping.index(), path, mapping.searchAnalysisOf(field), text, List.of(), List.of(), asked));
        }
        return new CompletionSuggestion(lookups);
    }

    private static Completing.@Nullable Typos typosOf(JsonNode json) {
        JsonNode fuzzy = json.path("fuzzy");
        if (fuzzy.isObject()) {
            Json.allow(
                    "fuzzy",
                    fuzzy,
                    "fuzziness",
                    "transpositions",
                    "min_length",
                    "prefix_length",
                    "unicode_aware",
                    "max_determinized_states");
        } else if (!Json.flag(json, "fuzzy", false)) {
            return null;
        }
        // As in OpenSearch, AUTO is one edit for a prefix of any length.
        boolean automatic =
                fuzzy.path("fuzziness").asString("").toUpperCase(Locale.ROOT).startsWith("AUTO");
        return new Completing.Typos(
                automatic ? 1 : Math.min(2, Json.count(fuzzy, "fuzziness", 1)),
                Json.flag(fuzzy, "transpositions", true),
                Json.count(fuzzy, "prefix_length", 1),
                Json.count(fuzzy, "min_length", 3),
                Json.flag(fuzzy, "unicode_aware", false));
    }

    private static List<Completing.Category> categoriesOf(Mapping mapping, Completion options, JsonNode json) {
        List<Completing.Category> categories = new ArrayList<>();
        for (Map.Entry<String, JsonNode> context :
                Json.members("contexts", json.has("contexts") ? json.get("contexts") : Json.object())) {
            int place = options.placeOf(context.getKey());
            for (JsonNode listed : Json.elements(context.getValue())) {
                JsonNode category = Json.longForm(listed, "context");
                Json.allow("contexts", category, "context", "boost", "prefix");
                categories.add(new Completing.Category(
                        place,
                        Json.scalar("context", category.path("context")),
                        Json.flag(category, "prefix", false),
                        Json.count(category, "boost", 1),
                        columnOf(mapping, options.contexts().get(place).path())));
            }
        }
        if (categories.size() > MOST_CATEGORIES
                || categories.isEmpty() != options.contexts().isEmpty()) {
            throw Failure.invalid("a [completion] field that has contexts needs from 1 to " + MOST_CATEGORIES
                    + " values in [contexts]");
        }
        return categories;
    }

    /** A column has the categories as they are now, even if they were changed in place. */
    private static @Nullable String columnOf(Mapping mapping, @Nullable String path) {
        if (path == null || mapping.searchable(path) == null) {
            return null;
        }
        return Stream.of(path, path + ".keyword")
                .filter(each -> {
                    Field field = mapping.searchable(each);
                    return field != null && field.type() == FieldType.KEYWORD && field.docValues();
                })
                .findFirst()
                .orElseThrow(() ->
                        Failure.invalid("a context's [path] must be a keyword with doc values, or have a [.keyword]; ["
                                + path + "] has neither"));
    }

    @Override
    public List<Speller> spellers() {
        return List.of();
    }

    @Override
    public void write(
            ArrayNode entries, String text, List<Words> indexes, SearchMemory.Reservation memory, SuggestSteps steps) {
        ArrayNode options = entries.addObject()
                .put("text", text)
                .put("offset", 0)
                .put("length", text.length())
                .putArray("options");
        Completing asked = requireNonNull(lookups.getFirst().completing());
        Set<String> texts = new HashSet<>();
        Set<List<String>> documents = new HashSet<>();
        IntStream.range(0, indexes.size())
                .boxed()
                .flatMap(place ->
                        indexes.get(place).completions().stream().map(option -> Map.entry(option, lookups.get(place))))
                .sorted(Map.Entry.comparingByKey(Completing.Option.BEST_FIRST))
                .filter(found -> {
                    List<String> document =
                            List.of(found.getValue().index(), found.getKey().id());
                    return !documents.contains(document)
                            && (!asked.skipsDuplicates()
                                    || texts.add(found.getKey().text()))
                            && documents.add(document);
                })
                .limit(asked.size())
                .forEach(found -> {
                    memory.add(OPTION_BYTES
                            + SearchMemory.parsedBytes(found.getKey().source()));
                    write(options.addObject(), found.getKey(), found.getValue());
                });
    }

    private static void write(ObjectNode json, Completing.Option option, Lookup lookup) {
        Completing asked = requireNonNull(lookup.completing());
        json.put("text", option.text())
                .put("_index", Names.nameOf(lookup.index()))
                .put("_id", option.id())
                .put("_score", option.score());
        if (asked.source() != null) {
            json.set("_source", Json.read(option.source()));
        }
        option.categories()
                .forEach(category -> json.withObjectProperty("contexts")
                        .withArrayProperty(asked.field()
                                .contexts()
                                .get(CompletionInput.contextOf(category))
                                .name())
                        .add(category.substring(1)));
    }
}
