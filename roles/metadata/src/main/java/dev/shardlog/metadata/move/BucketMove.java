package dev.shardlog.metadata.move;

import static dev.shardlog.runtime.Register.MOVING;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.BucketCopy;
import dev.shardlog.bucket.BucketLabel;
import dev.shardlog.bucket.MoveMarks;
import dev.shardlog.bucket.ReadBack;
import dev.shardlog.cluster.BundledStore;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.backends.AcceptedLosses;
import dev.shardlog.cluster.backends.AddressRecord;
import dev.shardlog.cluster.backends.BackendRegistry;
import dev.shardlog.cluster.backends.BucketRecord;
import dev.shardlog.cluster.backends.TakeBucket;
import dev.shardlog.loglet.Missing;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Gates;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves all that a cluster keeps in one bucket to another, whichever nodes run, sleep or wake meanwhile.
 *
 * <ol>
 *   <li>The metadata gets labels that no bucket has, so a node that starts or joins from then on uses neither.
 *   <li>Each earlier incarnation is fenced, in the metadata and in the old bucket.
 *   <li>The objects are copied, and the copy is read back and compared with the chains. If it lacks anything, indexers commit what they have applied.
 *   <li>Both buckets get {@link MoveMarks}, for a recovery that has nothing else.
 *   <li>The new bucket gets labels of its own, and one commit records them.
 * </ol>
 *
 * <p>The {@link Followers} then take the new bucket.
 *
 * <p>Until that commit the old bucket is whole. So a move can be repeated, with any target, and one to the old bucket itself cancels it.
 */
public final class BucketMove {
    /** A node that has not heard of the move may go on storing the metadata's archive. */
    private static final String ARCHIVE = "metadata/";

    private static final String OVERTAKEN =
            "a later move-bucket has overtaken this one; once that has ended, repeat it with these nodes' files";

    private static final int COPIES_AT_ONCE = 8;
    private static final int ATTEMPTS = 10;
    private static final int SNAPSHOT_ATTEMPTS = 4;
    private static final Duration PAUSE = Duration.ofMillis(500);

    /** The cluster's folders in one bucket. */
    public interface Folders {
        /** A backend's folder, or for null the cluster's, which holds all the others. */
        Bucket of(@Nullable String backend);

        /** How nodes' files name the bucket, if they do. */
        default List<String> addresses() {
            return List.of();
        }

        /** Whether the bucket has an entry for the mirror of this name. */
        default CompletableFuture<Boolean> listsMirror(String name) {
            return CompletableFuture.completedFuture(false);
        }
    }

    /** Fences a backend's incarnations, and gives the keys of their objects that listings lack, in its folder. */
    public interface Fencer {
        CompletableFuture<List<String>> fence(Loop loop, Bucket folder, Registry registry, Set<Long> incarnations);
    }

    /** Names the parts of these segments that a backend's new folder lacks, and rejects its damaged objects. */
    public interface Auditor {
        CompletableFuture<List<Missing>> audit(
                ReadBack folder,
                Registry registry,
                List<Registry.Linked> segments,
                Supplier<CompletableFuture<?>> mayStore);
    }

    /** Gives the keys of the snapshots' objects. */
    public interface SnapshotKeys {
        CompletableFuture<List<String>> of(ClusterState state, Bucket folder);
    }

    /** Gives keys of the snapshots' objects to copy again, and none only if all pass. */
    public interface SnapshotAuditor {
        CompletableFuture<Set<String>> unsoundIn(ClusterState state, ReadBack folder, Worker worker);
    }

    /** The steps that need to know how objects are laid out. */
    public record Formats(Fencer fencer, Auditor auditor, SnapshotKeys snapshotKeys, SnapshotAuditor snapshotAuditor) {}

    /**
     * A label, as the metadata had it.
     *
     * @param backend null unless it is a backend's
     * @param id without the mark of a move
     */
    private record Label(String key, @Nullable String backend, String id) {}

    /** The labels that this move has marked, and a state in which they are. */
    private record Closed(List<Label> labels, ClusterState state) {
        boolean isOvertakenIn(ClusterState later) {
            return labels.stream().anyMatch(label -> later.versionOf(label.key()) != state.versionOf(label.key()));
        }
    }

    private final Loop loop;
    private final Network network;
    private final Metadata metadata;
    private final Folders source;
    private final Folders target;
    private final Formats formats;
    private final boolean acceptsLoss;
    private @Nullable BucketCopy copy;

