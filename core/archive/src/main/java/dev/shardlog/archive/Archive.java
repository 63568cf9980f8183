package dev.shardlog.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Seen;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The archive as the bucket holds it. Numbers are in hexadecimal.
 *
 * <pre>
 * metadata/TIMELINE/N        an {@link ArchiveObject}
 * metadata/TIMELINE/N.skip   the series may go on with an image, whether or not N is ever stored
 * timelines/TIMELINE         a recovery has ended every earlier timeline
 * </pre>
 *
 * <p>Listings may be late, so they only say where to start. The end is found by gets.
 */
public final class Archive {
    /**
     * The newest state that can be built.
     *
     * @param whole false if the archive went on from it, in objects that are damaged or lost
     */
    public record Reading(ClusterState state, boolean whole) {}

    /** The state that the object of this number leads to. */
    record Built(long number, ClusterState state) {}

    /** The numbers that a timeline's objects may have. */
    private record Range(int timeline, long first, long last) {
        Range below(long number) {
            return new Range(timeline, first, number - 1);
        }
    }

    /** The last sound object of a range, and whether all after it were skipped, and not lost. */
    private record Last(Optional<ArchiveObject> object, boolean whole) {}

    public static final String PREFIX = "metadata/";
    public static final String TIMELINES = "timelines/";

    static final String SKIP = ".skip";
    private static final Pattern NUMBERED = Pattern.compile(".*/([0-7][0-9a-f]{15})(\\.skip)?");
    private static final byte[] MARK = {'S', 'L', 'M', 'M', 0, 0, 0, 1};
    private static final int PARALLEL_GETS = 32;
    private static final int KEYS_PER_DELETE = 1000;
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
    private static final Duration READ_PATIENCE = Duration.ofSeconds(15);

    private final Loop loop;
    private final Bucket bucket;
    private final String root;

    public Archive(Loop loop, Bucket bucket) {
        this(loop, bucket, "");
    }

    /** @param root starts all its keys */
    Archive(Loop loop, Bucket bucket, String root) {
        this.root = root;
        this.loop = loop;
        this.bucket = bucket;
    }

    /** Reads the latest timeline that has a state. Empty if none has. */
    public CompletableFuture<Optional<Reading>> read() {
        return latestTimeline().thenCompose(timeline -> readTimeline(timeline, true));
    }

    /** The latest that has been claimed, or 0. */
    public CompletableFuture<Integer> latestTimeline() {
        return latestFrom(0);
    }

    /** Ends the timeline before this one. A {@link #read} after this finds all that its cluster will ever count as archived. */
    public CompletableFuture<Done> claim(int timeline) {
        return bucket.putInReserve(timelineKey(timeline), MARK);
    }

    /** Readers stop at the first timeline that has no claim, so none is left out. */
    public CompletableFuture<Done> claimUpTo(int timeline) {
        return latestTimeline().thenCompose(latest -> claimFrom(latest + 1, timeline));
    }

    private CompletableFuture<Done> claimFrom(int first, int last) {
        return first > last ? Done.now() : claim(first).thenCompose(done -> claimFrom(first + 1, last));
    }

    /** Stores the first state of a timeline, which {@link ArchiveState#restart} has begun. A timeline has only one. */
    public CompletableFuture<Done> putImage(ClusterState state) {
        return put(
                ArchiveState.of(state).timeline(),
                0,
                ArchiveObject.imageOf(0, state).encode());
    }

    CompletableFuture<Done> put(int timeline, long number, byte[] object) {
        return bucket.putInReserve(key(timeline, number), object);
    }

    CompletableFuture<Done> skip(int timeline, long number) {
        return bucket.putInReserve(key(timeline, number) + SKIP, MARK);
    }

    CompletableFuture<Boolean> hasEnded(int timeline) {
        return exists(timelineKey(timeline + 1));
    }

    /** The point that a timeline has reached, if it has an object of this number or later. */
    CompletableFuture<Optional<Seen>> end(int timeline, long from) {
        return last(timeline, from).thenApply(last -> last.map(ArchiveObject::seen));
    }

    /** A timeline's last object, if that has this number or a later one. */
    CompletableFuture<Optional<ArchiveObject>> last(int timeline, long from) {
        return range(timeline, from).thenCompose(range -> lastOf(range, true)).thenApply(Last::object);
    }

    /** It fetches only the objects after {@code earlier}, unless an image has come since. It fails if one is not sound. */
    CompletableFuture<Built> buildUpTo(int timeline, ArchiveObject end, @Nullable Built earlier) {
        CompletableFuture<ClusterState> built = earlier != null && earlier.number() >= end.image()
                ? build(CheckedState.of(earlier.state()), new Range(timeline, earlier.number() + 1, end.number()))
                : build(CheckedState.UNCREATED, new Range(timeline, end.image(), end.number()));
        return built.thenApply(state -> {
            if (state.version() != end.seen().version()) {
                throw Failure.retryable("the archive lacks an object");
            }
            return new Built(end.number(), state);
        });
    }

