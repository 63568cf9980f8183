package dev.shardlog.simulator;

import dev.shardlog.client.Router;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Segment;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** A green simulated cluster, and the moves that a scripted interleaving needs. */
public final class Scene {
    /** One numbered request with one write, which can be sent any number of times. */
    public final class Call {
        public final ProducerId producer;
        public final long sequence;
        public final List<Write> writes;

        public Call(ProducerId producer, long sequence, int shard) {
            this.producer = producer;
            this.sequence = sequence;
            this.writes = List.of(history.newWrite(producer.hashCode(), clients.idIn(shard), 0));
        }

        public CompletableFuture<Ack> attempt(Duration patience) {
            return router.appendNumbered(producer, sequence, writes, patience)
                    .thenApply(acks -> clients.record(writes, acks).getFirst());
        }

        public CompletableFuture<Ack> send() {
            return attempt(Duration.ofSeconds(50));
        }

        public Ack await() {
            return world.await(send());
        }

        /** Sends it straight to one writer, once. */
        public CompletableFuture<Append.Answers> sendTo(String writer) {
            Entry entry = Entry.of(writes.getFirst().shard(history.shards()), writes);
            entry.number(producer, sequence, 0);
            ByteBuffer bytes = ByteBuffer.allocate(entry.size());
            entry.copyTo(bytes);
            return app.network().call(World.addressOf(writer), new Append(bytes.array(), 0), Duration.ofMinutes(1));
        }
    }

    public final World world;
    public final SimCluster cluster;
    public final Clients clients;
    public final History history;
    public final SimNode app;
    public final Router router;
    private final SimConsumer checker;

    public Scene(int shards, String backend) {
        this(1, new SimCluster.Shape(shards, 3, 2, 3, 3, 2), backend);
    }

    public Scene(long seed, SimCluster.Shape shape, String backend) {
        this(seed, shape, backend, 0);
    }

    public Scene(long seed, SimCluster.Shape shape, String backend, int zones) {
        world = new World(seed);
        cluster = new SimCluster(world, shape, backend, zones);
        cluster.watch(new ChainWatch());
        cluster.awaitGreen();
        clients = new Clients(cluster);
        history = clients.history();
        app = world.start("app");
        router = clients.router(app);
        checker = clients.consumer("checker", true);
    }

    public Call call(int shard) {
        return new Call(ProducerId.issue(app), 1, shard);
    }

    public Shard shard(int number) {
        return cluster.state().shard(number);
    }

    public Segment open(int shard) {
        return shard(shard).chain().open();
    }

    public String owner(int shard) {
        return shard(shard).owner();
    }

    /** Drops what a writer sends to the servers of a role, or their answers. Metadata traffic still passes. */
    public Predicate<Wires.Message> between(String writer, String peerPrefix, boolean answers) {
        return message -> answers
                ? message.answer()
                        && message.to().equals(writer)
                        && message.from().startsWith(peerPrefix)
                : !message.answer()
                        && message.from().equals(writer)
                        && message.to().startsWith(peerPrefix);
    }

    public Wires.Rule holdLinksOf(String writer) {
        return world.wires()
                .hold(message ->
                        !message.answer() && message.from().equals(writer) && Nemesis.isLink(message.request()));
    }

    public void order(String backend) {
        world.await(clients.order(backend, clients.allShards()));
    }

    public void switchTo(String backend) {
        order(backend);
        awaitSettled(backend);
    }

    public void awaitSettled(String backend) {
        until(
                "every shard is on " + backend,
                () -> cluster.state().shards().stream().allMatch(shard -> shard.settledOn(backend)));
    }

    /** Waits until a shard has left an owner, and the next one has linked a segment. */
    public void awaitTakeover(int shard, String from) {
        until(
                "a takeover",
                () -> !owner(shard).equals(from)
                        && open(shard).id().epoch() == shard(shard).chain().epoch());
    }

    public void until(String what, BooleanSupplier condition) {
        world.runUntil(Duration.ofMinutes(1), what, condition);
    }

    public void runMillis(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    /** Lets the checking consumer keep up, so that cleanup is eager. */
    public void allowCleanup() {
        checker.follow().commit();
    }

    /** Lets the cluster heal, reads every shard to its end, checks every promise, and returns the number of writes. */
    public long verify() {
        cluster.awaitGreen();
        Map<Integer, Long> tails = clients.finish();
        checker.follow();
        until("the checker has read everything", () -> checker.hasReached(tails));
        history.checkComplete(tails);
        return tails.values().stream().mapToLong(Long::longValue).sum();
    }
}
