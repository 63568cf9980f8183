package dev.shardlog.documents.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.shardlog.documents.values.DateFormat;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.documents.values.Values;
import dev.shardlog.runtime.Failure;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One field as OpenSearch's API spells it, without an object's members. */
final class FieldJson {
    static final String NESTED = "nested";

    private static final String SCALED = "scaled_float";
    private static final Map<String, String> STORED_AS =
            Map.of(SCALED, "double", Shingles.TYPE, "text", NESTED, "object");
    private static final int MAX_MULTI_FIELDS = 8;
    private static final int MAX_COPIES = 8;
    private static final int MAX_NULL_CHARS = 64;
    private static final int MAX_SHOWN_CHARS = 1024;

    /** These tune OpenSearch's speed, or are notes. */
    private static final List<String> SHOWN = List.of("meta", "eager_global_ordinals", "term_vector");

    private FieldJson() {}

    static Field parse(String path, JsonNode json) {
        String label = requireNonNullElse(text(json, "type"), "object");
        FieldType type = Arrays.stream(FieldType.values())
                .filter(candidate -> candidate.label().equals(STORED_AS.getOrDefault(label, label)))
                .findFirst()
                .orElse(null);
        if (type == null) {
            Unsupported.refuse("type [" + label + "] of field [" + path + "] is not supported");
            return Field.of(FieldType.OBJECT);
        }
        checkNames(path, label, json);
        FieldOptions options = options(path, label, json);
        String analyzer = type == FieldType.COMPLETION
                ? requireNonNullElse(text(json, "analyzer"), Completion.ANALYZER)
                : text(json, "analyzer");
        NavigableMap<String, Field> others = multiFields(path, json);
        Optional.ofNullable(options.values().shingles())
                .ifPresent(own -> own.others()
                        .forEach((name, shingles) -> others.put(
                                name,
                                new Field(
                                                type,
                                                Json.flag(json, "index", true),
                                                false,
                                                Field.NO_LIMIT,
                                                analyzer,
                                                new TreeMap<>())
                                        .with(options.forShingles(shingles)))));
        Field field = new Field(
                        type,
                        Json.flag(json, "index", true),
                        Json.flag(json, "doc_values", Field.of(type).docValues()),
                        Json.count(json, "ignore_above", Field.NO_LIMIT),
                        analyzer,
                        others)
                .with(options);
        checkNullValue(path, field);
        return field;
    }

    private static void checkNullValue(String path, Field field) {
        String value = field.options().values().nullValue();
        if (field.options().format() != null) {
            // How such a date is read depends on its index, so Declaration checks it.
            return;
        }
        if (value != null && field.type().isNumeric()) {
            var _ = field.numberOf(path, value);
        } else if (value != null && field.type() == FieldType.BOOLEAN) {
            var _ = Values.truth(path, value);
        } else if (value != null && value.length() > MAX_NULL_CHARS) {
            throw Failure.invalid("the [null_value] of [" + path + "] may have " + MAX_NULL_CHARS + " characters");
        }
    }

    /** A name with a value is an option that is taken only as the default that clients spell out. */
    private static void checkNames(String path, String type, JsonNode json) {
        String leaf = "type index fields copy_to meta store boost=1.0 ";
        String number = leaf + "doc_values ignore_malformed null_value ";
        String names = switch (type) {
            case "object" -> "type properties dynamic enabled";
            case NESTED -> "type properties dynamic enabled include_in_parent include_in_root";

            case "completion" ->
                "type meta analyzer search_analyzer preserve_separators preserve_position_increments max_input_length contexts";
            case Shingles.TYPE ->
                leaf
                        + "analyzer search_analyzer norms term_vector max_shingle_size similarity=BM25 doc_values=false index_options=positions";
            case "text" ->
                leaf
                        + "analyzer search_analyzer norms term_vector eager_global_ordinals similarity=BM25 doc_values=false"
                        + " fielddata=false index_options=positions index_options=offsets index_phrases=false position_increment_gap=100";
            case "keyword" ->
                leaf + "doc_values null_value ignore_above normalizer eager_global_ordinals similarity=BM25 norms=false"
                        + " index_options=docs split_queries_on_whitespace=false";
            case "geo_point" ->
                "type meta index doc_values=true store=false ignore_malformed=false ignore_z_value=true";
            case "rank_feature" -> "type meta positive_score_impact";
            case "boolean" -> leaf + "doc_values null_value";
            case "date" -> number + "format";
            case SCALED -> number + "coerce=true scaling_factor";
            default -> number + "coerce=true";
        };
        List<String> allowed = List.of(names.split(" ", -1));
        for (Map.Entry<String, JsonNode> option : Json.members(path, json)) {
            String spelled = option.getKey() + "=" + option.getValue().asString("");
            if (Stream.of(option.getKey(), spelled, spelled + ".0").noneMatch(allowed::contains)) {
                Unsupported.refuse("[" + option.getKey() + "] is not supported in [" + path + "]"
                        + (names.contains(" " + option.getKey() + "=") ? ", except with its default" : ""));
            }
        }
    }

