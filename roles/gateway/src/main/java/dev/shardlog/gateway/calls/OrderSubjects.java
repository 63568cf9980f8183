package dev.shardlog.gateway.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Subjects;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.StrictJson;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** What each kind of request is about. It is read from the request alone, so that one which is refused has it too. */
public final class OrderSubjects {
    private static final String SWITCH = "switch";
    private static final String ALIASES = "aliases";
    private static final String ANY_ALIAS = "any-alias";
    private static final String INDEX = "index";
    private static final String ANY_INDEX = "any-index";
    private static final String INDEX_PATTERN = "index-pattern";
    private static final String NAME_CHANGED = "name-changed";
    private static final String ALIASED = "aliased";
    private static final String MAPPED = "mapped";
    private static final String ANY_MAPPED = "any-mapped";
    private static final String REGISTRATION = "registration";

    /** Enough that few of the aliases which are made at once share one. */
    private static final int NAME_SUBJECTS = 8192;

    private OrderSubjects() {}

    public static Subjects switching(ApiCall call) {
        return Subjects.of(SWITCH);
    }

    public static Subjects settings(ApiCall call) {
        return Subjects.of("settings");
    }

    public static Subjects node(ApiCall call) {
        return Subjects.of(Subjects.named("node", call.variable("node")));
    }

    public static Subjects token(ApiCall call) {
        return Subjects.of(Subjects.named("token", call.variable("name")));
    }

    public static Subjects producer(ApiCall call) {
        return Subjects.of(Subjects.named("producer", call.variable("name"), NAME_SUBJECTS));
    }

    public static Subjects backend(ApiCall call) {
        return Subjects.of(backendOf(call));
    }

    /** A switch back stops a drain. */
    public static Subjects drain(ApiCall call) {
        return yielding(backendOf(call), SWITCH);
    }

    public static Subjects consumer(ApiCall call) {
        String consumer = Subjects.named("consumer", call.variable("name"));
        return new Subjects(List.of(consumer, registrationOf(call)), List.of(consumer));
    }

    /** It belongs to one registration. Of other commits it overtakes only its own copies, so workers can share a consumer. */
    public static Subjects commit(ApiCall call) {
        return yielding(
                Subjects.named("commit", call.variable("name") + new String(call.body(), UTF_8)), registrationOf(call));
    }

    /** A creation that names aliases changes those too. */
    public static Subjects indexes(ApiCall call) {
        List<String> own = named(INDEX, inPath(call));
        List<String> overtakes = concat(concat(own, changed(inPath(call))), List.of(ANY_INDEX));
        List<String> yieldsTo = concat(
                concat(own, named(ALIASED, inPath(call))), concat(named(MAPPED, inPath(call)), List.of(INDEX_PATTERN)));
        List<String> aliases = changed(List.copyOf(bodyOf(call).path("aliases").propertyNames()));
        return aliases.isEmpty()
                ? new Subjects(overtakes, yieldsTo)
                : new Subjects(
                        concat(concat(overtakes, aliases), List.of(ALIASES)),
                        concat(concat(yieldsTo, aliases), List.of(ANY_ALIAS)));
    }

    /** Even one that finds no index overtakes a mapping, which could else land on the index that a later write makes. */
    public static Subjects deletion(ApiCall call) {
        Subjects subjects = indexes(call);
        return new Subjects(subjects.overtakes(), concat(subjects.yieldsTo(), changed(inPath(call))));
    }

