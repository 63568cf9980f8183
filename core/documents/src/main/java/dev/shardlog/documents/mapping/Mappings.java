package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The mappings in the metadata. Any thread may read them.
 *
 * <pre>
 * indexes/SCOPE        empty; rewritten with each new field, so its version guards the whole mapping
 * fields/SCOPE/PATH    a {@link Field}, written once
 * </pre>
 */
public final class Mappings {
    public static final String INDEXES = "indexes/";

    private final Map<String, Mapping> decoded = new ConcurrentHashMap<>();
    private final Map<String, Integer> dropped = new ConcurrentHashMap<>();

    /** The mapping as of this state or a later one, or null if the state has no such index. */
    public @Nullable Mapping find(ClusterState state, String index) {
        Stored guard = state.values().get(INDEXES + index);
        if (guard == null) {
            return null;
        }
        Mapping known = decoded.get(index);
        if (known != null && known.version() >= guard.version()) {
            return known;
        }
        if (known == null) {
            decoded.keySet().removeIf(other -> !state.values().containsKey(INDEXES + other));
        }
        Map<String, Field> fields = known == null ? new HashMap<>() : new HashMap<>(known.fields());
        String prefix = fieldPrefix(index);
        storedFields(state, index)
                .forEach((key, stored) -> fields.computeIfAbsent(
                        key.substring(prefix.length()), path -> Wire.decode(stored.bytes(), Field.class)));
        Mapping mapping = new Mapping(index, guard.version(), Collections.unmodifiableMap(fields));
        decoded.put(index, mapping);
        return mapping;
    }

    /** Tells of a drop in the log, which a replica may read before it hears from the metadata. */
    public void noteDrop(String name, int generation) {
        dropped.merge(name, generation, Math::max);
    }

    /** Fails as {@code GONE} if some shard here may have lost the documents of this scope to a drop. */
    public void requireNotDropped(ClusterState state, String scope) {
        String name = Names.nameOf(scope);
        int generation = Names.generationOf(scope);
        if (generation <= dropped.getOrDefault(name, -1)
                || generation < Names.of(state, name).generation()) {
            throw new Failure(Failure.Kind.GONE, "[" + name + "] was deleted during the request");
        }
    }

    /** The one index that a name or an alias stands for. */
    public Mapping resolve(ClusterState state, String name) {
        return require(state, Names.onlyIndex(state, name));
    }

    /** The indexes of a list of names, aliases and patterns, such as {@code a,b*}, in name order and each once. */
    public List<Mapping> resolveAll(ClusterState state, String expression) {
        return Names.indexes(state, expression).stream()
                .map(index -> require(state, index))
                .toList();
    }

    private Mapping require(ClusterState state, String index) {
        Mapping mapping = find(state, Names.settledScope(state, index));
        if (mapping == null) {
            throw Names.noSuchIndex(index);
        }
        return mapping;
    }

    /**
     * A command that creates an index if it is absent, and adds those of the fields that are new and still possible.
     * It conflicts if the mapping has changed since {@code state}.
     *
     * @param wanted in order of need, each object before its fields
     */
    public Command.Put extend(ClusterState state, String index, Map<String, Field> wanted) {
        Mapping known = find(state, index);
        Map<String, Long> expected = new TreeMap<>();
        Map<String, byte[]> writes = new TreeMap<>();
        expected.put(INDEXES + index, known == null ? 0 : known.version());
        writes.put(INDEXES + index, new byte[0]);
        if (known == null) {
            Names.register(state, index, expected, writes);
        }
        Map<String, Field> fields = known == null ? new HashMap<>() : new HashMap<>(known.fields());
        wanted.forEach((path, field) -> {
            Field parent = fields.get(Mapping.parentOf(path));
            boolean fits = path.indexOf('.') < 0 || (parent != null && parent.type() == FieldType.OBJECT);
            if (fits && fields.size() < Mapping.MAX_FIELDS && fields.putIfAbsent(path, field) == null) {
                writes.put(fieldPrefix(index) + path, Wire.encode(field));
            }
        });
        return new Command.Put(expected, writes, List.of());
    }

    public static Map<String, Stored> storedFields(ClusterState state, String index) {
        // '0' follows '/', so this range holds every path, whatever character it starts with.
        return state.values().subMap(fieldPrefix(index), "fields/" + index + "0");
    }

    private static String fieldPrefix(String index) {
        return "fields/" + index + "/";
    }
}
