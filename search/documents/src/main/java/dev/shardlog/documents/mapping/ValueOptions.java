package dev.shardlog.documents.mapping;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Values;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * How a few fields read their values. The names of its components are stored.
 *
 * @param nullValue what a null is indexed as
 * @param ignoresMalformed whether a number or a date that does not fit is left out; null to do as the index's settings say
 * @param shingles null unless it is a {@code search_as_you_type}, or one of the multi-fields that such a field gets
 * @param stored whether {@code stored_fields} shows it. Its values are read from the source
 */
public record ValueOptions(
        @Nullable String nullValue,
        @Nullable Boolean ignoresMalformed,
        @Nullable Shingles shingles,
        @Nullable Completion completion,
        boolean stored,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Special special) {
    /** Their names are stored. */
    public enum Special {
        /** Every {@code geo_point} has this. */
        POINT,
        /** A {@code rank_feature} whose higher values score less. */
        INVERTED
    }

    static final ValueOptions NONE = new ValueOptions(null, null, null, null, false, null);

    private static String nullValueOf(String type, JsonNode value) {
        return type.equals(FieldType.KEYWORD.label())
                ? Json.term("null_value", value)
                : Json.scalar("null_value", value);
    }

    static ValueOptions parse(String type, JsonNode json) {
        return new ValueOptions(
                json.hasNonNull("null_value") ? nullValueOf(type, json.get("null_value")) : null,
                json.has("ignore_malformed") ? Json.flag(json, "ignore_malformed", false) : null,
                type.equals(Shingles.TYPE) ? Shingles.parse(json) : null,
                type.equals(FieldType.COMPLETION.label()) ? Completion.parse(json) : null,
                Json.flag(json, "store", false),
                type.equals(FieldType.GEO_POINT.label())
                        ? Special.POINT
                        : Json.flag(json, "positive_score_impact", true) ? null : Special.INVERTED);
    }

    /** With its {@code null_value} spelled as a mapping shows it. */
    ValueOptions asShown(FieldType type) {
        ObjectNode shown = Json.object();
        render(type, shown);
        return new ValueOptions(
                nullValue == null ? null : shown.get("null_value").asString(),
                ignoresMalformed,
                shingles,
                completion,
                stored,
                special);
    }

    void render(FieldType type, ObjectNode json) {
        if (nullValue != null) {
            switch (type) {
                case BOOLEAN -> json.put("null_value", Values.truth("null_value", nullValue));
                case DOUBLE, FLOAT, HALF_FLOAT -> json.put("null_value", Double.parseDouble(nullValue));
                case KEYWORD, DATE -> json.put("null_value", nullValue);
                default -> json.put("null_value", Values.number("null_value", type, nullValue));
            }
        }
        if (ignoresMalformed != null) {
            json.put("ignore_malformed", ignoresMalformed);
        }
        if (stored) {
            json.put("store", true);
        }
        if (special == Special.INVERTED) {
            json.put("positive_score_impact", false);
        }
        if (shingles != null) {
            json.put("type", Shingles.TYPE).put("doc_values", false).put("max_shingle_size", shingles.words());
        }
        if (completion != null) {
            completion.render(json);
        }
    }
}
