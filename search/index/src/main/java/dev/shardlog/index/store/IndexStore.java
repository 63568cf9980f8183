package dev.shardlog.index.store;

import dev.shardlog.documents.writes.Documents;
import dev.shardlog.index.columns.LiveColumns;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.files.CheckedFolder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;

/**
 * One copy of a partition: its table of documents, its segments and its checkpoints. One thread, the <b>writer</b>, calls the
 * methods that do not say otherwise, and none of them takes long: slow work is handed out, for other threads. After the writer
 * has met an exception, the store can only be closed.
 */
public final class IndexStore {
    /** The {@link #lineage} of files that were built from the start of the log, since 0.3.0. */
    public static final String FROM_LOG = "log";

    /** About a millisecond's work. */
    static final int INSTALLED_AT_ONCE = 512;

    /** Slices are so many times as large while the disk is bloated. Writes then wait for the merges that free it. */
    private static final int HURRIED = 4;

    /** A checkpoint whose files stay until {@link #unpin}. */
    public record Pin(long[] positions, long documents, List<IndexFiles.Identity> files) {}

    /** How many documents there are at some positions, and the size of their segments. */
    public record Tally(long[] positions, long documents, long bytes) {}

    private final StoreOptions options;
    private final SharedFiles files;
    private final LiveColumns columns;
    private final ShownDocuments shown;
    private final PendingDocuments pending = new PendingDocuments();
    private final DocumentTable table;
    private final SegmentBuilder builder;
    private final MergeRules rules;
    private final SegmentPlanner planner;
    private final DueJobs jobs;
    private final Checkpoints checkpoints;
    private final Set<String> uninstalled = ConcurrentHashMap.newKeySet();
    private String lineage;
    private long metadataVersion;
    private boolean inherited;

    /** The ids of the last checkpoint's segments. */
    private Set<String> saved = Set.of();

    private long[] opened;

    private volatile Tally tally;
    private volatile Map<String, long[]> unshown = Map.of();
    private volatile long[] searchable;
    private volatile List<StoredSegment> segments = List.of();
    private volatile long installedFields;
    private volatile Set<String> setAside = Set.of();
    private volatile boolean droppedSinceCheckpoint;
    private final AtomicLong savedAndDroppedBytes = new AtomicLong();

    private IndexStore(CheckedFolder folder, StoreOptions options, String lineage) {
        this.options = options;
        this.columns = new LiveColumns(options.changedBytes());
        this.shown = new ShownDocuments(columns, options.changedBytes());
        this.lineage = lineage;
        this.files = new SharedFiles(folder, options.seed());
        this.table = new DocumentTable(
                shown,
                pending,
                options.mappings(),
                options.mostDocuments() / options.shards().size());
        this.builder = new SegmentBuilder(files, columns);
        this.rules = new MergeRules(options.mostFieldsInMerge(), options.slackBytes());
        this.planner = new SegmentPlanner(files, builder, table, shown, pending, options.mostFieldsInMerge(), rules);
        this.jobs = new DueJobs(this, options, table, shown, rules, planner);
        this.checkpoints = new Checkpoints(files, options.clusterId());
        this.opened = new long[options.shards().size()];
        this.searchable = opened;
        this.tally = new Tally(opened, 0, 0);
        options.shards().forEach(shard -> table.setCount(shard, 0));
    }

    /** Opens a folder that is empty or has been {@linkplain IndexFiles#verify verified}. An earlier release's index is migrated first. */
    public static IndexStore open(CheckedFolder folder, StoreOptions options) throws IOException {
        List<String> names = Checkpoint.namesIn(folder);
        if (!names.isEmpty()) {
            Checkpoint newest = Checkpoint.read(folder, names.getLast());
            return filled(new IndexStore(folder, options, newest.lineage()), store -> {
                store.inherited = newest.inherited();
                store.restore(newest, names.getLast(), options.shards(), true);
            });
        }
        if (OldIndex.exists(folder)) {
            OldIndex old = new OldIndex(folder);
            return filled(new IndexStore(folder, options, old.lineage()), store -> store.migrate(old));
        }
        return new IndexStore(folder, options, FROM_LOG);
    }

