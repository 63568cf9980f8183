package dev.shardlog.cluster;

import dev.shardlog.runtime.Failure;

/**
 * The setting {@code changes}. While it is on, replicas keep what their latest writes did, and serve the feed of changes.
 *
 * <p>It gains exact copies in other systems. It is off because each replica then reads the whole document after every write, which about doubles the cost of applying it, and
 * a reader that lags has a snapshot replayed for it. Turn it on when something follows the feed. See journal/feeds.md.
 */
public final class ChangeFeed {
    static final String KEY = ValueKey.CHANGE_FEED.text();

    private ChangeFeed() {}

    public static boolean isOn(ClusterState state) {
        return state.values().containsKey(KEY);
    }

    static void set(Draft draft, boolean on) {
        if (on == isOn(draft.before)) {
            return;
        }
        if (draft.layout.isEmpty()) {
            throw Failure.conflict("a cluster that was created without indexers has no feed of changes");
        }
        if (on) {
            draft.values().put(KEY, new Stored(draft.version(), new byte[0]));
        } else {
            draft.values().remove(KEY);
        }
        draft.note(0, "set the changes to " + on);
    }
}
