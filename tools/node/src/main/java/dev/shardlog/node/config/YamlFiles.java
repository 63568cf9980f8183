package dev.shardlog.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireRules;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.exc.InvalidNullException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** Reads records from YAML strictly, with errors that name the key, and writes them with a comment on each key. */
final class YamlFiles {
    static final YAMLMapper YAML = YAMLMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .annotationIntrospector(new WireRules())
            .changeDefaultPropertyInclusion(rule -> rule.withValueInclusion(JsonInclude.Include.NON_NULL))
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES, DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
            .build();

    private static final Pattern VARIABLE = Pattern.compile("\\$\\{([A-Z_][A-Z0-9_]*)}");

    /** Any other key may be a secret that has lost its place, and is not quoted. */
    private static final Pattern PLAIN_KEY = Pattern.compile("[\\w.-]+");

    private static final Pattern PLAIN_DUPLICATE = Pattern.compile("Duplicate .* \"[a-z][a-z_-]*\\d*\"");

    private YamlFiles() {}

    static <T> T read(Path file, Class<T> type) {
        return read(file, type, System.getenv());
    }

    static <T> T read(Path file, Class<T> type, Map<String, String> environment) {
        try {
            byte[] text = Files.readAllBytes(file);
            return explained(
                    file + ": ",
                    () -> VARIABLE.matcher(new String(text, UTF_8)).find()
                            ? YAML.treeToValue(expanded(YAML.readTree(text), file, environment), type)
                            : YAML.readValue(text, type));
        } catch (NoSuchFileException absent) {
            throw Failure.invalid("there is no file " + file);
        } catch (IOException unreadable) {
            throw Failure.invalid("cannot read " + file + ": " + unreadable.getMessage());
        }
    }

    static <T> T parse(byte[] text, Class<T> type) {
        return explained("", () -> YAML.readValue(text, type));
    }

    /** It replaces variables after parsing, so their values need no quoting. A key whose value they leave empty is dropped. */
    private static JsonNode expanded(JsonNode node, Path file, Map<String, String> environment) {
        if (node instanceof ObjectNode object) {
            object.properties().forEach(entry -> entry.setValue(expanded(entry.getValue(), file, environment)));
            return object.removeNulls();
        }
        if (node.isArray()) {
            return YAML.createArrayNode()
                    .addAll(node.valueStream()
                            .map(item -> expanded(item, file, environment))
                            .toList());
        }
        if (!node.isString() || node.asString().isEmpty()) {
            return node;
        }
        String text = VARIABLE.matcher(node.asString()).replaceAll(variable -> {
            String value = environment.get(variable.group(1));
            if (value == null) {
                throw Failure.invalid(file + ": the environment has no " + variable.group(1));
            }
            return Matcher.quoteReplacement(value);
        });
        return text.isEmpty() ? YAML.nullNode() : YAML.stringNode(text);
    }

    static <T> T convert(JsonNode tree, Class<T> type) {
        return explained("", () -> YAML.treeToValue(tree, type));
    }

    static String commented(Record value) {
        JsonNode tree = YAML.valueToTree(value);
        StringBuilder text = new StringBuilder();
        for (RecordComponent component : value.getClass().getRecordComponents()) {
            String key = PropertyNamingStrategies.SNAKE_CASE.nameForField(null, null, component.getName());
            if (tree.has(key)) {
                String meaning = component
                        .getAccessor()
                        .getAnnotation(JsonPropertyDescription.class)
                        .value();
                text.append("# ").append(meaning).append('\n');
                text.append(YAML.writeValueAsString(Map.of(key, tree.get(key)))).append('\n');
            }
        }
        return text.toString().stripTrailing() + "\n";
    }

    static void check(boolean holds, String key, String rule) {
        if (!holds) {
            throw Failure.invalid("'" + key + "' " + rule);
        }
    }

    private static <T> T explained(String source, Supplier<@Nullable T> reading) {
        try {
            T value = reading.get();
            if (value == null) {
                throw Failure.invalid(source + "it is empty");
            }
            return value;
        } catch (JacksonException wrong) {
            throw Failure.invalid(source + explain(wrong));
        }
    }

    private static String explain(JacksonException wrong) {
        String key = wrong.getPath().stream()
                .map(step -> Objects.requireNonNullElse(step.getPropertyName(), String.valueOf(step.getIndex())))
                .collect(joining("."));
        if (wrong.getCause() instanceof Failure refused) {
            return (key.isEmpty() ? "" : "in '" + key + "': ") + refused.getMessage();
        }
        return switch (wrong) {
            // A comma within a secret makes a key of its rest.
            case UnrecognizedPropertyException unknown
            when unknown.getReferringClass() == BucketConfig.Keys.class ->
                "'keys' has more than 'access_key' and 'secret_key'; put their values in quotes";
            case UnrecognizedPropertyException unknown ->
                PLAIN_KEY.matcher(unknown.getPropertyName()).matches()
                        ? "'" + key + "' is not a known key"
                        : "a key has characters that no known key has; put a colon and a space after each";
            case InvalidNullException missing ->
                "'" + (key.isEmpty() ? missing.getPropertyName().getSimpleName() : key) + "' is missing";
            case InvalidFormatException format -> "'" + key + "' cannot be '" + format.getValue() + "'";
            // The parser's own message quotes the line, which may hold a secret.
            case StreamReadException malformed
            when !malformed.getOriginalMessage().startsWith("Duplicate") ->
                "line " + malformed.getLocation().getLineNr() + " is not valid YAML, or has a value out of range";
            case StreamReadException duplicate
            when PLAIN_DUPLICATE.matcher(duplicate.getOriginalMessage()).matches() -> duplicate.getOriginalMessage();
            case StreamReadException duplicate ->
                "line " + duplicate.getLocation().getLineNr() + " repeats a key";
            default -> key.isEmpty() ? "it holds no keys and values" : "'" + key + "' has the wrong kind of value";
        };
    }
}
