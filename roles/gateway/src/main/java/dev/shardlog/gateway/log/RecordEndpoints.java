package dev.shardlog.gateway.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.LogPage;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Shard;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.gateway.calls.Excerpt;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.StrictJson;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.log.Gap;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.reads.LogAccess;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JsonGenerator;

/** Reads a shard's log. */
public final class RecordEndpoints {
    static final int MAX_READS = 4096;

    private static final long HEAD = -1;
    static final Duration MAX_WAIT = Duration.ofSeconds(60);
    static final int DEFAULT_LIMIT = 1000;
    static final int MAX_LIMIT = 100_000;
    private static final int GUESSED_RECORD_BYTES = 1 << 10;
    private static final int MIN_PAGE_BYTES = 16 << 10;
    private static final int MAX_PAGE_BYTES = 4 << 20;
    /** Pages shrink as readers multiply, so that many of them cost round trips and not memory. */
    private static final int SHARED_BYTES = 32 << 20;

    /** Packing only copies a page, which is about so many times cheaper than parsing it. */
    private static final int COPIES_PER_PARSE = 16;

    /** An {@link ApiError} with the position at which the log goes on. */
    record InGap(ApiError.Detail error, int status, long next) {}

    private final Metadata metadata;
    private final ClusterCalls cluster;
    private final LogAccess access;

    /** A page has whole blocks. This bounds by how much those that wait to be rendered exceed what was asked for. */
    private final MemoryQueue oversized;

    private int reads;

    public RecordEndpoints(Loop loop, Metadata metadata, ClusterCalls cluster, LogAccess access) {
        this.access = access;
        this.metadata = metadata;
        this.cluster = cluster;
        this.oversized = new MemoryQueue(loop, SHARED_BYTES);
    }

    public CompletableFuture<Reply> read(ApiCall call) {
        Shard shard = Surveyor.known(metadata).shard(call.shard());
        long from = call.number("from", 0, HEAD);
        int limit = (int) Math.min(MAX_LIMIT, call.number("limit", 1, DEFAULT_LIMIT));
        Duration wait = call.duration("wait", MAX_WAIT);
        boolean packed = call.headers().get("Accept", "").contains(LogPage.MEDIA_TYPE);
        if (reads == MAX_READS) {
            throw new Failure(Failure.Kind.OVERLOADED, "the node has " + MAX_READS + " reads of the log open");
        }
        int wanted = Math.min(limit * GUESSED_RECORD_BYTES, SHARED_BYTES / (reads + 1));
        int pageBytes = Math.clamp(wanted, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
        CompletableFuture<Excerpt> read = from == HEAD
                ? readFromHead(shard.number(), pageBytes, wait)
                : cluster.read(shard.number(), from, pageBytes, wait);
        reads++;
        return read.thenCompose(found -> {
                    MemoryQueue.Grant room = oversized.tryTake(found.bytes() - pageBytes);
                    if (room == null) {
                        throw new Failure(
                                Failure.Kind.OVERLOADED,
                                "reads of large writes hold the " + (SHARED_BYTES >> 20)
                                        + " MiB that the node has for them");
                    }
                    return requireOpen(call, found, limit)
                            .thenCompose(open -> packed
                                    ? call.offload()
                                            .run(
                                                    found.bytes() / COPIES_PER_PARSE,
                                                    () -> Reply.of(200, LogPage.MEDIA_TYPE, found.pack(limit)))
                                    : call.offload().run(() -> render(found.decode(limit))))
                            .whenComplete((reply, error) -> room.release());
                })
                .exceptionally(error -> pointPastGap(metadata, shard.number(), from, Failure.of(error)))
                .whenComplete((reply, error) -> reads--);
    }

    private CompletableFuture<Done> requireOpen(ApiCall call, Excerpt found, int limit) {
        return !access.restricts(call.caller())
                ? Done.now()
                : call.offload()
                        .run(() -> found.decode(limit).records().stream()
                                .filter(record -> record.write().op() != Op.DROP)
                                .map(record -> record.write().index())
                                .distinct()
                                .toList())
                        .thenCompose(indexes -> access.require(call.caller(), indexes));
    }

    static Reply pointPastGap(Metadata metadata, int shard, long from, Failure failure) {
        Gap gap = metadata.state().shard(shard).chain().gapAt(from);
        if (gap == null) {
            throw failure;
        }
        ApiError gone = ApiError.of(gap.failure(shard));
        return Replies.json(
                gone.status(), ApiJson.MAPPER.writeValueAsBytes(new InGap(gone.error(), gone.status(), gap.to())));
    }

    /** Cleanup may move the head meanwhile. The reader asked for no position, so none that it wanted is gone. */
    private CompletableFuture<Excerpt> readFromHead(int shard, int pageBytes, Duration wait) {
        long head = metadata.state().shard(shard).chain().firstReadable();
        return cluster.read(shard, head, pageBytes, wait)
                .exceptionallyCompose(error -> Failure.of(error).kind() == Failure.Kind.GONE
                                && metadata.state().shard(shard).chain().firstReadable() > head
                        ? readFromHead(shard, pageBytes, wait)
                        : CompletableFuture.failedFuture(error));
    }

    private static Reply render(LogPage page) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try (JsonGenerator out = ApiJson.MAPPER.createGenerator(body)) {
            out.writeStartObject().writeArrayPropertyStart("records");
            page.records().forEach(record -> render(record, page, out));
            out.writeEndArray().writeNumberProperty("next", page.next()).writeEndObject();
        }
        return Replies.json(200, body.toByteArray());
    }

    private static void render(LogRecord record, LogPage page, JsonGenerator out) {
        Write write = record.write();
        out.writeStartObject()
                .writeNumberProperty("position", record.position())
                .writeNumberProperty("timestamp", record.timestamp())
                .writeStringProperty("segment", page.segment())
                .writeStringProperty("backend", page.backend())
                .writeStringProperty("index", write.index())
                .writeStringProperty("op", write.op().label())
                .writeStringProperty("id", write.id());
        if (write.conditions().length > 0) {
            out.writeBinaryProperty("conditions_base64", write.conditions());
        }
        // Writers log what a binary client sends without parsing it, so a doc may hold anything.
        if (write.doc().length > 0 && StrictJson.isObject(write.doc())) {
            out.writeName("doc").writeRawValue(new String(write.doc(), UTF_8));
        } else if (write.doc().length > 0 || write.op() != Op.DELETE) {
            out.writeBinaryProperty("doc_base64", write.doc());
        }
        out.writeEndObject();
    }
}
