package dev.shardlog.documents.jobs;

import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.TimelineJump;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A restore, a reindex or a reload, as the metadata keeps it under {@code jobs/TARGET}. The next runner goes on from the last
 * progress that was stored.
 *
 * @param failure it quotes no document
 * @param reload null unless it is one
 */
public record Job(
        Order order,
        Runner runner,
        Progress progress,
        Stage stage,
        String failure,
        @Nullable Reload reload) {
    static final String PREFIX = ValueKey.JOBS.text();

    /**
     * What never changes.
     *
     * @param source the scope of the index that is read
     * @param target that of the index that is written
     * @param alias the one to swap at the end; null for a restore
     * @param stops by shard, the first position that the first copy leaves out
     * @param tails by shard, a position that all its own writes lie at or beyond
     */
    public record Order(
            String source, String target, @Nullable String alias, long atMicros, long[] stops, long[] tails) {}

    /** The node that may write for it, and which of that node's runs. */
    public record Runner(String node, long run) {
        public static final Runner NONE = new Runner("", 0);

        /** The bits of a producer's nonce that tell those of one run apart, and those that come from the run. */
        private static final long SERIAL_BITS = (1L << 11) - 1;

        private static final long RUN_BITS = ((1L << 40) - 1) & ~SERIAL_BITS;

        /** The same id, as one by which writers know this run's writes from {@linkplain FilledIndexes all others}. */
        public ProducerId producer(ProducerId issued, long serial) {
            return issued.derived(issued.issuedMicros(), (run & RUN_BITS) | (serial & SERIAL_BITS));
        }

        boolean hasIssued(ProducerId producer) {
            return !equals(NONE) && producer.isMarked() && ((producer.nonce() ^ run) & RUN_BITS) == 0;
        }
    }

    /**
     * @param copied the shards whose documents at their stops the target has
     * @param needed by shard, the first position that is still to be read
     * @param replayed how many records of the log have been read
     * @param note why it waits, if it does
     */
    public record Progress(List<Integer> copied, long[] needed, long documents, long replayed, String note) {}

    /**
     * A reload's first copy is a file, which a client loads. Its {@link Progress#needed} stays at the bases from before its time.
     *
     * @param loader the last client to have begun, and the only one that may say that the file is loaded
     * @param read by shard, the first position whose write has not been logged again
     * @param written by shard, a position that divides the repeats of the writes before those from the repeats of later ones
     */
    public record Reload(String loader, long[] read, long[] written) {}

    /** Their names are stored. */
    public enum Stage {
        LOADING,
        COPYING,
        FOLLOWING,
        DONE,
        FAILED
    }

    public static NavigableMap<String, Job> all(ClusterState state) {
        NavigableMap<String, Job> all = new TreeMap<>();
        state.values(PREFIX).forEach((key, stored) -> all.put(key, Wire.decode(stored.bytes(), Job.class)));
        return all;
    }

    public static @Nullable Job of(ClusterState state, String target) {
        Stored stored = state.values().get(PREFIX + target);
        return stored == null ? null : Wire.decode(stored.bytes(), Job.class);
    }

    public String name() {
        return Names.nameOf(order.target);
    }

    public String key() {
        return PREFIX + name();
    }

    public boolean hasEnded() {
        return stage == Stage.DONE || stage == Stage.FAILED;
    }

    public Job runBy(Runner next) {
        return new Job(order, next, progress, stage, failure, reload);
    }

    public Job at(Stage next, Progress reached) {
        return new Job(order, runner, reached, next, failure, reload);
    }

    public Job with(@Nullable Reload next) {
        return new Job(order, runner, progress, stage, failure, next);
    }

    public Job failed(String why) {
        return new Job(order, runner, progress, Stage.FAILED, why, reload);
    }

    /** Why it cannot go on in this state, or null if it can. */
    public @Nullable String obstacle(ClusterState state) {
        if (!Names.presentScope(state, name()).equals(order.target)) {
            return "[" + name() + "] has been deleted";
        }
        if (TimelineJump.timelineOf(state.versionOf(key())) != TimelineJump.timelineOf(state.version())) {
            return "the cluster was recovered meanwhile, so [" + name() + "] may have lost writes";
        }
        for (Shard shard : state.shards()) {
            if (hasGapFrom(shard, order.tails[shard.number()])) {
                return "shard " + shard.number() + " has got a gap meanwhile, so [" + name() + "] may have lost writes";
            }
        }
        if (order.alias != null && !order.source.equals(onlyScopeOf(state, order.alias))) {
            return "the alias [" + order.alias + "] was changed meanwhile";
        }
        return null;
    }

    public static boolean hasGapFrom(Shard shard, long position) {
        return shard.chain().writesBetween(position, Long.MAX_VALUE) < Long.MAX_VALUE - position;
    }

    /** Null unless it is an alias of one index, which takes its writes. The swap of any other would hold and mark nothing. */
    public static @Nullable String onlyScopeOf(ClusterState state, String alias) {
        List<Names.Target> targets = Names.of(state, alias).targets();
        return targets.size() == 1 && Names.writeIndex(alias, targets) != null
                ? Names.presentScope(state, targets.getFirst().index())
                : null;
    }

    /** Stores it with its hold on cleanup, unless the job of this name has changed since {@code seen}. */
    public Command.Put replacing(ClusterState seen) {
        Map<String, byte[]> writes = new TreeMap<>(Map.of(key(), Wire.encode(this)));
        if (!hasEnded()) {
            Bases.hold(name(), progress.needed, writes);
        }
        return new Command.Put(
                Map.of(key(), seen.versionOf(key())), writes, hasEnded() ? List.of(Bases.holdKey(name())) : List.of());
    }
}
