package dev.shardlog.objectlog.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Missing;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.SoundSpans;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.service.ServiceMessages.FindMissing;
import dev.shardlog.objectlog.service.ServiceMessages.FoundMissing;
import dev.shardlog.objectlog.service.ServiceMessages.ReadUploads;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.MemoryQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * See {@link dev.shardlog.loglet.Backend#findMissing}. It reads as any reader does. A failed read may be the store's passing fault, so
 * an offset is missing only if the store then answers for every object that may have it, and none has.
 */
public final class DamageSurvey {
    private static final int SEGMENTS_AT_ONCE = 8;
    private static final int READ_BYTES = 4 << 20;

    /** A takeover needs the answers for all its segments at once. */
    private static final Duration ANSWER_KEPT = Duration.ofMinutes(10);

    private final ServiceContext context;
    private final SegmentReader reader;
    private final Bucket store;
    private final MemoryQueue turns;
    private final Map<FindMissing, Walk> walks = new HashMap<>();

    public DamageSurvey(ServiceContext context, SegmentReader reader, Bucket store) {
        this.context = context;
        this.reader = reader;
        this.store = store;
        this.turns = new MemoryQueue(context.loop(), SEGMENTS_AT_ONCE);
    }

    /** A walk may outlast a request, or fail on its way. The next request takes it up where it is. */
    public CompletableFuture<FoundMissing> of(FindMissing asked) {
        return walks.computeIfAbsent(asked, Walk::new).answer();
    }

    private final class Walk {
        private final FindMissing asked;
        private final List<Missing> missing = new ArrayList<>();
        private CompletableFuture<Done> attempt = Done.now();
        private long offset;
        private long askedNs;

        /** What the objects were found to hold after a failed read, and the offsets at which that may change. */
        private final List<SoundSpans.Sound> sound = new ArrayList<>();

        private final NavigableSet<Long> edges = new TreeSet<>();
        private boolean isInspected;

        Walk(FindMissing asked) {
            this.asked = asked;
            this.offset = asked.offset();
            context.loop().schedule(ANSWER_KEPT, this::forgetIfUnwanted);
        }

        private void forgetIfUnwanted() {
            if (attempt.isDone() && context.loop().hasElapsed(askedNs, ANSWER_KEPT)) {
                walks.remove(asked);
            } else {
                context.loop().schedule(ANSWER_KEPT, this::forgetIfUnwanted);
            }
        }

        CompletableFuture<FoundMissing> answer() {
            askedNs = context.loop().nowNs();
            if (attempt.isDone() && offset < asked.limit()) {
                isInspected = false;
                attempt = turns.inTurn(1, () -> {
                    CompletableFuture<Done> ended = new CompletableFuture<>();
                    step(ended);
                    return ended;
                });
            }
            return attempt.thenApply(ended -> new FoundMissing(List.copyOf(missing)));
        }

        private void step(CompletableFuture<Done> ended) {
            if (offset >= asked.limit()) {
                ended.complete(Done.DONE);
                return;
            }
            ReadUploads read =
                    new ReadUploads(asked.incarnation(), asked.segment(), offset, asked.limit(), READ_BYTES, false);
            context.loop()
                    .when(
                            Done.now()
                                    .thenCompose(begun -> reader.read(read))
                                    .thenApply(answer -> Block.split(answer.joined())
                                            .getLast()
                                            .nextOffset())
                                    .exceptionallyCompose(error -> passOver(Failure.of(error))),
                            next -> {
                                offset = next;
                                step(ended);
                            },
                            ended::completeExceptionally);
        }

        /** Gives the next offset at which a reader may find something. */
        private CompletableFuture<Long> passOver(Failure failure) {
            if (failure.kind() == Failure.Kind.OVERLOADED || failure.kind() == Failure.Kind.GONE) {
                throw failure;
            }
            return (isInspected ? Done.now() : inspect()).thenApply(inspected -> {
                if (sound.stream().anyMatch(span -> span.offset() <= offset && offset < span.next())) {
                    throw failure;
                }
                long next = Math.min(Objects.requireNonNullElse(edges.higher(offset), Long.MAX_VALUE), asked.limit());
                long from = !missing.isEmpty() && missing.getLast().next() == offset
                        ? missing.removeLast().offset()
                        : offset;
                missing.add(new Missing(asked.segment(), from, next));
                return next;
            });
        }

        /** Blocks move from shared objects to packs, so those are listed last. */
        private CompletableFuture<Done> inspect() {
            sound.clear();
            long incarnation = asked.incarnation();
            return (incarnation == Keys.SPARE
                            ? Done.now()
                            : inspect(
                                    Keys.log(incarnation),
                                    key -> Keys.parseSequence(key).isPresent()
                                            || Keys.parseWindow(key).isPresent()))
                    .thenCompose(shared -> inspect(
                            Keys.packs(Keys.rootOf(incarnation), asked.segment().shard()), this::mayHoldRest))
                    .thenApply(packs -> {
                        isInspected = true;
                        return Done.DONE;
                    });
        }

        private boolean mayHoldRest(String key) {
            return Keys.parsePack(key)
                    .filter(pack -> pack.mayBeOf(asked.incarnation())
                            && (pack.mayHold(asked.segment(), offset)
                                    || (pack.first().equals(asked.segment()) && pack.offset() > offset)))
                    .isPresent();
        }

        private CompletableFuture<Done> inspect(String prefix, Predicate<String> isWanted) {
            return store.listAll(prefix, "").thenCompose(items -> {
                CompletableFuture<Done> all = completedFuture(Done.DONE);
                for (String key :
                        items.stream().map(Bucket.Item::key).filter(isWanted).toList()) {
                    all = all.thenCompose(before -> inspectObject(key));
                }
                return all;
            });
        }

        private CompletableFuture<Done> inspectObject(String key) {
            return store.get(key).thenCompose(found -> {
                byte[] contents = found.orElseThrow(() -> Failure.retryable(key + " has gone since it was listed"));
                return context.copy(contents.length, () -> SoundSpans.of(key, contents))
                        .thenApply(this::note);
            });
        }

        private Done note(SoundSpans object) {
            object.runs().stream()
                    .filter(run -> run.segment().equals(asked.segment()))
                    .forEach(run -> edges.add(run.next()));
            object.spans().stream()
                    .filter(span -> span.segment().equals(asked.segment()))
                    .forEach(span -> {
                        sound.add(span);
                        edges.add(span.offset());
                    });
            return Done.DONE;
        }
    }
}
