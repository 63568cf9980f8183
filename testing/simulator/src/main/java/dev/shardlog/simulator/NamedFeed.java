package dev.shardlog.simulator;

import dev.shardlog.client.NamedProducer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.Router;
import dev.shardlog.cluster.client.ProducerRegistry;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Copies a source into the log through a named producer. Each run learns from the log where to go on, and is soon killed, or
 * left to go on beside its successor. Every write of the source up to the last sequence must be in the log, once.
 */
final class NamedFeed {
    private static final Duration PAUSE = Duration.ofMillis(50);
    private static final Duration ASKED_FOR = Duration.ofSeconds(2);

    private final World world;
    private final Clients clients;
    private final int number;
    private final String name;
    private final RandomGenerator random;

    /** The name's, as far as a run has learnt it. */
    private long id;

    private List<Write> source = new ArrayList<>();
    private long acknowledged;
    private int runs;
    private boolean mayLose;
    private boolean finishing;
    private boolean finished;

    NamedFeed(World world, Clients clients, int number) {
        this.world = world;
        this.clients = clients;
        this.number = number;
        this.name = "feed-" + number;
        this.random = world.random();
        run();
    }

    /** From now on the name may be gone, or refused. */
    void allowLoss() {
        mayLose = true;
    }

    /** Waits for a run that leaves no request in part, and tells the history what must be in the log. */
    void finish() {
        finishing = true;
        world.runUntil(Duration.ofMinutes(2), name + " to finish", () -> finished);
        source.subList(0, (int) acknowledged).forEach(clients.history()::requireLogged);
    }

    private void run() {
        int run = ++runs;
        SimNode node = world.start(name + "-run-" + run);
        Router router = clients.router(node);
        SimCluster.Running operator = clients.operator();
        ProducerRegistry registry = new ProducerRegistry(operator.node(), operator.metadata());
        operator.node()
                .when(
                        registry.take(name),
                        holder -> node.execute(() -> ask(run, node, router, registry, holder)),
                        refusal -> {});
        world.after(Duration.ofMillis(finishing ? 5000 : 1 << random.nextInt(5, 12)), () -> {
            // A run that is not killed at once stands for one that was only paused or cut off.
            world.after(Duration.ofMillis(random.nextBoolean() ? 0 : 1500), node::kill);
            if (!finished) {
                run();
            }
        });
    }

    private void ask(int run, SimNode node, Router router, ProducerRegistry registry, ProducerEpoch holder) {
        long knownId = id;
        long knownSequence = acknowledged;
        node.when(
                node.retry(PAUSE, () -> true, () -> router.progress(holder, node.nowNs() + ASKED_FOR.toNanos())),
                progress -> {
                    if (holder.id() < id || (finishing && run != runs)) {
                        return;
                    }
                    if (holder.id() > id) {
                        ApiClients.require(id == 0 || mayLose, true, "a name keeps its id");
                        id = holder.id();
                        source = new ArrayList<>();
                        acknowledged = 0;
                    }
                    ApiClients.require(
                            holder.id() != knownId || progress.sequence() >= knownSequence,
                            true,
                            name + " was told " + progress + " after an ack of " + knownSequence);
                    acknowledged = Math.max(acknowledged, progress.sequence());
                    copy(
                            run,
                            node,
                            new NamedProducer(node, router, ProducerOptions.DEFAULT, holder, progress),
                            holder.id());
                },
                failure -> {
                    requireExpected(run, failure);
                    if (failure.kind() == Failure.Kind.GONE && run == runs) {
                        node.detach(registry.retire(name).thenCompose(retired -> registry.free(name, retired)));
                    }
                });
    }

    private void copy(int run, SimNode node, NamedProducer producer, long ownId) {
        if (ownId != id) {
            return;
        }
        if (finishing && producer.pending().isEmpty()) {
            finished |= run == runs;
            return;
        }
        int from = (int) producer.sequence();
        int until = (int) producer.pending().orElse(from + random.nextInt(1, 9));
        while (source.size() < until) {
            source.add(clients.history().newWrite(number, "sku-" + random.nextInt(40), random.nextInt(200)));
        }
        List<Write> writes = List.copyOf(source.subList(from, until));
        node.when(
                producer.append(until, writes),
                acks -> {
                    clients.record(writes, acks);
                    acknowledged = ownId == id ? Math.max(acknowledged, until) : acknowledged;
                    node.schedule(Duration.ofMillis(random.nextInt(30)), () -> copy(run, node, producer, ownId));
                },
                failure -> requireExpected(run, failure));
    }

    /** A take that an earlier run had asked for can land late and fence the latest, but no request is ever in conflict. */
    private void requireExpected(int run, Failure failure) {
        boolean isFenced = failure.getMessage().equals(ProducerEpoch.fenced().getMessage());
        ApiClients.require(
                isFenced || (mayLose && failure.kind() == Failure.Kind.GONE),
                true,
                name + " fails in run " + run + ": " + failure.getMessage());
    }
}
