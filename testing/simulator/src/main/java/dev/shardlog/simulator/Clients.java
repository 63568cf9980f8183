package dev.shardlog.simulator;

import static java.util.Objects.requireNonNull;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.RouteWatcher;
import dev.shardlog.client.Router;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Pacing;
import dev.shardlog.cluster.Plan;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.reader.LogReader;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Producers, consumers and an operator, which tell the {@link History} all that they send and hear. */
public final class Clients {
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final SimCluster cluster;
    private final World world;
    private final History history;
    private final List<SimNode> producing = new ArrayList<>();
    private final List<SimConsumer> consumers = new ArrayList<>();
    private final List<NamedFeed> feeds = new ArrayList<>();
    private SimCluster.Running operator;
    private LogReader reader;
    private int producers;
    private int unanswered;
    private boolean writing = true;

    /** The cluster must be green. */
    public Clients(SimCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.history = new History(cluster.state().shards().size());
        this.operator = cluster.attach("operator");
        this.reader = readerOn(operator);
    }

    public History history() {
        return history;
    }

    /** A router on a process of its own, which learns its routes from the writers, or else as from a load balancer. */
    public Router router(SimNode node) {
        Router router = new Router(node, node.network(), cluster.state().routes());
        RouteWatcher.start(
                node,
                node.network(),
                router,
                () -> CompletableFuture.completedFuture(cluster.state().routes()));
        return router;
    }

    /** A document id in the given shard. */
    public String idIn(int shard) {
        return IntStream.iterate(0, key -> key + 1)
                .mapToObj(key -> "sku-" + key)
                .filter(id -> Write.shardOf("catalog", id, history.shards()) == shard)
                .findFirst()
                .orElseThrow();
    }

    /** Starts a pipelining producer, which appends a few writes about once a {@code period}. */
    public void pipeline(Duration period, ProducerOptions options) {
        int number = producers++;
        SimNode node = world.start("producer-" + number);
        producing.add(node);
        Producer producer = new Producer(node, router(node), options.withPatience(Duration.ofHours(1)));
        repeat(node, period, again -> {
            List<Write> writes = draw(node, number);
            track(node, producer.append(writes, (write, ack) -> history.acked(writes.get(write), ack)), acks -> {});
            again.run();
        });
    }

    /** Starts a producer as HTTP has them: one request at a time, resent through either of two gateways. */
    public void oneAtATime(Duration period) {
        int number = producers++;
        SimNode node = world.start("producer-" + number);
        producing.add(node);
        List<Router> gateways = List.of(router(node), router(node));
        ProducerId id = ProducerId.issue(node);
        AtomicLong sequences = new AtomicLong();
        repeat(node, period, again -> {
            List<Write> writes = draw(node, number);
            long sequence = sequences.incrementAndGet();
            Supplier<CompletableFuture<List<Ack>>> send = () -> node.retry(
                            PAUSE,
                            () -> true,
                            () -> gateways.get(node.random().nextInt(2))
                                    .appendNumbered(id, sequence, writes, Duration.ofSeconds(1)))
                    .thenApply(acks -> record(writes, acks));
            track(
                    node,
                    node.random().nextInt(8) == 0 ? send.get().thenCompose(acks -> send.get()) : send.get(),
                    acks -> again.run());
        });
    }

    /** Starts a feed that crashes again and again, and goes on by its name. */
    public void namedFeed() {
        feeds.add(new NamedFeed(world, this, producers++));
    }

    boolean hasFeeds() {
        return !feeds.isEmpty();
    }

    SimCluster.Running operator() {
        return operator;
    }

    public List<Ack> record(List<Write> writes, List<Ack> acks) {
        IntStream.range(0, writes.size()).forEach(write -> history.acked(writes.get(write), acks.get(write)));
        return acks;
    }

    private void repeat(SimNode node, Duration period, Consumer<Runnable> step) {
        node.schedule(Duration.ofNanos(node.random().nextLong(2 * period.toNanos())), () -> {
            if (writing) {
                step.accept(() -> repeat(node, period, step));
            }
        });
    }

