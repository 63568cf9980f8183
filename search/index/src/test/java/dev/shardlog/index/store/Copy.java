package dev.shardlog.index.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.writes.Effects;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.files.PageCache;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;

/** A store that applies some shards of a {@link History}, with the jobs that it has handed out. */
final class Copy {
    final Directory disk = new ByteBuffersDirectory();
    final List<SegmentJob> jobs = new ArrayList<>();
    final List<StoredSegment> built = new ArrayList<>();

    /** By key, the seq_no that the last view showed. */
    final Map<String, Long> shown = new HashMap<>();

    final PageCache keptRows = new PageCache(16 << 10);
    final List<Integer> shards;
    IndexStore store;
    long[] applied;

    /** The budget that it next opens with. */
    long changedBytes;

    /** Whether it next opens with room for only some of its fields. */
    boolean cramped;

    private final History history;
    private final Random random;
    private List<Notes> notes;

    Copy(History history, List<Integer> shards, Random random, long changedBytes, List<Copy> parents) throws Exception {
        this.history = history;
        this.shards = shards;
        this.random = random;
        this.changedBytes = changedBytes;
        for (Copy parent : parents) {
            IndexStore.Pin pin = parent.checkpoint();
            fetch(parent.disk, disk, pin.files());
            parent.store.unpin(pin);
        }
        if (!parents.isEmpty()) {
            IndexStore.regroup(new CheckedFolder(disk, new PageCache(0)), options())
                    .close();
        }
        open();
    }

    private StoreOptions options() {
        return new StoreOptions(
                "test",
                shards,
                history::mappingOf,
                random.nextLong(),
                1 << 20,
                changedBytes,
                1 << 20,
                Long.MAX_VALUE,
                fields -> cramped ? random.nextLong(fields + 1) : fields);
    }

    private void open() throws IOException {
        CheckedFolder folder = new CheckedFolder(disk, new PageCache(1 << 20));
        if (IndexFiles.exists(folder)) {
            IndexFiles.verify(folder, "test", shards);
        } else {
            IndexFiles.keepOnly(folder, Set.of());
        }
        store = IndexStore.open(folder, options());
        // Few enough rows fit that they are evicted all the time.
        store.jobs().keepRowsIn(keptRows);
        applied = store.positions().clone();
        notes = shards.stream()
                .map(shard -> new Notes(store.documents(), shard, applied[shards.indexOf(shard)]))
                .toList();
    }

    /** Starts to index some of the documents that are set aside. */
    void bringBack() throws IOException {
        take(store.jobs().bringBack(new Width(1 << 20, 0)));
    }

    /** Loses all that the last checkpoint lacks. */
    void reopen() throws IOException {
        store.close();
        jobs.clear();
        built.clear();
        shown.clear();
        open();
    }

    /** Applies up to so many more writes of each shard, with the outcomes that the model had. */
    void apply(int most) throws IOException {
        Effects effects = new Effects(store.documents(), history.mappings, history.state);
        for (int slot = 0; slot < applied.length; slot++) {
            int shard = shards.get(slot);
            Effects.ShardEffects ofShard = effects.of(notes.get(slot));
            long end = Math.min(history.log.get(shard).size(), applied[slot] + most);
            for (; applied[slot] < end; applied[slot]++) {
                Outcome outcome = ofShard.apply(history.log.get(shard).get((int) applied[slot]));
                Outcome expected = history.outcomes.get(shard).get((int) applied[slot]);
                assertThat(outcome.kind()).isEqualTo(expected.kind());
                if (!expected.isRefusal()) {
                    assertThat(Outcome.encode(List.of(outcome))).isEqualTo(Outcome.encode(List.of(expected)));
                }
            }
        }
        store.publish(applied);
    }

    void take(SegmentJob job) {
        if (job != null) {
            jobs.add(job);
        }
    }

    /** Builds and installs until nothing is left to do. */
    void settle() throws IOException {
        do {
            while (!jobs.isEmpty()) {
                built.add(jobs.removeLast().build().get());
            }
            while (!built.isEmpty()) {
                store.install(built.removeLast());
            }
            while (store.installSome()) {
                store.publish(applied);
            }
            store.publish(applied);
            take(store.jobs().freeze(0));
            take(store.jobs().nextMerge());
            take(store.jobs().nextRelief());
        } while (!jobs.isEmpty());
    }

    IndexStore.Pin checkpoint() throws Exception {
        for (Notes each : notes) {
            each.save();
        }
        return store.capture().call();
    }

    /** Copies one of another copy's segments, to be installed whenever. */
    void fetchFrom(Copy other) throws IOException {
        List<StoredSegment> segments = other.store.segments();
        if (!segments.isEmpty()) {
            StoredSegment wanted = segments.get(random.nextInt(segments.size()));
            fetch(other.disk, store.folder(), wanted.files());
            built.add(store.openSegment(wanted.id()));
        }
        for (StoredSegment segment : segments) {
            segment.release();
        }
    }

    private static void fetch(Directory from, Directory to, List<IndexFiles.Identity> files) throws IOException {
        for (IndexFiles.Identity file : files) {
            if (!List.of(to.listAll()).contains(file.name())) {
                to.copyFrom(from, file.name(), file.name(), IOContext.DEFAULT);
            }
        }
    }
}
