package dev.shardlog.query.hits;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.QueryParser;
import dev.shardlog.runtime.Failure;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * How to mark the query's words in one field.
 *
 * @param sourcePaths where its values are in the source
 * @param analysis null for a keyword
 * @param query null for the search's own
 * @param anyField whether words that the query seeks in other fields count too
 */
public record Highlight(
        String path,
        SourcePaths sourcePaths,
        @Nullable String nullValue,
        @Nullable Analysis analysis,
        @Nullable Analysis normalizer,
        int ignoreAbove,
        @Nullable Query query,
        boolean anyField,
        Cutting cutting,
        Marking marking) {
    private static final int MAX_FIELDS = 256;
    private static final int MAX_TAG_CHARS = 1000;
    private static final int MAX_COPIED_BYTES = 256 << 10;
    private static final List<String> OPTIONS = List.of(
            "pre_tags",
            "post_tags",
            "fragment_size",
            "number_of_fragments",
            "no_match_size",
            "order",
            "type",
            "require_field_match",
            "highlight_query",
            "boundary_scanner",
            "boundary_scanner_locale",
            "force_source");

    /**
     * @param fragments 0 for whole values
     * @param chars about how long a fragment is; 0 for a sentence
     * @param charsWithoutMatch how much of its start a field with no match shows
     */
    public record Cutting(int fragments, int chars, int charsWithoutMatch, boolean bestFirst, String locale) {}

    public record Marking(String before, String after, boolean escapesHtml) {}

    private enum Encoder {
        DEFAULT,
        HTML
    }

    private enum Tags {
        DEFAULT,
        STYLED
    }

    private enum Order {
        NONE,
        SCORE
    }

    static List<Highlight> parse(QueryParser parser, JsonNode json) {
        Json.allow(
                "highlight",
                json,
                Stream.concat(OPTIONS.stream(), Stream.of("fields", "encoder", "tags_schema"))
                        .toArray(String[]::new));
        Query common = json.has("highlight_query") ? parser.parse(json.get("highlight_query")) : null;
        Map<String, Highlight> byPath = new LinkedHashMap<>();
        for (JsonNode some : Json.elements(json.path("fields"))) {
            for (Map.Entry<String, JsonNode> listed : Json.members("fields", some)) {
                JsonNode own = listed.getValue();
                Json.allow("highlight", own, OPTIONS.toArray(String[]::new));
                JsonNode options = Json.object().setAll((ObjectNode) json).setAll((ObjectNode) own);
                Query query = own.has("highlight_query") ? parser.parse(own.get("highlight_query")) : common;
                boolean anyField = !Json.flag(options, "require_field_match", true);
                Cutting cutting = cuttingOf(options);
                Marking marking = markingOf(options);
                for (String path : parser.pathsOf(listed.getKey())) {
                    Field field = parser.mapping().searchable(path);
                    if (field != null && isMarked(field, path.equals(listed.getKey()))) {
                        byPath.put(
                                path,
                                new Highlight(
                                        path,
                                        SourcePaths.of(
                                                parser.mapping(),
                                                path,
                                                field.options().values().stored()
                                                        && !Json.flag(options, "force_source", false)),
                                        field.options().values().nullValue(),
                                        field.type() == FieldType.TEXT ? parser.indexedBy(field) : null,
                                        parser.mapping().normalizerOf(field),
                                        field.ignoreAbove(),
                                        query,
                                        anyField,
                                        cutting,
                                        marking));
                    }
                }
            }
        }
        if (byPath.size() > MAX_FIELDS) {
            throw Failure.invalid("[highlight] may stand for at most " + MAX_FIELDS + " fields");
        }
        // Each field is sent with its own copy of the query.
        long copies =
                byPath.values().stream().filter(field -> field.query != null).count();
        if (copies > 1 && copies * Json.write(json).length > MAX_COPIED_BYTES) {
            throw Failure.invalid("[highlight] may have " + MAX_COPIED_BYTES
                    + " bytes, counted once for each field with a [highlight_query]");
        }
        return List.copyOf(byPath.values());
    }

    /** As in OpenSearch, a pattern stands for no part of a {@code search_as_you_type}. */
    private static boolean isMarked(Field field, boolean named) {
        return (field.type() == FieldType.TEXT || field.type() == FieldType.KEYWORD)
                && (named || field.options().values().shingles() == null);
    }

    private static Cutting cuttingOf(JsonNode options) {
        int fragments = Json.count(options, "number_of_fragments", 5);
        // The plain highlighter differs only in how it cuts.
        if (fragments > 0 || !options.path("type").asString("").equals("plain")) {
            Unsupported.unlessDefault(options, "type", "unified");
        }
        Unsupported.unlessDefault(options, "boundary_scanner", "sentence");
        return new Cutting(
                fragments,
                Json.count(options, "fragment_size", 100),
                Json.count(options, "no_match_size", 0),
                Json.choice(options, "order", Order.NONE) == Order.SCORE,
                Locale.forLanguageTag(options.path("boundary_scanner_locale").asString(""))
                        .getLanguage());
    }

    private static Marking markingOf(JsonNode options) {
        if (options.has("pre_tags") && !options.has("post_tags")) {
            throw Failure.invalid("[pre_tags] needs [post_tags]");
        }
        boolean styled = Json.choice(options, "tags_schema", Tags.DEFAULT) == Tags.STYLED;
        return new Marking(
                tagOf(options, "pre_tags", styled ? "<em class=\"hlt1\">" : "<em>"),
                tagOf(options, "post_tags", "</em>"),
                Json.choice(options, "encoder", Encoder.DEFAULT) == Encoder.HTML);
    }

    private static String tagOf(JsonNode options, String name, String otherwise) {
        String tag = Json.scalars(name, options.path(name)).stream().findFirst().orElse(otherwise);
        if (tag.length() > MAX_TAG_CHARS) {
            throw Failure.invalid("a tag of [highlight] may have at most " + MAX_TAG_CHARS + " characters");
        }
        return tag;
    }
}
