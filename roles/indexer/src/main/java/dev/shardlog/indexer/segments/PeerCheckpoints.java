package dev.shardlog.indexer.segments;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The checkpoints that this copy keeps for peers that are starting. Each is given up soon after its last read. */
final class PeerCheckpoints {
    private static final Duration IDLE = Duration.ofSeconds(3);
    private static final int MOST = 4;

    private record Lent(IndexStore.Pin pin, List<IndexFiles.Identity> lacking, long readAwakeNs) {}

    private final SegmentExchange node;
    private final LocalCopy copy;
    private final Map<String, Lent> lent = new LinkedHashMap<>();
    private int pinning;
    private boolean closed;

    PeerCheckpoints(SegmentExchange node, LocalCopy copy) {
        this.node = node;
        this.copy = copy;
    }

    CompletableFuture<SegmentMessages.Loan> lend(SegmentMessages.Borrow borrow) {
        if (lent.size() + pinning >= MOST) {
            throw new Failure(Failure.Kind.OVERLOADED, node.name + " lends " + MOST + " checkpoints already");
        }
        pinning++;
        return copy.pin().whenComplete((pin, error) -> pinning--).thenApply(pin -> {
            Set<IndexFiles.Identity> held = Set.copyOf(borrow.held());
            List<IndexFiles.Identity> lacking =
                    pin.files().stream().filter(file -> !held.contains(file)).toList();
            String id = "loan-%016x".formatted(node.loop.random().nextLong());
            lent.put(id, new Lent(pin, lacking, node.loop.awakeNs()));
            expire();
            return new SegmentMessages.Loan(id, copy.store().lineage(), pin.files(), Transfer.sizeOf(lacking));
        });
    }

    boolean has(String id) {
        return lent.containsKey(id);
    }

    CompletableFuture<SegmentMessages.Piece> read(SegmentMessages.Read read) {
        Lent loan = requireNonNull(lent.get(read.id()));
        lent.put(read.id(), new Lent(loan.pin(), loan.lacking(), node.loop.awakeNs()));
        return copy.run(node.worker(false), () -> Transfer.pieceOf(copy.store().folder(), loan.lacking(), read));
    }

    /** It unpins after the reads that are still queued, which need the files. */
    void expire() {
        for (Map.Entry<String, Lent> loan : List.copyOf(lent.entrySet())) {
            if (closed || node.loop.hasBeenAwake(loan.getValue().readAwakeNs(), IDLE)) {
                IndexStore.Pin pin = loan.getValue().pin();
                lent.remove(loan.getKey());
                node.loop.after(copy.run(node.worker(false), () -> Done.DONE), () -> copy.unpin(pin));
            }
        }
    }

    void close() {
        closed = true;
        expire();
    }
}