    /**
     * Opens a folder that has the checkpoints of other partitions, with their files. Each shard comes from the one that is
     * furthest with it, or starts empty. Only when that is done does the folder get a checkpoint of these shards.
     */
    public static IndexStore regroup(CheckedFolder folder, StoreOptions options) throws IOException {
        List<Parent> parents = Parent.allIn(folder, options);
        return filled(new IndexStore(folder, options, Parent.lineageOf(parents)), store -> {
            for (Parent parent : parents) {
                store.restore(parent.checkpoint(), parent.name(), parent.shards(), false);
            }
            store.startOver();
        });
    }

    private interface Filling {
        void fill(IndexStore store) throws IOException;
    }

    private static IndexStore filled(IndexStore store, Filling filling) throws IOException {
        try {
            filling.fill(store);
            store.publish(store.opened);
            store.saved = store.segmentSizes().keySet();
            return store;
        } catch (IOException | RuntimeException unreadable) {
            store.close();
            throw unreadable;
        }
    }

    private void restore(Checkpoint checkpoint, String name, List<Integer> shards, boolean whole) throws IOException {
        // A partition's parents are still open on this node. Its own checkpoint may be a little over the budget.
        shown.limitChanges(whole ? options.changedBytes() + options.changedBytes() / 4 : options.changedBytes() / 4);
        RestoredRows rows = new RestoredRows(table, shown, jobs::relieveAtOnce);
        checkpoints.restore(
                checkpoint, name, shards, new Checkpoints.Target(builder, shown, pending, rows, options), whole);
        rows.finish();
        shown.limitChanges(options.changedBytes());
        checkpoint.shards().forEach((shard, saved) -> {
            if (shards.contains(shard)) {
                opened[options.shards().indexOf(shard)] = saved.position();
                table.setCount(shard, saved.documents());
                restsOn(saved.metadataVersion());
            }
        });
    }

    /** The old files stay until the new ones are a checkpoint, so a crash only loses time. */
    private void migrate(OldIndex old) throws IOException {
        opened = old.positions();
        inherited = true;
        new Migration(this, options).fillFrom(old);
        startOver();
    }

    /**
     * Takes over what another copy has applied and this one has skipped, as those of 0.2.0 could. That gives it a lineage which
     * {@linkplain #improvesOn improves on} its present one. Both have just been opened, and the other is no less far.
     */
    public void takeSkipped(IndexStore other) throws IOException {
        boolean related = lineage.startsWith(other.lineage.split("\\+", 2)[0]);
        try (TableCopy its = TableCopy.of(other.shown, other.pending, false);
                TableCopy own = TableCopy.of(shown, pending, false)) {
            if (new Migration(this, options).takeSkipped(other, its, related ? null : own)) {
                lineage += "+" + files.newId();
                startOver();
            }
        }
    }

    /** Whether it has all that the files of that lineage have, and more. Any thread may call. */
    public boolean improvesOn(String other) {
        return lineage.startsWith(other + "+");
    }

    /** Writes a checkpoint, and deletes all that it does not name. */
    private void startOver() throws IOException {
        publish(opened);
        List<String> kept = checkpoints.write(TableCopy.of(shown, pending, true), shardsNow(), lineage, inherited);
        IndexFiles.keepOnly(files.folder(), Set.copyOf(kept));
    }

    /** Any thread may call. */
    public CheckedFolder folder() {
        return files.folder();
    }

    /** Those that it was opened at. Any thread may call. */
    public long[] positions() {
        return opened;
    }

    /** {@link #FROM_LOG}, or an id for the commits of an earlier release that these files descend from. Any thread may call. */
    public String lineage() {
        return lineage;
    }

    /** Whether what was opened is an earlier release's commit, with nothing applied since. Any thread may call. */
    public boolean isInherited() {
        return inherited;
    }

    public Documents documents() {
        return table;
    }

    /** Makes the writes to these documents quicker, if they follow soon. */
    public void prefetch(UpcomingKeys keys) {
        table.expect(keys);
        shown.prefetch(keys.all());
    }

    /** How much of its {@link #documents} has been read so far. A small write to a large document reads all of it. */
    public long readBytes() {
        return table.readBytes();
    }

    /** Whether writes should wait until a segment has been installed. */
    public boolean isFull() {
        return pending.bytes() >= options.pendingBytes() || shown.changedBytes() > options.changedBytes();
    }

    /** The heap that changes since their documents were indexed take, as rows and in columns. */
    public long changedBytes() {
        return shown.changedBytes() + columns.bytes();
    }

