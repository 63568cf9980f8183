package dev.shardlog.archive.mirror;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.BucketCopy;
import dev.shardlog.bucket.ReadBack;
import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ElapsedTime;
import dev.shardlog.cluster.MirrorMark;
import dev.shardlog.cluster.MirrorProgress;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.Stored;
import dev.shardlog.log.Chain;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the snapshots and bases beside the log, so that a large one delays no mark. A mark names each partition's latest snapshot
 * that is whole in the mirror, which it is once its files' checksums have passed there.
 *
 * <p>An object that a later state no longer names is never named again. So it is <i>doomed</i> once no whole snapshot has it either, and
 * may be deleted after the next mark.
 */
final class MirroredSnapshots {
    /** Each has a pack of 8 MiB in hand twice. */
    private static final int COPIES_AT_ONCE = Math.clamp(HeapPlan.OF_THIS_PROCESS.objectBytes() / (64 << 20), 1, 4);

    private static final int COPY_ATTEMPTS = 3;

    /** For a snapshot that is damaged in the cluster's own bucket, until an indexer has replaced it. */
    private static final Duration REST_AFTER_DAMAGE = Duration.ofSeconds(20);

    private static final Logger LOG = LoggerFactory.getLogger(MirroredSnapshots.class);

    /** @param currentMillis the elapsed time at which it was last its partition's snapshot */
    private record Pointer(Stored stored, String manifest, long currentMillis) {}

    /**
     * What a mark may name.
     *
     * @param values the pointers and the bases, by their keys in the metadata
     * @param currentMillis the elapsed time at which the oldest of the pointers was last current, if any is not
     */
    record Choice(Map<String, Stored> values, OptionalLong currentMillis) {}

    private final MirrorContext context;
    private final Bucket mirror;
    private final Worker worker;
    private final BucketCopy copy;
    private final ReadBack readBack;

    /** By manifest. */
    private final Map<String, Set<String>> objects = new HashMap<>();

    /** By manifest, when its copy last failed its checksums. */
    private final Map<String, Long> failedNs = new HashMap<>();

    /** What a scrub has found, until {@link #forgetDamage}. */
    private final Set<String> damaged = new TreeSet<>();

    /** The manifests of which every object is stored, and has passed. */
    private final Set<String> whole = new HashSet<>();

    private final Set<String> stored = new HashSet<>();
    private final Map<String, Pointer> pointers = new TreeMap<>();

    /** What was stored at the last sweep. Listings have had the time since to show it. */
    private Set<String> due = Set.of();

    private boolean stopped;

    MirroredSnapshots(MirrorContext context, Worker worker, Bucket mirror) {
        this.context = context;
        this.worker = worker;
        this.readBack = new ReadBack(context.loop(), mirror);
        this.mirror = mirror;
        this.copy = new BucketCopy(context.loop(), context.source(), mirror, COPIES_AT_ONCE);
    }

    long copiedBytes() {
        return copy.copiedBytes();
    }

    void stop() {
        stopped = true;
    }

    /** Goes on from the snapshots of an earlier run's mark. */
    CompletableFuture<?> assume(ClusterState marked) {
        return inTurn(
                        manifestsOf(marked),
                        manifest -> read(manifest, mirror)
                                .thenAccept(found -> found.ifPresent(keys -> {
                                    stored.addAll(keys);
                                    readBack.assume(keys);
                                    whole.add(manifest);
                                })))
                .thenRun(() -> notePointers(marked));
    }

    /** Those of the partitions come first, and then the bases, the newest first. */
    private static List<String> manifestsOf(ClusterState state) {
        return Stream.concat(
                        SnapshotPointers.manifests(state).values().stream(),
                        Bases.of(state).all().reversed().stream().map(Base::manifest))
                .distinct()
                .toList();
    }

    /** Copies what this state names. A snapshot that has been replaced meanwhile is left for its successor, which shares most of it. */
    CompletableFuture<?> follow(ClusterState state) {
        Set<String> named = Set.copyOf(manifestsOf(state));
        Set<String> kept = new HashSet<>(named);
        pointers.values().forEach(pointer -> kept.add(pointer.manifest()));
        objects.keySet().retainAll(kept);
        whole.retainAll(kept);
        failedNs.keySet().retainAll(kept);
        return inTurn(
                manifestsOf(state).stream()
                        .filter(manifest -> !whole.contains(manifest))
                        .toList(),
                manifest -> read(manifest, context.source())
                        .thenCompose(found -> found.isEmpty() ? Done.now() : copy(manifest, found.get()))
                        .thenRun(() -> notePointers(state)));
    }

