package dev.shardlog.bench.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.bench.load.SteadyFeed;
import dev.shardlog.bench.partition.Costs.Used;
import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.values.Json;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.files.DeferringFolder;
import dev.shardlog.index.files.DiskFolder;
import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.SegmentJob;
import dev.shardlog.index.store.StoreOptions;
import dev.shardlog.index.store.StoredSegment;
import dev.shardlog.indexer.apply.Applier;
import dev.shardlog.indexer.apply.Standing;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * One copy of a partition, on the product's own applier, store and jobs. Time is the scenario's: a job lasts as long as it
 * keeps a processor busy, and the copy waits for it. So segments come and go as they would on a machine that is large enough.
 */
final class SteadyCopy {
    private static final long CHECKPOINT_NS = 15_000_000_000L;
    private static final long JOB_BYTES = 4 << 20;
    private static final int MOST_INVERTS = 6;
    private static final int MOST_MERGES = 4;

    final IndexStore store;
    final Mapping mapping;

    private final Costs costs;
    private final long refreshNs;
    private final ClusterState state;
    private final Applier applier;
    private final long[] next;
    private final ExecutorService pool = Executors.newCachedThreadPool();
    private final List<Job> jobs = new ArrayList<>();
    private Future<?> checkpointing = CompletableFuture.completedFuture(null);
    private Standing standing;
    private long nowNs;
    private long refreshedNs;
    private long savedNs;

    SteadyCopy(Path path, int shards, String mappingsJson, IndexerTuning tuning, boolean changes, Costs costs)
            throws IOException {
        Mappings mappings = new Mappings();
        Settings settings = new Settings("bench", shards, 1, 60_000, new TreeMap<>(Map.of("indexer-1", Role.INDEXER)));
        ClusterState created = ClusterState.UNCREATED.apply(
                new Command.Create(settings, List.of(new BackendSpec("brokers", Role.BROKER)), "brokers"));
        Declaration declared =
                Declaration.ofNewIndex(Json.read(("{\"mappings\":" + mappingsJson + "}").getBytes(UTF_8)));
        ClusterState mapped = created.apply(mappings.extend(created, SteadyFeed.INDEX, declared));
        List<Integer> all = IntStream.range(0, shards).boxed().toList();
        CheckedFolder folder = new CheckedFolder(
                new DeferringFolder(new DiskFolder(Files.createDirectories(path))),
                new PageCache(tuning.cacheBytes() / 4));
        if (IndexFiles.exists(folder)) {
            IndexFiles.verify(folder, "bench", all);
        }

        this.costs = costs;
        this.refreshNs = tuning.refreshPeriod().toNanos();
        this.state = mapped.apply(new SettingsCommand.Configure(
                null, null, null, null, changes, null, null, null, null, null, null, null));
        this.mapping = mappings.find(mapped, SteadyFeed.INDEX);
        this.store = IndexStore.open(
                folder,
                new StoreOptions(
                        "bench",
                        all,
                        scope -> mappings.find(mapped, scope),
                        System.nanoTime(),
                        2 * tuning.bufferBytes(),
                        tuning.changedBytes(),
                        100_000,
                        StoreOptions.MOST_DOCUMENTS));
        store.jobs().keepRowsIn(new PageCache(tuning.keptRowBytes()));
        this.applier = new Applier(new Partition(0, all, List.of("indexer-1")), store, mappings);
        applier.limitMemory(tuning.bufferBytes() / 2, 0);
        this.next = store.positions().clone();
        this.standing = applier.apply(state, List.of(), false).standing();
    }

    private final class Job {
        final String step;
        final long beganNs = nowNs;
        final Future<StoredSegment> result;
        volatile long thread;
        volatile long startNs;
        volatile long tookNs = -1;

        Job(SegmentJob job, String step) {
            this.step = step;
            this.result = pool.submit(() -> {
                Used start = Used.soFar();
                startNs = start.ns();
                thread = Thread.currentThread().threadId();
                StoredSegment built = job.build().get();
                Used used = start.untilNow();
                costs.add(step, used, built.documents());
                tookNs = used.ns();
                return built;
            });
        }

        /** How far it has come, on the scenario's clock. */
        long reachedNs() {
            long running = thread == 0 ? 0 : Costs.THREADS.getThreadCpuTime(thread) - startNs;
            return beganNs + (tookNs >= 0 ? tookNs : running);
        }
    }

