package dev.shardlog.broker;

import dev.shardlog.broker.store.BlockStore;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.Registry.Server;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One read of a segment. It asks the likeliest broker, and the next as well if that one fails or is slow. */
final class CopyReader {
    private static final Duration ASK_NEXT_AFTER = Duration.ofMillis(300);
    private static final Duration ASK_NEXT_AFTER_BULK = Duration.ofMillis(1500);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final BrokerPeers peers;
    private final ReadBlocks request;
    private final boolean bulk;
    private final Deque<Holder> unasked;
    private final List<String> excuses = new ArrayList<>();
    private final CompletableFuture<List<Block>> result = new CompletableFuture<>();
    private int asking;

    private CopyReader(BrokerPeers peers, List<Holder> holders, ReadBlocks request) {
        this.peers = peers;
        this.request = request;
        this.bulk = request.maxBytes() > BlockStore.SMALL_READ_BYTES;
        Comparator<Holder> order = Comparator.comparingInt(this::doubt);
        this.unasked = new ArrayDeque<>(holders.stream()
                .sorted(bulk ? order.thenComparing(sameForAllShards(holders)) : order)
                .toList());
    }

    static CompletableFuture<List<Block>> read(BrokerPeers peers, List<Holder> holders, ReadBlocks request) {
        CopyReader reader = new CopyReader(peers, holders, request);
        reader.askNext();
        return reader.result;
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

    private int doubt(Holder holder) {
        Server server = peers.find(holder.name());
        return server == null || server.liveness() != Liveness.UP
                ? 2
                : server.holder().equals(holder) ? 0 : 1;
    }

    private void askNext() {
        if (result.isDone()) {
            return;
        }
        Holder holder = unasked.poll();
        if (holder == null) {
            if (asking == 0) {
                result.completeExceptionally(Failure.unknown("no broker gave offset " + request.offset()
                        + " of segment " + request.segment() + ": " + String.join("; ", excuses)));
            }
            return;
        }
        asking++;
        Loop.Timer slow = peers.loop().schedule(bulk ? ASK_NEXT_AFTER_BULK : ASK_NEXT_AFTER, this::askNext);
        peers.loop()
                .when(
                        peers.call(holder.name(), request, TIMEOUT).thenApply(answer -> Block.split(answer.blocks())),
                        blocks -> {
                            slow.cancel();
                            result.complete(blocks);
                        },
                        failure -> {
                            slow.cancel();
                            asking--;
                            excuses.add(holder.name() + ": " + failure.getMessage());
                            if (failure.kind() == Failure.Kind.GONE) {
                                result.completeExceptionally(failure);
                            }
                            askNext();
                        });
    }
}
