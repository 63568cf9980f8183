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
final class Scene {
    /** One numbered request with one write, which can be sent any number of times. */
    final class Call {
        final ProducerId producer;
        final long sequence;
        final List<Write> writes;

        Call(ProducerId producer, long sequence, int shard) {
            this.producer = producer;
            this.sequence = sequence;
            this.writes = List.of(history.newWrite(producer.hashCode(), clients.idIn(shard), 0));
        }

        CompletableFuture<Ack> attempt(Duration patience) {
            return router.appendNumbered(producer, sequence, writes, patience)
                    .thenApply(acks -> clients.record(writes, acks).getFirst());
        }

        CompletableFuture<Ack> send() {
            return attempt(Duration.ofSeconds(50));
        }

        Ack await() {
            return world.await(send());
        }

        /** Sends it straight to one writer, once. */
        CompletableFuture<Append.Answers> sendTo(String writer) {
            Entry entry = Entry.of(writes.getFirst().shard(history.shards()), writes);
            entry.number(producer, sequence, 0);
            ByteBuffer bytes = ByteBuffer.allocate(entry.size());
            entry.copyTo(bytes);
            return app.network().call(World.addressOf(writer), new Append(bytes.array(), 0), Duration.ofMinutes(1));
        }
    }

    final World world;
    final SimCluster cluster;
    final Clients clients;
    final History history;
    final SimNode app;
    final Router router;
    private final SimConsumer checker;

    Scene(int shards, String backend) {
        this(1, new SimCluster.Shape(shards, 3, 2, 3, 3, 2), backend);
    }

    Scene(long seed, SimCluster.Shape shape, String backend) {
        this(seed, shape, backend, 0);
    }

    Scene(long seed, SimCluster.Shape shape, String backend, int zones) {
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

    Call call(int shard) {
        return new Call(ProducerId.issue(app), 1, shard);
    }

    Shard shard(int number) {
        return cluster.state().shard(number);
    }

    Segment open(int shard) {
        return shard(shard).chain().open();
    }

    String owner(int shard) {
        return shard(shard).owner();
    }

    /** Drops what a writer sends to the servers of a role, or their answers. Metadata traffic still passes. */
    Predicate<Wires.Message> between(String writer, String peerPrefix, boolean answers) {
        return message -> answers
                ? message.answer()
                        && message.to().equals(writer)
                        && message.from().startsWith(peerPrefix)
                : !message.answer()
                        && message.from().equals(writer)
                        && message.to().startsWith(peerPrefix);
    }

    Wires.Rule holdLinksOf(String writer) {
        return world.wires()
                .hold(message ->
                        !message.answer() && message.from().equals(writer) && Nemesis.isLink(message.request()));
    }

    void order(String backend) {
        world.await(clients.order(backend, clients.allShards()));
    }

    void switchTo(String backend) {
        order(backend);
        awaitSettled(backend);
    }

    void awaitSettled(String backend) {
        until(
                "every shard is on " + backend,
                () -> cluster.state().shards().stream().allMatch(shard -> shard.settledOn(backend)));
    }

    /** Waits until a shard has left an owner, and the next one has linked a segment. */
    void awaitTakeover(int shard, String from) {
        until(
                "a takeover",
                () -> !owner(shard).equals(from)
                        && open(shard).id().epoch() == shard(shard).chain().epoch());
    }

    void until(String what, BooleanSupplier condition) {
        world.runUntil(Duration.ofMinutes(1), what, condition);
    }

    void runMillis(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    /** Lets the checking consumer keep up, so that cleanup is eager. */
    void allowCleanup() {
        checker.follow().commit();
    }

    /** Lets the cluster heal, reads every shard to its end, checks every promise, and returns the number of writes. */
    long verify() {
        cluster.awaitGreen();
        Map<Integer, Long> tails = clients.finish();
        checker.follow();
        until("the checker has read everything", () -> checker.hasReached(tails));
        history.checkComplete(tails);
        return tails.values().stream().mapToLong(Long::longValue).sum();
    }
}
