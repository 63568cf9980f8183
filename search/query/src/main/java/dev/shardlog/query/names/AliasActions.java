package dev.shardlog.query.names;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.NameChange;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.mapping.PatternBudget;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The alias actions of one request, by OpenSearch's rules. Every pattern is matched against the names as they were before
 * the request. Then its indexes are removed, and then its other actions apply in order.
 */
final class AliasActions {
    private static final int MAX_ACTIONS = 1000;

    /** More than fit in one command, if each changes something. */
    private static final int MAX_PAIRS = 250_000;

    private final NameChange change;
    private final ClusterState before;
    private final Set<String> removedIndexes = new LinkedHashSet<>();
    private final List<Runnable> steps = new ArrayList<>();
    private final List<String> namedAliases = new ArrayList<>();
    private final PatternBudget budget = new PatternBudget();
    private long pairs;

    private AliasActions(NameChange change) {
        this.change = change;
        this.before = change.before();
    }

    /** The body of {@code POST /_aliases}. */
    static void apply(JsonNode request, NameChange change) {
        Json.allow("aliases", request, "actions");
        JsonNode actions = request.path("actions");
        if (!actions.isArray() || actions.isEmpty() || actions.size() > MAX_ACTIONS) {
            throw Failure.invalid("[actions] must be an array of 1 to " + MAX_ACTIONS + " actions");
        }
        AliasActions all = new AliasActions(change);
        // A malformed action is refused before a missing index is.
        actions.valueStream().map(all::parse).toList().forEach(Runnable::run);
        all.finish();
    }

    /** {@code PUT /INDEXES/_alias/NAME}. */
    static void add(String indexes, String alias, JsonNode options, NameChange change) {
        Json.allow("alias", options, AliasJson.WRITABLE);
        AliasActions one = new AliasActions(change);
        one.add(List.of(indexes.split(",")), List.of(alias), options);
        one.finish();
    }

    /** {@code DELETE /INDEXES/_alias/NAMES}. */
    static void remove(String indexes, String aliases, NameChange change) {
        AliasActions one = new AliasActions(change);
        one.remove(List.of(indexes.split(",")), List.of(aliases.split(",")), null);
        one.finish();
    }

    private Runnable parse(JsonNode action) {
        Json.allow("actions", action, "add", "remove", "remove_index");
        if (action.size() != 1) {
            throw Failure.invalid("an action must be one of [add], [remove] and [remove_index]");
        }
        Map.Entry<String, JsonNode> only = action.properties().iterator().next();
        JsonNode body = only.getValue();
        List<String> indexes = names(body, "index", "indices");
        if (only.getKey().equals("remove_index")) {
            Json.allow(only.getKey(), body, "index", "indices");
            return () -> removedIndexes.addAll(indexes(indexes));
        }
        List<String> aliases = names(body, "alias", "aliases");
        if (only.getKey().equals("add")) {
            Json.allow(only.getKey(), body, "index", "indices", "alias", "aliases", AliasJson.WRITABLE);
            return () -> add(indexes, aliases, body);
        }
        Json.allow(only.getKey(), body, "index", "indices", "alias", "aliases", "must_exist");
        Boolean mustExist = body.hasNonNull("must_exist") ? Json.flag(body, "must_exist", false) : null;
        return () -> remove(indexes, aliases, mustExist);
    }

    private static List<String> names(JsonNode action, String one, String many) {
        JsonNode given = action.has(one) ? action.get(one) : action.path(many);
        if (action.has(one) == action.has(many) || (given.isArray() && given.isEmpty())) {
            throw Failure.invalid("an action needs either [" + one + "] or [" + many + "]");
        }
        return (given.isArray() ? given.valueStream() : Stream.of(given))
                .map(name -> Json.scalar(one, name))
                .toList();
    }

    private void add(List<String> indexes, List<String> aliases, JsonNode options) {
        for (String index : indexes(indexes)) {
            countPairs(aliases.size());
            Names.Target target = AliasJson.target(index, options);
            aliases.forEach(alias -> steps.add(() -> change.addAlias(alias, target)));
        }
    }

