package dev.shardlog.log;

import static dev.shardlog.runtime.Invariants.require;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.protocol.Entry;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a new owner does before it writes: seal the open segment, find its tail, and rebuild the producer table as of
 * that tail. The chain already has the new owner's epoch, so nobody else can extend it, and the end found here counts
 * only if this owner's first link commits.
 *
 * <p>Or if its first segment, which the chain has announced meanwhile, gets its checkpoint. That names the segment's start,
 * and so the end. A later takeover therefore looks in an announced segment first, and adopts it if it finds that block.
 *
 * <p>If the open segment ends with a {@link RollNote}, the takeover adopts the segment that it names, unless that has no writes.
 * An announced segment that follows such a one names it in its {@link Origin}.
 *
 * <p>A chain from recovered metadata may lack segments, which a {@link ChainRebuild} finds first.
 */
public final class Takeover {
    private static final int REPLAY_BYTES = 4 << 20;

    /** Usually all there is to replay, and a backend may serve a small read ahead of bulk ones. */
    private static final int FIRST_REPLAY_BYTES = 256 << 10;

    private final Loop loop;
    private final Chain chain;
    private final ChainReader reader;
    private final LogTuning tuning;
    private final LogOwner owner;
    private final long nowMicros;
    private final LongConsumer memory;

    /** Seals that were sent before it was known whether their segments exist. */
    private final Map<SegmentId, CompletableFuture<Long>> guesses = new HashMap<>();

    /** @param memory is told how many bytes the takeover now needs, and throws a transient {@link Failure} if it must wait */
    public Takeover(Loop loop, Chain chain, ChainReader reader, LogTuning tuning, LogOwner owner, LongConsumer memory) {
        this.memory = memory;
        this.loop = loop;
        this.chain = chain;
        this.reader = reader;
        this.tuning = tuning;
        this.owner = owner;
        this.nowMicros = owner.nowMicros();
    }

    /**
     * Every step can be repeated, so after any failure the caller may simply run it again. It fails only with a
     * {@link Failure}, whatever the backends hold or answer. One that is not transient says that the shard is broken.
     */
    public CompletableFuture<Inheritance> run() {
        return run(null);
    }

    /** @param keeper if the open segment's backend may have lost its end, the backend whose spare copy counts where it is longer */
    public CompletableFuture<Inheritance> run(@Nullable String keeper) {
        Segment last = chain.open();
        return last == null ? completedFuture(nothing()) : guarded(() -> inherit(last, keeper));
    }

    /** The same, for a chain that is marked for a rebuild. */
    public CompletableFuture<Inheritance> rebuild(RebuildScope scope) {
        RebuildMark mark = requireNonNull(chain.rebuild());
        return guarded(() -> new ChainRebuild(chain, reader, tuning, scope, nowMicros)
                .run()
                .thenCompose(all -> all.isEmpty()
                        ? completedFuture(nothing())
                        : scope.allowsHoles() ? restoreAcrossHoles(all, scope.indexed()) : restore(all))
                .thenApply(found -> found.replacing(chain, mark)));
    }

    /** Only what the indexers or this takeover need becomes a hole. Other damage holds up only its readers, and may yet be mended. */
    private CompletableFuture<Inheritance> restoreAcrossHoles(List<Segment> all, long indexed) {
        return withHolesFrom(all, indexed)
                .thenCompose(holed -> completedFuture(holed)
                        .thenCompose(this::restore)
                        .exceptionallyCompose(error -> holed.reversed().stream()
                                .filter(Segment::checkpointed)
                                .findFirst()
                                .map(source -> restoreFromDamaged(holed, source))
                                .orElseGet(() -> CompletableFuture.failedFuture(error))));
    }

    private CompletableFuture<Inheritance> restoreFromDamaged(List<Segment> all, Segment source) {
        return withHolesFrom(all, source.start())
                .thenCompose(holed -> completedFuture(holed)
                        .thenCompose(this::restore)
                        .exceptionallyCompose(error -> reader.hasLostOpening(source)
                                .thenCompose(isLost -> isLost
                                        ? completedFuture(withoutOpening(holed))
                                        : CompletableFuture.failedFuture(error))));
    }

