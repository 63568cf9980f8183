package dev.shardlog.cli.load;

import dev.shardlog.client.api.Rejections;
import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Upserts a file's documents into an index, in the file's order. It reads on the calling thread while earlier batches
 * are on their way, and waits when too many bytes are.
 */
public final class Loader {
    private static final int BATCH_BYTES = 1 << 20;
    private static final int BYTES_IN_FLIGHT = 32 << 20;
    /** What a write costs in memory besides its document. */
    private static final int WRITE_OVERHEAD_BYTES = 200;

    static final Duration PATIENCE = Duration.ofSeconds(60);

    private static final byte[] IF_ABSENT = new Conditions(Conditions.Check.ABSENT, 0, 0, 0).encode();

    /** How far a load has got. */
    public record Progress(long loaded, long rejected, double fraction) {}

    /** Hears of a load as it runs, on the thread that runs it. */
    public interface Listener {
        Listener NONE = new Listener() {
            @Override
            public void rejected(long line, String reason) {}

            @Override
            public void note(String text) {}

            @Override
            public void progress(Progress progress) {}
        };

        void rejected(long line, String reason);

        void note(String text);

        void progress(Progress progress);
    }

    private record Sent(CompletableFuture<Rejections> acks, List<Long> lines, long documents, int bytes) {}

    private final Function<List<Write>, CompletableFuture<Rejections>> append;
    private final String index;
    private final Rows file;
    private final Listener listener;
    private final Deque<Sent> inFlight = new ArrayDeque<>();
    private final StallWatch stalls;
    private final RepeatedIds ids = new RepeatedIds();
    private List<Write> batch = new ArrayList<>();
    private List<Long> lines = new ArrayList<>();
    private int batchBytes;
    private int bytesInFlight;
    private long loaded;
    private long rejected;
    private long unchecked;

    /** The batches go to {@code append}, which is a producer's, so that they keep their order. It also tells which rows the index refused. */
    public Loader(
            Function<List<Write>, CompletableFuture<Rejections>> append, String index, Rows file, Listener listener) {
        this(append, new StallWatch(PATIENCE, System::nanoTime), index, file, listener);
    }

    Loader(
            Function<List<Write>, CompletableFuture<Rejections>> append,
            StallWatch stalls,
            String index,
            Rows file,
            Listener listener) {
        this.stalls = stalls;
        WriteRules.checkIndex(index);
        this.append = append;
        this.index = index;
        this.file = file;
        this.listener = listener;
    }

    /** Returns once every document is durable. After a {@link Failure}, loading the file again is safe. */
    public Progress run() {
        return run(() -> {});
    }

    /** The same, with a step between sending the last batch and waiting for it. */
    Progress run(Runnable afterLastBatch) {
        file.read(new RowSink() {
            @Override
            public void document(long line, String id, byte[] json) {
                upsert(line, Write.of(Op.UPSERT, index, id, json));
            }

            @Override
            public void created(long line, String id, byte[] json) {
                upsert(line, new Write(Op.UPSERT, index, id, json, IF_ABSENT));
            }

            @Override
            public void exported(long line, String id, long version, byte[] json, boolean analysedAlike) {
                Write copy =
                        Conditions.carrying(Write.of(Op.UPSERT, index, id, json), Conditions.Check.MERGED, version);
                upsert(line, analysedAlike ? copy : Conditions.analysedAnew(copy));
            }

            @Override
            public void remembered(long line, String id, long version) {
                lines.add(line);
                add(Conditions.carrying(Write.delete(index, id), Conditions.Check.MERGED, version));
            }

            private void upsert(long line, Write write) {
                try {
                    WriteRules.check(List.of(write));
                } catch (Failure refused) {
                    rejected(line, refused.getMessage());
                    return;
                }
                if (!creates(write)) {
                    ids.observe(write.id(), line);
                }
                lines.add(line);
                add(write);
            }

            @Override
            public void superseded(long line, String id) {
                lines.add(line);
                add(Write.delete(index, id));
            }

            @Override
            public void rejected(long line, String reason) {
                rejected++;
                listener.rejected(line, reason);
            }

            @Override
            public void note(String text) {
                listener.note(text);
            }
        });
        send();
        afterLastBatch.run();
        while (!inFlight.isEmpty()) {
            awaitOldest();
        }
        ids.notes().forEach(listener::note);
        return progress();
    }

    /** The documents that are durable, of which no indexer has said whether they fit the mapping. */
    public long unchecked() {
        return unchecked;
    }

    /** Whether one of its writes is refused if its id is taken. */
    static boolean creates(Write write) {
        return Arrays.equals(write.conditions(), IF_ABSENT);
    }

    public boolean hasSentAny() {
        return loaded > 0 || bytesInFlight > 0;
    }

    private Progress progress() {
        return new Progress(loaded, rejected, file.fractionRead());
    }

    private void add(Write write) {
        batch.add(write);
        batchBytes += write.doc().length + write.id().length() + WRITE_OVERHEAD_BYTES;
        if (batchBytes >= BATCH_BYTES) {
            send();
        }
    }

    private void send() {
        while (!inFlight.isEmpty()
                && (bytesInFlight + batchBytes > BYTES_IN_FLIGHT
                        || inFlight.getFirst().acks().isDone())) {
            awaitOldest();
        }
        if (!batch.isEmpty()) {
            long documents =
                    batch.stream().filter(write -> write.op() == Op.UPSERT).count();
            inFlight.add(new Sent(append.apply(batch), lines, documents, batchBytes));
            bytesInFlight += batchBytes;
            batch = new ArrayList<>();
            lines = new ArrayList<>();
            batchBytes = 0;
        }
    }

    private void awaitOldest() {
        Sent oldest = inFlight.removeFirst();
        Rejections rejections = stalls.await(oldest.acks());
        bytesInFlight -= oldest.bytes();
        rejections.rejected().forEach(row -> listener.rejected(oldest.lines().get(row.ack()), row.reason()));
        rejected += rejections.rejected().size();
        unchecked += Math.min(rejections.unknown(), oldest.documents());
        loaded += oldest.documents() - rejections.rejected().size();
        listener.progress(progress());
    }
}