    /** By backend. */
    private final Map<String, ReadBack> readBacks = new TreeMap<>();

    /** As of the last audit. */
    private final Map<String, Set<SegmentId>> lackingByBackend = new TreeMap<>();

    /** @param acceptsLoss whether to finish although part of the log cannot be found */
    public BucketMove(
            Loop loop,
            Network network,
            Metadata metadata,
            Folders source,
            Folders target,
            Formats formats,
            boolean acceptsLoss) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
        this.source = source;
        this.target = target;
        this.formats = formats;
        this.acceptsLoss = acceptsLoss;
    }

    /** No bucket is opened for a move that is refused at once. */
    private BucketCopy copy() {
        if (copy == null) {
            copy = new BucketCopy(loop, source.of(null), target.of(null), COPIES_AT_ONCE);
        }
        return copy;
    }

    public long copiedBytes() {
        return copy == null ? 0 : copy.copiedBytes();
    }

    /** Completes once the target is the cluster's bucket, which it may be already. */
    public CompletableFuture<Done> run() {
        return retry(metadata::sync)
                .thenCompose(state -> {
                    requireFollowers(state);
                    return requireNotTheMirror(state);
                })
                .thenCompose(done -> copy().tryTarget())
                .thenCompose(done -> retry(() -> labelsIn(source)))
                .thenCompose(labels -> labels.isEmpty()
                        ? requireMoved()
                        : requireNoStranger(labels)
                                .thenCompose(done -> copy().isOneBucket())
                                .thenCompose(isOne -> isOne && isInUse(labels) ? addAddresses(labels) : move(isOne)));
    }

    /** The bucket stays, and its users may take it by the target's addresses. */
    private CompletableFuture<Done> addAddresses(List<Label> labels) {
        List<String> addresses = Stream.of(source, target)
                .flatMap(bucket -> bucket.of(null).endpoints().stream())
                .map(Bucket.Endpoint::address)
                .filter(address -> !address.isEmpty())
                .toList();
        return Futures.all(labels.stream()
                        .flatMap(label -> Stream.ofNullable(addresses.isEmpty() ? null : label.backend()))
                        .map(backend -> retry(() -> new AddressRecord(metadata, backend).add(addresses)))
                        .toList())
                .thenApply(all -> Done.DONE);
    }

    /** Whether there is no move to cancel. */
    private boolean isInUse(List<Label> labels) {
        ClusterState state = metadata.state();
        return !BucketRecord.wasLeft(state, target.addresses())
                && labels.stream().noneMatch(label -> idIn(state, label.key()).startsWith(MOVING));
    }

    /** A store that withholds the mirror's entry is left to the mirror's keeper, which compares the two buckets all the time. */
    private CompletableFuture<?> requireNotTheMirror(ClusterState state) {
        return Mirror.of(state)
                .map(mirror -> Collections.disjoint(mirror.addresses(), target.addresses())
                        ? retry(() -> target.listsMirror(mirror.folder())).exceptionally(error -> {
                            if (Failure.of(error).isTransient()) {
                                throw Failure.of(error);
                            }
                            return false;
                        })
                        : CompletableFuture.completedFuture(true))
                .orElse(CompletableFuture.completedFuture(false))
                .thenAccept(holdsIt -> {
                    if (holdsIt) {
                        throw Failure.conflict(
                                "nothing was moved, because the new bucket holds the mirror; turn that off first, or move it");
                    }
                });
    }

    /** A node of an earlier level would stay on the old bucket. */
    private static void requireFollowers(ClusterState state) {
        int needed = Gates.since(TakeBucket.class);
        if (state.format() < needed) {
            throw Failure.conflict("nothing was moved, because move-bucket needs format " + needed
                    + ", and the cluster is at " + state.format()
                    + "; upgrade every node, and run 'shardlog set format=latest'");
        }
    }

    /** A bucket that this cluster has used has a label that the metadata remembers, or that a move has copied to or from the present one. */
    private CompletableFuture<?> requireNoStranger(List<Label> labels) {
        return retry(() -> storedLabels(target, labels)
                        .thenCombine(
                                storedLabels(source, labels),
                                (theirs, ours) -> theirs.isEmpty()
                                        || theirs.stream().anyMatch(this::wasOurs)
                                        || !Collections.disjoint(theirs, ours)))
                .thenCompose(known -> known
                        ? CompletableFuture.completedFuture(true)
                        : new MoveMarks(loop, target.of(null)).wasLeftFor(new MoveMarks(loop, source.of(null))))
                .thenAccept(known -> {
                    if (!known) {
                        throw Failure.conflict(
                                "nothing was moved, because another cluster with this one's id has used the new bucket");
                    }
                });
    }

    private boolean wasOurs(String label) {
        return metadata.state()
                .values()
                .containsKey(BucketRecord.formerLabelKey(label.substring(BucketLabel.PREFIX.length())));
    }

    private static CompletableFuture<List<String>> storedLabels(Folders bucket, List<Label> labels) {
        return Futures.all(labels.stream()
                        .map(label -> bucket.of(label.backend()).listAll(BucketLabel.PREFIX, ""))
                        .toList())
                .thenApply(found -> found.stream()
                        .flatMap(List::stream)
                        .map(Bucket.Item::key)
                        .toList());
    }

    private CompletableFuture<Done> requireMoved() {
        return retry(() -> labelsIn(target)).thenApply(labels -> {
            if (labels.isEmpty()) {
                throw Failure.conflict("neither bucket has the cluster's label, so nothing was moved");
            }
            return Done.DONE;
        });
    }

    private CompletableFuture<Done> move(boolean isOneBucket) {
        return retry(() -> labelsIn(source).thenCompose(this::close))
                .thenCompose(closed -> fence(closed)
                        .thenCompose(done -> isOneBucket ? Done.now() : copyAll(closed))
                        .thenCompose(done -> retry(() -> syncUnlessOvertaken(closed)))
                        .thenCompose(state -> mark(closed, isOneBucket))
                        .thenCompose(done -> relabel(closed.labels(), closed.state(), isOneBucket))
                        .exceptionally(error -> {
                            throw closed.isOvertakenIn(metadata.state())
                                    ? Failure.conflict(OVERTAKEN)
                                    : Failure.unknown(
                                            Failure.of(error).getMessage()
                                                    + "\nThe move is unfinished, and nodes use neither bucket. Repeat it, or move to the old bucket to cancel it.");
                        }));
    }

    /** Once another move has ended, a fence or an audit would meet the incarnations that are in use. */
    private CompletableFuture<ClusterState> syncUnlessOvertaken(Closed closed) {
        return metadata.sync().thenApply(state -> {
            if (closed.isOvertakenIn(state)) {
                throw Failure.conflict(OVERTAKEN);
            }
            return state;
        });
    }

    private CompletableFuture<Done> copyAll(Closed closed) {
        return retry(() -> metadata.sync()
                        .thenCompose(state -> formats.snapshotKeys().of(state, source.of(null))))
                .thenCompose(copy()::copyAll)
                .thenCompose(done -> copy().copyListed(BucketMove::isStillWritten))
                .thenCompose(done -> mendSnapshots(
                        closed, new ReadBack(loop, target.of(null)), loop.worker("read-back"), SNAPSHOT_ATTEMPTS))
                .thenCompose(done -> complete(closed, ATTEMPTS))
                // A lifecycle rule may cover the copies, and spare the small objects of the first trial.
                .thenCompose(done -> copy().tryTarget());
    }

    /** Indexers replace a snapshot that is damaged in the old bucket too, if they have its partition. */
    private CompletableFuture<Done> mendSnapshots(Closed closed, ReadBack folder, Worker worker, int attempts) {
        return retry(() -> syncUnlessOvertaken(closed)
                        .thenCompose(state -> formats.snapshotAuditor().unsoundIn(state, folder, worker)))
                .thenCompose(unsound -> {
                    if (unsound.isEmpty() || (attempts == 0 && acceptsLoss)) {
                        return Done.now();
                    }
                    if (attempts == 0) {
                        throw Failure.unknown("the copy of a snapshot or base fails its checksums in "
                                + Collections.min(unsound)
                                + ". If the old bucket has lost or damaged that, add --accept-loss");
                    }
                    folder.forget(unsound);
                    return loop.sleep(PAUSE)
                            .thenCompose(slept -> copy().copyEach(List.copyOf(unsound), stored -> {}))
                            .thenCompose(copied -> mendSnapshots(closed, folder, worker, attempts - 1));
                });
    }

    private CompletableFuture<?> copyRejected() {
        return Futures.all(readBacks.entrySet().stream()
                .map(each -> copyOf(each.getKey()).copyEach(each.getValue().takeRejected(), stored -> {}))
                .toList());
    }

    private BucketCopy copyOf(String backend) {
        return new BucketCopy(loop, source.of(backend), target.of(backend), COPIES_AT_ONCE);
    }

    private static boolean isStillWritten(String key) {
        return key.startsWith(ARCHIVE);
    }

    /** Only a listing leads to a pack or a window, and any listing may lack it. */
    private CompletableFuture<Done> complete(Closed closed, int attempts) {
        return retry(() -> syncUnlessOvertaken(closed).thenCompose(state -> audit(closed)))
                .thenCompose(lacking -> {
                    if (lacking.isEmpty()) {
                        // Other objects have their blocks.
                        return copyRejected().thenApply(copied -> Done.DONE);
                    }
                    if (attempts == 0 && acceptsLoss) {
                        return retry(metadata::sync).thenCompose(new LostLog(loop, network, metadata, lacking)::accept);
                    }
                    if (attempts == 0) {
                        throw Failure.unknown(
                                "the copy lacks part of "
                                        + lacking.stream()
                                                .map(Missing::segment)
                                                .distinct()
                                                .count() + " segments, the first in "
                                        + describe(lacking.getFirst())
                                        + ". Listings may be late; if the old bucket has lost or damaged those objects, add --accept-loss");
                    }
                    return loop.sleep(PAUSE)
                            .thenCompose(done -> copyRejected())
                            .thenCompose(done -> copy().pass(BucketMove::isStillWritten))
                            .thenCompose(done -> complete(closed, attempts - 1));
                });
    }

    private CompletableFuture<List<Missing>> audit(Closed closed) {
        return Futures.all(closed.labels().stream()
                        .flatMap(label -> Stream.ofNullable(label.backend()))
                        .map(backend -> formats.auditor()
                                .audit(
                                        readBacks.computeIfAbsent(
                                                backend, first -> new ReadBack(loop, target.of(backend))),
                                        new BackendRegistry(metadata, backend),
                                        segmentsOn(backend),
                                        () -> syncUnlessOvertaken(closed))
                                .thenApply(lacking -> {
                                    lackingByBackend.put(
                                            backend,
                                            lacking.stream()
                                                    .map(Missing::segment)
                                                    .collect(Collectors.toCollection(TreeSet::new)));
                                    return lacking;
                                }))
                        .toList())
                .thenApply(lacking -> lacking.stream().flatMap(List::stream).toList());
    }

    private String describe(Missing first) {
        return lackingByBackend.entrySet().stream()
                .filter(each -> each.getValue().contains(first.segment()))
                .map(each -> new BackendRegistry(metadata, each.getKey())
                        .describe(first.segment(), first.offset(), first.next()))
                .findFirst()
                .orElseThrow();
    }

    /** One that ended without a write may never have been stored. */
    private List<Registry.Linked> segmentsOn(String backend) {
        return metadata.state().shards().stream()
                .flatMap(shard -> Stream.concat(shard.chain().segments().stream(), shard.chain().unended().stream()))
                .filter(segment -> segment.backend().equals(backend)
                        && segment.endPosition().orElse(Long.MAX_VALUE) > segment.start())
                .map(segment -> new Registry.Linked(segment.storedAs(), segment.placement(), segment.fate()))
                .toList();
    }

    /** No upload of a snapshot to the old bucket can be published afterwards. */
    private CompletableFuture<Closed> close(List<Label> labels) {
        ClusterState state = requireUnchanged(metadata.state(), labels);
        Map<String, byte[]> writes = idsOf(labels, label -> MOVING + label.id());
        writes.put(SnapshotPointers.MOVES, new byte[0]);
        return commit(state, writes, List.of())
                .exceptionally(error -> {
                    throw Failure.retryable(Failure.of(error).getMessage());
                })
                .thenApply(closed -> new Closed(labels, requireUnchanged(closed, labels)));
    }

    private static ClusterState requireUnchanged(ClusterState state, List<Label> labels) {
        if (labels.isEmpty() || !labels.stream().allMatch(label -> label.equals(labelOf(state, label.key())))) {
            throw Failure.retryable("the bucket's label has changed");
        }
        return state;
    }

    private CompletableFuture<List<Label>> labelsIn(Folders bucket) {
        return metadata.sync()
                .thenCompose(state -> Futures.all(state.values(BucketRecord.PREFIX).keySet().stream()
                        .map(key -> labelOf(state, key))
                        .map(label -> BucketLabel.isIn(bucket.of(label.backend()), label.id())
                                .thenApply(found -> found ? Stream.of(label) : Stream.<Label>empty()))
                        .toList()))
                .thenApply(found -> found.stream().flatMap(Function.identity()).toList());
    }

    private static String idIn(ClusterState state, String key) {
        Stored stored = state.values().get(key);
        return stored == null ? "" : new String(stored.bytes(), UTF_8);
    }

    private static Label labelOf(ClusterState state, String key) {
        String id = idIn(state, key);
        return new Label(key, BucketRecord.backendOf(key), id.startsWith(MOVING) ? id.substring(MOVING.length()) : id);
    }

    /** The state is at least as new as the commit that closed the bucket, so any other incarnation knows of that. */
    private CompletableFuture<?> fence(Closed closed) {
        return Futures.all(closed.labels().stream()
                .flatMap(label -> Stream.ofNullable(label.backend()))
                .map(backend -> retry(() -> syncUnlessOvertaken(closed).thenCompose(state -> fence(state, backend)))
                        .thenCompose(copyOf(backend)::copyAll))
                .toList());
    }

    private CompletableFuture<List<String>> fence(ClusterState state, String backend) {
        Registry registry = new BackendRegistry(metadata, backend);
        Set<Long> incarnations = new TreeSet<>();
        registry.servers().forEach(service -> incarnations.add(service.incarnation()));
        state.shardNumbers().stream()
                .flatMap(shard -> registry.segments(shard).stream())
                .flatMap(segment -> segment.placement().holders().stream())
                .forEach(holder -> incarnations.add(holder.incarnation()));
        return formats.fencer().fence(loop, source.of(backend), registry, incarnations);
    }

    /** Before the commit, so that the cluster writes nothing in the new bucket while the old one still passes for its own. */
    private CompletableFuture<Done> mark(Closed closed, boolean isOneBucket) {
        long version = closed.state().versionOf(closed.labels().getFirst().key());
        return new MoveMarks(loop, target.of(null))
                .arrive(version)
                .thenCompose(done -> isOneBucket ? Done.now() : new MoveMarks(loop, source.of(null)).leave(version));
    }

    private CompletableFuture<Done> relabel(List<Label> labels, ClusterState closed, boolean isOneBucket) {
        String id = HexFormat.of().toHexDigits(loop.random().nextLong());
        Map<String, byte[]> writes = idsOf(labels, label -> id);
        if (!isOneBucket) {
            labels.forEach(label -> writes.put(BucketRecord.formerLabelKey(label.id()), new byte[0]));
            lackingByBackend.forEach(
                    (backend, lacking) -> writes.put(AcceptedLosses.keyOf(backend), AcceptedLosses.encode(lacking)));
            source.addresses().forEach(address -> writes.put(BucketRecord.formerKey(address), new byte[0]));
            writes.putAll(BundledStore.onMoveTo(closed, target.addresses()));
        }
        List<String> removals =
                target.addresses().stream().map(BucketRecord::formerKey).toList();
        return retry(() -> Futures.all(labels.stream()
                        .map(label -> BucketLabel.store(target.of(label.backend()), id))
                        .toList()))
                .thenCompose(stored -> commit(closed, writes, removals))
                .thenApply(state -> Done.DONE);
    }

    private static Map<String, byte[]> idsOf(List<Label> labels, Function<Label, String> id) {
        Map<String, byte[]> writes = new TreeMap<>();
        labels.forEach(label -> writes.put(label.key(), id.apply(label).getBytes(UTF_8)));
        return writes;
    }

    /** Writes values unless one has changed since {@code seen}. So of two moves at once, only the later one finishes. */
    private CompletableFuture<ClusterState> commit(
            ClusterState seen, Map<String, byte[]> writes, List<String> removals) {
        Map<String, Long> versions = new TreeMap<>();
        writes.keySet().forEach(key -> versions.put(key, seen.versionOf(key)));
        return metadata.commit(new Command.Put(versions, writes, removals));
    }

    private <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> attempt) {
        int[] left = {ATTEMPTS};
        return loop.retry(PAUSE, () -> --left[0] > 0, attempt);
    }
}
