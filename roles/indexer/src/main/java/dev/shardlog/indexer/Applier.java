package dev.shardlog.indexer;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Partition;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Documents;
import dev.shardlog.documents.writes.Effects;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.documents.writes.RejectionLog;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.Lookup;
import dev.shardlog.index.store.RefreshBatch;
import dev.shardlog.index.store.Schema;
import dev.shardlog.index.store.ShardDigest;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.query.IndexerMessages;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Invariants;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one partition's writes, on one lane. A document's present state is in {@code changed}, or else in the batch
 * that is being indexed, or else in Lucene, so any number of writes between two refreshes cost one Lucene update.
 */
final class Applier implements Documents {
    private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

    /** Records for the shard at {@code slot} of the partition, to apply below {@code stopAt}. */
    record Work(int slot, LogSource.Slice slice, long stopAt) {}

    /**
     * @param waiting whether some shard waits for the metadata
     * @param proposal what to commit for those shards, if there is anything and the caller asked
     * @param unreadable the slots whose slices could not be decoded
     * @param lastFailure why the latest failed write failed; empty if none did
     */
    record Progress(
            long[] positions,
            long changedBytes,
            boolean waiting,
            Command.@Nullable Put proposal,
            List<Integer> unreadable,
            List<RecentOutcomes.Run> outcomes,
            int failed,
            String lastFailure) {}

    private final Partition partition;
    private final IndexStore store;
    private final Mappings mappings;
    private final long maxChangedBytes;
    private final long[] positions;
    private final List<Notes> notes;
    private final DocumentCounts counts;
    private final BatchWidth width;
    private Map<String, RefreshBatch.Change> changed = new LinkedHashMap<>();
    private Map<String, RefreshBatch.Change> indexing = Map.of();
    private List<RefreshBatch.Purge> purges = new ArrayList<>();
    private List<RefreshBatch.Purge> purging = List.of();
    private long changedBytes;
    private IndexSearcher view;
    private Lookup lookup;

    private String lastFailure = "";
    private boolean waiting;

    Applier(Partition partition, IndexStore store, Mappings mappings, long maxChangedBytes) throws IOException {
        this(partition, store, mappings, maxChangedBytes, DocumentCounts.MOST_IN_PARTITION);
    }

    Applier(Partition partition, IndexStore store, Mappings mappings, long maxChangedBytes, long maxDocuments)
            throws IOException {
        this.partition = partition;
        this.store = store;
        this.mappings = mappings;
        this.maxChangedBytes = maxChangedBytes;
        this.width = new BatchWidth(store.mostFieldsInMerge());
        this.positions = store.positions().clone();
        this.notes = IntStream.range(0, positions.length)
                .mapToObj(slot -> new Notes(this, partition.shards().get(slot), positions[slot]))
                .toList();
        this.view = store.acquire();
        this.lookup = store.lookupIn(view);
        this.counts = new DocumentCounts(view, partition.shards(), maxDocuments);
    }

    /** Applies as much as the mappings in {@code state} and the memory budget allow. */
    Progress apply(ClusterState state, List<Work> works, boolean proposes) throws IOException {
        Effects effects = new Effects(this, mappings, state);
        waiting = false;
        lastFailure = "";
        List<RecentOutcomes.Run> runs = new ArrayList<>();
        List<Integer> unreadable = new ArrayList<>();
        int failed = 0;
        for (Work work : works) {
            if (usedBytes() >= maxChangedBytes) {
                break;
            }
            RecentOutcomes.Run run = new RecentOutcomes.Run(work.slot(), positions[work.slot()], new ArrayList<>());
            try {
                failed += apply(effects.of(notes.get(work.slot())), work, proposes, run.outcomes());
            } catch (Failure damaged) {
                LOG.warn("reading shard {} again: {}", partition.shards().get(work.slot()), damaged.getMessage());
                unreadable.add(work.slot());
            }
            if (!run.outcomes().isEmpty()) {
                runs.add(run);
            }
        }
        return new Progress(
                positions.clone(), usedBytes(), waiting, effects.proposal(), unreadable, runs, failed, lastFailure);
    }

    /** A batch with too many fields counts as full. */
    private long usedBytes() {
        return width.isFull() ? Math.max(changedBytes, maxChangedBytes) : changedBytes;
    }

