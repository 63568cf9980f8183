package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Who may see what a mapping's {@code _source} hides. Those who write supply those fields, so only the others are kept
 * from them. The log outlasts a deleted index, and its records tell only the index's name, so such a name is marked.
 *
 * <pre>
 * hidden/NAME      empty; there for good once an index that hid fields has been deleted
 * </pre>
 */
public final class HiddenFields {
    private static final String MARKS = ValueKey.HIDDEN_FIELDS.text();

    private HiddenFields() {}

    public static boolean areOpenTo(Principal caller) {
        return caller.may(Principal.Right.WRITE);
    }

    /** @param what would show the caller hidden fields */
    public static Failure refusal(String what) {
        return new Failure(
                Failure.Kind.FORBIDDEN,
                what + " can show the fields that a mapping's [_source] hides, so it needs the right 'write' too");
    }

    /** Whether a record of the log that has this index's name may hold such a field. */
    public static boolean mayBeLogged(ClusterState state, String name) {
        return state.values().containsKey(MARKS + name)
                || Stream.concat(
                                Stream.of(Mappings.INDEXES + name),
                                state.values(Mappings.INDEXES + name + '#').keySet().stream())
                        .anyMatch(key -> hides(state, key.substring(Mappings.INDEXES.length())));
    }

    /** As in OpenSearch, a mapping that hides fields goes on hiding just those. */
    static void requireKept(Mapping known, IndexDefinition after) {
        JsonNode asked = after.options().path("_source");
        if (known.hidesFields()
                && Stream.of("includes", "excludes")
                        .anyMatch(name -> !Set.copyOf(Json.scalars(name, asked.path(name)))
                                .equals(Set.copyOf(
                                        Json.scalars(name, known.shownSource().path(name)))))) {
            throw Failure.invalid(
                    "[_source] cannot be changed once it hides fields; load a new index and swap an alias");
        }
    }

    /** A command that conflicts if this scope may have begun to hide fields since this state. */
    public static Command.Put unchanged(ClusterState state, String scope) {
        String key = Mappings.fieldPrefix(scope);
        return new Command.Put(Map.of(key, state.versionOf(key)), Map.of(), List.of());
    }

    /** What the deletion of a scope has to write. */
    static Map<String, byte[]> markFor(ClusterState state, String scope) {
        return hides(state, scope) ? Map.of(MARKS + Names.nameOf(scope), new byte[0]) : Map.of();
    }

    private static boolean hides(ClusterState state, String scope) {
        Stored defined = state.values().get(Mappings.fieldPrefix(scope));
        return defined != null
                && IndexDefinition.decode(defined.bytes()).options().has("_source");
    }
}