    /** The rows' part of {@link #changedBytes}. */
    public long changedRowBytes() {
        return shown.changedBytes();
    }

    /** The size of the documents whose text no segment has. */
    public long pendingBytes() {
        return pending.bytes();
    }

    /** The part of {@link #pendingBytes} that no job has. */
    public long unfrozenBytes() {
        return pending.unfrozenBytes();
    }

    /** Shows what has been applied, which is every write below these positions. It costs little if nothing has changed. */
    public void publish(long[] applied) throws IOException {
        List<StoredSegment> dropped = shown.dropEmpty();
        shown.publish();
        if (!dropped.isEmpty() || segments.size() != shown.segments().size()) {
            segments = shown.segments().stream().map(segment -> segment.stored).toList();
            countInstalledFields();
            jobs.noteSegmentsChanged();
        }
        if (!dropped.isEmpty()) {
            droppedSinceCheckpoint = true;
            dropped.stream()
                    .filter(segment -> saved.contains(segment.id()))
                    .forEach(segment -> savedAndDroppedBytes.addAndGet(segment.bytes()));
            IOUtils.applyToAll(dropped, StoredSegment::release);
        }
        if (installing() == 0) {
            pending.recount();
        }
        unshown = pending.firstUnshown(options.shards());
        searchable = PendingDocuments.shownBelow(applied, unshown);
        if (!setAside.equals(shown.setAside())) {
            setAside = Set.copyOf(shown.setAside());
        }
        tally = new Tally(applied.clone(), table.count(), shown.fileBytes());
    }

    /** By the name of an index that has pending text, each shard's first write with some. Any thread may call. */
    public Map<String, long[]> unshown() {
        return unshown;
    }

    /** How many more documents a shard can hold. */
    public long roomIn(int shard) {
        return table.roomIn(shard);
    }

    /** The newest view, which the caller must close. Any thread may call. */
    public View acquire() {
        return columns.acquire();
    }

    /** Views that are acquired from now on show every write below these. Only pending text holds them back. Any thread may call. */
    public long[] searchable() {
        return searchable;
    }

    /** As of the last {@link #publish}. Any thread may call. */
    public Tally tally() {
        return tally;
    }

    /** Any thread may call. */
    public DueJobs jobs() {
        return jobs;
    }

    /** The indexes that have documents {@linkplain Schema#SET_ASIDE set aside}, and so cannot be searched. Any thread may call. */
    public Set<String> setAside() {
        return setAside;
    }

    Map<Integer, Long> byShard(long[] positions) {
        Map<Integer, Long> byShard = new TreeMap<>();
        IntStream.range(0, positions.length)
                .forEach(slot -> byShard.put(options.shards().get(slot), positions[slot]));
        return byShard;
    }

    /** Opens a segment whose files another copy has made, and that are in the {@link #folder} now. Any thread may call. */
    public StoredSegment openSegment(String id) throws IOException {
        return builder.open(
                id,
                Arrays.stream(folder().listAll())
                        .filter(name -> name.startsWith(SegmentFolder.prefixOf(id)))
                        .toList());
    }

    /** Takes over the caller's reference to a segment from any job or copy. {@link #installSome} then moves documents there. */
    public void install(StoredSegment segment) throws IOException {
        if (shown.withId(segment.id()) == null) {
            shown.add(segment);
            uninstalled.add(segment.id());
            countInstalledFields();
        } else {
            segment.release();
        }
    }

    /** Goes on with the segment that has the least left to install, and returns whether any has more. */
    public boolean installSome() throws IOException {
        boolean hurried = installing() > 0 && rules.isBloatedUntilInstalled(shown.segments());
        for (int left = INSTALLED_AT_ONCE * (hurried ? HURRIED : 1); ; ) {
            TableSegment next = shown.nextToInstall();
            if (next == null || left <= 0) {
                return next != null;
            }
            while (left > 0 && !next.isInstalled()) {
                left -= table.offer(next);
            }
            if (next.isInstalled()) {
                uninstalled.remove(next.stored.id());
                countInstalledFields();
                planner.noteInstalled(next.stored.id());
                pending.recount();
                jobs.noteSegmentsChanged();
            }
        }
    }

    /** Whether a segment that was given to {@link #install} has more to install. Any thread may call. */
    public boolean isInstalling(String id) {
        return uninstalled.contains(id);
    }

