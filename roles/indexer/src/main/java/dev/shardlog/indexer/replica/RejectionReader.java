package dev.shardlog.indexer.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Partition;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Rejection;
import dev.shardlog.indexer.apply.Applier;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.log.Chain;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.query.messages.RejectionMessages;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Counts and lists the rejections of one replica that the log still holds, and its doubts. It lives on the loop. */
public final class RejectionReader {
    private static final Duration COUNT_PERIOD = Duration.ofSeconds(1);
    private static final int READ_BYTES = 1 << 20;
    private static final List<String> ALL = List.of("*");

    private final IndexerContext around;
    private final Partition partition;
    private final Replica replica;
    private final Applier applier;
    private final DoubtHold hold;
    private long total;
    private long countedNs;
    private boolean counting;

    RejectionReader(IndexerContext around, Partition partition, Replica replica, Applier applier) {
        this.around = around;
        this.partition = partition;
        this.replica = replica;
        this.applier = applier;
        this.hold = new DoubtHold(around, replica, applier);
        this.countedNs = around.loop().nowNs() - COUNT_PERIOD.toNanos();
    }

    public DoubtHold hold() {
        return hold;
    }

    /** As of about a second ago. Counting also forgets what the log has left behind. */
    public long total() {
        if (!counting && around.loop().hasElapsed(countedNs, COUNT_PERIOD)) {
            counting = true;
            around.loop()
                    .detach(count(
                                    RejectionMessages.Kind.REJECTIONS,
                                    new long[partition.shards().size()],
                                    ALL)
                            .thenAccept(counts ->
                                    total = Arrays.stream(counts.byShard()).sum())
                            .whenComplete((done, error) -> {
                                counting = false;
                                countedNs = around.loop().nowNs();
                            }));
        }
        return total;
    }

    public CompletableFuture<RejectionMessages.Counts> count(
            RejectionMessages.Kind kind, long[] floors, List<String> indexes) {
        ClusterState state = around.metadata().state();
        return replica.onceApplied(floors, anyOf(indexes), () -> {
            long[] counts = new long[floors.length];
            for (int slot = 0; slot < counts.length; slot++) {
                long head = state.shard(partition.shards().get(slot)).chain().head();
                boolean all = indexes.equals(ALL) && applier.earlyDrops(slot).isEmpty();
                counts[slot] = kind == RejectionMessages.Kind.DOUBTS
                        ? applier.doubts(slot).list(anyOf(indexes)).size()
                        : applier.rejections(slot, head).count(head, all ? null : undropped(slot, indexes))
                                + applier.earlyRejections(slot, anyOf(indexes)).size();
            }
            return new RejectionMessages.Counts(counts);
        });
    }

    public CompletableFuture<RejectionMessages.Listed> list(RejectionMessages.ListFrom request) {
        int slot = partition.shards().indexOf(request.shard());
        long[] floors = new long[partition.shards().size()];
        floors[slot] = request.tail();
        return replica.onceApplied(floors, anyOf(request.indexes()), () -> listNow(slot, request))
                .thenCompose(found -> withIds(new ArrayList<>(found), 0))
                .thenApply(RejectionMessages.Listed::new);
    }

    private List<Rejection> listNow(int slot, RejectionMessages.ListFrom request) throws IOException {
        if (request.kind() == RejectionMessages.Kind.DOUBTS) {
            return applier.doubts(slot).list(anyOf(request.indexes())).stream()
                    .filter(doubt -> doubt.position() >= request.from())
                    .limit(request.limit())
                    .toList();
        }
        Chain chain = around.metadata().state().shard(request.shard()).chain();
        long head = chain.head();
        long from = Math.max(head, request.from());
        Predicate<String> names = anyOf(request.indexes());
        // The id of a write in a gap is lost with it.
        return Stream.concat(
                        applier
                                .rejections(slot, head)
                                .list(from, undropped(slot, request.indexes()), request.limit())
                                .stream(),
                        applier.earlyRejections(slot, names).stream().filter(each -> each.position() >= from))
                .limit(request.limit())
                .map(each -> each.id() == null && chain.gapAt(each.position()) != null ? withId(each, "") : each)
                .toList();
    }

    private static Rejection withId(Rejection bare, String id) {
        return new Rejection(bare.shard(), bare.position(), bare.index(), id, bare.reason());
    }

    /** Reads from the log the ids that were not kept, from one place of the list on. */
    private CompletableFuture<List<Rejection>> withIds(List<Rejection> list, int from) {
        int first = from;
        while (first < list.size() && list.get(first).id() != null) {
            first++;
        }
        if (first == list.size()) {
            return completedFuture(list);
        }
        int start = first;
        return around.log()
                .read(list.get(start).shard(), list.get(start).position(), READ_BYTES)
                .thenCompose(slice -> around.chores()
                        .run(() -> fill(list, start, slice.records().get())))
                .exceptionally(error -> {
                    throw Failure.retryable("reading the ids of rejected writes: "
                            + Failure.of(error).getMessage());
                })
                .thenCompose(next -> withIds(list, next));
    }

    /** Returns the first place that lies beyond the records. */
    private static int fill(List<Rejection> list, int from, List<LogRecord> records) {
        int place = from;
        for (LogRecord record : records) {
            if (place < list.size() && list.get(place).position() == record.position()) {
                list.set(place, withId(list.get(place), record.write().id()));
                place++;
            }
        }
        if (place == from) {
            throw Failure.retryable("the log does not show them yet");
        }
        return place;
    }

    private Predicate<String> undropped(int slot, List<String> patterns) {
        Set<String> dropped = applier.earlyDrops(slot);
        return anyOf(patterns).and(index -> !dropped.contains(index));
    }

    private static Predicate<String> anyOf(List<String> patterns) {
        return index -> patterns.stream().anyMatch(pattern -> Names.matches(pattern, index));
    }
}
