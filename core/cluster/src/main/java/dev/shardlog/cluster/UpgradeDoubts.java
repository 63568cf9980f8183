package dev.shardlog.cluster;

/**
 * The setting {@code doubts}. An upgrade of what release 0.2.0 stored has to guess the state of some documents, and those are not
 * served until the operator has accepted the guesses. A cluster that 0.5.0 has run has served them already, and holds nothing.
 */
public final class UpgradeDoubts {
    private static final String KEY = ValueKey.UPGRADE_DOUBTS.text();

    private UpgradeDoubts() {}

    public static boolean areHeld(ClusterState state) {
        return isOld(state) || state.values().containsKey(KEY);
    }

    private static boolean isOld(ClusterState state) {
        return state.isCreated()
                && state.format() == Release.FIRST_FORMAT
                && !state.layout().isEmpty();
    }

    /** Call for each draft that raises the format. */
    static void noteUpgrade(Draft draft) {
        if (isOld(draft.before)) {
            draft.values().put(KEY, new Stored(draft.version(), new byte[0]));
        }
    }

    static void set(Draft draft, boolean held) {
        if (held == areHeld(draft.before)) {
            return;
        }
        if (held) {
            draft.values().put(KEY, new Stored(draft.version(), new byte[0]));
        } else {
            draft.values().remove(KEY);
        }
        draft.note(0, "set the doubts to " + (held ? "held" : "accepted"));
    }
}
