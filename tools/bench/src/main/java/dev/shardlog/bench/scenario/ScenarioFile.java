package dev.shardlog.bench.scenario;

import dev.shardlog.runtime.Codecs;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.InvalidTypeIdException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads scenario files strictly, and says where one is wrong. */
public final class ScenarioFile {
    private static final ObjectMapper JSON = Codecs.mapper()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .build();

    private ScenarioFile() {}

    /** Reads a file, and applies overrides such as {@code cluster.writers=6} or {@code producers.0.batch=50}. */
    public static Scenario read(Path file, List<String> overrides) {
        try {
            return parse(Files.readString(file), overrides);
        } catch (IOException unreadable) {
            throw Failure.invalid("cannot read " + file + ": " + unreadable);
        } catch (Failure wrong) {
            throw Failure.invalid(file + ": " + wrong.getMessage());
        }
    }

    public static Scenario parse(String text, List<String> overrides) {
        try {
            JsonNode tree = JSON.readTree(text);
            Rules.that(tree.isObject(), "a scenario is a JSON object");
            overrides.forEach(override -> apply(tree, override));
            // From text, because the tree's parser reports fields only after the constructor has seen them missing.
            return JSON.readValue(tree.toString(), Scenario.class);
        } catch (JacksonException wrong) {
            throw Failure.invalid(describe(wrong));
        }
    }

    private static void apply(JsonNode tree, String override) {
        String[] sides = override.split("=", 2);
        Rules.that(sides.length == 2, "'" + override + "' is not PATH=VALUE");
        JsonNode value = sides[1].matches("(?s)[\\[{\"].*|-?[0-9.]+(e[0-9]+)?|true|false|null")
                ? JSON.readTree(sides[1])
                : JSON.valueToTree(sides[1]);
        if (sides[0].equals("rate") && value.isNumber()) {
            scale(tree.path("rate"), value.asDouble());
            return;
        }
        List<String> path = List.of(sides[0].split("\\.", -1));
        JsonNode parent = tree;
        for (String step : path.subList(0, path.size() - 1)) {
            parent = parent instanceof ObjectNode object && !object.has(step)
                    ? object.putObject(step)
                    : parent.isArray() ? parent.path(element(parent, step, override)) : parent.path(step);
        }
        switch (parent) {
            case ObjectNode object -> object.set(path.getLast(), value);
            case ArrayNode array -> array.set(element(array, path.getLast(), override), value);
            default -> throw Failure.invalid("'" + override + "' names nothing in the scenario");
        }
    }

    /** Keeps the curve's shape, and gives it a new peak. */
    private static void scale(JsonNode points, double peak) {
        double before = JSON.treeToValue(points, Curve.class).peak();
        for (JsonNode point : points) {
            ((ArrayNode) point).set(1, before == 0 ? peak : point.path(1).asDouble() * peak / before);
        }
    }

    private static int element(JsonNode array, String step, String override) {
        Rules.that(
                step.matches("[0-9]{1,6}") && Integer.parseInt(step) < array.size(),
                "'" + override + "' names no element of a list of " + array.size());
        return Integer.parseInt(step);
    }

    private static String describe(JacksonException wrong) {
        String place = wrong.getPath().stream()
                .map(step ->
                        step.getPropertyName() == null ? "[" + step.getIndex() + "]" : "." + step.getPropertyName())
                .collect(Collectors.joining())
                .replaceFirst("^\\.", "");
        String cause = switch (wrong) {
            case UnrecognizedPropertyException unknown ->
                "unknown field; the fields here are "
                        + unknown.getKnownPropertyIds().stream()
                                .map(Object::toString)
                                .sorted()
                                .toList();
            case InvalidTypeIdException action ->
                "action must be switch, pause, kill, save_disk, partition, hold_seal, clock_skew or" + " brownout, not "
                        + action.getTypeId();
            default -> wrong.getCause() instanceof Failure refusal ? refusal.getMessage() : wrong.getOriginalMessage();
        };
        return place.isEmpty() ? cause : place + ": " + cause;
    }
}
