package dev.shardlog.documents.mapping;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** New indexes and fields, gathered into one command. It conflicts if one of their mappings has changed meanwhile. */
public final class Growth {
    /** Well below the limit on a command. A document with more new fields than this gets them in several. */
    private static final int EASY_BYTES = 1 << 20;

    private static final int BYTES_PER_VALUE = 16;

    /** So many of the largest commands that grow side by side would fill the cluster. */
    private static final int SIDE_BY_SIDE = 25;

    private final ClusterState state;
    private final Capacity before;
    private final Map<String, Long> expected = new TreeMap<>();
    private final Map<String, byte[]> writes = new TreeMap<>();
    private final Map<String, Index> indexes = new HashMap<>();
    private int newIndexes;
    private long newWeight;
    private long bytes;
    private int names = -1;

    public Growth(ClusterState state) {
        this.state = state;
        this.before = Capacity.of(state);
    }

    /** One index, as it will be after the command. */
    public final class Index {
        private Mapping mapping;
        private IndexHeader header;

        private Index(Mapping known, IndexHeader header) {
            this.mapping =
                    new Mapping(known.index(), known.version(), new HashMap<>(known.fields()), known.definition());
            this.header = header;
        }

        public Mapping mapping() {
            return mapping;
        }

        /** Does nothing unless the field is new and still possible, or {@linkplain Mapping#isWidenedBy widens} one. */
        public void add(String path, Field field) {
            Map<String, Field> fields = mapping.fields();
            String key = Mappings.fieldPrefix(mapping.index()) + path;
            if (mapping.isWidenedBy(path, field)) {
                write(key + Mappings.WIDENED, new byte[0]);
            } else {
                Field parent = fields.get(Mapping.parentOf(path));
                boolean fits = path.indexOf('.') < 0 || (parent != null && parent.type() == FieldType.OBJECT);
                if (!fits || fields.size() >= Mapping.MAX_FIELDS || fields.containsKey(path)) {
                    return;
                }
                byte[] stored = StoredField.encode(field);
                long weight = IndexHeader.weightOf(key, stored);
                header = header.heavierBy(weight);
                newWeight += weight;
                write(key, stored);
            }
            fields.put(path, field);
            writeHeader();
        }

        void declare(Declaration declared) {
            IndexDefinition definition = declared.definition();
            if (!definition.isSameAs(mapping.definition())) {
                if (definition.root().late() && !mapping.definition().root().late()) {
                    write(Mappings.fieldPrefix(mapping.index()) + Mappings.IGNORING, new byte[0]);
                }
                long weight = definition.weight() - mapping.definition().weight();
                header = header.heavierBy(weight);
                newWeight += weight;
                mapping = new Mapping(mapping.index(), mapping.version(), mapping.fields(), definition);
                write(Mappings.fieldPrefix(mapping.index()), definition.encode());
                writeHeader();
            }
            declared.fields().forEach((path, field) -> {
                Field old = mapping.fields().get(path);
                Field restated = old == null ? null : old.restatedAs(field);
                if (restated == null) {
                    add(path, field);
                } else {
                    restate(path, restated);
                }
            });
        }

        /** The field's own key stays as it is, since its version says which writes may use the field. */
        private void restate(String path, Field field) {
            String key = Mappings.fieldPrefix(mapping.index()) + path + Mappings.RESTATED;
            byte[] stored = StoredField.encode(field);
            Stored earlier = state.values().get(key);
            long weight = IndexHeader.weightOf(key, stored)
                    - (earlier == null ? 0 : IndexHeader.weightOf(key, earlier.bytes()));
            header = header.heavierBy(weight);
            newWeight += weight;
            write(key, stored);
            mapping.fields().put(path, field);
            writeHeader();
        }

        /** By itself, this only makes every other change of the mapping conflict that is planned on the same state. */
        void writeHeader() {
            expected.put(Mappings.INDEXES + mapping.index(), mapping.version());
            writes.put(Mappings.INDEXES + mapping.index(), header.encode());
        }
    }

