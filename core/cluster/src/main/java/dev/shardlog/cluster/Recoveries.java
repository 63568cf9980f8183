package dev.shardlog.cluster;

import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.stream.Stream;

/**
 * The versions that each recovery of the metadata has skipped. The lost history may have used some of them, so whatever was
 * decided on such a version may rest on commands that no longer exist.
 *
 * @param jumps oldest first
 */
public record Recoveries(List<Jump> jumps) {
    private static final String KEY = ValueKey.RECOVERIES.text();

    /** From the newest version that was found, to the first one after the recovery. */
    public record Jump(long from, long to) {}

    public static Recoveries of(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored == null ? new Recoveries(List.of()) : Wire.decode(stored.bytes(), Recoveries.class);
    }

    public boolean haveLost(long version) {
        return jumps.stream().anyMatch(jump -> jump.from() < version && version < jump.to());
    }

    /** Records that the draft's version follows this one. */
    static void add(Draft draft, long from) {
        List<Jump> jumps = Stream.concat(of(draft.before).jumps().stream(), Stream.of(new Jump(from, draft.version())))
                .toList();
        draft.values().put(KEY, new Stored(draft.version(), Wire.encode(new Recoveries(jumps))));
    }
}
