package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.Subjects;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The writes that takeovers went on without, as {@link Witness}es have shown afterwards. Health names each stretch until an operator
 * accepts it. It stays here even then, so that no witness reports it again.
 */
public record LostWrites(List<Stretch> stretches) {
    /** A report overtakes every acceptance that was sent before it. */
    public static final Subjects SUBJECTS = Subjects.of(ValueKey.LOST_WRITES.text());

    private static final String KEY = ValueKey.LOST_WRITES.text();

    /** The owner of this epoch had made the positions below {@code to} durable, and a later one went on at {@code from}. */
    public record Stretch(int shard, int epoch, long from, long to, String witness, boolean accepted) {
        private boolean covers(Stretch other) {
            return shard == other.shard && epoch == other.epoch && to >= other.to;
        }

        private Stretch accept() {
            return new Stretch(shard, epoch, from, to, witness, true);
        }

        private String positions() {
            return "positions " + from + "-" + (to - 1) + " of shard " + shard;
        }
    }

    public static LostWrites of(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored == null ? new LostWrites(List.of()) : Wire.decode(stored.bytes(), LostWrites.class);
    }

    /** One sentence for each stretch that has not been accepted. */
    public List<String> describe() {
        return stretches.stream()
                .filter(stretch -> !stretch.accepted())
                .map(stretch -> "the writes at " + stretch.positions() + " in epoch " + stretch.epoch()
                        + " are lost, and may have been acknowledged: " + stretch.witness()
                        + " had noted them, but the shard went on without them and gives those positions again")
                .toList();
    }

    /** The command that accepts all that this state has. */
    public static Command accept(ClusterState state) {
        List<Stretch> all = of(state).stretches();
        List<Stretch> open = all.stream().filter(each -> !each.accepted()).toList();
        return store(state, all.stream().map(Stretch::accept).toList(), "accepted the loss of", open);
    }

    boolean has(Stretch found) {
        return stretches.stream().anyMatch(known -> known.covers(found));
    }

    static Command add(ClusterState state, List<Stretch> found) {
        Stream<Stretch> others = of(state).stretches().stream().filter(known -> !new LostWrites(found).has(known));
        return store(state, Stream.concat(others, found.stream()).toList(), "reported the loss of", found);
    }

    private static Command store(ClusterState state, List<Stretch> all, String verb, List<Stretch> changed) {
        return new Command.Noted(
                verb + " the writes at "
                        + changed.stream().map(Stretch::positions).collect(Collectors.joining(", ")),
                Command.Put.replacing(state, KEY, Wire.encode(new LostWrites(all))));
    }
}
