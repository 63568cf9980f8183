package dev.shardlog.objectlog.upload;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.batch.RecentRuns;
import dev.shardlog.objectlog.batch.UploadBatch;
import dev.shardlog.objectlog.catalog.ObjectIndex;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.service.VerifiedPuts;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores what one incarnation has confirmed in the last few seconds once more, sorted by segment. In such a
 * <em>window</em> a shard's blocks lie side by side, where the shared objects hold them in a hundred pieces. So readers,
 * sealers and compaction need a hundredth of the requests, and the catalog of the entries.
 *
 * <p>It works from memory, and nothing waits for it. What it has no room for, or fails to store, stays in shared objects.
 * Its objects share links and disks with those that writers wait for, so they leave one by one, and services take turns.
 */
final class WindowWriter {
    /** Hears that so many runs of a segment have given way to so many in one object of a window. */
    interface Listener {
        void merged(SegmentId segment, int runsBefore, int runsAfter, long number);
    }

    private record Built(Table table, byte[] contents) {}

    private static final Logger LOG = LoggerFactory.getLogger(WindowWriter.class);
    private static final int PARALLEL_OBJECTS = 4;

    /** A window is stored this many times as fast as it was filled, so its memory is free before the next one needs it. */
    private static final int SPEED_UP = 2;

    private final ServiceContext context;
    private final Loop loop;
    private final ObjectTuning tuning;
    private final ObjectIndex catalog;

    private final RecentRuns memory;
    private final Worker worker;
    private final VerifiedPuts puts;
    private final Listener listener;
    private final Deque<WindowDraft> queued = new ArrayDeque<>();

    private List<RecentRuns.Run> filling = new ArrayList<>();
    private long fillingBytes;
    private long openedAtNs;
    private long addedAtNs;
    private long agesFromNs;
    private long nextNumber;
    private int storing;

    WindowWriter(ServiceContext context, ObjectIndex catalog, RecentRuns memory, Listener listener) {
        this.context = context;
        this.loop = context.loop();
        this.tuning = context.tuning();
        this.catalog = catalog;
        this.memory = memory;
        this.worker = context.copier();
        this.puts = new VerifiedPuts(loop, context.queue(2 * PARALLEL_OBJECTS), worker);
        this.listener = listener;
        this.addedAtNs = loop.nowNs() - period().toNanos();
    }

    long nextNumber() {
        return nextNumber;
    }

    /** Takes a part that is stored. Each comes once, so the runs of windows never overlap. */
    void add(UploadBatch.Part part) {
        if (context.writesWindows()) {
            memory.add(part).ifPresent(this::add);
        }
    }

    private void add(RecentRuns.Run run) {
        if (filling.isEmpty()) {
            // A switch reaches all services at once. Incarnations are random, so their first windows differ in length.
            long headStartNs = loop.hasElapsed(addedAtNs, period())
                    ? Math.floorMod(catalog.incarnation(), period().toNanos() / 2)
                    : 0;
            openedAtNs = loop.nowNs();
            agesFromNs = openedAtNs - headStartNs;
        }
        addedAtNs = loop.nowNs();
        filling.add(run);
        fillingBytes += run.heapBytes();
        if (fillingBytes >= tuning.windowBytes()) {
            closeAtLeisure();
        }
    }

    /** A window that would fill no object stays open longer, since each costs a reader a request. */
    void closeIfDue() {
        Duration longest =
                fillingBytes < tuning.windowObjectBytes() ? tuning.packAfter().dividedBy(2) : period();
        if (loop.hasElapsed(agesFromNs, longest)) {
            closeAtLeisure();
        }
    }

    /** Stores the open window as fast as it can. */
    void close() {
        close(Duration.ZERO);
    }

    private Duration period() {
        return tuning.packAfter().dividedBy(10);
    }

    private void closeAtLeisure() {
        close(Duration.ofNanos(Math.min(loop.nowNs() - openedAtNs, period().toNanos()) / SPEED_UP));
    }

    private void close(Duration spread) {
        if (filling.isEmpty()) {
            return;
        }
        List<RecentRuns.Run> window = filling;
        filling = new ArrayList<>();
        fillingBytes = 0;
        loop.when(
                worker.run(() -> WindowDraft.split(window, tuning.windowObjectBytes())),
                drafts -> {
                    for (int place = 0; place < drafts.size(); place++) {
                        WindowDraft draft = drafts.get(place);
                        loop.schedule(spread.multipliedBy(place).dividedBy(drafts.size()), () -> {
                            queued.add(draft);
                            storeQueued();
                        });
                    }
                },
                loop::fail);
    }

    private void storeQueued() {
        while (storing < PARALLEL_OBJECTS && !queued.isEmpty()) {
            WindowDraft draft = queued.remove();
            storing++;
            loop.after(store(draft, nextNumber++), () -> {
                storing--;
                draft.runs().forEach(memory::unpin);
                storeQueued();
            });
        }
    }

    private CompletableFuture<?> store(WindowDraft draft, long number) {
        String key = Keys.window(catalog.incarnation(), number);
        return worker.run(() -> {
                    Table table = draft.table(number, tuning.windowObjectBytes());
                    return new Built(table, draft.contents(table));
                })
                .thenCompose(built -> puts.put(key, built.contents(), () -> false)
                        .thenAccept(sound -> {
                            if (sound) {
                                catalog.verified(catalog.addWindow(built.table()));
                                report(draft, built.table());
                            }
                        }))
                .whenComplete((done, error) -> {
                    if (error != null) {
                        LOG.debug("cannot store {}: {}", key, Failure.of(error).getMessage());
                    }
                });
    }

    private void report(WindowDraft draft, Table table) {
        Map<SegmentId, Integer> before = new HashMap<>();
        draft.runs().forEach(run -> before.merge(run.segment(), 1, Integer::sum));
        Map<SegmentId, Integer> after = new LinkedHashMap<>();
        table.runs().forEach(run -> after.merge(run.segment(), 1, Integer::sum));
        after.forEach(
                (segment, runs) -> listener.merged(segment, before.getOrDefault(segment, 0), runs, table.sequence()));
    }
}
