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
import java.util.Set;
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

    private static final String ALIAS_OF_INDEX = "alias-of-index";

    /** A change of one alias on indexes that its subjects do not list. */
    private static final String WHOLE_ALIAS = "whole-alias";

    /** A change of aliases that names this index, and has a pattern or deletes. */
    private static final String WHOLE_INDEX = "whole-index";

    /** A change that names neither its indexes nor its aliases. */
    private static final String SWEEP = "sweep";

    /** Orders about different things share these. */
    private static final Set<String> SHARED = Set.of(ALIASES, ANY_ALIAS, ANY_INDEX, INDEX_PATTERN, ANY_MAPPED);

    private static final int MOST_PAIRS = 1024;

    /** Commits share these, or they would soon push every other subject out of the members' table. */
    private static final int COMMIT_SUBJECTS = 256;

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
        return Subjects.of(Subjects.named("producer", call.variable("name")));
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
        int hash = (call.variable("name") + new String(call.body(), UTF_8)).hashCode();
        return yielding("commit" + Math.floorMod(hash, COMMIT_SUBJECTS), registrationOf(call))
                .withFirm(List.of());
    }

    /** A creation that names aliases changes those too. */
    public static Subjects indexes(ApiCall call) {
        List<String> own = named(INDEX, inPath(call));
        List<String> overtakes = concat(concat(own, changed(inPath(call))), List.of(ANY_INDEX));
        List<String> yieldsTo = concat(
                concat(concat(own, named(WHOLE_INDEX, inPath(call))), named(ALIASED, inPath(call))),
                concat(named(MAPPED, inPath(call)), List.of(INDEX_PATTERN)));
        List<String> names = List.copyOf(bodyOf(call).path("aliases").propertyNames());
        List<String> aliases = changed(names);
        return aliases.isEmpty()
                ? aboutNames(overtakes, yieldsTo, List.of())
                : aboutNames(
                        concat(concat(overtakes, aliases), List.of(ALIASES)),
                        concat(concat(yieldsTo, named(WHOLE_ALIAS, names)), List.of(ANY_ALIAS)),
                        aliases);
    }

    /** Even one that finds no index overtakes a mapping, which could else land on the index that a later write makes. */
    public static Subjects deletion(ApiCall call) {
        Subjects subjects = indexes(call);
        return aboutNames(subjects.overtakes(), concat(subjects.yieldsTo(), changed(inPath(call))), List.of());
    }

    /**
     * Changes of different aliases can come in any order. One that has a pattern or deletes an index is about every alias, and
     * about the indexes that it names. A pattern names every index. Only one that deletes yields to a creation that was refused.
     */
    public static Subjects aliases(ApiCall call) {
        JsonNode body = bodyOf(call);
        String alias = call.optional("name");
        List<String> indexes = alias == null ? namesIn(body, "index", "indices") : inPath(call);
        List<String> aliases = alias == null ? namesIn(body, "alias", "aliases") : List.of(alias.split(",", -1));
        List<String> deleted = body.findValues("remove_index").stream()
                .flatMap(action -> namesIn(action, "index", "indices").stream())
                .toList();
        boolean deletes = !deleted.isEmpty();
        boolean anyAlias = hasPattern(aliases) || deletes;
        List<String> whole = named(WHOLE_ALIAS, exact(aliases));
        List<String> wholeIndexes = named(WHOLE_INDEX, exact(indexes));
        List<String> createdOrDeleted = deletes ? named(INDEX, exact(indexes)) : changed(exact(indexes));
        if (!anyAlias && !hasPattern(indexes)) {
            List<String> own = (long) indexes.size() * aliases.size() > MOST_PAIRS
                    ? concat(whole, changed(aliases))
                    : pairs(indexes, aliases);
            return aboutNames(
                    concat(concat(changed(aliases), named(ALIASED, indexes)), concat(own, List.of(ALIASES))),
                    concat(concat(whole, concat(wholeIndexes, createdOrDeleted)), concat(own, List.of(ANY_ALIAS))),
                    changed(aliases));
        }
        List<String> own = concat(
                concat(concat(changed(exact(aliases)), whole), wholeIndexes),
                anyAlias ? List.of(ALIASES, ANY_ALIAS) : List.of(ALIASES));
        if (!hasPattern(indexes)) {
            List<String> yieldsTo = concat(concat(own, createdOrDeleted), named(ALIASED, indexes));
            return aboutNames(own, deletes ? concat(yieldsTo, named(MAPPED, indexes)) : yieldsTo, List.of());
        }
        List<String> overtakes = concat(own, List.of(INDEX_PATTERN));
        List<String> yieldsTo = concat(
                concat(
                        concat(own, createdOrDeleted),
                        concat(named(ALIASED, exact(deleted)), named(MAPPED, exact(deleted)))),
                deletes ? List.of(ANY_INDEX, ANY_MAPPED) : List.of(ANY_INDEX));
        return hasPattern(aliases) || hasPattern(deleted)
                ? new Subjects(overtakes, yieldsTo).and(SWEEP)
                : aboutNames(overtakes, yieldsTo, List.of());
    }

    /** Its name may be an alias, whose indexes only a state can tell. */
    public static Subjects mapping(ApiCall call, ClusterState state) {
        List<String> targets = inPath(call).stream()
                .flatMap(name -> Names.of(state, name).targets().stream())
                .map(Names.Target::index)
                .toList();
        List<String> own = named("mapping", inPath(call));
        return aboutNames(
                concat(concat(own, named(MAPPED, concat(inPath(call), targets))), List.of(ANY_MAPPED)),
                concat(concat(own, changed(inPath(call))), List.of(ANY_ALIAS)),
                List.of());
    }

    /** Two names can stand for one index, so it yields to later settings of the indexes themselves. */
    public static Subjects indexSettings(ApiCall call, ClusterState state) {
        Subjects mapping = mapping(call, state);
        List<String> indexes = List.copyOf(Names.indexes(state, call.indexes()));
        List<String> own = named("index-settings", indexes);
        return aboutNames(
                concat(mapping.overtakes(), own),
                concat(concat(mapping.yieldsTo(), own), changed(indexes)),
                hasPattern(inPath(call)) ? List.of(ANY_INDEX) : List.of());
    }

    public static Subjects template(ApiCall call) {
        return Subjects.of(Subjects.named("template", call.variable("name")));
    }

    /** @param alsoShared further subjects that it yields to, and that are not firm */
    private static Subjects aboutNames(List<String> overtakes, List<String> yieldsTo, List<String> alsoShared) {
        List<String> own = concat(yieldsTo, List.of(SWEEP));
        return new Subjects(
                overtakes,
                concat(own, alsoShared),
                own.stream().filter(subject -> !SHARED.contains(subject)).toList());
    }

    private static List<String> pairs(List<String> indexes, List<String> aliases) {
        return named(
                ALIAS_OF_INDEX,
                indexes.stream()
                        .flatMap(index -> aliases.stream().map(alias -> index + "," + alias))
                        .toList());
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
        return exact(names).size() < names.size();
    }

    private static List<String> exact(List<String> names) {
        return names.stream()
                .filter(name -> !name.contains("*") && !name.equals("_all"))
                .toList();
    }

    private static List<String> named(String kind, List<String> names) {
        return names.stream().map(name -> Subjects.named(kind, name)).distinct().toList();
    }

    private static List<String> changed(List<String> names) {
        return named(NAME_CHANGED, names);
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