    /**
     * Changes of different aliases can come in any order. One that has a pattern or deletes an index is about every alias, and
     * about the indexes that it names. A pattern names every index.
     */
    public static Subjects aliases(ApiCall call) {
        JsonNode body = bodyOf(call);
        String alias = call.optional("name");
        List<String> indexes = alias == null ? namesIn(body, "index", "indices") : inPath(call);
        List<String> aliases = alias == null ? namesIn(body, "alias", "aliases") : List.of(alias.split(",", -1));
        boolean deletes = body.findValue("remove_index") != null;
        boolean anyAlias = hasPattern(aliases) || deletes;
        if (!anyAlias && !hasPattern(indexes)) {
            return new Subjects(
                    concat(concat(changed(aliases), named(ALIASED, indexes)), List.of(ALIASES)),
                    concat(concat(changed(aliases), named(INDEX, indexes)), List.of(ANY_ALIAS)));
        }
        List<String> own = concat(
                concat(changed(aliases), named(INDEX, indexes)),
                anyAlias ? List.of(ALIASES, ANY_ALIAS) : List.of(ALIASES));
        return hasPattern(indexes)
                ? new Subjects(
                        concat(own, List.of(INDEX_PATTERN)),
                        concat(own, deletes ? List.of(ANY_INDEX, ANY_MAPPED) : List.of(ANY_INDEX)))
                : new Subjects(own, deletes ? concat(own, named(MAPPED, indexes)) : own);
    }

    /** Its name may be an alias, whose indexes only a state can tell. */
    public static Subjects mapping(ApiCall call, ClusterState state) {
        List<String> targets = inPath(call).stream()
                .flatMap(name -> Names.of(state, name).targets().stream())
                .map(Names.Target::index)
                .toList();
        List<String> own = named("mapping", inPath(call));
        return new Subjects(
                concat(concat(own, named(MAPPED, concat(inPath(call), targets))), List.of(ANY_MAPPED)),
                concat(concat(own, changed(inPath(call))), List.of(ANY_ALIAS)));
    }

    /** Two names can stand for one index, so it yields to later settings of the indexes themselves. */
    public static Subjects indexSettings(ApiCall call, ClusterState state) {
        Subjects mapping = mapping(call, state);
        List<String> indexes = List.copyOf(Names.indexes(state, call.indexes()));
        List<String> own = named("index-settings", indexes);
        return new Subjects(
                concat(mapping.overtakes(), own),
                concat(
                        concat(mapping.yieldsTo(), own),
                        hasPattern(inPath(call)) ? List.of(ANY_INDEX) : changed(indexes)));
    }

    public static Subjects template(ApiCall call) {
        return Subjects.of(Subjects.named("template", call.variable("name")));
    }

    private static List<String> inPath(ApiCall call) {
        return List.of(call.indexes().split(",", -1));
    }

    /** Empty if it is malformed, which its endpoint says. */
    private static JsonNode bodyOf(ApiCall call) {
        try {
            return StrictJson.readTree(call.body());
        } catch (Failure malformed) {
            return ApiJson.MAPPER.missingNode();
        }
    }

    private static List<String> namesIn(JsonNode body, String... fields) {
        return Stream.of(fields)
                .flatMap(field -> body.findValues(field).stream())
                .flatMap(value -> value.isArray() ? value.valueStream() : Stream.of(value))
                .flatMap(name -> Stream.of(name.asString("").split(",", -1)))
                .toList();
    }

    private static boolean hasPattern(List<String> names) {
        return names.stream().anyMatch(name -> name.contains("*") || name.equals("_all"));
    }

    private static List<String> named(String kind, List<String> names) {
        return names.stream().map(name -> Subjects.named(kind, name)).distinct().toList();
    }

    private static List<String> changed(List<String> names) {
        return names.stream()
                .map(name -> Subjects.named(NAME_CHANGED, name, NAME_SUBJECTS))
                .distinct()
                .toList();
    }

    private static String backendOf(ApiCall call) {
        return Subjects.named("backend", call.variable("backend"));
    }

    private static String registrationOf(ApiCall call) {
        return Subjects.named(REGISTRATION, call.variable("name"));
    }

    private static Subjects yielding(String own, String other) {
        return new Subjects(List.of(own), List.of(own, other));
    }

    private static List<String> concat(List<String> some, List<String> more) {
        return Stream.concat(some.stream(), more.stream()).toList();
    }
}
