package dev.shardlog.writer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.log.ShardLog;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Looks for anyone who has seen a shard's log go further than a takeover has found it. That can be so only after two
 * holders of its open segment were declared lost, and the shard then waits rather than give a position twice.
 */
final class Sightings {
    /** Someone has seen the positions below {@code next}. */
    record Sighting(long next, String how) {}

    /** Asks a writer how far it released a shard's log, when it last owned the shard. */
    @WireName("writer.last-released")
    record LastReleased(int shard) implements Request<Long> {}

    private final Loop loop;
    private final Network network;
    private final Map<Integer, Long> released = new HashMap<>();

    Sightings(Loop loop, Network network, OwnedShards shards) {
        this.loop = loop;
        this.network = network;
        network.serve(LastReleased.class, asked -> {
            // It may not have heard yet that the shard has another owner.
            ShardLog log = shards.writableLog(asked.shard());
            return completedFuture(log != null ? log.tail() : released.getOrDefault(asked.shard(), 0L));
        });
    }

    /** This writer gives a shard up. */
    void gaveUp(int shard, long tail) {
        released.put(shard, tail);
    }

    /** Succeeds if nobody has seen position {@code end}. Otherwise it says what the shard waits for. */
    CompletableFuture<Done> requireNoneFrom(long end, OwnedShard owned, ClusterState state) {
        if (!loop.hasElapsed(owned.doubtedSince(loop.nowNs()), loop.timings().readersGrace())) {
            throw Failure.retryable("its readers to show how far they have read, since two of its brokers are lost");
        }
        List<CompletableFuture<Sighting>> asked = new ArrayList<>();
        asked.add(completedFuture(new Sighting(owned.furthestRead, "a reader has passed them")));
        state.consumers()
                .forEach((name, consumer) -> asked.add(completedFuture(new Sighting(
                        consumer.positions().getOrDefault(owned.number, 0L), name + " has committed past them"))));
        state.members(Role.WRITER).forEach(writer -> asked.add(ask(writer, owned.number)));
        return Futures.all(asked).thenApply(sightings -> {
            Sighting furthest = sightings.stream()
                    .max(Comparator.comparingLong(Sighting::next))
                    .orElseThrow();
            if (furthest.next() > end) {
                throw new Failure(
                        Failure.Kind.INTERNAL,
                        "the disk of a lost broker: positions " + end + "-" + (furthest.next() - 1)
                                + " are gone without it, and " + furthest.how());
            }
            return Done.DONE;
        });
    }

    /** One that is judged down may only be cut off from the metadata, so it is asked too, but not waited for. */
    private CompletableFuture<Sighting> ask(Member writer, int shard) {
        return network.call(
                        writer.address(),
                        new LastReleased(shard),
                        loop.timings().readersGrace().dividedBy(2))
                .handle((tail, silence) -> {
                    if (silence != null && writer.up()) {
                        throw Failure.retryable(writer.name() + " to say which of its writes it has acknowledged");
                    }
                    return new Sighting(silence == null ? tail : 0, writer.name() + " has acknowledged them");
                });
    }
}
