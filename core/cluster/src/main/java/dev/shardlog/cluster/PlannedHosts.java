package dev.shardlog.cluster;

import dev.shardlog.runtime.Wire;

/** On how many hosts a new cluster's nodes were to run. The first to start would otherwise pass for the only one, and set the date alone. */
public final class PlannedHosts {
    static final int LEVEL = 5;

    private static final String KEY = ValueKey.PLANNED_HOSTS.text();

    private PlannedHosts() {}

    /** 0 if that is not known, and once every expected node has joined and shown its host. */
    public static int of(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored == null
                        || state.members()
                                .keySet()
                                .containsAll(state.settings().expected().keySet())
                ? 0
                : Wire.decode(stored.bytes(), Integer.class);
    }

    /** Otherwise the plan would count again whenever a node is expected that has not joined, although the hosts may be fewer by then. */
    static void forgetOnceAllHaveJoined(Draft draft) {
        if (draft.before.values().containsKey(KEY)
                && draft.members()
                        .keySet()
                        .containsAll(draft.settings.expected().keySet())) {
            draft.values().remove(KEY);
        }
    }

    static void store(Draft draft, int hosts) {
        if (hosts > 1 && draft.format >= LEVEL) {
            draft.values().put(KEY, new Stored(draft.version(), Wire.encode(hosts)));
        }
    }
}
