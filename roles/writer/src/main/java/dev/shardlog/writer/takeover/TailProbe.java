package dev.shardlog.writer.takeover;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.KnownEnds;
import dev.shardlog.log.ShardLog;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.reader.AskApplied;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import dev.shardlog.writer.shard.OwnedShard;
import dev.shardlog.writer.shard.OwnedShards;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Looks for anyone who has seen a shard's log go further than a takeover has found it. That can be so after two
 * holders of its open segment were declared lost, or when the tail had to be found in a bucket or on restarted brokers. The shard then waits rather
 * than give a position twice.
 */
public final class TailProbe {
    /** Someone has seen the positions below {@code next}. */
    record Sighting(long next, String how) {}

    /** Asks a writer how far it released a shard's log, when it last owned the shard. */
    @WireName("writer.last-released")
    record LastReleased(int shard) implements Request<Long> {}

    private static final Comparator<Sighting> BY_REACH = Comparator.comparingLong(Sighting::next);
    private static final String ACKNOWLEDGED = " has acknowledged them";

    private final Loop loop;
    private final Network network;
    private final Map<Integer, Long> released = new HashMap<>();
    private final Map<Integer, Sighting> furthestHeard = new HashMap<>();

    public TailProbe(Loop loop, Network network, OwnedShards shards) {
        this.loop = loop;
        this.network = network;
        network.serve(LastReleased.class, asked -> {
            // It may not have heard yet that the shard has another owner.
            ShardLog log = shards.writableLog(asked.shard());
            return completedFuture(log != null ? log.tail() : released.getOrDefault(asked.shard(), 0L));
        });
    }

    /** This writer gives a shard up. */
    public void gaveUp(int shard, long tail) {
        released.put(shard, tail);
    }

    /** Whether the run of the service that confirmed a shard's last writes is over, so that only its bucket had them. */
    static boolean isTailFromBucket(ClusterState state, int shard) {
        return state.shard(shard).chain().unended().stream()
                .filter(segment -> state.backend(segment.backend()).servedBy() == Role.OBJECT_LOG)
                .flatMap(segment -> segment.placement().holders().stream())
                .anyMatch(holder -> hasEnded(holder, state));
    }

    /** Whether two brokers have ended the run that a shard's last writes went to, so that their disks are the only evidence. */
    static boolean isTailFromDisks(ClusterState state, int shard) {
        return state.shard(shard).chain().unended().stream()
                .filter(segment -> state.backend(segment.backend()).servedBy() == Role.BROKER)
                .anyMatch(segment -> segment.placement().holders().stream()
                                .filter(holder -> holder.incarnation() != 0 && hasEnded(holder, state))
                                .count()
                        > 1);
    }

    private static boolean hasEnded(Holder holder, ClusterState state) {
        Member server = state.members().get(holder.name());
        return server == null
                || !server.up()
                || server.incarnation() != holder.incarnation()
                || state.fences().contains(holder.incarnation());
    }

    /** After two brokers were lost: succeeds if nobody has seen position {@code end}. Otherwise it says what the shard waits for. */
    CompletableFuture<Done> requireNoneFrom(long end, OwnedShard owned, ClusterState state) {
        if (!loop.hasElapsed(owned.doubtedSince(loop.nowNs()), loop.timings().readersGrace())) {
            throw Failure.retryable("its readers to show how far they have read, since two of its brokers are lost");
        }
        List<CompletableFuture<Sighting>> asked = askConsumers(owned.number, state);
        asked.addFirst(completedFuture(new Sighting(owned.furthestRead, "a reader has passed them")));
        state.members(Role.WRITER).forEach(writer -> asked.add(ask(writer, owned.number)));
        return judge(asked, end, "the disk of a lost broker");
    }

    /** The same for a tail from a bucket or from disks. That is part of ordinary failovers, so it hears only those who answer at once. */
    CompletableFuture<Done> requireNoneBeyondStored(long end, int shard, ClusterState state, String missing) {
        List<CompletableFuture<Sighting>> asked = askConsumers(shard, state);
        if (state.shard(shard).chain().isRebuilding()) {
            asked.add(completedFuture(
                    new Sighting(KnownEnds.gatheredIn(state).of(shard), "a node's disk notes that they were written")));
        }
        state.members(Role.WRITER).stream()
                .filter(Member::up)
                .forEach(writer -> asked.add(askBriefly(writer, new LastReleased(shard), ACKNOWLEDGED)));
        // One that has been heard need not answer in time again.
        asked.replaceAll(sighting ->
                sighting.thenApply(seen -> furthestHeard.merge(shard, seen, BinaryOperator.maxBy(BY_REACH))));
        return judge(asked, end, missing);
    }

    private List<CompletableFuture<Sighting>> askConsumers(int shard, ClusterState state) {
        List<CompletableFuture<Sighting>> asked = new ArrayList<>();
        state.consumers()
                .forEach((name, consumer) -> asked.add(completedFuture(new Sighting(
                        consumer.positions().getOrDefault(shard, 0L), name + " has committed past them"))));
        state.layout().replicasOf(shard).stream()
                .flatMap(name -> Stream.ofNullable(state.members().get(name)))
                .forEach(indexer -> asked.add(askBriefly(indexer, new AskApplied(shard), " has applied them")));
        return asked;
    }

    private static CompletableFuture<Done> judge(List<CompletableFuture<Sighting>> asked, long end, String missing) {
        return Futures.all(asked).thenApply(sightings -> {
            sightings.stream()
                    .max(BY_REACH)
                    .filter(furthest -> furthest.next() > end)
                    .ifPresent(furthest -> {
                        throw goneWithout(missing, end, furthest);
                    });
            return Done.DONE;
        });
    }

    private CompletableFuture<Sighting> askBriefly(Member node, Request<Long> request, String how) {
        return network.call(node.address(), request, loop.timings().metadataHedge())
                .handle((next, silence) -> new Sighting(silence == null ? next : 0, node.name() + how));
    }

    /** What a shard waits for when a takeover has found less than someone has seen. */
    static Failure goneWithout(String missing, long end, Sighting furthest) {
        return new Failure(
                        Failure.Kind.INTERNAL,
                        missing + ": positions " + end + "-" + (furthest.next() - 1) + " are gone without it, and "
                                + furthest.how())
                .as(Loglet.SHORTFALL);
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
                    return new Sighting(silence == null ? tail : 0, writer.name() + ACKNOWLEDGED);
                });
    }
}