    /** The shard refuses the producers that it may have known. */
    private Inheritance withoutOpening(List<Segment> all) {
        Segment last = all.getLast();
        Inheritance found = new Inheritance(
                allButLast(all),
                last.reopened(),
                last.length(),
                ProducerTable.forgetting(tuning, nowMicros),
                nowMicros);
        found.skip(Gap.AFTER_LOST_BROKERS);
        return found;
    }

    private CompletableFuture<List<Segment>> withHolesFrom(List<Segment> all, long position) {
        return Futures.all(all.stream()
                .map(segment -> reader.withHolesFrom(segment, position, chain.epoch()))
                .toList());
    }

    private CompletableFuture<Inheritance> restore(List<Segment> all) {
        return restore(allButLast(all), all.getLast().reopened(), all.getLast().length());
    }

    private Inheritance nothing() {
        return new Inheritance(List.of(), null, 0, new ProducerTable(tuning), 0);
    }

    private static List<Segment> allButLast(List<Segment> segments) {
        return segments.subList(0, segments.size() - 1);
    }

    private CompletableFuture<Inheritance> guarded(Supplier<CompletableFuture<Inheritance>> steps) {
        return completedFuture(steps)
                .thenCompose(Supplier::get)
                .thenApply(found -> found.showingHolesBeyond(chain))
                .exceptionally(error -> {
                    Throwable cause =
                            error instanceof CompletionException ? requireNonNullElse(error.getCause(), error) : error;
                    throw switch (cause) {
                        case Failure failure -> failure;
                        case Error fatal -> throw fatal;
                        default -> broken("a log that can be decoded: " + cause);
                    };
                });
    }

    private CompletableFuture<Inheritance> inherit(Segment open, @Nullable String keeper) {
        CompletableFuture<Long> tail = findTail(reader.loglet(open));
        loop.schedule(loop.timings().slowSeal(), () -> {
            // A seal that recovers what lost servers held is slow by its own work, which a second one would add to.
            if (!tail.isDone() && owner.isRunning(Destination.of(open))) {
                guessRoll(open);
            }
        });
        Supplier<CompletableFuture<Inheritance>> fromOpen =
                () -> tail.thenCompose(length -> restoreLonger(open, length, keeper));
        Segment announced = chain.announced();
        if (announced == null || announced.id().epoch() == chain.epoch()) {
            return fromOpen.get();
        }
        return findTail(reader.loglet(announced))
                .thenCompose(length -> length == 0 ? fromOpen.get() : adopt(open, announced, length));
    }

    /** A roll's segment usually has the next id, and a slow seal of it need not wait for the slow seal that would reveal it. */
    private void guessRoll(Segment open) {
        SegmentId next =
                new SegmentId(open.id().shard(), open.id().epoch(), open.id().number() + 1);
        guesses.put(
                next,
                completedFuture(Segment.open(next, open.backend(), open.placement(), 0))
                        .thenCompose(segment -> reader.loglet(segment).findTail()));
    }

    private CompletableFuture<Inheritance> restoreLonger(Segment open, long length, @Nullable String keeper) {
        List<Segment> ended = allButLast(chain.segments());
        if (keeper == null) {
            return restoreOpen(open, length);
        }
        Survey.Left left = new Survey.Left(open.id(), length, open.backend(), open.placement());
        return reader.spares(keeper, open.id().shard(), List.of(left))
                .exceptionally(error -> {
                    throw Failure.retryable(
                            "the bucket's copy of its last writes, or for archive=off to go on without it ("
                                    + Failure.of(error).getMessage() + ")");
                })
                .thenCompose(spares -> spares.stream()
                        .filter(spare -> spare.id().equals(open.id()))
                        .findFirst()
                        .map(spare -> restore(ended, open.inSpareOf(keeper), spare.length()))
                        .orElseGet(() -> restoreOpen(open, length)));
    }

    private CompletableFuture<Inheritance> restoreOpen(Segment open, long length) {
        return restore(allButLast(chain.segments()), open, length).thenCompose(found -> {
            Segment next = found.roll == null || found.end() == open.start() ? null : found.roll.after(open);
            return next == null ? completedFuture(found) : finishRoll(open, length, next);
        });
    }

    /** Whatever was released from the next segment's start on is durable in both. */
    private CompletableFuture<Inheritance> finishRoll(Segment open, long openLength, Segment next) {
        CompletableFuture<Long> tail = findTail(reader.loglet(next));
        CompletableFuture<Long> guess = guesses.get(next.id());
        if (guess != null) {
            loop.detach(guess.handle((length, error) -> error == null && tail.complete(length)));
        }
        return tail.thenCompose(length -> length > next.openingLength()
                ? restoreAfter(open, rollLink(open, next), length)
                : restore(allButLast(chain.segments()), open, openLength));
    }

