package dev.shardlog.documents.mapping;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The options of a {@code completion} field. The names of its components are stored.
 *
 * @param separators whether the gaps between words have to be typed
 * @param gaps whether stop words leave gaps
 * @param inputChars the rest of an input is dropped
 */
public record Completion(boolean separators, boolean gaps, int inputChars, List<Context> contexts) {
    static final String ANALYZER = "simple";

    private static final int MOST_INPUT_CHARS = 1000;
    private static final int MOST_CONTEXTS = 10;
    private static final int MOST_NAME_CHARS = 128;

    /** @param path a field whose values are categories too */
    public record Context(String name, @Nullable String path) {}

    static Completion parse(JsonNode json) {
        List<Context> contexts = new ArrayList<>();
        for (JsonNode context : Json.elements(json.path("contexts"))) {
            Json.allow("contexts", context, "name", "type", "path");
            Unsupported.unlessDefault(context, "type", "category");
            contexts.add(new Context(
                    Json.scalar("name", context.path("name")),
                    context.has("path") ? Json.scalar("path", context.get("path")) : null));
        }
        int chars = Json.count(json, "max_input_length", 50);
        if (chars < 1
                || chars > MOST_INPUT_CHARS
                || contexts.size() > MOST_CONTEXTS
                || contexts.stream()
                        .anyMatch(context -> context.name().length() > MOST_NAME_CHARS
                                || (context.path() != null && context.path().length() > Mapping.MAX_PATH_CHARS))) {
            throw Failure.invalid("a [completion] may have a [max_input_length] from 1 to " + MOST_INPUT_CHARS
                    + ", and " + MOST_CONTEXTS + " contexts with names of " + MOST_NAME_CHARS + " characters");
        }
        return new Completion(
                Json.flag(json, "preserve_separators", true),
                Json.flag(json, "preserve_position_increments", true),
                chars,
                contexts);
    }

    /** The place of a context among the field's. */
    public int placeOf(String name) {
        int place = contexts.stream().map(Context::name).toList().indexOf(name);
        if (place < 0) {
            throw Failure.invalid("the [completion] has no context ["
                    + name.substring(0, Math.min(name.length(), MOST_NAME_CHARS)) + "]");
        }
        return place;
    }

    void render(ObjectNode json) {
        json.put("preserve_separators", separators)
                .put("preserve_position_increments", gaps)
                .put("max_input_length", inputChars);
        contexts.forEach(context -> json.withArrayProperty("contexts")
                .addObject()
                .put("name", context.name())
                .put("type", "CATEGORY")
                .put("path", context.path())
                .removeNulls());
    }
}
