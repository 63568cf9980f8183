package dev.shardlog.broker;

import dev.shardlog.broker.store.BlockStore;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.Registry.Server;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Hedge;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.PeerHealth;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads segments from any of their brokers. It asks the likeliest, and the next as well if that one fails or is slow. */
final class CopyReader {
    private static final int REQUESTS_PER_HEDGE = 10;
    private static final int FAILURES = 3;
    private static final Duration FIRST_PROBATION = Duration.ofSeconds(1);
    private static final Duration LONGEST_PROBATION = Duration.ofSeconds(8);

    private final BrokerPeers peers;
    private final String zone;
    private final Hedge<String> small;
    private final Hedge<String> bulk;

    CopyReader(BrokerPeers peers, String zone) {
        this.zone = zone;
        this.peers = peers;
        Loop loop = peers.loop();
        Duration most = loop.timings().brokerHedge();
        PeerHealth<String> health =
                new PeerHealth<>(loop, new PeerHealth.Policy(most, FAILURES, most, FIRST_PROBATION, LONGEST_PROBATION));
        // A small read is a takeover's, so writes wait for it. A bulk read that is repeated takes a second disk from
        // appends.
        this.small = new Hedge<>(loop, new Hedge.Policy(most.dividedBy(3), most, 1, most, most), health);
        Duration bulkDelay = most.multipliedBy(5);
        this.bulk = new Hedge<>(loop, new Hedge.Policy(bulkDelay, bulkDelay, REQUESTS_PER_HEDGE, most, most), health);
    }

    CompletableFuture<List<Block>> read(List<Holder> holders, ReadBlocks request) {
        boolean isBulk = request.maxBytes() > BlockStore.SMALL_READ_BYTES;
        Comparator<Holder> order = Comparator.comparingInt(this::doubt).thenComparing(this::isFar);
        List<String> names = holders.stream()
                .sorted(isBulk ? order.thenComparing(sameForAllShards(holders)) : order)
                .map(Holder::name)
                .toList();
        return (isBulk ? bulk : small)
                .once(names, (name, again) -> ask(name, request))
                .exceptionally(error -> {
                    Failure failure = Failure.of(error);
                    throw failure.kind() == Failure.Kind.GONE
                            ? failure
                            : Failure.unknown("no broker gave offset " + request.offset() + " of segment "
                                    + request.segment() + ": " + failure.getMessage());
                });
    }

    /** Only a segment that is gone ends the search. */
    private CompletableFuture<List<Block>> ask(String name, ReadBlocks request) {
        return peers.call(name, request, peers.loop().timings().brokerRead())
                .thenApply(answer -> Block.split(answer.blocks()))
                .exceptionally(error -> {
                    Failure failure = Failure.of(error);
                    throw failure.kind() == Failure.Kind.GONE ? failure : Failure.unknown(failure.getMessage());
                });
    }

    static Failure gone(SegmentId segment) {
        return new Failure(Failure.Kind.GONE, "segment " + segment + " was trimmed");
    }

    /**
     * Shards on the same brokers lie in the same files. Reading them all from one brings each file off one disk and not
     * three, and leaves a quorum undisturbed for appends.
     */
    private static Comparator<Holder> sameForAllShards(List<Holder> holders) {
        return Comparator.comparingLong(holder -> Placements.rank(
                holders.stream().mapToInt(each -> each.name().hashCode()).sum(), holder.name()));
    }

    private boolean isFar(Holder holder) {
        Server server = peers.find(holder.name());
        return !zone.isEmpty() && (server == null || !server.zone().equals(zone));
    }

    private int doubt(Holder holder) {
        Server server = peers.find(holder.name());
        return server == null || server.liveness() != Liveness.UP
                ? 2
                : server.holder().equals(holder) ? 0 : 1;
    }
}
