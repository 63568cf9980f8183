package dev.shardlog.index.store;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.Partition;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.segment.QuickCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexCommit;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.KeepOnlyLastCommitDeletionPolicy;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MergeScheduler;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SnapshotDeletionPolicy;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.SearcherFactory;
import org.apache.lucene.search.SearcherManager;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * One partition's Lucene index. One lane writes to it, and any may take a view. Each commit holds whole batches and
 * records their positions, so it is a state that the log can be replayed from.
 */
public final class IndexStore {
    /** The {@link #lineage} of files that were built from the start of the log, since 0.3.0. */
    public static final String FROM_LOG = "log";

    private static final String LINEAGE = "lineage";
    private static final String OWNER = "owner";
    private static final String POSITIONS = "positions";
    private static final int FORMAT = 1;
    private static final long LEAST_DRAFT_BYTES = 1 << 20;

    /** A commit whose files stay until {@link #unpin}. */
    public record Pin(IndexCommit commit, long[] positions, long documents, List<IndexFiles.Identity> files) {}

    /** How many documents there are at some positions. */
    public record Tally(long[] positions, long documents) {}

    private final CheckedFolder folder;
    private final String owner;
    private final String lineage;
    private final boolean inherited;
    private final SnapshotDeletionPolicy pins = new SnapshotDeletionPolicy(new KeepOnlyLastCommitDeletionPolicy());
    private final KeyFilters filters = new KeyFilters();
    private final TieHashes ties;
    private final IndexWriter writer;
    private final SearcherManager views;
    private final long bufferBytes;
    private final long mostFieldsInMerge;
    private final WideMerges wideMerges;
    private long[] positions;
    private volatile long fieldsInSegments;

    private volatile boolean compact;

    private volatile Tally tally;

    /** Whether the writer holds part of a batch. A restart from that would apply some writes twice. */
    private boolean torn;

    /** Opens the folder's only commit, or starts an index if the folder is empty. */
    public IndexStore(
            CheckedFolder folder,
            String clusterId,
            Partition partition,
            MergeScheduler merges,
            TieHashes ties,
            long bufferBytes,
            long mostFieldsInMerge)
            throws IOException {
        this.mostFieldsInMerge = mostFieldsInMerge;
        this.folder = folder;
        this.ties = ties;
        this.bufferBytes = Math.max(LEAST_DRAFT_BYTES, bufferBytes);
        this.owner = ownerOf(clusterId, partition);
        SegmentInfos commit = DirectoryReader.indexExists(folder) ? SegmentInfos.readLatestCommit(folder) : null;
        this.positions = commit == null ? new long[partition.shards().size()] : positionsOf(commit);
        this.inherited = commit != null && !commit.getUserData().containsKey(LINEAGE);
        this.lineage = commit == null
                ? FROM_LOG
                : commit.getUserData().getOrDefault(LINEAGE, HexFormat.of().formatHex(commit.getId()));
        // Updates empty most segments within seconds, so copying them early, or into compound files, is wasted.
        TieredMergePolicy policy = new TieredMergePolicy().setDeletesPctAllowed(45);
        policy.setNoCFSRatio(0);
        this.wideMerges = new WideMerges(policy, mostFieldsInMerge);
        this.writer = new IndexWriter(
                folder,
                new IndexWriterConfig()
                        .setCodec(new QuickCodec())
                        .setIndexDeletionPolicy(pins)
                        .setMergePolicy(LiveFields.keptBy(wideMerges))
                        .setMergeScheduler(merges)
                        .setMergedSegmentWarmer(merged -> {
                            filters.of(merged);
                            ties.prepare(merged);
                        })
                        .setMaxFullFlushMergeWaitMillis(0)
                        .setCommitOnClose(false)
                        .setRAMBufferSizeMB(Math.max(1, bufferBytes / 0x1p20)));
        try {
            this.views = new SearcherManager(writer, new Filtering());
            this.tally = count(views, positions, !lineage.equals(FROM_LOG));
        } catch (IOException | RuntimeException unreadable) {
            // The writer's lock would keep the folder from being opened again.
            IOUtils.closeWhileHandlingException(writer, folder);
            throw unreadable;
        }
    }

    /** Gives new segments their filters and hashes before a view shows them, so that no write or search waits for those. */
    private final class Filtering extends SearcherFactory {
        @Override
        public IndexSearcher newSearcher(IndexReader reader, @Nullable IndexReader previous) throws IOException {
            long fields = 0;
            for (LeafReaderContext leaf : reader.leaves()) {
                filters.of(leaf.reader());
                ties.prepare(leaf.reader());
                fields += leaf.reader().getFieldInfos().size();
            }
            fieldsInSegments = fields;
            compact = false;
            return super.newSearcher(reader, previous);
        }
    }

    /** Throws unless the newest commit is this partition's and every byte of it verifies. Deletes all else. */
    public static void verify(CheckedFolder folder, String clusterId, Partition partition) throws IOException {
        SegmentInfos commit = SegmentInfos.readLatestCommit(folder);
        if (!ownerOf(clusterId, partition).equals(commit.getUserData().get(OWNER))) {
            throw new IOException("the files are of " + commit.getUserData().get(OWNER));
        }
        Set<String> names = new HashSet<>(commit.files(true));
        for (String name : names) {
            folder.verify(name);
        }
        IndexFiles.keepOnly(folder, names);
    }

    private static String ownerOf(String clusterId, Partition partition) {
        return "shardlog index " + FORMAT + ", cluster " + clusterId + ", shards " + partition.shards();
    }

    private static long[] positionsOf(SegmentInfos commit) {
        return Arrays.stream(requireNonNull(commit.getUserData().get(POSITIONS)).split(","))
                .mapToLong(Long::parseLong)
                .toArray();
    }