    private void remove(List<String> indexes, List<String> patterns, @Nullable Boolean mustExist) {
        namedAliases.addAll(patterns);
        boolean required = Boolean.TRUE.equals(mustExist);
        // With must_exist set to false, OpenSearch takes even a pattern for a plain name.
        boolean literal = Boolean.FALSE.equals(mustExist);
        boolean plain = literal
                || patterns.stream()
                        .noneMatch(part -> part.contains("*") || part.startsWith("-") || part.equals("_all"));
        Set<String> named = indexes(indexes);
        if (!plain) {
            budget.spend(
                    patterns.size(),
                    named.stream()
                            .mapToLong(index -> 1 + change.aliasesBefore(index).size())
                            .sum());
        }
        for (String index : named) {
            Set<String> present = change.aliasesBefore(index);
            List<String> aliases = literal
                    ? patterns
                    : plain
                            ? patterns.stream()
                                    .filter(present::contains)
                                    .distinct()
                                    .toList()
                            : present.stream()
                                    .filter(alias -> isSelected(alias, patterns))
                                    .toList();
            countPairs(plain ? patterns.size() : aliases.size());
            for (String pattern : required ? patterns : List.<String>of()) {
                if (plain
                        ? !present.contains(pattern)
                        : aliases.stream().noneMatch(alias -> Names.matches(pattern, alias))) {
                    throw missing(List.of(pattern));
                }
            }
            for (String alias : aliases) {
                steps.add(() -> {
                    if (!change.removeAlias(alias, index) && required) {
                        throw missing(List.of(alias));
                    }
                });
            }
        }
    }

    private void countPairs(int more) {
        pairs += more;
        if (pairs > MAX_PAIRS) {
            throw Failure.invalid("a request may name at most " + MAX_PAIRS + " pairs of an index and an alias");
        }
    }

    /** A pattern that starts with a minus takes back what earlier ones have matched. */
    private static boolean isSelected(String alias, List<String> patterns) {
        boolean selected = false;
        for (String pattern : patterns) {
            selected = pattern.startsWith("-")
                    ? selected && !Names.matches(pattern.substring(1), alias)
                    : selected || pattern.equals("_all") || Names.matches(pattern, alias);
        }
        return selected;
    }

    /** Unlike those of a search, these never stand for an alias, and each must find an index. */
    private Set<String> indexes(List<String> parts) {
        Names.checkLength(parts);
        Set<String> indexes = new TreeSet<>();
        boolean afterPattern = false;
        for (String part : parts.equals(List.of("_all")) ? List.of("*") : parts) {
            boolean excludes = afterPattern && part.startsWith("-");
            List<String> found = indexesOf(excludes ? part.substring(1) : part);
            if (excludes) {
                found.forEach(indexes::remove);
            } else {
                indexes.addAll(found);
            }
            afterPattern |= part.contains("*");
        }
        if (indexes.isEmpty()) {
            throw Names.noSuchIndex(String.join(",", parts));
        }
        return indexes;
    }

    private List<String> indexesOf(String part) {
        if (part.isEmpty() || part.startsWith("_")) {
            throw Failure.invalid("invalid index name [" + part + "]").as("invalid_index_name_exception");
        }
        if (Names.isAlias(before, part)) {
            throw Failure.invalid("[" + part + "] is an alias; name its indexes instead");
        }
        List<String> found = part.contains("*")
                ? matching(part)
                : Stream.of(part).filter(name -> Names.isIndex(before, name)).toList();
        if (found.isEmpty()) {
            throw Names.noSuchIndex(part);
        }
        return found;
    }

    private List<String> matching(String pattern) {
        List<String> allIndexes = change.allIndexes();
        budget.spend(1, allIndexes.size());
        return allIndexes.stream().filter(name -> Names.matches(pattern, name)).toList();
    }

    private void finish() {
        if (steps.isEmpty() && removedIndexes.isEmpty()) {
            throw missing(namedAliases);
        }
        removedIndexes.forEach(change::delete);
        steps.forEach(Runnable::run);
    }

    private static Failure missing(List<String> aliases) {
        return new Failure(Failure.Kind.NOT_FOUND, "aliases " + aliases + " missing").as("aliases_not_found_exception");
    }
}
