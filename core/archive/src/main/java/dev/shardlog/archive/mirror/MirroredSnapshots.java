package dev.shardlog.archive.mirror;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.BucketCopy;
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
import java.util.ArrayList;
import java.util.Collection;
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

/**
 * Copies the snapshots and bases beside the log, so that a large one delays no mark. A mark names each partition's latest snapshot
 * that is whole in the mirror.
 *
 * <p>An object that a later state no longer names is never named again. So it is <i>doomed</i> once no whole snapshot has it either, and
 * may be deleted after the next mark.
 */
final class MirroredSnapshots {
    /** Each has a pack of 8 MiB in hand twice. */
    private static final int COPIES_AT_ONCE = Math.clamp(HeapPlan.OF_THIS_PROCESS.objectBytes() / (64 << 20), 1, 4);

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
    private final BucketCopy copy;

    /** By manifest. */
    private final Map<String, Set<String>> objects = new HashMap<>();

    /** The manifests of which every object is stored. */
    private final Set<String> whole = new HashSet<>();

    private final Set<String> stored = new HashSet<>();
    private final Map<String, Pointer> pointers = new TreeMap<>();

    /** What was stored at the last sweep. Listings have had the time since to show it. */
    private Set<String> due = Set.of();

    private boolean stopped;

    MirroredSnapshots(MirrorContext context, Bucket mirror) {
        this.context = context;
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

    private CompletableFuture<Done> copy(String manifest, Set<String> keys) {
        return copy.copyEach(keys.stream().filter(key -> !stored.contains(key)).toList(), stored::add)
                .thenApply(done -> {
                    if (stored.containsAll(keys)) {
                        whole.add(manifest);
                    }
                    return Done.DONE;
                });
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
                whole.removeIf(manifest -> !named.contains(manifest));
                return new Swept(List.copyOf(listed), hasLostAny);
            });
        });
    }

    private boolean forget(List<String> unlisted) {
        if (!stored.removeAll(Set.copyOf(unlisted))) {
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
