package dev.shardlog.objectlog.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.CleanupFailures;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Registry;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Cleans up for a backend whose services have all left. It runs on another user of their bucket, and deletes only what is dead,
 * so a service that is added meanwhile loses nothing.
 */
public final class OrphanSweeper {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final int ROUNDS_PER_SEARCH = 60;
    private static final int CALLS_AT_ONCE = 8;

    private final Loop loop;
    private final BucketQueue store;
    private final Registry registry;
    private final BooleanSupplier isDue;
    private final List<PackSweeper> packs;
    private final CleanupFailures failures;
    private int roundsUntilSearch;

    /** @param isDue whether the services have all left, and the work falls to this node */
    public OrphanSweeper(Loop loop, Bucket bucket, Registry registry, BooleanSupplier isDue) {
        this.loop = loop;
        this.store = new BucketQueue(loop, bucket, CALLS_AT_ONCE);
        this.registry = registry;
        this.isDue = isDue;
        this.packs =
                List.of(new PackSweeper(registry, store, Keys.SPARES), new PackSweeper(registry, store, Keys.PACKS));
        this.failures = new CleanupFailures(loop);
    }

    /** Returns the same node, whose reports also tell of a sweep that keeps failing. */
    public Presence start(Presence presence) {
        start();
        return presence.reportingTo(condition -> presence.report(condition.with(Map.of(), problems())));
    }

    List<String> problems() {
        return failures.problems();
    }

    void start() {
        loop.schedule(PAUSE, () -> loop.after(isDue.getAsBoolean() ? round() : Done.now(), this::start));
    }

    private CompletableFuture<?> round() {
        List<CompletableFuture<Done>> steps = new ArrayList<>();
        if (roundsUntilSearch-- == 0) {
            roundsUntilSearch = ROUNDS_PER_SEARCH;
            packs.forEach(PackSweeper::search);
            steps.add(failures.watch(
                    "delete the shared objects of removed services", sweepShared(null, new ArrayList<>())));
        }
        CompletableFuture<?> swept =
                Futures.all(packs.stream().map(PackSweeper::round).toList());
        steps.add(failures.watch("delete the packs of removed services", swept.thenApply(all -> Done.DONE)));
        return Futures.all(steps);
    }

    /**
     * A service's objects may only go in the order of its watermark. So each page is listed first, and the metadata then confirms
     * that there is still no service. An object that cannot be read holds up no other.
     */
    private CompletableFuture<Done> sweepShared(@Nullable String token, List<Failure> unread) {
        return store.page(Keys.LOG, "", token)
                .thenCompose(page -> (page.items().isEmpty() ? Done.now() : registry.sync())
                        .thenCompose(synced -> isDue.getAsBoolean() ? deleteDead(page.items(), unread) : Done.now())
                        .thenCompose(done -> page.truncated() && isDue.getAsBoolean()
                                ? sweepShared(page.token(), unread)
                                : unread.isEmpty() ? Done.now() : CompletableFuture.failedFuture(unread.getFirst())));
    }

    private CompletableFuture<Done> deleteDead(List<Bucket.Item> items, List<Failure> unread) {
        List<String> dead = new ArrayList<>();
        return Futures.all(items.stream()
                        .map(Bucket.Item::key)
                        .map(key -> isDead(key).handle((gone, error) -> {
                            if (error != null) {
                                unread.add(Failure.of(error));
                            } else if (gone) {
                                dead.add(key);
                            }
                            return Done.DONE;
                        }))
                        .toList())
                .thenCompose(all -> store.deleteAll(dead.stream()))
                .thenApply(deleted -> Done.DONE);
    }

    /** Directories stay, since they hold no blocks. */
    private CompletableFuture<Boolean> isDead(String key) {
        if (Keys.parseSequence(key).isEmpty() && Keys.parseWindow(key).isEmpty()) {
            return completedFuture(false);
        }
        return Table.fetch(store, key, 0)
                .thenApply(table -> table.isPresent()
                        && table.get().runs().stream()
                                .allMatch(run -> registry.fate(run.segment()) instanceof Fate.Dead));
    }
}
