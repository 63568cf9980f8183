package dev.shardlog.indexer.segments;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;

/** One indexer's end of the sharing of segments: it hands peers' requests to its open copies, and counts for them all. */
public final class SegmentExchange {
    private static final Duration RANKING_PERIOD = Duration.ofMillis(200);
    private static final int MOST_PIECE_BYTES = 4 << 20;
    private static final int MOST_READS = 256;

    /** What this process has done, in documents and bytes. */
    static final class Counts {
        long inverted;
        long merged;
        long taken;
        long takenBytes;
        long sentBytes;
        long failedTransfers;
        long leaderChanges;
    }

    final Loop loop;
    final Network network;
    final String name;
    final int pieceBytes;
    final Logger log;
    final Counts counts = new Counts();

    private final Metadata metadata;
    private final Worker freshWorker;
    private final Worker bulkWorker;
    private final Map<Integer, Indexing> open = new TreeMap<>();
    private Map<Integer, List<Member>> ranks = Map.of();
    private int reads;
    private boolean warm = true;

    public SegmentExchange(Loop loop, Network network, Metadata metadata, String name, int pieceBytes, Logger log) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
        this.name = name;
        this.pieceBytes = pieceBytes;
        this.log = log;
        this.freshWorker = loop.worker("transfer-fresh");
        this.bulkWorker = loop.worker("transfer-bulk");
        network.serve(
                SegmentMessages.Watch.class, watch -> of(watch.partition()).watch(watch));
        network.serve(SegmentMessages.Read.class, this::read);
        network.serve(
                SegmentMessages.Borrow.class, borrow -> of(borrow.partition()).lend(borrow));
        network.serve(
                SegmentMessages.Hurry.class, hurry -> of(hurry.partition()).hurriedByPeer(hurry.floors()));
        loop.every(RANKING_PERIOD, this::rank);
    }

    /** Nobody follows an indexer whose code is cold. */
    public void setWarm(boolean now) {
        warm = now;
    }

    public Map<String, Long> figures() {
        return Map.of(
                "partitions_led", open.values().stream().filter(Indexing::leads).count(),
                "leader_changes", counts.leaderChanges,
                "documents_inverted", counts.inverted,
                "documents_merged", counts.merged,
                "documents_taken", counts.taken,
                "segment_bytes_taken", counts.takenBytes,
                "segment_bytes_sent", counts.sentBytes,
                "segment_transfers_failed", counts.failedTransfers);
    }

    /** Completes when the transfers' workers have finished what they had. */
    public CompletableFuture<?> drained() {
        return Futures.all(List.of(freshWorker.run(() -> Done.DONE), bulkWorker.run(() -> Done.DONE)));
    }

    boolean isWarm() {
        return warm;
    }

    /** A fresh segment never queues behind a large one. */
    Worker worker(boolean fresh) {
        return fresh ? freshWorker : bulkWorker;
    }

    List<Member> copiesOf(int partition) {
        return ranks.getOrDefault(partition, List.of());
    }

    void add(int partition, Indexing indexing) {
        open.put(partition, indexing);
        rank();
    }

    void remove(int partition, Indexing indexing) {
        open.remove(partition, indexing);
    }

    private CompletableFuture<SegmentMessages.Piece> read(SegmentMessages.Read read) {
        if (read.offset() < 0 || read.length() < 0 || read.length() > MOST_PIECE_BYTES) {
            throw Failure.invalid("a piece is at most " + MOST_PIECE_BYTES + " bytes");
        }
        if (reads >= MOST_READS) {
            throw new Failure(Failure.Kind.OVERLOADED, "too many reads of segments are queued");
        }
        CompletableFuture<SegmentMessages.Piece> reading = of(read.partition()).read(read);
        reads++;
        return reading.whenComplete((piece, error) -> {
            reads--;
            counts.sentBytes += piece == null ? 0 : piece.bytes().length;
        });
    }

    private void rank() {
        ClusterState state = metadata.state();
        Member self = state.members().get(name);
        ranks = self == null || open.isEmpty() ? Map.of() : Leaders.rank(state, self.zone());
    }

    private Indexing of(int partition) {
        Indexing indexing = open.get(partition);
        if (indexing == null) {
            throw Failure.retryable(name + " has no open copy of partition " + partition);
        }
        return indexing;
    }
}
