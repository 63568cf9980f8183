package dev.shardlog.indexer.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.store.IndexScan;
import dev.shardlog.indexer.apply.Applier;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.loglet.Erasure;
import dev.shardlog.query.messages.ExportMessages;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import org.apache.lucene.util.IOUtils;

/** The {@linkplain ExportMessages captures} that this indexer keeps for exports. It lives on the loop. */
public final class Exports {
    private static final int PAGE_BYTES = 1 << 20;
    private static final int MOST_FOR_A_PARTITION = 8;
    private static final Duration IDLE = Duration.ofSeconds(60);

    /** How long the last page can be asked for again. */
    private static final Duration AFTER_THE_END = Duration.ofSeconds(20);

    private final IndexerContext around;
    private final Loop loop;
    private final Worker worker;
    private final Map<String, Capture> captures = new TreeMap<>();

    private final class Capture {
        final Replica replica;
        final Applier.Scan scan;
        final boolean withDeletions;
        final HeapPool.Share memory = around.memory().pool().share(0);
        CompletableFuture<ExportMessages.Page> page = completedFuture(new ExportMessages.Page(new byte[0]));
        long number = -1;
        final long openedNs = loop.awakeNs();
        long turnedNs = openedNs;
        long usedNs = loop.nowNs();
        boolean released;

        Capture(Replica replica, Applier.Scan scan, boolean withDeletions) {
            this.withDeletions = withDeletions;
            this.replica = replica;
            this.scan = scan;
            memory.hold(scan.heapBytes() + 2 * PAGE_BYTES);
        }

        void turnPage() {
            number++;
            turnedNs = loop.awakeNs();
            page = replica.run(worker, () -> nextPage(scan.documents(), withDeletions))
                    .whenComplete((read, error) -> {
                        if (error != null || read.lines().length == 0) {
                            release();
                        }
                    });
        }

        void release() {
            if (!released) {
                released = true;
                memory.close();
                loop.detach(worker.run(() -> {
                    IOUtils.closeWhileHandlingException(scan.documents());
                    return Done.DONE;
                }));
            }
        }
    }

    public Exports(IndexerContext around) {
        this.around = around;
        this.loop = around.loop();
        this.worker = loop.worker("exports");
    }

    public CompletableFuture<ExportMessages.Opened> open(ExportMessages.Open asked, Replica replica) {
        long[] floors = asked.target().floors();
        CompletableFuture<Applier.Scan> scanned = replica.onceApplied(
                        floors, Names.nameOf(asked.scope())::equals, () -> List.of(replica))
                .thenCompose(applied -> DoubtHold.passAll(applied, List.of(asked.scope())))
                .thenCompose(passed -> replica.scan(floors, asked.scope()));
        return scanned.thenApply(scan -> {
            Capture capture = new Capture(replica, scan, asked.withDeletions());
            Capture earlier = captures.get(asked.key());
            if (earlier != null) {
                capture.release();
                return new ExportMessages.Opened(around.name(), earlier.scan.positions());
            }
            if (!capture.memory.hasRoomFor(0)
                    || captures.values().stream()
                                    .filter(other -> other.replica.equals(replica) && !other.released)
                                    .count()
                            >= MOST_FOR_A_PARTITION) {
                capture.release();
                throw new Failure(Failure.Kind.OVERLOADED, around.name() + " has no room for another export");
            }
            captures.put(asked.key(), capture);
            watch(asked.key(), capture);
            return new ExportMessages.Opened(around.name(), scan.positions());
        });
    }

    private void watch(String key, Capture capture) {
        loop.schedule(AFTER_THE_END, () -> {
            if (capture.page.isDone()
                    && (loop.hasElapsed(capture.usedNs, capture.released ? AFTER_THE_END : IDLE)
                            || isPastErasure(capture.turnedNs))) {
                capture.release();
                captures.remove(key, capture);
            } else {
                watch(key, capture);
            }
        });
    }

    /** At most one. A capture that is still advancing is left to end, or a large index could never be exported. */
    public List<String> problems() {
        return captures.values().stream().anyMatch(capture -> !capture.released && isPastErasure(capture.openedNs))
                ? List.of(Erasure.overdueIn("the files that a slow export is reading"))
                : List.of();
    }

    private boolean isPastErasure(long sinceNs) {
        return loop.hasBeenAwake(sinceNs, Erasure.viewLife(around.retention()));
    }

    public CompletableFuture<ExportMessages.Page> read(ExportMessages.Read asked) {
        Capture capture = captures.get(asked.key());
        if (capture == null) {
            throw ExportMessages.missing();
        }
        if (asked.page() == capture.number + 1 && capture.page.isDone() && !capture.released) {
            capture.turnPage();
        }
        if (asked.page() != capture.number) {
            throw ExportMessages.missing();
        }
        capture.usedNs = loop.nowNs();
        // A read that has failed may have passed some documents.
        return capture.page.exceptionally(error -> {
            var _ = Failure.of(error);
            throw ExportMessages.missing();
        });
    }

    private static ExportMessages.Page nextPage(IndexScan documents, boolean withDeletions) throws IOException {
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        ObjLongConsumer<String> deletions = (id, version) -> {
            if (withDeletions) {
                lines.writeBytes(
                        Json.write(Json.object().put(ExportMessages.DELETED, id).put("_version", version)));
                lines.write('\n');
            }
        };
        while (lines.size() < PAGE_BYTES
                && documents.giveNext(document -> write(document, documents.shard(), lines), deletions)) {
            // The takers do the work.
        }
        return new ExportMessages.Page(lines.toByteArray());
    }

    /** JSON has line breaks only between its tokens, so they can be spaces. */
    private static void write(Document document, int shard, ByteArrayOutputStream lines) {
        byte[] head = Json.write(Json.object()
                .put("_id", document.id())
                .put("_version", document.version())
                .put("_shard", shard));
        lines.write(head, 0, head.length - 1);
        lines.writeBytes(",\"_source\":".getBytes(UTF_8));
        byte[] source = document.source().clone();
        for (int at = 0; at < source.length; at++) {
            source[at] = source[at] == '\n' || source[at] == '\r' ? (byte) ' ' : source[at];
        }
        lines.writeBytes(source);
        lines.writeBytes("}\n".getBytes(UTF_8));
    }
}
