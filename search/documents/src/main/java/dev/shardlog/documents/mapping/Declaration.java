package dev.shardlog.documents.mapping;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a request makes of an index, checked. A replica may judge a write by any version of the mapping, and a replay uses the last.
 * So no declaration may change what becomes of a write that an earlier version could already decide.
 *
 * @param fields the new ones, each object before its members, and those that are {@linkplain Field#restatedAs restated}
 */
public record Declaration(IndexDefinition definition, Map<String, Field> fields) {

    private static final String BAD_MAPPING = "mapper_parsing_exception";

    public Declaration(Map<String, Field> fields) {
        this(IndexDefinition.NONE, fields);
    }

    /** Reads the {@code settings} and {@code mappings} of a new index. */
    public static Declaration ofNewIndex(JsonNode request) {
        return ofNewIndex(request, IndexDefinition.NONE);
    }

    /** @param blank the definition that the request adds to */
    static Declaration ofNewIndex(JsonNode request, IndexDefinition blank) {
        IndexDefinition configured;
        try {
            configured = Unsupported.gathering(() -> {
                Json.allow("create index", request, "mappings", "settings");
                return request.has("settings")
                        ? configured(new Mapping("", 0, Map.of(), blank), request.get("settings"))
                        : blank;
            });
        } catch (Failure refused) {
            throw withRefusedFields(refused, request);
        }
        return request.has("mappings")
                ? ofMappings(new Mapping("", 0, Map.of(), configured), request.get("mappings"), false)
                : new Declaration(configured, Map.of());
    }

    /** A new index that is equal to this one. It has everything from its start, so nothing in it is {@linkplain FieldOptions#late late}. */
    public static Declaration ofCopy(Mapping source) {
        Map<String, Field> fields = new TreeMap<>(source.fields());
        fields.replaceAll((path, field) -> field.with(field.options().asFromStart()));
        return new Declaration(source.definition().asFromStart(), fields);
    }

    private static Failure withRefusedFields(Failure first, JsonNode request) {
        try {
            var _ = Unsupported.gathering(() -> MappingJson.parse(request));
            return first;
        } catch (Failure more) {
            return Failure.invalid(first.getMessage() + "; " + more.getMessage())
                    .as(first.label());
        }
    }

    /** Reads the body of {@code PUT /INDEX/_settings}. */
    public static Declaration ofSettings(Mapping known, JsonNode request) {
        IndexDefinition after =
                configured(known, request.size() == 1 && request.has("settings") ? request.get("settings") : request);
        if (after.ignoresMalformed() != known.definition().ignoresMalformed()) {
            throw Failure.invalid("[mapping.ignore_malformed] cannot be changed; load a new index and swap an alias");
        }
        Mapping changed = new Mapping(known.index(), known.version(), known.fields(), after);
        known.fields().forEach((path, field) -> {
            if (!indexingOf(known, field).equals(indexingOf(changed, field))) {
                throw Failure.invalid("the analysis that indexes [" + path
                        + "] cannot be changed; change a [search_analyzer], or load a new index and swap an alias");
            }
        });
        after.templateFields().forEach(field -> indexingOf(changed, field));
        return new Declaration(after, Map.of());
    }

    private static IndexDefinition configured(Mapping known, JsonNode settings) {
        IndexDefinition before = known.definition();
        return new IndexDefinition(
                parsing("settings_exception", () -> IndexSettings.changed(before.settings(), settings)),
                before.options(),
                before.root().late(),
                before.copies(),
                before.nests(),
                before.hasEarlierValues());
    }

    /** Reads the body of {@code PUT /INDEX/_mapping}. */
    public static Declaration ofMappings(Mapping known, JsonNode request) {
        Declaration asked =
                ofMappings(known, parsing(BAD_MAPPING, () -> MappingJson.withStoredNullValues(known, request)), true);
        HiddenFields.requireKept(known, asked.definition);
        return asked;
    }

    private static Declaration ofMappings(Mapping known, JsonNode json, boolean late) {
        Declaration asked = parsing(BAD_MAPPING, () -> parse(known, json, late));
        FieldOptions before = known.definition().root();
        if (before.isClosed() && before.dynamic() != asked.definition.root().dynamic()) {
            throw Failure.invalid(
                    "[dynamic] cannot be changed once it is false or strict; load a new index and swap an alias");
        }
        MappingJson.forEachProperty(json, (path, spelled) -> refuseUndoing(known, path, spelled));
        Map<String, Field> added = new LinkedHashMap<>();
        asked.fields.forEach((path, field) -> {
            if (isNew(known, path, field)) {
                added.put(path, late ? field.with(field.options().asLate()) : field);
            }
        });
        if (known.fields().size() + added.size() > Mapping.MAX_FIELDS) {
            throw Failure.invalid("the index would have more than " + Mapping.MAX_FIELDS + " fields");
        }
        // A null makes no field, so documents may already have some where such a field would come.
        List<Field> later = Stream.concat(
                        late ? added.values().stream() : Stream.empty(), asked.definition.templateFields())
                .toList();
        if (later.stream().anyMatch(field -> field.options().values().nullValue() != null)) {
            throw Failure.invalid("[null_value] is supported only in the [properties] that an index is created with");
        }
        boolean ignoresMore = before.late() != asked.definition.root().late()
                || added.values().stream().anyMatch(field -> field.options().late());
        if (ignoresMore && !known.mayIgnoreMore()) {
            throw Failure.invalid("[dynamic] and [enabled] cannot be made false in an index of over "
                    + Mapping.MAX_FIELDS_TO_IGNORE + " fields");
        }
        Stream.concat(added.values().stream(), asked.definition.templateFields())
                .flatMap(field -> field.options().copyTo().stream())
                .toList()
                .forEach(target -> markCopied(known, target, added));
        Map<String, Field> all = new HashMap<>(known.fields());
        all.putAll(added);
        Mapping targets = new Mapping(known.index(), known.version(), all, asked.definition);
        if (later.stream().anyMatch(targets::indexesNull)) {
            throw Failure.invalid(
                    "[copy_to] a field with a [null_value] is supported only in the [properties] that an index is created with");
        }
        asked.fields.forEach((path, field) -> Optional.ofNullable(known.fields().get(path))
                .map(old -> old.restatedAs(field))
                .ifPresent(restated -> added.put(path, restated)));
        return new Declaration(asked.definition, added);
    }

    /** The paths that the body of {@code PUT /INDEX/_mapping} declares. */
    public static Set<String> pathsIn(JsonNode request) {
        return parsing(BAD_MAPPING, () -> MappingJson.parseMappings(request)).keySet();
    }

    private static <T> T parsing(String errorType, Supplier<T> parser) {
        try {
            return Unsupported.gathering(parser);
        } catch (Failure refused) {
            throw refused.as(errorType);
        }
    }

    private static Declaration parse(Mapping known, JsonNode json, boolean late) {
        Map<String, Field> fields = MappingJson.parseMappings(json);
        IndexDefinition before = known.definition();
        fields.forEach((path, field) -> {
            String nullValue = field.options().values().nullValue();
            if (nullValue != null && field.options().format() != null) {
                var _ = known.dateFormatOf(field).millis(path, nullValue, false);
            }
        });
        ObjectNode options =
                Json.object().setAll(before.options()).setAll((ObjectNode) json).retain(IndexDefinition.OPTIONS);
        if (options.get("_source") instanceof ObjectNode source) {
            ObjectNode patterns =
                    source.deepCopy().without("enabled").removeIf(list -> list.isArray() && list.isEmpty());
            options.set("_source", patterns).remove(patterns.isEmpty() ? List.of("_source") : List.of());
        }
        Optional.ofNullable(FieldJson.dynamicOf(options))
                .ifPresent(dynamic -> options.put("dynamic", Json.label(dynamic)));
        List<Field> coming = Stream.concat(
                        fields.entrySet().stream()
                                .filter(field -> !known.fields().containsKey(field.getKey()))
                                .map(Map.Entry::getValue),
                        DynamicTemplate.parseAll(json.path("dynamic_templates")).stream()
                                .flatMap(DynamicTemplate::fields))
                .toList();
        IndexDefinition after = new IndexDefinition(
                before.settings(),
                options,
                before.root().isClosed()
                        ? before.root().late()
                        : late && FieldJson.dynamicOf(options) == FieldOptions.Dynamic.FALSE,
                before.copies() || bringsFirst(known, coming, Field::multiplies),
                before.nests() || bringsFirst(known, coming, Field::isNested),
                before.hasEarlierValues());
        // What cannot be read back, such as a [_meta] that is too deep, must not be stored.
        var _ = IndexDefinition.decode(after.encode());
        Stream.concat(fields.values().stream(), after.templateFields()).forEach(field -> indexingOf(known, field));
        return new Declaration(after, fields);
    }

    /**
     * Whether fields of a kind come to an index whose definition says that it has none. Releases up to 0.5.0 overlooked those at or below
     * the name {@code type}, and to notice them now would change what became of earlier writes.
     */
    private static boolean bringsFirst(Mapping known, List<Field> coming, Predicate<Field> kind) {
        if (coming.stream().noneMatch(kind)) {
            return false;
        }
        known.fields().forEach((path, field) -> {
            if (kind.test(field)) {
                throw Failure.invalid("an earlier release did not index [" + path
                        + "] as its type asks, so no such field can be added; load a new index and swap an alias");
            }
        });
        return true;
    }

    /** An object that is named with no options stays as it is. One that spells out a default which it lacks would have to change. */
    private static void refuseUndoing(Mapping known, String path, JsonNode spelled) {
        Field old = known.fields().get(path);
        if (old != null
                && old.options().nesting() != null
                && spelled.path("type").asString("").equals(FieldType.OBJECT.label())) {
            throw nestingChange(path);
        }
        if (old != null && old.options().disabled() && Json.flag(spelled, "enabled", false)) {
            throw Failure.invalid(
                    "[enabled] of object [" + path + "] cannot be changed; load a new index and swap an alias");
        }
    }

    private static Failure nestingChange(String path) {
        return Failure.invalid(
                "object [" + path + "] cannot be changed to or from [nested]; load a new index and swap an alias");
    }

    /** Fails if the field is there in another form, or has no place. */
    private static boolean isNew(Mapping known, String path, Field field) {
        Field old = known.fields().get(path);
        if (old == null && known.rulesAround(path).isClosed()) {
            throw Failure.invalid(
                    "[" + path
                            + "] cannot be added where [dynamic] is false or strict, or [enabled] is false; load a new index and swap an alias");
        }
        if (old != null
                && old.type() == field.type()
                && (old.options().nesting() == null) != (field.options().nesting() == null)
                && !old.satisfies(field)) {
            throw nestingChange(path);
        }
        if (old != null && !repeats(known, old, field)) {
            throw Failure.invalid("mapper [" + path + "] cannot be changed"
                    + (old.type() == field.type()
                            ? ", not even by a new multi-field; add a field, or load a new index and swap an alias"
                            : " from type [" + old.type().label() + "] to ["
                                    + field.type().label() + "]"));
        }
        return old == null;
    }

    /** Whether {@code field} asks for nothing that the index's {@code old} does not do. */
    static boolean repeats(Mapping known, Field old, Field field) {
        return old.satisfies(field)
                && indexingOf(known, old).equals(indexingOf(known, field))
                && searchNamesOf(known, old).equals(searchNamesOf(known, field));
    }

    /** A column that takes copies cannot be changed in place, since it has more values than its own field. */
    private static void markCopied(Mapping known, String target, Map<String, Field> added) {
        Field field = added.getOrDefault(target, known.fields().get(target));
        if (field == null || field.type() == FieldType.OBJECT || (field.isLive() && !added.containsKey(target))) {
            throw Failure.invalid(
                    "[copy_to] needs [" + target + "] to be a text field, or to be declared in the same request");
        }
        if (field.type().isSpecial()) {
            throw Failure.invalid("[copy_to] is not supported to [" + target + "], which is a "
                    + field.type().label());
        }
        added.replace(target, field.with(field.options().asCopied()));
    }

    /** By name, since what an analyser for searches does can change. */
    private static List<String> searchNamesOf(Mapping mapping, Field field) {
        return Stream.concat(Stream.of(field), field.fields().values().stream())
                .map(each -> {
                    String name = mapping.analyses().searchNameOf(each);
                    return name.equals(requireNonNullElse(each.analyzer(), Analyses.DEFAULT)) ? "" : name;
                })
                .toList();
    }

    /** What makes the terms of a field and its multi-fields. Fails if any of them names an analyser that the index lacks. */
    private static List<Analysis> indexingOf(Mapping mapping, Field field) {
        List<Analysis> all = new ArrayList<>();
        if (field.type() == FieldType.TEXT || field.type() == FieldType.COMPLETION) {
            var _ = mapping.searchAnalysisOf(field);
            all.add(mapping.analysisOf(field));
        }
        Optional.ofNullable(mapping.normalizerOf(field)).ifPresent(all::add);
        field.fields().values().forEach(other -> all.addAll(indexingOf(mapping, other)));
        return all;
    }

    /** Whether a field that a write makes would get other terms than it does now. */
    public boolean indexesNewFieldsUnlike(Mapping known) {
        Mapping changed = new Mapping(known.index(), known.version(), known.fields(), definition);
        return Stream.concat(Stream.of(Field.DYNAMIC_TEXT), definition.templateFields())
                .anyMatch(field -> !indexingOf(known, field).equals(indexingOf(changed, field)));
    }

    /** Those that an indexer has yet to try. */
    public List<Analysis> analysesBeyond(IndexDefinition before) {
        return definition.analyses().defined().stream()
                .filter(analysis -> !before.analyses().defined().contains(analysis))
                .distinct()
                .toList();
    }
}