    private Link rollLink(Segment open, Segment next) {
        return Link.ofRoll(open.id(), new Segment.End(open.offsetOf(next.start()), nowMicros, 0), next);
    }

    private CompletableFuture<Inheritance> restoreAfter(Segment open, Link link, long length) {
        List<Segment> ended = new ArrayList<>(allButLast(chain.segments()));
        ended.add(open.ended(link.first().end()));
        if (link.adopted() != null) {
            ended.add(link.first().next().ended(link.end()));
        }
        return restore(ended, link.next(), length).thenApply(found -> found.adopting(link));
    }

    private CompletableFuture<Inheritance> adopt(Segment open, Segment announced, long length) {
        return opening(announced).thenCompose(pieces -> {
            long start = ProducerTable.asOf(Batch.checkpointIn(pieces));
            Origin origin = Origin.decode(open.id().shard(), pieces.getFirst().extension());
            RollNote note = origin == null ? null : origin.roll();
            Segment rolled = note == null ? null : note.after(open);
            Segment before = requireNonNullElse(rolled, open);
            if (start < before.start()) {
                throw broken("segment " + announced.id() + " to start after " + before.id());
            }
            // The checkpoint of a segment with no writes may not be durable, and the adopted one makes it needless.
            long kept = start > before.start() || before.checkpointed() ? before.offsetOf(start) : 0;
            Segment next = Segment.open(announced.id(), announced.backend(), announced.placement(), start);
            Link roll = rolled == null ? null : rollLink(open, rolled);
            return restoreAfter(open, new Link(before.id(), new Segment.End(kept, nowMicros, 0), next, roll), length);
        });
    }

    static Failure broken(String waitsFor) {
        return new Failure(Failure.Kind.INTERNAL, waitsFor);
    }

    /** A seal that is slow looks like one that is lost. So it is sent again, and the earlier ones may still answer. */
    private CompletableFuture<Long> findTail(Loglet loglet) {
        CompletableFuture<Long> tail = new CompletableFuture<>();
        ask(loglet, tail);
        return tail;
    }

    private void ask(Loglet loglet, CompletableFuture<Long> tail) {
        if (!tail.isDone()) {
            // Not by Loop.when, which would stop the node for an error that is no Failure.
            loop.detach(completedFuture(loglet)
                    .thenCompose(Loglet::findTail)
                    .handle((length, error) ->
                            error == null ? tail.complete(length) : tail.completeExceptionally(error)));
            loop.schedule(loop.timings().sealResend(), () -> ask(loglet, tail));
        }
    }

    /** Restores the producer table as of the end of {@code last}. */
    private CompletableFuture<Inheritance> restore(List<Segment> ended, Segment last, long length) {
        boolean hasCheckpoint = length >= last.openingLength();
        if (length < 0 || (last.checkpointed() && !hasCheckpoint)) {
            throw broken("segment " + last.id() + ", which was durable, but backend '" + last.backend() + "' has "
                            + length + " offsets of it")
                    .as(Loglet.SHORTFALL);
        }
        long end = last.positionAfter(length);
        Optional<Segment> source = hasCheckpoint
                ? Optional.of(last)
                : ended.reversed().stream().filter(Segment::checkpointed).findFirst();
        if (source.isEmpty()) {
            return completedFuture(
                    end == 0
                            ? new Inheritance(ended, last, length, new ProducerTable(tuning), 0)
                            : withoutCheckpoint(ended, last, length).afterLoss());
        }
        // A gap may lie between the two.
        long written = source.get().endPosition().orElse(end);
        return newestCheckpoint(source.get(), written).thenCompose(pieces -> {
            ByteBuffer checkpoint = Batch.checkpointIn(pieces);
            long asOf = ProducerTable.asOf(checkpoint);
            ProducerTable producers = ProducerTable.restore(tuning, checkpoint, nowMicros);
            Inheritance found = new Inheritance(
                    ended, last, length, producers, pieces.getFirst().timestamp());
            found.orderMicros = pieces.getFirst().orderMicros();
            if (asOf > 0) {
                // A checkpoint does not say whether the writes before it deleted anything.
                found.deletedMicros = pieces.getFirst().runningMicros();
            }
            return replay(written < end ? found.afterLoss() : found, source.get(), asOf, written, FIRST_REPLAY_BYTES);
        });
    }

