package dev.shardlog.objectlog.spare;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.ReadBack;
import dev.shardlog.loglet.LogCopy;
import dev.shardlog.loglet.ReleasedLog.Part;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.spare.SpareStore.Sized;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The log in a mirror. Its packs are spare packs, so a promoted cluster reads and cleans them up as its own. */
public final class MirrorPacks implements LogCopy {
    /** An ended segment is packed again if it has so many packs more than it needs. */
    private static final int SPARE_PACKS = 8;

    private static final int LARGE_PACKS_IN_ONE = 32;
    private static final int SCRUB_LOOKS = 2;
    private static final Logger LOG = LoggerFactory.getLogger(MirrorPacks.class);

    private final Loop loop;
    private final Bucket mirror;
    private final SpareStore store;

    /** By shard, how many offsets of each segment have been read back. */
    private final Map<Integer, Map<SegmentId, Long>> lengths = new HashMap<>();

    /** By shard, those lengths as of the last tidying. Listings have had the time since to show them. */
    private final Map<Integer, Map<SegmentId, Long>> due = new HashMap<>();

    private final Set<Integer> adopted = new HashSet<>();
    private long copiedBytes;
    private boolean stopped;

    /** @param context with the mirror for its bucket */
    public MirrorPacks(ServiceContext context) {
        this.loop = context.loop();
        this.mirror = context.bucket();
        this.store = new SpareStore(context, pack -> Done.now());
    }

    /**
     * Reads a shard's packs back, and raises {@code sound} to how many offsets a reader would get of each wanted segment.
     *
     * @param sound what has passed already
     */
    public static CompletableFuture<?> verify(
            ReadBack copy, int shard, Map<SegmentId, Long> wanted, Map<SegmentId, Long> sound) {
        return SpareStore.list(copy.bucket(), shard)
                .thenCompose(listed -> inTurn(
                        wanted.keySet(),
                        id -> PackReach.soundLength(
                                        copy.loop(),
                                        listed.getOrDefault(id, List.of()),
                                        sound.getOrDefault(id, 0L),
                                        wanted.getOrDefault(id, 0L),
                                        each -> copy.get(each.pack().key())
                                                .thenApply(found -> SpareStore.readableUntil(each.pack(), found)))
                                .thenAccept(length -> sound.put(id, length)),
                        copy.loop()));
    }

    private static CompletableFuture<?> inTurn(
            Collection<SegmentId> segments, Function<SegmentId, CompletableFuture<?>> step, Loop loop) {
        CompletableFuture<?> all = Done.now();
        for (SegmentId id : List.copyOf(segments)) {
            all = all.thenComposeAsync(before -> step.apply(id), loop);
        }
        return all;
    }

    private static Map<SegmentId, Long> lengthsOf(Map<SegmentId, List<Sized>> packs) {
        Map<SegmentId, Long> listed = new TreeMap<>();
        packs.forEach((id, own) -> PackReach.last(own, 0)
                .ifPresent(last -> listed.put(id, last.pack().next())));
        return listed;
    }

    @Override
    public CompletableFuture<Packed> pack(Part part, long from) {
        return store.copy(part, from, part.length())
                .thenApply(stored -> new Packed(
                        stored.pack().next(),
                        stored.bytes(),
                        stored.bytes() >= store.packBytes() / LARGE_PACKS_IN_ONE));
    }

    @Override
    public void assume(SegmentId segment, long length) {
        lengthsIn(segment.shard()).merge(segment, length, Math::max);
    }

    private Map<SegmentId, Long> lengthsIn(int shard) {
        return lengths.computeIfAbsent(shard, first -> new TreeMap<>());
    }

    private long lengthOf(SegmentId segment) {
        return lengthsIn(segment.shard()).getOrDefault(segment, 0L);
    }

    @Override
    public CompletableFuture<Done> extend(int shard, List<Part> parts, Packer packer) {
        lengthsIn(shard).keySet().retainAll(parts.stream().map(Part::id).collect(Collectors.toSet()));
        CompletableFuture<Done> packed = new CompletableFuture<>();
        loop.when(
                adopt(shard, parts),
                done -> packOn(new ArrayDeque<>(parts), packer, packed),
                packed::completeExceptionally);
        return packed;
    }

    /** An earlier run may have copied much that no mark names. */
    private CompletableFuture<?> adopt(int shard, List<Part> parts) {
        if (adopted.contains(shard)) {
            return Done.now();
        }
        return store.list(shard)
                .thenCompose(listed -> {
                    Map<SegmentId, Long> reach = lengthsOf(listed);
                    return Futures.all(parts.stream()
                            .map(Part::id)
                            .filter(id -> reach.getOrDefault(id, 0L) > lengthOf(id))
                            .map(id -> soundLength(
                                            listed.getOrDefault(id, List.of()),
                                            lengthOf(id),
                                            Long.MAX_VALUE,
                                            new ReadBack(loop, mirror))
                                    .thenAccept(length -> assume(id, length)))
                            .toList());
                })
                .thenRun(() -> adopted.add(shard));
    }

