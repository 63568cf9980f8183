package dev.shardlog.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.MirrorMark;
import dev.shardlog.cluster.MirrorProgress;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The marks in a mirror's folder, and the fence that ends them. They are an {@link Archive} of their own, so they are found as that is.
 *
 * <pre>
 * mirror/metadata/TIMELINE/N     a {@link MirrorMark}, or its change since the one before
 * mirror/timelines/TIMELINE      the mirrored cluster has been recovered, which ends the earlier timelines
 * mirror/promoted                the fence
 * mirror/replaced                the promotion is no drill, so the mirrored cluster must take no more writes
 * mirror/asked                   a promotion wants a sign of life, which the mirrored cluster gives by deleting this
 * mirror/label                   see {@link dev.shardlog.bucket.SecondBucket}
 * </pre>
 *
 * <p>A promotion stores the fence first and reads second. A keeper stores a mark first and looks for the fence second. So a promotion
 * finds every mark that was ever counted.
 */
public final class MirrorMarks {
    /** The folder of a bucket that has an entry for each mirror in it, under the name of that mirror's folder. */
    public static final String DIRECTORY = "mirrors";

    /** Labels the failure of a keeper that has found the fence. */
    public static final String PROMOTED = "promoted";

    /** Labels the failure of a keeper that misses its last mark. */
    public static final String LOST = "lost";

    private static final String ROOT = "mirror/";
    private static final String FENCE = ROOT + "promoted";
    private static final String REPLACED = ROOT + "replaced";
    private static final String ASKED = ROOT + "asked";
    private static final byte[] CONTENTS = {'S', 'L', 'M', 'F', 0, 0, 0, 1};

    /** @param whole false if there were later marks, which are damaged or lost */
    public record Last(MirrorMark mark, boolean whole) {}

    /** A mark as it is stored under one number. */
    public static final class Encoded {
        private final int timeline;
        private final ClusterState state;
        private final ArchiveObject object;
        private final byte[] bytes;

        /** This takes long for a large state. It holds only the change if {@code before} has the number below. */
        public Encoded(MirrorMark mark, MirrorProgress.Claim claim, @Nullable Encoded before, ArchiveTuning tuning) {
            this.timeline = claim.timeline();
            this.state = mark.asState();
            this.object = before != null
                            && before.number() == claim.number() - 1
                            && claim.number() - before.image() < tuning.objectsPerImage()
                    ? before.object.next(before.state, state)
                    : ArchiveObject.imageOf(claim.number(), state);
            this.bytes = object.encode();
        }

        public long number() {
            return object.number();
        }

        /** The number of the image that it builds on. */
        public long image() {
            return object.image();
        }
    }

    private final Bucket bucket;
    private final Archive archive;

    public MirrorMarks(Loop loop, Bucket folder) {
        this.bucket = folder;
        this.archive = new Archive(loop, folder, ROOT);
    }

    /** Enters a mirror in its bucket's {@link #DIRECTORY}. */
    public static CompletableFuture<Done> enter(Bucket directory, String folder) {
        return directory.put(folder, CONTENTS);
    }

    public CompletableFuture<Optional<Last>> last() {
        return archive.read()
                .thenApply(read -> read.map(found -> new Last(MirrorMark.fromState(found.state()), found.whole())));
    }

    /** No keeper has stored anything in a later one, unless it has seen the fence. */
    public CompletableFuture<Integer> latestTimeline() {
        return archive.latestTimeline();
    }

    public CompletableFuture<Done> fence() {
        return bucket.put(FENCE, CONTENTS);
    }

    public CompletableFuture<Boolean> isFenced() {
        return bucket.get(FENCE).thenApply(Optional::isPresent);
    }

    public CompletableFuture<Boolean> isFenceListed() {
        return bucket.isListed(FENCE);
    }

    /** A promotion may have stopped between the two. */
    public CompletableFuture<Boolean> isPromoted() {
        return isFenced().thenCombine(isReplaced(), Boolean::logicalOr);
    }

    public CompletableFuture<Done> markReplaced() {
        return bucket.put(REPLACED, CONTENTS);
    }

    public CompletableFuture<Boolean> isReplaced() {
        return bucket.get(REPLACED).thenApply(Optional::isPresent);
    }

    public CompletableFuture<Done> askForSignOfLife() {
        return bucket.put(ASKED, CONTENTS);
    }

    public CompletableFuture<Boolean> isAskedForSignOfLife() {
        return bucket.get(ASKED).thenApply(Optional::isPresent);
    }

    public CompletableFuture<Done> giveSignOfLife() {
        return bucket.delete(List.of(ASKED));
    }

    /** Completes unless a promotion, or a keeper of a later timeline, has begun. */
    public CompletableFuture<Done> requireOpen(int timeline) {
        return isFenced().thenCombine(archive.hasEnded(timeline), (fenced, ended) -> {
            if (fenced) {
                throw Failure.conflict("it has been promoted").as(PROMOTED);
            }
            if (ended) {
                throw Failure.conflict("the cluster has been recovered");
            }
            return Done.DONE;
        });
    }

    /** Ends the earlier timelines, and lets readers go past a number whose mark may never arrive. */
    public CompletableFuture<Done> takeOver(int timeline, long skipped) {
        return archive.claimUpTo(timeline)
                .thenCompose(claimed -> requireOpen(timeline))
                .thenCompose(open -> archive.skip(timeline, skipped));
    }

    /** Once this completes, any promotion starts from this mark or a later one. */
    public CompletableFuture<Done> store(Encoded mark) {
        String key = archive.key(mark.timeline, mark.number());
        return requireOpen(mark.timeline)
                .thenCompose(open -> requireEarlier(mark))
                .thenCompose(found -> bucket.put(key, mark.bytes))
                .thenCompose(put -> bucket.get(key).thenCombine(requireOpen(mark.timeline), (stored, open) -> {
                    if (!Arrays.equals(stored.orElse(null), mark.bytes)) {
                        throw Failure.unknown("the bucket does not return what was put as " + key);
                    }
                    bucket.expiryProblem().ifPresent(problem -> {
                        throw Failure.retryable(problem).as(LOST);
                    });
                    return open;
                }));
    }

    /** A bucket that has been emptied takes puts as before. */
    private CompletableFuture<?> requireEarlier(Encoded mark) {
        return Futures.all(LongStream.of(mark.image(), mark.number() - 1)
                .filter(number -> number < mark.number())
                .distinct()
                .mapToObj(number -> archive.key(mark.timeline, number))
                .map(key -> bucket.get(key, 0, 1).thenCombine(skipOf(key, mark), (found, skipped) -> {
                    if (found.isEmpty() && !skipped) {
                        throw Failure.retryable("the bucket has lost " + key).as(LOST);
                    }
                    return Done.DONE;
                }))
                .toList());
    }

    /** Only an image may follow a number that was skipped. */
    private CompletableFuture<Boolean> skipOf(String key, Encoded mark) {
        return mark.object.isImage()
                ? bucket.get(key + Archive.SKIP).thenApply(Optional::isPresent)
                : completedFuture(false);
    }

    /** Deletes all before an image. */
    public CompletableFuture<Done> trim(int timeline, long image) {
        return archive.trim(timeline, image);
    }
}