    /** How much of the cluster's {@link Capacity} a new field takes. */
    public static long weightOf(String scope, String path, Field field) {
        return IndexHeader.weightOf(Mappings.fieldPrefix(scope) + path, StoredField.encode(field));
    }

    /** The index that an earlier call has opened, if any. */
    public @Nullable Index opened(String scope) {
        return indexes.get(scope);
    }

    /** @param known the mapping of an index of this state, as of this state */
    public Index extend(Mapping known) {
        return indexes.computeIfAbsent(known.index(), scope -> {
            Stored header = requireNonNull(state.values().get(Mappings.INDEXES + scope));
            return new Index(known, IndexHeader.of(state, scope, header));
        });
    }

    /** With what its template declares. Fails if the scope {@linkplain Names#whyNeverCreated can never have} an index. */
    public Index create(String scope) {
        Declaration declared = IndexTemplates.declare(state, Names.nameOf(scope), Json.object());
        Index index = createEmpty(scope);
        index.declare(declared);
        return index;
    }

    Index createEmpty(String scope) {
        Names.register(state, scope, expected, writes);
        Index index = new Index(new Mapping(scope, 0, Map.of()), IndexHeader.NEW);
        index.writeHeader();
        indexes.put(scope, index);
        newIndexes++;
        bytes += 9L * scope.length() + 6 * BYTES_PER_VALUE;
        return index;
    }

    /** Fails if the mapping is newer than the state, or if there is no room. */
    public void declare(Mapping known, Declaration declared) {
        if (known.version() > state.version()) {
            throw Failure.retryable("the mapping of [" + known.name() + "] has changed");
        }
        if (isLarge()) {
            throw Failure.invalid(
                    "one request may change about " + EASY_BYTES + " bytes of settings; name fewer indexes");
        }
        extend(known).declare(declared);
        requireRoom();
    }

    void requireRoom() {
        if (after().fields() > Math.max(before.mostFields(), before.fields())) {
            throw Failure.invalid(Shortages.ofFields(before.mostFields()));
        }
    }

    /** Whether one more index fits, along with those here. A first one past the limit of names fails by itself. */
    public boolean canCreate() {
        if (names < 0) {
            names = state.values(Names.NAMES).size();
        }
        return !after().lacks(Shortages.Kind.INDEXES) && (newIndexes == 0 || names + newIndexes < Names.MAX_NAMES);
    }

    public Capacity before() {
        return before;
    }

    public Capacity after() {
        return new Capacity(before.indexes() + newIndexes, before.fields() + newWeight, before.mostFields());
    }

    /** Whether more should wait for another command. */
    public boolean isLarge() {
        return bytes >= EASY_BYTES;
    }

    /** Declares that some writes of a shard found no room. */
    public void refuse(Shortages.Kind kind, int shard, long from, long to, int rules) {
        Shortages.declare(state, kind, shard, from, to, before.under(rules).mostFields(), expected, writes);
    }

    public boolean isEmpty() {
        return writes.isEmpty();
    }

    public Command.Put command() {
        if (newIndexes > 0 && after().lacks(Shortages.Kind.INDEXES)) {
            writes.put(Creations.COMPLETE, Wire.encode(false));
        }
        if (newWeight > 0) {
            writes.put(Mappings.TURN, new byte[0]);
            expected.put(MappingRooms.KEY, state.versionOf(MappingRooms.KEY));
            // Far from the limit, indexes grow side by side.
            if (after().isScarce() || newWeight > before.mostFields() / SIDE_BY_SIDE) {
                expected.put(Mappings.TURN, state.versionOf(Mappings.TURN));
            }
        }
        return new Command.Put(expected, writes, List.of());
    }

    private void write(String key, byte[] value) {
        writes.put(key, value);
        bytes += 3L * key.length() + value.length + BYTES_PER_VALUE;
    }
}