    private CompletableFuture<Long> soundLength(List<Sized> packs, long from, long limit, ReadBack copy) {
        return PackReach.soundLength(
                loop, packs, from, limit, each -> stopped ? failedFuture(noLongerKept()) : store.readBack(each, copy));
    }

    private static Failure noLongerKept() {
        return Failure.conflict("this service no longer keeps the mirror");
    }

    @Override
    public CompletableFuture<?> scrub(int shard, Runnable onDamage) {
        ReadBack copy = ReadBack.scrubbing(loop, mirror);
        return store.list(shard)
                .thenCompose(listed -> inTurn(
                        lengthsIn(shard).keySet(),
                        id -> scrub(id, listed.getOrDefault(id, List.of()), 0, copy, SCRUB_LOOKS)
                                .thenAccept(isDamaged -> {
                                    if (isDamaged) {
                                        onDamage.run();
                                    }
                                }),
                        loop));
    }

    /** What is not listed is left to {@link #tidy}. A pack may have been misread or joined, so it looks again before it gives one up. */
    private CompletableFuture<Boolean> scrub(SegmentId id, List<Sized> packs, long from, ReadBack copy, int looks) {
        long expected = Math.min(lengthOf(id), lengthsOf(Map.of(id, packs)).getOrDefault(id, 0L));
        return soundLength(packs, from, expected, copy).thenCompose(sound -> {
            if (sound >= Math.min(expected, lengthOf(id))) {
                return completedFuture(false);
            }
            if (looks > 1) {
                return store.list(id).thenCompose(now -> scrub(id, now, sound, copy, sound > from ? looks : looks - 1));
            }
            LOG.warn("the mirror's copy of segment {} is damaged at offset {}, and is made again", id, sound);
            lengthsIn(id.shard()).put(id, sound);
            return completedFuture(true);
        });
    }

    /** Stores one pack after another. A chain of futures would grow with the backlog. */
    private void packOn(Deque<Part> left, Packer packer, CompletableFuture<Done> packed) {
        while (!left.isEmpty()
                && lengthOf(left.getFirst().id()) >= left.getFirst().length()) {
            left.removeFirst();
        }
        if (left.isEmpty()) {
            packed.complete(Done.DONE);
        } else if (stopped) {
            packed.completeExceptionally(noLongerKept());
        } else {
            Part part = left.getFirst();
            long from = lengthOf(part.id());
            loop.when(
                    packer.pack(part, from),
                    stored -> {
                        copiedBytes += stored.bytes();
                        // An earlier pack may have been found missing meanwhile.
                        if (lengthOf(part.id()) >= from) {
                            assume(part.id(), stored.next());
                        }
                        packOn(left, packer, packed);
                    },
                    failure -> packed.completeExceptionally(new Failure(
                            failure.kind(), "cannot copy segment " + part.id() + ": " + failure.getMessage())));
        }
    }

    @Override
    public CompletableFuture<Tidied> tidy(int shard, List<Part> ended, Predicate<SegmentId> isDead) {
        Map<SegmentId, Long> stored = new TreeMap<>(lengthsIn(shard));
        return store.list(shard).thenCompose(listed -> {
            Map<SegmentId, Long> expected = requireNonNullElse(due.put(shard, stored), Map.of());
            if (forgetLost(expected, lengthsOf(listed))) {
                due.remove(shard);
                return completedFuture(new Tidied(List.of(), true));
            }
            List<String> needless = new ArrayList<>();
            listed.forEach((id, packs) -> {
                if (isDead.test(id)) {
                    packs.forEach(each -> needless.add(each.pack().key()));
                }
            });
            CompletableFuture<?> joined = Done.now();
            for (Part part : ended) {
                if (isInPieces(listed.getOrDefault(part.id(), List.of()))) {
                    joined = joined.thenCompose(done -> join(part, needless));
                }
            }
            return joined.thenApply(done -> new Tidied(needless, false));
        });
    }

    private boolean forgetLost(Map<SegmentId, Long> expected, Map<SegmentId, Long> listed) {
        List<SegmentId> lost = expected.keySet().stream()
                .filter(id -> listed.getOrDefault(id, 0L) < Math.min(expected.getOrDefault(id, 0L), lengthOf(id)))
                .toList();
        lost.forEach(id -> lengthsIn(id.shard()).put(id, listed.getOrDefault(id, 0L)));
        return !lost.isEmpty();
    }

    private boolean isInPieces(List<Sized> packs) {
        long bytes = packs.stream().mapToLong(Sized::bytes).sum();
        return packs.size() > SPARE_PACKS * (1 + 2 * bytes / store.packBytes());
    }

    /** The pieces are as good as before if this fails. */
    private CompletableFuture<?> join(Part part, List<String> needless) {
        return stopped
                ? Done.now()
                : SpareProof.run(loop, store, part).thenApply(needless::addAll).exceptionally(error -> {
                    var _ = Failure.of(error);
                    return false;
                });
    }

    @Override
    public long copiedBytes() {
        return copiedBytes;
    }

    @Override
    public void stop() {
        stopped = true;
    }
}