    /** How many segments have more to install. */
    public int installing() {
        return shown.installing();
    }

    /** Those of the last {@link #publish}. The caller releases each. Any thread may call. */
    public List<StoredSegment> segments() {
        return segments.stream().filter(StoredSegment::tryRetain).toList();
    }

    /** What a segment takes on the disk, and of the heap. */
    public record Size(long bytes, int fields) {}

    /** Of those segments, by id. Any thread may call. */
    public Map<String, Size> segmentSizes() {
        Map<String, Size> sizes = new TreeMap<>();
        segments.forEach(segment -> sizes.put(segment.id(), new Size(segment.bytes(), segment.fields())));
        return sizes;
    }

    /** With each segment's counted apart. Any thread may call. */
    public long fieldsInSegments() {
        return segments.stream().mapToLong(StoredSegment::fields).sum();
    }

    /** The same, with the segments that are on their way here, and those that have left and are still held. Any thread may call. */
    public long openFields() {
        return builder.openFields();
    }

    /** The part of {@link #openFields} that is in installed segments, and so does not go by itself. Any thread may call. */
    public long installedFields() {
        return installedFields;
    }

    private void countInstalledFields() {
        installedFields = segments.stream()
                .filter(segment -> !isInstalling(segment.id()))
                .mapToLong(StoredSegment::fields)
                .sum();
    }

    /**
     * Captures what was last published, with the documents that are pending. The result writes that as a checkpoint: call each
     * once, in order, and one at a time.
     */
    public Callable<Pin> capture() {
        TableCopy copy = TableCopy.of(shown, pending, true);
        Map<Integer, Checkpoint.Shard> shards = shardsNow();
        Tally at = tally;
        droppedSinceCheckpoint = false;
        saved = segmentSizes().keySet();
        savedAndDroppedBytes.set(0);
        return () -> {
            List<String> names = checkpoints.write(copy, shards, lineage, false);
            List<IndexFiles.Identity> identities = new ArrayList<>();
            for (String name : names) {
                identities.add(IndexFiles.identify(folder(), name));
            }
            files.hold(names);
            return new Pin(at.positions(), at.documents(), identities);
        };
    }

    /** Notes that writes are being applied by the names and mappings of this version of the metadata. */
    public void restsOn(long version) {
        metadataVersion = Math.max(metadataVersion, version);
    }

    /** The newest version that its documents {@linkplain #restsOn rest on}. */
    public long metadataVersion() {
        return metadataVersion;
    }

    private Map<Integer, Checkpoint.Shard> shardsNow() {
        Map<Integer, Checkpoint.Shard> shards = new TreeMap<>();
        byShard(tally.positions())
                .forEach((shard, position) ->
                        shards.put(shard, new Checkpoint.Shard(position, table.count(shard), metadataVersion)));
        return shards;
    }

    /** Any thread may call. */
    public void unpin(Pin pin) {
        files.release(pin.files().stream().map(IndexFiles.Identity::name).toList());
    }

    /** Any thread may call. */
    public boolean hasUnusedFiles() {
        return files.hasUnused();
    }

    /** Deleting a large file takes long, so nothing does it on the way. Any thread may call. */
    public void deleteUnusedFiles() {
        files.deleteUnused();
    }

    /** Whether another checkpoint would free the files of segments that are gone. Any thread may call. */
    public boolean hasDroppedSinceCheckpoint() {
        return droppedSinceCheckpoint;
    }

    /** Whether those files are a good part of the disk. Any thread may call. */
    public boolean wouldCheckpointFreeMuch() {
        return savedAndDroppedBytes.get() > Math.max(options.slackBytes(), tally.bytes() / 8);
    }

    /** Captures a shard as it is now, for hashing on another thread. */
    public ShardDigest digest(int shard) {
        return new ShardDigest(shard, copyTable());
    }

    TableCopy copyTable() {
        return TableCopy.of(shown, pending, false);
    }

    /** Any thread may call. */
    public boolean isDown() {
        return files.isClosed();
    }

    /** Drops what no checkpoint has. Jobs, and views that are still held, fail from now on. */
    public void close() {
        if (!files.isClosed()) {
            files.close();
            IOUtils.closeWhileHandlingException(columns::close);
            shown.close();
        }
    }
}
