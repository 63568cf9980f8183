package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.runtime.Failure;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The mappings in the metadata. Any thread may read them.
 *
 * <pre>
 * indexes/SCOPE         an {@link IndexHeader}; rewritten with each change, so its version guards the whole mapping
 * fields/SCOPE/         an {@link IndexDefinition}, unless that is empty
 * fields/SCOPE/..       empty; there once the top of the mapping has begun to ignore values {@linkplain FieldOptions#late late}
 * fields/SCOPE/PATH     a {@link StoredField}, written once
 * fields/SCOPE/PATH.    empty; there once a dynamic number has had a value that is no long
 * fields/SCOPE/PATH..   a {@link StoredField} that takes its place, once it has been {@linkplain Field#restatedAs restated}
 * fields-turn           empty; rewritten with each new field of any index, and with the rooms
 * mapping-rooms         {@link MappingRooms}
 * shortages/KIND/SHARD  {@link Shortages}
 * </pre>
 */
public final class Mappings {
    public static final String INDEXES = ValueKey.INDEXES.text();
    static final String TURN = ValueKey.FIELDS_TURN.text();
    static final String WIDENED = ".";
    static final String IGNORING = "..";
    static final String RESTATED = "..";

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
        long knownVersion = known == null ? 0 : known.version();
        storedFields(state, index).forEach((key, stored) -> {
            if (stored.version() <= knownVersion || key.equals(prefix) || key.equals(prefix + IGNORING)) {
                return;
            }
            if (key.endsWith(RESTATED)) {
                fields.put(
                        key.substring(prefix.length(), key.length() - RESTATED.length()),
                        StoredField.decode(stored.bytes()));
            } else if (key.endsWith(WIDENED)) {
                fields.put(key.substring(prefix.length(), key.length() - WIDENED.length()), Field.DYNAMIC_DOUBLE);
            } else {
                fields.put(key.substring(prefix.length()), StoredField.decode(stored.bytes()));
            }
        });
        Stored defined = state.values().get(prefix);
        IndexDefinition definition = defined != null && defined.version() > knownVersion
                ? IndexDefinition.decode(defined.bytes())
                : known == null ? IndexDefinition.NONE : known.definition();
        if (IndexHeader.hasEarlierValues(guard)) {
            definition = definition.withEarlierValues();
        }
        Mapping mapping = new Mapping(index, guard.version(), Collections.unmodifiableMap(fields), definition);
        decoded.put(index, mapping);
        return mapping;
    }

    /** Whether a scope had an index at an earlier version of the metadata. */
    public static boolean existed(ClusterState state, String scope, long version) {
        Stored header = state.values().get(INDEXES + scope);
        return header != null && IndexHeader.createdAt(header) <= version;
    }

    /** A mapping of this state, without the fields that came after an earlier version, and as open as it was then. */
    public static Mapping asOf(ClusterState state, Mapping mapping, long version) {
        if (mapping.version() <= version) {
            return mapping;
        }
        Map<String, Field> fields = new HashMap<>(mapping.fields());
        fields.keySet().removeIf(path -> state.versionOf(fieldPrefix(mapping.index()) + path) > version);
        boolean wasOpen = state.versionOf(fieldPrefix(mapping.index()) + IGNORING) > version;
        return new Mapping(
                mapping.index(),
                mapping.version(),
                fields,
                wasOpen ? mapping.definition().opened() : mapping.definition());
    }

    /** In rising order, one version of the metadata for each set of fields that an index has had. */
    public static long[] versionsOf(ClusterState state, String index) {
        return LongStream.concat(
                        storedFields(state, index).values().stream().mapToLong(stored -> stored.version() - 1),
                        LongStream.of(state.version()))
                .filter(version -> existed(state, index, version))
                .distinct()
                .sorted()
                .toArray();
    }

    /** When a {@linkplain Mapping#searchable searchable} path got its present type, if it has one. */
    public static long versionOfField(ClusterState state, String index, String path) {
        String key = fieldPrefix(index) + path;
        long own = Math.max(state.versionOf(key), state.versionOf(key + WIDENED));
        return own > 0 ? own : state.versionOf(fieldPrefix(index) + Mapping.parentOf(path));
    }

    /**
     * A mapping with the fields that it had at a version no later than this state's, and with the types that they had then. It
     * describes a view that is no newer, and does so alike at any later time.
     */
    public static Mapping typedAsOf(ClusterState state, Mapping mapping, long version) {
        if (mapping.version() <= version) {
            return mapping;
        }
        Map<String, Field> fields = new HashMap<>();
        mapping.fields().forEach((path, field) -> {
            Field then = typedAsOf(state, fieldPrefix(mapping.index()) + path, field, version);
            if (then != null) {
                fields.put(path, then);
            }
        });
        return new Mapping(mapping.index(), mapping.version(), fields, mapping.definition());
    }

    /** The same for the field under one key. Null if it came later. */
    static @Nullable Field typedAsOf(ClusterState state, String key, Field field, long version) {
        Stored stored = state.values().get(key);
        if (stored == null || stored.version() > version) {
            return null;
        }
        long widened = state.versionOf(key + WIDENED);
        return !field.dynamicNumber() || (widened > 0 && widened <= version)
                ? field
                : StoredField.decode(stored.bytes());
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

    /** The mappings of these indexes. It fails if one is missing. */
    public List<Mapping> requireAll(ClusterState state, Collection<String> indexes) {
        return indexes.stream().map(index -> require(state, index)).toList();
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
     * It conflicts if the mapping has changed since {@code state}. Fails if the cluster has no room for it.
     */
    public Command.Put extend(ClusterState state, String index, Declaration wanted) {
        Mapping known = find(state, index);
        Growth growth = new Growth(state);
        if (known == null && growth.before().lacks(Shortages.Kind.INDEXES)) {
            throw Failure.invalid(Shortages.OF_INDEXES);
        }
        if (known == null) {
            growth.createEmpty(index).declare(wanted);
            growth.requireRoom();
        } else {
            growth.declare(known, wanted);
        }
        return growth.command();
    }

    public static Map<String, Stored> storedFields(ClusterState state, String index) {
        // '0' follows '/', so this range holds every path, whatever character it starts with.
        return state.values().subMap(fieldPrefix(index), ValueKey.FIELDS.text() + index + "0");
    }

    static String fieldPrefix(String index) {
        return ValueKey.FIELDS.text() + index + "/";
    }
}