    private List<Write> draw(SimNode node, int producer) {
        RandomGenerator random = node.random();
        return Stream.generate(() -> history.newWrite(producer, "sku-" + random.nextInt(40), random.nextInt(200)))
                .limit(random.nextInt(1, 5))
                .toList();
    }

    private void track(SimNode node, CompletableFuture<List<Ack>> append, Consumer<List<Ack>> then) {
        unanswered++;
        node.when(
                append,
                acks -> {
                    unanswered--;
                    then.accept(acks);
                },
                failure -> {
                    throw new AssertionError("a producer failed for good", failure);
                });
    }

    /** Asks for the tails about once a {@code period}, and checks that they cover all that was acknowledged before. */
    public void checkTails(Duration period) {
        SimCluster.Running process = cluster.attach("getter");
        LogReader tails = readerOn(process);
        repeat(process.node(), period, again -> {
            long[] acked = IntStream.range(0, history.shards())
                    .mapToLong(history::ackedUntil)
                    .toArray();
            process.node()
                    .detach(tails.tails(allShards())
                            .thenAccept(found -> found.forEach((shard, tail) ->
                                    History.check(tail >= acked[shard], "a fresh read is fresh", shard, tail))));
            again.run();
        });
    }

    /** Registers a consumer, which reads nothing until it is told to. */
    public SimConsumer consumer(String name, boolean labelled) {
        ClusterState state = world.await(commit(new ConsumerCommand.Subscribe(name)));
        consumers.add(new SimConsumer(
                cluster.attach(name), history, requireNonNull(state.consumers().get(name)), labelled));
        return consumers.getLast();
    }

    /** Kills the producers, whose resends would double the writes that a gap has swallowed. */
    void abandonWrites() {
        feeds.forEach(NamedFeed::allowLoss);
        producing.forEach(SimNode::kill);
        unanswered = 0;
    }

    /** Restarts those that follow the metadata as nodes do, which no process may do across a recovery. */
    public void reconnect() {
        history.noteRecovery();
        operator.node().kill();
        operator = cluster.attach("operator");
        reader = readerOn(operator);
        consumers.forEach(consumer -> consumer.restart(cluster));
    }

    /** Orders a switch, unless another order gets in first. */
    public CompletableFuture<ClusterState> order(String backend, List<Integer> shards) {
        return order(backend, shards, Pacing.AT_ONCE);
    }

    public CompletableFuture<ClusterState> order(String backend, List<Integer> shards, Pacing pacing) {
        return commit(new OrderCommand.Switch(cluster.state().order().version(), backend, shards, pacing));
    }

    /** Changes a plan, unless something else changes it first. */
    public CompletableFuture<ClusterState> steer(Plan plan, OrderCommand.Steer.Turn turn) {
        return commit(new Command.Signed(
                "operator", operator.node().wallMicros(), new OrderCommand.Steer(plan.order(), plan.step(), turn, "")));
    }

    public CompletableFuture<ClusterState> commit(Command command) {
        return operator.node()
                .retry(PAUSE, () -> true, () -> operator.metadata().commit(command));
    }

    /** Starts another producer, also after {@link #finish}. */
    public void resume() {
        writing = true;
        pipeline(Duration.ofMillis(30), ProducerOptions.DEFAULT);
    }

    /** Stops the producers, waits for their last answers, and returns each shard's tail. */
    public Map<Integer, Long> finish() {
        writing = false;
        feeds.forEach(NamedFeed::finish);
        world.runUntil(Duration.ofMinutes(2), "every write to be acknowledged", () -> unanswered == 0);
        return world.await(operator.node()
                .retry(
                        PAUSE,
                        () -> true,
                        () -> reader.tails(allShards()).thenApply(tails -> {
                            if (tails.size() < history.shards()) {
                                throw Failure.retryable("a tail is missing");
                            }
                            return tails;
                        })));
    }

    public List<Integer> allShards() {
        return IntStream.range(0, history.shards()).boxed().toList();
    }

    public static LogReader readerOn(SimCluster.Running process) {
        return new LogReader(
                process.node(),
                process.node().network(),
                process.metadata(),
                process.backends(),
                Duration.ofMillis(20));
    }
}
