package dev.shardlog.objectlog.catalog;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.ReadBack;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Missing;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.catalog.Watermark.Span;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.SoundSpans;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the copy of a {@linkplain BucketFreeze frozen} bucket with the chains, since the listings that it was made from may lack anything.
 * A block counts only if its checksum passes there.
 *
 * <p>It also stores how far the copy has each open segment. A fenced service may yet upload to the old bucket, and tell the metadata
 * so before it learns of its fence. A sealer must not wait for that object.
 */
public final class CopyAudit {
    private static final Logger LOG = LoggerFactory.getLogger(CopyAudit.class);
    private static final int CALLS_AT_ONCE = 8;

    private final ReadBack readBack;
    private final BucketQueue copy;
    private final Registry registry;
    private final Map<SegmentId, Registry.Linked> segments = new TreeMap<>();
    private final Map<SegmentId, List<Span>> found = new TreeMap<>();

    /** Why an object could not be read, if one could not. What seems to be missing may lie there. */
    private @Nullable Failure unread;

    private CopyAudit(ReadBack readBack, Registry registry, List<Registry.Linked> needed) {
        this.readBack = readBack;
        this.copy = new BucketQueue(readBack.loop(), readBack.bucket(), CALLS_AT_ONCE);
        this.registry = registry;
        needed.forEach(segment -> segments.put(segment.id(), segment));
    }

    /**
     * Gives what the copy lacks of these segments, in order. It rejects the damaged objects.
     *
     * @param mayStore fails if the copy has been taken into use meanwhile
     */
    public static CompletableFuture<List<Missing>> run(
            ReadBack copy, Registry registry, List<Registry.Linked> needed, Supplier<CompletableFuture<?>> mayStore) {
        CopyAudit audit = new CopyAudit(copy, registry, needed);
        return audit.readTables(Keys.PACKS)
                .thenCompose(done -> audit.readTables(Keys.LOG))
                .thenCompose(done -> needed.stream().anyMatch(segment -> incarnationOf(segment) == Keys.SPARE)
                        ? audit.readTables(Keys.SPARES)
                        : Done.now())
                .thenCompose(done -> registry.vouched())
                .thenCompose(vouched -> mayStore.get().thenCompose(allowed -> audit.judge(vouched)));
    }

    private CompletableFuture<Done> readTables(String folder) {
        return copy.listAll(folder, "").thenCompose(items -> {
            CompletableFuture<Done> all = Done.now();
            for (List<String> keys : items.stream()
                    .map(Bucket.Item::key)
                    .filter(key -> Keys.parseDirectory(key).isEmpty())
                    .gather(Gatherers.windowFixed(CALLS_AT_ONCE))
                    .toList()) {
                all = all.thenCompose(before ->
                                Futures.all(keys.stream().map(this::readTable).toList()))
                        .thenApply(read -> Done.DONE);
            }
            return all;
        });
    }

    /** Of an object that has passed before, the table is enough. */
    private CompletableFuture<Done> readTable(String key) {
        ReadBack.Piece object = new ReadBack.Piece(Set.of(key), 0);
        CompletableFuture<?> read = readBack.hasPassed(object)
                ? Table.fetch(copy, key, 0)
                        .thenAccept(table -> table.ifPresent(sound ->
                                sound.runs().forEach(run -> note(key, run.segment(), run.offset(), run.next()))))
                : readBack.get(key).thenAccept(found -> {
                    if (found.isPresent() && noteSoundBlocks(key, found.get())) {
                        readBack.pass(object);
                    } else {
                        readBack.reject(key);
                    }
                });
        return read.handle((done, error) -> {
            if (error != null) {
                LOG.warn("cannot read {}: {}", key, Failure.of(error).getMessage());
                unread = Failure.of(error);
            }
            return Done.DONE;
        });
    }

    /** Gives whether the object is sound throughout. */
    private boolean noteSoundBlocks(String key, byte[] contents) {
        SoundSpans sound = SoundSpans.of(key, contents);
        sound.spans().forEach(span -> note(key, span.segment(), span.offset(), span.next()));
        return sound.isWhole();
    }

    private void note(String key, SegmentId id, long offset, long next) {
        Registry.Linked segment = segments.get(id);
        if (segment != null && isOf(key, incarnationOf(segment))) {
            found.computeIfAbsent(id, first -> new ArrayList<>()).add(new Span(id, offset, next));
        }
    }

    private static boolean isOf(String key, long incarnation) {
        return Keys.parseIncarnation(key).equals(OptionalLong.of(incarnation))
                || Keys.parsePack(key).filter(pack -> pack.mayBeOf(incarnation)).isPresent();
    }

    private static long incarnationOf(Registry.Linked segment) {
        return segment.placement().holders().getFirst().incarnation();
    }

    private List<Missing> missingOf(SegmentId id, long length) {
        List<Missing> missing = new ArrayList<>();
        long from = 0;
        for (Span span : Watermark.merge(found.getOrDefault(id, List.of()).stream())) {
            missing.add(new Missing(id, from, Math.min(span.offset(), length)));
            from = span.next();
        }
        missing.add(new Missing(id, from, length));
        return missing.stream().filter(each -> each.offset() < each.next()).toList();
    }

    private CompletableFuture<List<Missing>> judge(Map<SegmentId, Long> vouched) {
        List<Missing> lacking = new ArrayList<>();
        Map<Long, List<Span>> open = new TreeMap<>();
        segments.forEach((id, segment) -> {
            long incarnation = incarnationOf(segment);
            long copied = Watermark.prefixOf(found.getOrDefault(id, List.of()).stream());
            long least = segment.fate() instanceof Fate.Ended ended
                    ? ended.length()
                    : Math.max(
                            vouched.getOrDefault(id, 0L),
                            Watermark.decode(registry.note(incarnation)).tail(id, Stream.empty()));
            if (copied < least) {
                lacking.addAll(missingOf(id, least));
            } else if (copied > 0 && segment.fate() instanceof Fate.Open) {
                open.computeIfAbsent(incarnation, first -> new ArrayList<>()).add(new Span(id, 0, copied));
            }
        });
        if (!lacking.isEmpty() && unread != null) {
            throw Failure.retryable("the copy cannot be read back: " + unread.getMessage());
        }
        return !lacking.isEmpty()
                ? CompletableFuture.completedFuture(lacking)
                : Futures.all(open.entrySet().stream()
                                .map(ends -> copy.putInReserve(
                                        Keys.copied(ends.getKey()), new Watermark(0, 0, ends.getValue()).encode()))
                                .toList())
                        .thenApply(stored -> lacking);
    }
}
