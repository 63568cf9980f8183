package dev.shardlog.simulator;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.Subscription;
import dev.shardlog.log.Gap;
import dev.shardlog.reader.LogReader;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A registered consumer that reads every shard in order. Being told that its data is gone breaks a promise. */
public final class SimConsumer {
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final History history;
    private final long generation;
    private final boolean labelled;
    private final NavigableMap<Integer, Long> positions;
    private SimCluster.Running process;
    private LogReader reader;
    private boolean committing;
    private boolean following;
    private String lastFailure = "";

    SimConsumer(SimCluster.Running process, History history, Subscription start, boolean labelled) {
        this.process = process;
        this.reader = Clients.readerOn(process);
        this.history = history;
        this.generation = start.generation();
        this.labelled = labelled;
        this.positions = new TreeMap<>(start.positions());
    }

    /** Reads on from where it is, for ever. */
    public SimConsumer follow() {
        if (!following) {
            following = true;
            positions.keySet().forEach(this::readOn);
        }
        return this;
    }

    /** From now on, lets cleanup have what it has read. */
    public SimConsumer commit() {
        committing = true;
        SimNode node = process.node();
        node.every(
                Duration.ofMillis(700),
                () -> node.detach(process.metadata()
                        .commit(new ConsumerCommand.Pass(node.name(), generation, new TreeMap<>(positions)))));
        return this;
    }

    /** Goes on from its positions, in a new process. */
    void restart(SimCluster cluster) {
        process.node().kill();
        process = cluster.attach(process.node().name());
        reader = Clients.readerOn(process);
        if (following) {
            positions.keySet().forEach(this::readOn);
        }
        if (committing) {
            commit();
        }
    }

    public boolean hasReached(Map<Integer, Long> tails) {
        return positions.equals(tails);
    }

    @Override
    public String toString() {
        return process.node().name() + " at " + positions + ", last failure: " + lastFailure;
    }

    public long position(int shard) {
        return requireNonNull(positions.get(shard));
    }

    private void readOn(int shard) {
        SimNode node = process.node();
        long from = position(shard);
        node.when(
                reader.read(shard, from, 1 << node.random().nextInt(6, 16), Duration.ofSeconds(1), labelled),
                page -> {
                    history.read(shard, from, page, labelled);
                    positions.put(shard, page.next());
                    readOn(shard);
                },
                failure -> {
                    ClusterState state = process.metadata().state();
                    Gap gap = failure.kind() == Failure.Kind.GONE
                            ? state.shard(shard).chain().gapAt(from)
                            : null;
                    if (gap != null) {
                        positions.put(shard, gap.to());
                    }
                    History.check(
                            failure.isTransient() || gap != null,
                            "a consumer gets its data, not " + failure,
                            shard,
                            from);
                    lastFailure = failure.getMessage();
                    node.schedule(PAUSE, () -> readOn(shard));
                });
    }
}