    /**
     * Release 0.2.0 could clean up a shard's only checkpoint, though no write that a consumer needed. The shard goes on
     * without it once its idempotency keys have expired, and refuses the producers that it may have known. An accepted loss
     * may have taken the checkpoint too, and then the keys are part of that loss.
     */
    private Inheritance withoutCheckpoint(List<Segment> ended, Segment last, long length) {
        ProducerTable producers = ProducerTable.forgetting(tuning, nowMicros);
        if (chain.acceptsLoss() || !chain.gaps().isEmpty()) {
            return new Inheritance(ended, last, length, producers, nowMicros);
        }
        long endedMicros = ended.stream()
                .map(Segment::end)
                .filter(Objects::nonNull)
                .mapToLong(Segment.End::atMicros)
                .max()
                .orElse(0);
        if (Math.abs(nowMicros - endedMicros) < KeyTable.KEPT_MICROS) {
            throw broken("its idempotency keys to expire, since it has no checkpoint of its producers");
        }
        // The date may be wrong, in either direction.
        producers.distrustUntil(endedMicros);
        return new Inheritance(ended, last, length, producers, endedMicros);
    }

    /** A batch that a cut carried over may point at, or hold, a checkpoint older than the segment's own first one. */
    private CompletableFuture<List<Batch>> newestCheckpoint(Segment segment, long end) {
        if (end == segment.start()) {
            return opening(segment);
        }
        Hole atEnd = segment.holeAt(end - 1);
        if (atEnd != null) {
            return newestCheckpoint(segment, atEnd.from());
        }
        return batchAt(segment, end - 1, end).thenCompose(newest -> {
            Hole atCheckpoint = segment.holeAt(newest.newestCheckpoint());
            if (atCheckpoint != null) {
                return newestCheckpoint(segment, atCheckpoint.from());
            }
            if (newest.newestCheckpoint() < segment.start()) {
                return opening(segment);
            }
            return batchAt(segment, newest.newestCheckpoint(), end)
                    .thenCompose(holder -> ProducerTable.asOf(holder.checkpoint()) < segment.start()
                            ? opening(segment)
                            : completedFuture(List.of(holder)));
        });
    }

    /** The first pieces are held while the others are read. */
    private CompletableFuture<List<Batch>> opening(Segment segment) {
        if (segment.openingLength() > 1) {
            memory.accept((long) segment.openingLength() * tuning.checkpointBlockBytes());
        }
        return reader.opening(segment);
    }

    private CompletableFuture<Batch> batchAt(Segment segment, long position, long end) {
        return reader.read(segment, position, end, 1).thenApply(List::getFirst);
    }

    private CompletableFuture<Inheritance> replay(
            Inheritance found, Segment segment, long from, long end, int maxBytes) {
        found.producers.tidy(from, found.lastStamp(nowMicros));
        found.producers.pack(from, 0);
        memory.accept(found.producers.heapBytes());
        if (from == end) {
            return completedFuture(found);
        }
        Hole hole = segment.holeAt(from);
        if (hole != null) {
            return replay(found.afterLoss(), segment, Math.min(hole.to(), end), end, maxBytes);
        }
        return reader.read(segment, from, end, maxBytes).thenCompose(batches -> {
            require(batches.getFirst().position() == from, "a checkpoint lies at the edge of a batch");
            for (Batch batch : batches) {
                long position = batch.position();
                for (Entry entry : batch.entries()) {
                    found.producers
                            .add(entry, position, batch.timestamp(), nowMicros)
                            .released();
                    position += entry.count();
                    if (entry.deletes()) {
                        found.deletedMicros = Math.max(found.deletedMicros, batch.runningMicros());
                    }
                }
                found.producers.times().observe(batch.timestamp(), batch.skippedMicros());
                found.timestamp = Math.max(found.timestamp, batch.timestamp());
                found.orderMicros = Math.max(found.orderMicros, batch.orderMicros());
            }
            found.roll = RollNote.in(batches.getLast());
            return replay(found, segment, batches.getLast().next(), end, REPLAY_BYTES);
        });
    }
}
