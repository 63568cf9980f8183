package dev.shardlog.gateway.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Keeps a reindex's target up with its source. The log says only which documents have been written to. Each is then read as it
 * is now, and written whole or deleted, with its version. So nothing is applied twice, however often a stretch is repeated, and a write that the
 * source refused reaches the target no more than it did the source.
 */
final class DocumentFollower extends Follower {
    /** The most that the ids of one round weigh. */
    private static final int ID_BYTES = 4 << 20;

    /** For an id in the set and in the queue, beside its characters. */
    private static final int BYTES_PER_ID = 128;

    private static final int BATCHES_AT_ONCE = 4;
    private static final int MOST_IN_BATCH = 512;

    /** The most that a batch weighs. Each of its gets has a part of that, and a replica withholds a larger document. */
    private static final int BATCH_BYTES = 4 << 20;

    private static final int LEAST_ROOM = BATCH_BYTES / MOST_IN_BATCH;

    /** @param bytes the room for its source; 0 while nothing is known of that */
    private record Wanted(String id, int bytes) {}

    /** The documents that a round has found written. */
    private static final class Ids {
        final Set<String> all = new LinkedHashSet<>();
        long bytes;

        void add(String id) {
            bytes += all.add(id) ? BYTES_PER_ID + 2L * id.length() : 0;
        }

        boolean isFull() {
            return bytes >= ID_BYTES;
        }
    }

    private final String source;
    /** The room for a document of unknown size, by the last batch. A wrong guess costs a second get. */
    private int guessedBytes = LEAST_ROOM;

    DocumentFollower(JobRun run, TargetWriter writer) {
        super(run, writer);
        this.source = Names.nameOf(run.order.source());
    }

    @Override
    long[] positions() {
        return run.needed;
    }

    @Override
    CompletableFuture<Integer> round(long[] stops) {
        return run.persist(() -> writer.memory.keepingIds(ID_BYTES, () -> readAndCopy(stops)));
    }

    private CompletableFuture<Integer> readAndCopy(long[] stops) {
        long[] positions = run.needed.clone();
        Ids ids = new Ids();
        return read(positions, stops, ids::isFull, (record, shard) -> {
                    run.replayed++;
                    Write write = record.write();
                    if (write.op().isForDocument() && write.index().equals(source)) {
                        ids.add(write.id());
                    }
                })
                .thenCompose(read -> copy(ids.all))
                .thenApply(written -> {
                    System.arraycopy(positions, 0, run.needed, 0, positions.length);
                    return ids.all.size();
                });
    }

    private CompletableFuture<?> copy(Set<String> ids) {
        Deque<Wanted> left = new ArrayDeque<>();
        ids.forEach(id -> left.add(new Wanted(id, 0)));
        return Futures.all(IntStream.range(0, BATCHES_AT_ONCE)
                .mapToObj(lane -> around.repeat(() -> left.isEmpty()
                        ? completedFuture(false)
                        : copyBatch(left).thenApply(written -> true)))
                .toList());
    }

    private CompletableFuture<?> copyBatch(Deque<Wanted> left) {
        List<Wanted> batch = new ArrayList<>();
        long bytes = 0;
        do {
            int own = roomFor(left.getFirst());
            batch.add(new Wanted(left.removeFirst().id(), own));
            bytes += own;
        } while (!left.isEmpty() && bytes + roomFor(left.getFirst()) <= BATCH_BYTES);
        long room = bytes;
        return run.persist(() ->
                writer.memory.copying(room, () -> get(batch).thenCompose(got -> write(batch, got, left))));
    }

    private int roomFor(Wanted wanted) {
        return wanted.bytes() > 0 ? wanted.bytes() : guessedBytes;
    }

    private CompletableFuture<List<DocumentClient.Got>> get(List<Wanted> batch) {
        return around.documents()
                .read(reader -> Futures.all(batch.stream()
                        .map(wanted -> reader.get(source, wanted.id(), wanted.bytes()))
                        .toList()));
    }

    /** Those that were withheld go back to {@code left}. */
    private CompletableFuture<Done> write(List<Wanted> batch, List<DocumentClient.Got> answers, Deque<Wanted> left) {
        boolean alike = run.analysesAlike();
        List<Write> writes = new ArrayList<>();
        long bytes = 0;
        for (int place = 0; place < batch.size(); place++) {
            String id = batch.get(place).id();
            DocumentClient.Got got = answers.get(place);
            if (got.withheldBytes() > 0) {
                left.add(new Wanted(id, withSlack(got.withheldBytes())));
                bytes += got.withheldBytes();
            } else {
                writes.add(copyOf(id, got, alike));
                bytes += writes.getLast().doc().length;
            }
        }
        guessedBytes = withSlack((int) (bytes / batch.size()));
        return writer.write(writes);
    }

    /** A document may grow before it is asked for again. */
    private static int withSlack(int bytes) {
        return Math.max(LEAST_ROOM, bytes + bytes / 4);
    }

    private Write copyOf(String id, DocumentClient.Got got, boolean alike) {
        Document document = got.document();
        if (document != null) {
            return Conditions.copying(Write.of(Op.UPSERT, run.name, id, document.source()), document.version(), alike);
        }
        Write delete = Write.delete(run.name, id);
        return got.deletedVersion() < 0
                ? delete
                : Conditions.carrying(delete, Conditions.Check.COPIED, got.deletedVersion());
    }
}
