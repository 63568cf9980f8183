package dev.shardlog.indexer.upkeep;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.Partition;
import dev.shardlog.indexer.recovery.Recovery;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/**
 * Deletes the snapshots of partitions that have been replaced, or were given up while being built, once they have no bases. An id is never used
 * again, so this is safe however late it acts. The first indexer that is up, of those that hold the first partition, does it.
 */
public final class RetiredSnapshots {
    private static final Duration PERIOD = Duration.ofSeconds(10);

    /** A node that had not heard of the change may have stored more since, and a listing may be late. */
    private static final Duration AGAIN = Duration.ofMinutes(10);

    private static final Pattern KEY = Pattern.compile(Snapshot.PREFIX + "([0-9]{1,9})(/.*)?");
    private static final int DELETES_PER_REQUEST = 1000;

    private final IndexerContext around;
    private final Loop loop;
    private List<Integer> sweptFor = List.of();
    private long sweptNs;

    public RetiredSnapshots(IndexerContext around) {
        this.around = around;
        this.loop = around.loop();
    }

    public void start() {
        loop.schedule(PERIOD, this::look);
    }

    private void look() {
        ClusterState state = around.metadata().state();
        Layout layout = state.layout();
        List<Integer> ids = layout.all().map(Partition::id).toList();
        List<String> pointers = state.values(Snapshot.PREFIX).keySet().stream()
                .filter(key -> isRetired(key, layout))
                .toList();
        boolean due = !pointers.isEmpty() || !ids.equals(sweptFor) || loop.hasElapsed(sweptNs, AGAIN);
        if (!due
                || layout.unusedId() == ids.size()
                || Recovery.replicasUp(state, layout.partitions().getFirst()).indexOf(around.name()) != 0) {
            start();
            return;
        }
        loop.after(
                sweep(state, pointers).thenRun(() -> {
                    sweptFor = ids;
                    sweptNs = loop.nowNs();
                }),
                this::start);
    }

    /** A snapshot can become a base for as long as its pointer stands, so that goes first. */
    private CompletableFuture<?> sweep(ClusterState state, List<String> pointers) {
        return pointers.isEmpty()
                ? deleteObjects(state)
                : around.metadata()
                        .commit(new Command.Put(Map.of(), Map.of(), pointers))
                        .thenCompose(this::deleteObjects);
    }

    private CompletableFuture<?> deleteObjects(ClusterState state) {
        Bucket bucket = around.bucket();
        return bucket.listAll(Snapshot.PREFIX, "")
                .thenCompose(items -> Futures.all(items.stream()
                        .map(Bucket.Item::key)
                        .filter(key -> isRetired(key, state.layout()) && !hasBases(key, state))
                        .gather(Gatherers.windowFixed(DELETES_PER_REQUEST))
                        .map(bucket::delete)
                        .toList()));
    }

    private static boolean hasBases(String key, ClusterState state) {
        Matcher parts = KEY.matcher(key);
        return parts.matches()
                && !Bases.storedOf(state, Integer.parseInt(parts.group(1))).isEmpty();
    }

    /** An id that this layout has not reached belongs to a later one. */
    private static boolean isRetired(String key, Layout layout) {
        Matcher parts = KEY.matcher(key);
        if (!parts.matches()) {
            return false;
        }
        int id = Integer.parseInt(parts.group(1));
        return id < layout.unusedId() && layout.find(id).isEmpty();
    }
}