    public CheckedFolder folder() {
        return folder;
    }

    public long[] positions() {
        return positions;
    }

    /** {@link #FROM_LOG}, or the id of the commit of an earlier release that these files descend from. */
    public String lineage() {
        return lineage;
    }

    /** As of the last batch. Any thread may call. */
    public Tally tally() {
        return tally;
    }

    /** @param counted whether to count the notes and leave them out, which only files that are compared pay for */
    private static Tally count(SearcherManager views, long[] positions, boolean counted) throws IOException {
        IndexSearcher view = views.acquire();
        try {
            int notes = counted ? view.count(new TermQuery(new Term(Schema.INDEX, Notes.INDEX))) : 0;
            return new Tally(positions, view.getIndexReader().numDocs() - notes);
        } finally {
            release(view);
        }
    }

    /** Whether an earlier release wrote the commit that was opened. */
    public boolean isInherited() {
        return inherited;
    }

    /** How many fields the writer remembers that no segment has any more. Only opening the files again frees those. */
    public int forgottenFields() throws IOException {
        IndexSearcher view = acquire();
        try {
            Set<String> used = new HashSet<>();
            view.getIndexReader()
                    .leaves()
                    .forEach(leaf -> leaf.reader().getFieldInfos().forEach(field -> used.add(field.name)));
            return writer.getFieldNames().size() - used.size();
        } finally {
            release(view);
        }
    }

    public long mostFieldsInMerge() {
        return mostFieldsInMerge;
    }

    /** In the newest view, with each segment's counted apart. Any thread may call. */
    public long fieldsInSegments() {
        return fieldsInSegments;
    }

    /** Moves to a view with the merges that have ended, and starts a {@link Compaction} unless one is running. */
    public void compact() throws IOException {
        requireWholeBatches();
        boolean merging =
                writer.hasPendingMerges() || !writer.getMergingSegments().isEmpty();
        views.maybeRefreshBlocking();
        if (merging || compact) {
            return;
        }
        IndexSearcher view = acquire();
        try {
            Compaction best = Compaction.best(view.getIndexReader(), mostFieldsInMerge);
            if (best.segments().isEmpty()) {
                compact = true;
            } else {
                wideMerges.request(best.segments());
                writer.maybeMerge();
            }
        } finally {
            release(view);
        }
    }

    /** Whether {@link #compact} has found nothing to merge in the newest view. Any thread may call. */
    public boolean isCompact() {
        return compact;
    }

    private void requireWholeBatches() throws IOException {
        if (torn) {
            throw new IOException("the last batch was not written in full");
        }
    }

    /** Indexes a batch, and makes it searchable. */
    public void write(RefreshBatch batch) throws IOException {
        if (writer.getPendingNumDocs() + batch.changes().size() > IndexWriter.MAX_DOCS) {
            writer.forceMergeDeletes();
        }
        if (writer.getPendingNumDocs() + batch.changes().size() > IndexWriter.MAX_DOCS) {
            throw new IOException("Lucene holds no more documents");
        }
        torn = true;
        writer.deleteDocuments(batch.changes().entrySet().stream()
                .filter(entry -> entry.getValue().replaces())
                .map(entry -> new Term(Schema.KEY, entry.getKey()))
                .toArray(Term[]::new));
        Drafter drafter = new Drafter();
        for (Map.Entry<String, RefreshBatch.Change> entry : batch.changes().entrySet()) {
            RefreshBatch.Change change = entry.getValue();
            if (change.document() != null) {
                drafter.add(entry.getKey(), change.shard(), change.mapping(), change.document());
            }
            if (drafter.draft().bytes() > bufferBytes) {
                drafter.draft().addTo(writer);
                drafter = new Drafter();
            }
        }
        drafter.draft().addTo(writer);
        for (RefreshBatch.Purge purge : batch.purges()) {
            writer.deleteDocuments(purge.query());
        }
        views.maybeRefreshBlocking();
        positions = batch.positions();
        tally = count(views, positions, !lineage.equals(FROM_LOG));
        torn = false;
    }

    /** Returns the positions committed. */
    public long[] commit() throws IOException {
        requireWholeBatches();
        String text = Arrays.stream(positions).mapToObj(Long::toString).collect(Collectors.joining(","));
        writer.setLiveCommitData(new TreeMap<>(Map.of(OWNER, owner, POSITIONS, text, LINEAGE, lineage)).entrySet());
        writer.commit();
        return positions;
    }

    public Pin pin() throws IOException {
        commit();
        IndexCommit commit = pins.snapshot();
        List<IndexFiles.Identity> files = new ArrayList<>();
        for (String name : new TreeSet<>(commit.getFileNames())) {
            files.add(IndexFiles.identify(folder, name));
        }
        return new Pin(commit, positions, tally.documents(), files);
    }

    public void unpin(Pin pin) throws IOException {
        pins.release(pin.commit());
        writer.deleteUnusedFiles();
    }

    /** The newest view, which the caller must {@link #release}. */
    public IndexSearcher acquire() throws IOException {
        return views.acquire();
    }

    public Lookup lookupIn(IndexSearcher view) throws IOException {
        return new Lookup(view.getIndexReader(), filters);
    }

    public static void release(IndexSearcher view) throws IOException {
        view.getIndexReader().decRef();
    }

    /** Whether it is closed, or a failure has closed its writer. */
    public boolean isDown() {
        return !writer.isOpen() || writer.getTragicException() != null;
    }

    /** Drops what is not committed. Views that are still held fail from now on. */
    public void close() {
        IOUtils.closeWhileHandlingException(views, writer, folder);
    }
}