    private CompletableFuture<Optional<Set<String>>> read(String manifest, Bucket bucket) {
        return objects.containsKey(manifest)
                ? completedFuture(Optional.of(objects.get(manifest)))
                : context.manifests().objectsOf(manifest, bucket).thenApply(found -> {
                    found.ifPresent(keys -> objects.put(manifest, keys));
                    return found;
                });
    }

    /** An object that the mirror has is replaced only if it fails there. */
    private CompletableFuture<Done> copy(String manifest, Set<String> keys) {
        Long atNs = failedNs.get(manifest);
        return atNs != null && !context.loop().hasElapsed(atNs, REST_AFTER_DAMAGE)
                ? failedFuture(failsItsChecksums(manifest))
                : copy.copyMissing(keys.stream()
                                .filter(key -> !stored.contains(key))
                                .toList())
                        .thenCompose(done -> mend(manifest, keys, new HashMap<>()));
    }

    /** @param copies how often each key has been copied in this turn */
    private CompletableFuture<Done> mend(String manifest, Set<String> keys, Map<String, Integer> copies) {
        return context.verifier().unsound(manifest, readBack, worker).thenCompose(unsound -> {
            if (unsound.isEmpty()) {
                stored.addAll(keys);
                whole.add(manifest);
                return Done.now();
            }
            if (stopped) {
                return Done.now();
            }
            unsound.forEach(key -> copies.merge(key, 1, Integer::sum));
            if (Collections.max(copies.values()) > COPY_ATTEMPTS) {
                failedNs.put(manifest, context.loop().nowNs());
                throw failsItsChecksums(manifest);
            }
            readBack.forget(unsound);
            Set<String> copied = new HashSet<>();
            return copy.copyEach(List.copyOf(unsound), copied::add)
                    .thenCompose(done -> copied.containsAll(unsound) ? mend(manifest, keys, copies) : Done.now());
        });
    }

    private static Failure failsItsChecksums(String manifest) {
        return Failure.retryable("every copy of " + manifest + " fails its checksums");
    }

    /** Slowly reads all back that is whole. It may run beside the other calls, since only {@link #forgetDamage} acts on it. */
    CompletableFuture<?> scrub() {
        ReadBack slow = ReadBack.scrubbing(context.loop(), mirror);
        Function<String, CompletableFuture<Set<String>>> check = manifest -> whole.contains(manifest)
                ? context.verifier().unsound(manifest, slow, worker)
                : completedFuture(Set.of());
        // The second look rules out a misread, and a snapshot that has been swept meanwhile.
        return inTurn(
                whole.stream().sorted().toList(),
                manifest -> check.apply(manifest)
                        .thenCompose(suspects -> suspects.isEmpty() ? completedFuture(suspects) : check.apply(manifest))
                        .thenAccept(unsound -> {
                            if (damaged.addAll(unsound)) {
                                LOG.warn("the mirror's copy of {} is damaged, and is made again", manifest);
                            }
                        }));
    }

    boolean hasDamage() {
        return !damaged.isEmpty();
    }

    /** Never call it during a {@link #follow}. Gives whether any of what a scrub has found still counted. */
    boolean forgetDamage() {
        List<String> keys = List.copyOf(damaged);
        damaged.clear();
        return forget(keys);
    }

    /** One that fails keeps no later one from its turn. */
    private CompletableFuture<?> inTurn(List<String> manifests, Function<String, CompletableFuture<?>> step) {
        List<Failure> failures = new ArrayList<>();
        CompletableFuture<?> all = Done.now();
        for (String manifest : manifests) {
            all = all.thenComposeAsync(
                    done -> stopped
                            ? Done.now()
                            : step.apply(manifest).handle((result, error) -> {
                                Optional.ofNullable(error).map(Failure::of).ifPresent(failures::add);
                                return Done.DONE;
                            }),
                    context.loop());
        }
        return all.thenRun(() -> failures.stream().findFirst().ifPresent(failure -> {
            throw failure;
        }));
    }

    private void notePointers(ClusterState state) {
        SnapshotPointers.manifests(state).forEach((key, manifest) -> {
            Stored now = requireNonNull(state.values().get(key));
            Pointer known = pointers.get(key);
            if (whole.contains(manifest) && (known == null || known.stored().version() <= now.version())) {
                // A pointer that has since been marked as damaged speaks of the cluster's own bucket.
                Stored first = known != null && known.manifest().equals(manifest) ? known.stored() : now;
                pointers.put(key, new Pointer(first, manifest, ElapsedTime.millis(state)));
            }
        });
    }

