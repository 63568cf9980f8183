package dev.shardlog.documents.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.re2j.Pattern;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.LinearPatterns;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One of a mapping's {@code dynamic_templates}.
 *
 * @param conditions whether a path fits each of its patterns
 * @param states of its regular expressions, together
 * @param byKind for each kind of value that it takes, the field and its members, by what follows the field's path
 */
record DynamicTemplate(List<Predicate<String>> conditions, int states, Map<String, Map<String, Field>> byKind) {
    private static final int MOST = 256;
    private static final int MOST_STATES = 2048;
    private static final String STAND_IN = "template";
    private static final String NAME = "{name}";
    private static final List<String> CONDITIONS = List.of("match", "unmatch", "path_match", "path_unmatch");
    private static final List<String> KINDS = List.of("string", "long", "double", "boolean", "date", "object");

    private enum Syntax {
        SIMPLE,
        REGEX
    }

    static List<DynamicTemplate> parseAll(JsonNode list) {
        if (list.size() > MOST || !(list.isArray() || list.isMissingNode())) {
            throw Failure.invalid("[dynamic_templates] must be a list of at most " + MOST);
        }
        List<DynamicTemplate> all = list.valueStream()
                .map(named -> parse(Json.onlyMember("dynamic_templates", named).getValue()))
                .toList();
        if (statesOf(all) > MOST_STATES) {
            throw Failure.invalid("the regular expressions of [dynamic_templates] may have " + MOST_STATES
                    + " characters together, once their repeats are written out");
        }
        return all;
    }

    static int statesOf(List<DynamicTemplate> all) {
        return all.stream().mapToInt(DynamicTemplate::states).sum();
    }

    private static DynamicTemplate parse(JsonNode json) {
        Json.allow(
                "dynamic_templates",
                json,
                "match",
                "unmatch",
                "path_match",
                "path_unmatch",
                "match_pattern",
                "match_mapping_type",
                "mapping");
        boolean regular = Json.choice(json, "match_pattern", Syntax.SIMPLE) == Syntax.REGEX;
        Json.members("mapping", json.path("mapping"));
        List<Predicate<String>> conditions = new ArrayList<>();
        int states = 0;
        for (String option : CONDITIONS.stream().filter(json::has).toList()) {
            String pattern = Json.scalar(option, json.get(option));
            if (pattern.length() > Mapping.MAX_PATH_CHARS) {
                throw Failure.invalid(
                        "a template's pattern may have at most " + Mapping.MAX_PATH_CHARS + " characters");
            }
            Pattern compiled = regular ? LinearPatterns.compile(pattern, 0) : null;
            Predicate<String> fits = compiled == null ? text -> Names.matches(pattern, text) : compiled::matches;
            conditions.add(
                    path -> fits.test(option.startsWith("path_") ? path : nameOf(path)) != option.endsWith("unmatch"));
            states += compiled == null ? 0 : compiled.programSize();
        }
        String asked = json.has("match_mapping_type")
                ? Json.scalar("match_mapping_type", json.get("match_mapping_type"))
                : "*";
        String mapping = json.get("mapping").toString();
        if (!asked.equals("*") && !KINDS.contains(asked)) {
            throw Failure.invalid("[match_mapping_type] [" + asked + "] is not supported; use one of " + KINDS);
        }
        if (mapping.replace('"' + NAME + "\":", "").contains(NAME)
                || json.get("mapping").findValues("properties").stream().anyMatch(members -> members.has(NAME))) {
            throw Failure.invalid("[{name}] is supported in a dynamic template only as the name of a multi-field");
        }
        Map<String, Map<String, Field>> byKind = new TreeMap<>();
        Failure misfit = null;
        for (String kind : asked.equals("*") ? KINDS : List.of(asked)) {
            try {
                byKind.put(
                        kind,
                        Unsupported.gathering(() -> fieldsOf(
                                mapping, kind.equals("string") ? "text" : kind.equals("double") ? "float" : kind)));
            } catch (Failure notForThisKind) {
                misfit = requireNonNullElse(misfit, notForThisKind);
            }
        }
        if (byKind.isEmpty()) {
            throw requireNonNull(misfit);
        }
        return new DynamicTemplate(conditions, states, byKind);
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('.') + 1);
    }

    private static Map<String, Field> fieldsOf(String mapping, String usualType) {
        ObjectNode field = Json.object().put("type", usualType).setAll((ObjectNode)
                Json.read(mapping.replace("{dynamic_type}", usualType).getBytes(UTF_8)));
        Map<String, Field> fields = new LinkedHashMap<>();
        MappingJson.parseProperties(
                        Json.object().set("properties", Json.object().set(STAND_IN, field)))
                .forEach((path, each) -> fields.put(
                        path.substring(STAND_IN.length()),
                        each.with(each.options().asLate())));
        return fields;
    }

    /** Null unless it is for this path, whose value would otherwise get the field {@code guess}. */
    @Nullable
    Map<String, Field> fieldsFor(String path, Field guess) {
        boolean fits = conditions.stream().allMatch(condition -> condition.test(path));
        Map<String, Field> fields = fits
                ? byKind.get(
                        guess.type() == FieldType.TEXT ? "string" : guess.type().label())
                : null;
        if (fields == null) {
            return null;
        }
        Map<String, Field> named = new LinkedHashMap<>(fields);
        named.replaceAll((rest, field) -> field.withMultiFieldRenamed(NAME, nameOf(path)));
        // As in OpenSearch, a date that names no format gets the one that was detected.
        named.computeIfPresent(
                "",
                (rest, field) -> field.type() == FieldType.DATE
                                && field.options().format() == null
                        ? field.with(field.options().withFormat(guess.options().format()))
                        : field);
        return named;
    }

    Stream<Field> fields() {
        return byKind.values().stream().flatMap(fields -> fields.values().stream());
    }
}
