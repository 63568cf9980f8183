package dev.shardlog.query.suggest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.runtime.Failure;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.databind.JsonNode;

/**
 * The {@code collate} of a phrase suggestion: a query that tells whether a correction has hits.
 *
 * @param template its JSON, with Mustache's plain variables
 * @param prunes whether corrections without hits stay, and are marked
 * @param size how many corrections the answer has in the end
 */
public record Collate(String template, Map<String, String> parameters, boolean prunes, int size) {
    private static final int MOST_CHARS = 1 << 16;
    private static final Pattern VARIABLE = Pattern.compile("\\{\\{ *+([\\w.-]++) *+}}");

    static Collate parse(JsonNode json, int size) {
        Json.allow("collate", json, "query", "params", "prune");
        JsonNode script = Json.longForm(json.path("query"), "source");
        Json.allow("query", script, "source", "inline", "lang", "options");
        Unsupported.unlessDefault(script, "lang", "mustache");
        JsonNode source = script.has("inline") ? script.get("inline") : script.path("source");
        String template =
                source.isObject() ? new String(Json.writeAsSpelled(source), UTF_8) : Json.scalar("source", source);
        if (template.length() > MOST_CHARS
                || VARIABLE.matcher(template).replaceAll("").contains("{{")
                || template.contains("{{{")) {
            throw Failure.invalid("[collate] takes a template of " + MOST_CHARS
                    + " characters, with only plain variables such as {{suggestion}}");
        }
        Map<String, String> parameters = new HashMap<>();
        if (json.has("params")) {
            Json.members("params", json.get("params"))
                    .forEach(each -> parameters.put(each.getKey(), Json.scalar("params", each.getValue())));
        }
        return new Collate(template, parameters, Json.flag(json, "prune", false), size);
    }

    public JsonNode queryFor(String correction, SearchMemory.Reservation memory) {
        StringBuilder json = new StringBuilder();
        int copied = 0;
        for (Matcher variable = VARIABLE.matcher(template); variable.find(); copied = variable.end()) {
            json.append(template, copied, variable.start());
            JsonStringEncoder.getInstance()
                    .quoteAsString(
                            variable.group(1).equals("suggestion")
                                    ? correction
                                    : parameters.getOrDefault(variable.group(1), ""),
                            json);
            if (json.length() > MOST_CHARS) {
                throw Failure.invalid("the query of a [collate] may have " + MOST_CHARS + " characters");
            }
        }
        byte[] query =
                json.append(template, copied, template.length()).toString().getBytes(UTF_8);
        memory.add(SearchMemory.parsedBytes(query));
        return Json.read(query);
    }
}
