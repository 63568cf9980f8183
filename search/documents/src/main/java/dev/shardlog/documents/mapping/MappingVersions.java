package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The versions that one mapping has had, oldest first. Each is a view, and copies no fields. For one thread. */
public final class MappingVersions {
    private final ClusterState state;
    private final Mapping latest;
    private final String prefix;
    private final long[] versions;
    private final int[] sizes;
    private final Map<List<Boolean>, IndexDefinition> definitions = new HashMap<>();

    /** The first places that are sure to have these checks; see {@link OverlookedFields}. */
    private int firstCopying = Integer.MAX_VALUE;

    private int firstNesting = Integer.MAX_VALUE;

    /** @param latest no newer than the state */
    public MappingVersions(ClusterState state, Mapping latest) {
        this.state = state;
        this.latest = latest;
        this.prefix = Mappings.fieldPrefix(latest.index());
        this.versions = Mappings.versionsOf(state, latest.index());
        this.sizes = new int[versions.length + 1];
        for (Map.Entry<String, Field> field : latest.fields().entrySet()) {
            int found = Arrays.binarySearch(versions, state.versionOf(prefix + field.getKey()));
            add(found >= 0 ? found : -found - 1, field.getKey(), field.getValue());
        }
        for (int place = 1; place < sizes.length; place++) {
            sizes[place] += sizes[place - 1];
        }
    }

    private void add(int place, String path, Field field) {
        boolean noticed = !OverlookedFields.mayInclude(latest, path);
        sizes[place]++;
        if ((noticed && field.multiplies()) || !field.options().copyTo().isEmpty()) {
            firstCopying = Math.min(firstCopying, place);
        }
        if (noticed && field.isNested()) {
            firstNesting = Math.min(firstNesting, place);
        }
    }

    public int count() {
        return versions.length;
    }

    public Mapping get(int place) {
        // The metadata does not say since when the top of a mapping is strict.
        boolean open = latest.definition().root().dynamic() == FieldOptions.Dynamic.STRICT
                || state.versionOf(prefix + Mappings.IGNORING) > versions[place];
        boolean copies = place >= firstCopying;
        boolean nests = place >= firstNesting;
        IndexDefinition definition = definitions.computeIfAbsent(
                List.of(open, copies, nests),
                first -> (open ? latest.definition().opened() : latest.definition()).withChecksAtMost(copies, nests));
        return new Mapping(latest.index(), latest.version(), new Fields(place), definition);
    }

    private final class Fields extends AbstractMap<String, Field> {
        private final int place;

        Fields(int place) {
            this.place = place;
        }

        @Override
        public @Nullable Field get(@Nullable Object path) {
            Field now = latest.fields().get(path);
            return now == null ? null : Mappings.typedAsOf(state, prefix + path, now, versions[place]);
        }

        @Override
        public boolean containsKey(@Nullable Object path) {
            return get(path) != null;
        }

        @Override
        public int size() {
            return sizes[place];
        }

        @Override
        public Set<Map.Entry<String, Field>> entrySet() {
            return Mappings.typedAsOf(state, latest, versions[place]).fields().entrySet();
        }
    }
}
