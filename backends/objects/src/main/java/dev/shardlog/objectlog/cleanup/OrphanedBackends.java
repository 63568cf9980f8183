package dev.shardlog.objectlog.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.BucketLabel;
import dev.shardlog.loglet.Registry;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs an {@link OrphanSweeper} for each backend that falls to a node which has no other use for a bucket. It sweeps only a folder that
 * shows the backend's label. Any other is no fault: the backend may have had a bucket of its own, or the operator has given this one up.
 */
public final class OrphanedBackends {
    private static final Duration LABEL_PERIOD = Duration.ofMinutes(1);

    /**
     * Where a backend's objects are, if they are in this node's bucket.
     *
     * @param label gives the id that the metadata has for it
     */
    public record Folder(Bucket bucket, Registry registry, Supplier<CompletableFuture<Optional<String>>> label) {}

    private final Loop loop;
    private final Supplier<List<String>> due;
    private final Function<String, Folder> opener;
    private final Supplier<CompletableFuture<Boolean>> takeOtherBucket;
    private final Map<String, Watch> watches = new TreeMap<>();

    /**
     * @param due the backends whose services have all left, and that fall to this node
     * @param takeOtherBucket says whether the node's files name another bucket, which {@code opener} uses from then on
     */
    public OrphanedBackends(
            Loop loop,
            Supplier<List<String>> due,
            Function<String, Folder> opener,
            Supplier<CompletableFuture<Boolean>> takeOtherBucket) {
        this.loop = loop;
        this.due = due;
        this.opener = opener;
        this.takeOtherBucket = takeOtherBucket;
    }

    /** Call when more backends may be due. Until one is, no bucket is opened. */
    public void update() {
        due.get().forEach(backend -> watches.computeIfAbsent(backend, Watch::new));
    }

    /** The same node, whose reports also tell of a sweep that keeps failing. */
    public Presence reporting(Presence presence) {
        return presence.reportingTo(condition -> presence.report(condition.with(
                Map.of(),
                watches.values().stream()
                        .filter(Watch::isDue)
                        .flatMap(watch -> watch.problems.get().stream())
                        .toList())));
    }

    private final class Watch {
        private final String backend;
        private Supplier<List<String>> problems = List::of;
        private boolean hasLabel;

        Watch(String backend) {
            this.backend = backend;
            loop.execute(this::open);
        }

        private void open() {
            Folder folder = opener.apply(backend);
            OrphanSweeper sweeper = new OrphanSweeper(loop, folder.bucket(), folder.registry(), this::isDue);
            problems = sweeper::problems;
            sweeper.start();
            check(folder);
        }

        boolean isDue() {
            return hasLabel && isWanted();
        }

        private boolean isWanted() {
            return equals(watches.get(backend)) && due.get().contains(backend);
        }

        private void check(Folder folder) {
            if (!equals(watches.get(backend))) {
                return;
            }
            CompletableFuture<Boolean> found = (isWanted() ? followFiles() : Done.now())
                    .thenCompose(followed -> isWanted() ? showsLabel(folder) : completedFuture(false));
            loop.after(
                    found.handle((present, unreachable) -> {
                        hasLabel = unreachable == null && present;
                        return Done.DONE;
                    }),
                    () -> loop.schedule(LABEL_PERIOD, () -> check(folder)));
        }
    }

    /** The cluster may have moved since this node started. Every folder is then opened anew. */
    private CompletableFuture<Done> followFiles() {
        return takeOtherBucket.get().thenApply(taken -> {
            if (taken) {
                watches.clear();
                update();
            }
            return Done.DONE;
        });
    }

    private static CompletableFuture<Boolean> showsLabel(Folder folder) {
        return folder.label()
                .get()
                .thenCompose(
                        id -> id.isPresent() ? BucketLabel.isIn(folder.bucket(), id.get()) : completedFuture(false));
    }
}