    /** Applies the writes of a stretch of time, and does what else falls due in it. */
    void advance(List<Entry> entries, long ns) throws Exception {
        nowNs += ns;
        apply(entries);
        if (standing.installing()) {
            apply(List.of());
        }
        for (Job job : List.copyOf(jobs)) {
            long slackNs = job.step.equals("invert") ? 20_000_000 : 200_000_000;
            while (!job.result.isDone() && job.reachedNs() + slackNs < nowNs) {
                Thread.sleep(1);
            }
            if (job.result.isDone() && job.reachedNs() <= nowNs) {
                install(job);
            }
        }
        if (nowNs - refreshedNs >= refreshNs && running("invert") == 0) {
            refreshedNs = nowNs;
            refresh();
        } else if (standing.installed()) {
            merge();
        }
        if (checkpointing.isDone()
                && nowNs - savedNs >= (store.wouldCheckpointFreeMuch() ? CHECKPOINT_NS / 5 : CHECKPOINT_NS)) {
            checkpoint();
        }
    }

    /** Loads the whole catalog as fast as it can. */
    void preload(SteadyFeed feed) throws Exception {
        int step = Math.max(1, 1000 / next.length);
        List<Entry> entries = feed.first(0, step);
        for (int rank = step; !entries.isEmpty(); rank += step) {
            apply(entries);
            hurry(store.unfrozenBytes() > 40 << 20);
            entries = feed.first(rank, rank + step);
        }
        hurry(true);
        while (store.pendingBytes() > 1 << 20 || !jobs.isEmpty() || store.installing() > 0) {
            apply(List.of());
            hurry(true);
            Thread.sleep(standing.installing() ? 0 : 5);
        }
    }

    void save() throws Exception {
        checkpoint();
        checkpointing.get();
        store.deleteUnusedFiles();
    }

    private void apply(List<Entry> entries) throws Exception {
        List<Applier.Work> works = new ArrayList<>();
        long micros = System.currentTimeMillis() * 1000;
        for (Entry entry : entries) {
            long from = next[entry.shard()];
            next[entry.shard()] += entry.count();
            LogSource.Slice slice =
                    new LogSource.Slice(from + entry.count(), () -> recordsOf(entry, from, micros), entry.size(), 0);
            works.add(new Applier.Work(entry.shard(), slice, Long.MAX_VALUE));
        }

        Used start = Used.soFar();
        while (true) {
            Applier.Progress progress = applier.apply(state, works, false);
            standing = progress.standing();
            if (Arrays.equals(progress.positions(), next)) {
                break;
            }
            if (standing.full()) {
                hurry(true);
                Thread.sleep(standing.installing() ? 0 : 2);
            }
        }
        costs.add(
                "apply",
                start.untilNow(),
                entries.stream().mapToLong(Entry::count).sum());
    }

    private static List<LogRecord> recordsOf(Entry entry, long from, long micros) {
        List<LogRecord> records = new ArrayList<>(entry.count());
        for (Write write : entry.writes()) {
            records.add(new LogRecord(from + records.size(), micros, write));
        }
        return records;
    }

    private void hurry(boolean refreshes) throws Exception {
        for (Job job : List.copyOf(jobs)) {
            if (job.result.isDone()) {
                install(job);
            }
        }
        if (refreshes && running("invert") == 0) {
            refresh();
        }
    }

    private void install(Job job) throws Exception {
        Used start = Used.soFar();
        applier.install(job.result.get());
        jobs.remove(job);
        costs.add("apply", start.untilNow(), 0);
    }

    private long running(String step) {
        return jobs.stream().filter(job -> job.step.equals(step)).count();
    }

    private void refresh() throws IOException {
        Used start = Used.soFar();
        long bytes = store.unfrozenBytes();
        int count = Math.clamp(Math.ceilDiv(bytes, JOB_BYTES), 0, MOST_INVERTS);
        for (int i = 0; i < count; i++) {
            SegmentJob job = store.jobs().freeze(Math.ceilDiv(bytes, count));
            if (job != null) {
                jobs.add(new Job(job, "invert"));
            }
        }
        costs.add("apply", start.untilNow(), 0);
        merge();
        pool.execute(store::deleteUnusedFiles);
    }

    private void merge() throws IOException {
        Used start = Used.soFar();
        while (running("merge") < MOST_MERGES) {
            SegmentJob job = store.jobs().nextMerge();
            job = job != null ? job : store.jobs().nextRelief();
            if (job == null) {
                break;
            }
            jobs.add(new Job(job, "merge"));
        }
        costs.add("apply", start.untilNow(), 0);
    }

    private void checkpoint() throws Exception {
        checkpointing.get();
        savedNs = nowNs;
        Callable<IndexStore.Pin> captured = applier.capture();
        checkpointing = pool.submit(() -> {
            Used start = Used.soFar();
            store.unpin(captured.call());
            costs.add("checkpoint", start.untilNow(), 1);
            return null;
        });
    }
}