    private int apply(Effects.ShardEffects effects, Work work, boolean proposes, List<Outcome> outcomes)
            throws IOException {
        List<LogRecord> records = work.slice().records().get();
        int slot = work.slot();
        int shard = partition.shards().get(slot);
        int failed = 0;
        for (int i = 0; i < records.size(); i++) {
            LogRecord record = records.get(i);
            if (record.position() < positions[slot]) {
                continue;
            }
            if (record.position() >= work.stopAt() || usedBytes() >= maxChangedBytes) {
                break;
            }
            Invariants.require(record.position() == positions[slot], "a shard is applied without gaps");
            Outcome outcome = effects.apply(record);
            if (outcome == null) {
                waiting = true;
                if (proposes) {
                    effects.plan(records.subList(i, records.size()));
                }
                break;
            }
            // A write with conditions has a sender who hears of its failure.
            if (outcome.kind() != Outcome.Kind.ACCEPTED && record.write().conditions().length == 0) {
                failed++;
                lastFailure = "shard " + shard + ", position " + record.position() + ": " + outcome.reason();
            }
            outcomes.add(outcome);
            positions[slot]++;
        }
        return failed;
    }

    @Override
    public void put(int shard, Mapping mapping, String id, @Nullable Document now, boolean existed) {
        String key = Schema.scoped(mapping.index(), id);
        RefreshBatch.Change earlier = changed.get(key);
        RefreshBatch.Change change =
                new RefreshBatch.Change(shard, mapping, now, earlier != null ? earlier.replaces() : existed);
        changed.put(key, change);
        if (now != null) {
            width.add(mapping, now.source().length);
        }
        counts.add(shard, mapping.index(), now != null, existed);
        changedBytes += change.bytes() - (earlier == null ? 0 : earlier.bytes());
    }

    @Override
    public boolean isFull(int shard) {
        return counts.isFull(shard);
    }

    @Override
    public void purge(int shard, String scope, long beforeMicros) throws IOException {
        if (beforeMicros == EVERYTHING) {
            counts.drop(
                    shard,
                    scope,
                    view,
                    Stream.concat(indexing.values().stream(), changed.values().stream())
                            .toList());
        }
        purges.add(new RefreshBatch.Purge(shard, scope, beforeMicros));
    }

    /** Reads a document of the index that has this name at the shard's present position. */
    IndexerMessages.Found get(ClusterState state, int slot, String name, String id) throws IOException {
        String scope = notes.get(slot).scopeOf(name);
        return scope == null
                ? new IndexerMessages.Found(false, null, positions[slot])
                : new IndexerMessages.Found(mappings.find(state, scope) != null, find(scope, id), positions[slot]);
    }

    /** Known only for the writes of requests that have an idempotency key. */
    Outcome notedOutcome(int slot, long position) throws IOException {
        return notes.get(slot).outcomeAt(position);
    }

    /** A shard's rejections, without those that the log has left behind. */
    RejectionLog rejections(int slot, long head) throws IOException {
        RejectionLog log = notes.get(slot).rejections();
        log.trim(head);
        return log;
    }

    @Override
    public @Nullable Document find(String index, String id) throws IOException {
        String key = Schema.scoped(index, id);
        RefreshBatch.Change change = changed.get(key);
        return change != null ? change.document() : findIndexed(key);
    }

    private @Nullable Document findIndexed(String key) throws IOException {
        RefreshBatch.Change change = indexing.get(key);
        return change != null ? change.document() : lookup.find(key);
    }

    long position(int slot) {
        return positions[slot];
    }

    /** Hands over the changes so far. They stay readable here until {@link #forgetIndexed}. */
    RefreshBatch freeze() {
        Invariants.require(indexing.isEmpty(), "one batch is indexed at a time");
        notes.forEach(Notes::save);
        indexing = changed;
        changed = LinkedHashMap.newLinkedHashMap(indexing.size());
        changedBytes = 0;
        purging = purges;
        purges = new ArrayList<>();
        return new RefreshBatch(indexing, purging, positions.clone(), width.take());
    }

    /** Moves to the view of Lucene that holds the frozen batch. The caller releases the view before. */
    IndexSearcher forgetIndexed() throws IOException {
        IndexSearcher previous = renewView();
        indexing = Map.of();
        purging = List.of();
        return previous;
    }

    /** Lets go of segments that have been merged. No batch may have been written since the last view. */
    IndexSearcher renewView() throws IOException {
        IndexSearcher previous = view;
        view = store.acquire();
        lookup = store.lookupIn(view);
        return previous;
    }

    /** Captures a shard as it is now, for hashing on another lane. */
    ShardDigest capture(int slot) throws IOException {
        int shard = partition.shards().get(slot);
        Map<String, RefreshBatch.Change> newer = new HashMap<>(indexing);
        newer.putAll(changed);
        newer.values().removeIf(change -> change.shard() != shard);
        Set<String> leftOut = new HashSet<>(List.of(Notes.INDEX));
        Stream.concat(purging.stream(), purges.stream())
                .filter(purge -> purge.shard() == shard)
                .forEach(purge -> leftOut.add(purge.scope()));
        return new ShardDigest(shard, store.acquire(), newer, leftOut);
    }

    void close() throws IOException {
        IndexStore.release(view);
    }
}