    /** Call it with the latest state. Empty if a job may need a base that is not whole yet. */
    Optional<Choice> choose(ClusterState state) {
        notePointers(state);
        pointers.keySet().removeIf(key -> state.versionOf(key) == 0);
        Map<String, Stored> values = new TreeMap<>();
        Map<String, String> current = SnapshotPointers.manifests(state);
        LongStream.Builder outdated = LongStream.builder();
        state.layout().all().map(SnapshotPointers::keyOf).forEach(key -> {
            Pointer pointer = pointers.get(key);
            if (pointer != null) {
                values.put(key, pointer.stored());
                if (!pointer.manifest().equals(current.get(key))) {
                    outdated.add(pointer.currentMillis());
                }
            } else if (current.containsKey(key)
                    && !state.layout().next().stream()
                            .map(SnapshotPointers::keyOf)
                            .toList()
                            .contains(key)) {
                outdated.add(MirrorProgress.of(state).hold().sinceMillis());
            }
        });
        for (Base base : Bases.of(state).all()) {
            if (whole.contains(base.manifest())) {
                values.put(base.key(), requireNonNull(state.values().get(base.key())));
            } else if (Bases.isAnyHeld(state)) {
                return Optional.empty();
            }
        }
        return Optional.of(new Choice(values, outdated.build().min()));
    }

    /**
     * Whether replicas would come from the mark's snapshots to where they would from the cluster's own. That needs the log between the
     * two, and no gap there, whose writes only the later snapshot may have.
     */
    static boolean leadsAsFar(MirrorMark mark, ClusterState own) {
        return own.layout().partitions().stream()
                .allMatch(partition -> partition.shards().stream().allMatch(shard -> {
                    long from = SnapshotPointers.positionOf(mark.state(), partition.id(), shard);
                    long to = SnapshotPointers.positionOf(own, partition.id(), shard);
                    Chain chain = mark.state().shard(shard).chain();
                    return chain.head() <= from
                            && (from == to
                                    || chain.gaps().stream().noneMatch(gap -> from < gap.to() && gap.from() < to));
                }));
    }

    /** @param doomed the keys that no later {@link #choose} will name */
    record Swept(List<String> doomed, boolean hasLostAny) {}

    /** Never call it during a {@link #follow}. What has been lost is copied by the next one. */
    CompletableFuture<Swept> sweep() {
        Set<String> before = Set.copyOf(stored);
        return mirror.listAll(SnapshotPointers.PREFIX, "").thenCompose(items -> {
            Set<String> listed = items.stream().map(Bucket.Item::key).collect(Collectors.toCollection(TreeSet::new));
            boolean hasLostAny =
                    forget(due.stream().filter(key -> !listed.contains(key)).toList());
            due = before;
            return context.metadata().sync().thenCompose(this::keysNamedBy).thenApply(named -> {
                pointers.values().forEach(each -> named.addAll(objects.getOrDefault(each.manifest(), Set.of())));
                listed.removeAll(named);
                stored.retainAll(named);
                readBack.retain(named);
                whole.removeIf(manifest -> !named.contains(manifest));
                return new Swept(List.copyOf(listed), hasLostAny);
            });
        });
    }

    private boolean forget(List<String> lost) {
        readBack.forget(Set.copyOf(lost));
        if (!stored.removeAll(Set.copyOf(lost))) {
            return false;
        }
        whole.removeIf(manifest -> !stored.containsAll(objects.getOrDefault(manifest, Set.of())));
        pointers.values().removeIf(pointer -> !whole.contains(pointer.manifest()));
        return true;
    }

    /** A partition's next snapshot may inherit any object of its present one, so each of those must be known. */
    private CompletableFuture<Set<String>> keysNamedBy(ClusterState state) {
        Set<String> keys = new HashSet<>();
        Collection<String> current = SnapshotPointers.manifests(state).values();
        return inTurn(
                        manifestsOf(state),
                        manifest -> read(manifest, context.source()).thenAccept(found -> {
                            if (found.isEmpty() && current.contains(manifest)) {
                                throw Failure.retryable("a snapshot has just been replaced");
                            }
                            found.ifPresent(keys::addAll);
                        }))
                .thenApply(read -> keys);
    }
}