    /** Deletes all before an image, earlier timelines included, if listings show the readers where to start without it. */
    CompletableFuture<Done> trim(int timeline, long image) {
        String kept = key(timeline, image);
        return patiently(() -> bucket.listAll(root + PREFIX, "")).thenCompose(items -> {
            List<String> keys = items.stream().map(Bucket.Item::key).toList();
            List<String> old = keys.subList(0, Math.max(0, keys.indexOf(kept)));
            CompletableFuture<Done> deleted = Done.now();
            for (int from = 0; from < old.size(); from += KEYS_PER_DELETE) {
                List<String> batch = old.subList(from, Math.min(old.size(), from + KEYS_PER_DELETE));
                deleted = deleted.thenCompose(done -> patiently(() -> bucket.delete(batch)));
            }
            return deleted;
        });
    }

    private CompletableFuture<Integer> latestFrom(int timeline) {
        return hasEnded(timeline).thenCompose(ended -> ended ? latestFrom(timeline + 1) : completedFuture(timeline));
    }

    private CompletableFuture<Optional<Reading>> readTimeline(int timeline, boolean whole) {
        return timeline < 0
                ? completedFuture(Optional.empty())
                : range(timeline, 0).thenCompose(range -> readRange(range, whole));
    }

    private CompletableFuture<Optional<Reading>> readRange(Range range, boolean whole) {
        return lastOf(range, whole).thenCompose(last -> {
            if (last.object().isEmpty()) {
                return readTimeline(range.timeline() - 1, last.whole());
            }
            ArchiveObject end = last.object().get();
            return build(CheckedState.UNCREATED, new Range(range.timeline(), end.image(), end.number()))
                    .thenCompose(state -> state.isCreated()
                            ? completedFuture(Optional.of(new Reading(
                                    state,
                                    last.whole()
                                            && state.version() == end.seen().version())))
                            : readRange(range.below(end.image()), false));
        });
    }

    /** Applies the objects in order, up to the first that is not sound. */
    private CompletableFuture<ClusterState> build(CheckedState from, Range range) {
        if (range.first() > range.last()) {
            return completedFuture(from.state());
        }
        long next = Math.min(range.last() + 1, range.first() + PARALLEL_GETS);
        return Futures.all(LongStream.range(range.first(), next)
                        .mapToObj(number -> get(key(range.timeline(), number)))
                        .toList())
                .thenCompose(objects -> {
                    CheckedState state = from;
                    for (Optional<byte[]> bytes : objects) {
                        CheckedState before = state;
                        Optional<CheckedState> after =
                                bytes.flatMap(ArchiveObject::decode).flatMap(object -> object.applyTo(before));
                        if (after.isEmpty()) {
                            return completedFuture(state.state());
                        }
                        state = after.get();
                    }
                    return build(state, new Range(range.timeline(), next, range.last()));
                });
    }

    private CompletableFuture<Last> lastOf(Range range, boolean whole) {
        if (range.last() < range.first()) {
            return completedFuture(new Last(Optional.empty(), whole));
        }
        String key = key(range.timeline(), range.last());
        return get(key).thenCompose(bytes -> {
            Optional<ArchiveObject> object = bytes.flatMap(ArchiveObject::decode);
            return object.isPresent()
                    ? completedFuture(new Last(object, whole))
                    : exists(key + SKIP)
                            .thenCompose(
                                    skipped -> lastOf(range.below(range.last()), whole && skipped && bytes.isEmpty()));
        });
    }

    private CompletableFuture<Range> range(int timeline, long from) {
        return patiently(() -> bucket.listAll(folder(timeline), from == 0 ? "" : key(timeline, from - 1) + SKIP))
                .thenCompose(items -> {
                    List<Long> listed = items.stream()
                            .map(item -> NUMBERED.matcher(item.key()))
                            .filter(Matcher::matches)
                            .map(name -> HexFormat.fromHexDigitsToLong(name.group(1)))
                            .toList();
                    long first = listed.isEmpty() ? from : listed.getFirst();
                    long unlisted = listed.isEmpty() ? from : listed.getLast() + 1;
                    return firstUnused(timeline, first - 1, -1, from)
                            .thenCombine(
                                    firstUnused(timeline, unlisted, 1, from),
                                    (below, above) -> new Range(timeline, below + 1, above - 1));
                });
    }

    /** Steps from a number until one has neither an object nor a mark, or is below {@code least}. */
    private CompletableFuture<Long> firstUnused(int timeline, long number, int step, long least) {
        if (number < least) {
            return completedFuture(number);
        }
        return exists(key(timeline, number))
                .thenCombine(exists(key(timeline, number) + SKIP), Boolean::logicalOr)
                .thenCompose(
                        used -> used ? firstUnused(timeline, number + step, step, least) : completedFuture(number));
    }

    private CompletableFuture<Boolean> exists(String key) {
        return get(key).thenApply(Optional::isPresent);
    }

    private CompletableFuture<Optional<byte[]>> get(String key) {
        return patiently(() -> bucket.get(key));
    }

    private <T> CompletableFuture<T> patiently(Supplier<CompletableFuture<T>> call) {
        long sinceNs = loop.nowNs();
        return loop.retry(RETRY_PAUSE, () -> !loop.hasElapsed(sinceNs, READ_PATIENCE), call);
    }

    private String timelineKey(int timeline) {
        return root + TIMELINES + HexFormat.of().toHexDigits(timeline);
    }

    private String folder(int timeline) {
        return root + PREFIX + HexFormat.of().toHexDigits(timeline) + "/";
    }

    String key(int timeline, long number) {
        return folder(timeline) + HexFormat.of().toHexDigits(number);
    }
}