    private static NavigableMap<String, Field> multiFields(String path, JsonNode json) {
        NavigableMap<String, Field> others = new TreeMap<>();
        if (json.has("fields")) {
            for (Map.Entry<String, JsonNode> other : Json.members("fields", json.get("fields"))) {
                String otherPath = path + "." + other.getKey();
                Mapping.checkPath(otherPath);
                Field field = parse(otherPath, other.getValue());
                if (other.getKey().contains(".")
                        || field.type() == FieldType.OBJECT
                        || field.type() == FieldType.GEO_POINT
                        || !field.fields().isEmpty()
                        || other.getValue().has("copy_to")
                        || other.getValue().hasNonNull("null_value")) {
                    throw Failure.invalid("multi-field [" + otherPath
                            + "] needs a plain name and a plain type, and no [copy_to] or [null_value]");
                }
                others.put(other.getKey(), field);
            }
        }
        if (others.size() > MAX_MULTI_FIELDS) {
            throw Failure.invalid("field [" + path + "] has more than " + MAX_MULTI_FIELDS + " multi-fields");
        }
        return others;
    }

    private static FieldOptions options(String path, String type, JsonNode json) {
        List<String> copyTo = Json.scalars("copy_to", json.path("copy_to"));
        double scale = Json.number(json, "scaling_factor", 0);
        ObjectNode shown = Json.object().setAll((ObjectNode) json).retain(SHOWN);
        if (copyTo.size() > MAX_COPIES || shown.toString().length() > MAX_SHOWN_CHARS) {
            throw Failure.invalid("field [" + path + "] may have " + MAX_COPIES + " fields in [copy_to], and "
                    + MAX_SHOWN_CHARS + " characters in [meta]");
        }
        if (type.equals(SCALED) && (scale < 1e-18 || scale > 1e18)) {
            throw Failure.invalid("field [" + path + "] needs a [scaling_factor] from 1e-18 to 1e18");
        }
        ValueOptions values = ValueOptions.parse(type, json);
        return new FieldOptions(
                text(json, "search_analyzer"),
                text(json, "normalizer"),
                copyTo,
                scale,
                json.hasNonNull("format") ? DateFormat.parse(json).format() : null,
                dynamicOf(json),
                !Json.flag(json, "enabled", true),
                (type.equals("text") || type.equals(Shingles.TYPE)) && !Json.flag(json, "norms", true),
                false,
                false,
                shown.isEmpty() ? null : shown.toString(),
                type.equals(NESTED)
                        ? new FieldOptions.Nesting(
                                Json.flag(json, "include_in_parent", false), Json.flag(json, "include_in_root", false))
                        : null,
                values.equals(ValueOptions.NONE) ? null : values);
    }

    static FieldOptions.@Nullable Dynamic dynamicOf(JsonNode object) {
        return object.has("dynamic") ? Json.choice(object, "dynamic", FieldOptions.Dynamic.TRUE) : null;
    }

    private static @Nullable String text(JsonNode json, String name) {
        return json.has(name) ? Json.scalar(name, json.get(name)) : null;
    }

    static ObjectNode render(Field field, Analyses analyses) {
        FieldOptions options = field.options();
        ObjectNode json = Json.object()
                .put("type", options.scale() > 0 ? SCALED : field.type().label())
                .put("analyzer", field.analyzer())
                .put(
                        "search_analyzer",
                        Objects.equals(field.analyzer(), options.searchAnalyzer())
                                        && !analyses.defines(Analyses.DEFAULT_SEARCH)
                                ? null
                                : options.searchAnalyzer())
                .put("normalizer", options.normalizer())
                .put("format", options.format())
                .put("dynamic", options.dynamic() == null ? null : Json.label(options.dynamic()))
                .removeNulls();
        if (field.type() == FieldType.TEXT
                && (options.searchAnalyzer() != null || analyses.defines(Analyses.DEFAULT_SEARCH))) {
            json.put("analyzer", requireNonNullElse(field.analyzer(), Analyses.DEFAULT));
        }
        if (!field.indexed()) {
            json.put("index", false);
        }
        if (field.docValues() != Field.of(field.type()).docValues()) {
            json.put("doc_values", field.docValues());
        }
        if (field.ignoreAbove() != Field.NO_LIMIT) {
            json.put("ignore_above", field.ignoreAbove());
        }
        if (options.scale() > 0) {
            json.put("scaling_factor", options.scale());
        }
        if (options.disabled()) {
            json.put("enabled", false);
        }
        if (options.nesting() != null) {
            json.put("type", NESTED);
            if (options.nesting().inParent()) {
                json.put("include_in_parent", true);
            }
            if (options.nesting().inRoot()) {
                json.put("include_in_root", true);
            }
        }
        if (options.withoutNorms()) {
            json.put("norms", false);
        }
        if (options.shown() != null) {
            json.setAll((ObjectNode) Json.read(options.shown().getBytes(UTF_8)));
        }
        options.copyTo().forEach(target -> json.withArrayProperty("copy_to").add(target));
        options.values().render(field.type(), json);
        field.fields().forEach((name, other) -> {
            if (other.options().values().shingles() == null) {
                json.withObjectProperty("fields").set(name, render(other, analyses));
            }
        });
        return json;
    }
}
