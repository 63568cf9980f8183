package dev.shardlog.indexer;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Invariants;
import dev.shardlog.search.Document;
import dev.shardlog.search.Field;
import dev.shardlog.search.Mapping;
import dev.shardlog.search.Mappings;
import dev.shardlog.search.Partition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Applies one partition's writes, on one lane. A document's present state is in {@code changed}, or else in the batch
 * that is being indexed, or else in Lucene, so any number of writes between two refreshes cost one Lucene update.
 */
final class Applier {
    private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

    /** Records for the shard at {@code slot} of the partition, to apply below {@code stopAt}. */
    record Work(int slot, LogSource.Slice slice, long stopAt) {}

    /**
     * @param wanted by index, the fields that must be in the metadata before some shard can go on
     * @param unreadable the slots whose slices could not be decoded
     * @param lastFailure why the latest failed write failed; empty if none did
     */
    record Progress(
            long[] positions,
            long changedBytes,
            Map<String, Map<String, Field>> wanted,
            List<Integer> unreadable,
            int failed,
            String lastFailure) {}

    private final Partition partition;
    private final Store store;
    private final Mappings mappings;
    private final long maxChangedBytes;
    private final long[] positions;
    private Map<String, Batch.Change> changed = new LinkedHashMap<>();
    private Map<String, Batch.Change> indexing = Map.of();
    private long changedBytes;
    private IndexSearcher view;
    private Lookup lookup;
    private Map<String, Map<String, Field>> wanted = new TreeMap<>();
    private String lastFailure = "";

    Applier(Partition partition, Store store, Mappings mappings, long maxChangedBytes) throws IOException {
        this.partition = partition;
        this.store = store;
        this.mappings = mappings;
        this.maxChangedBytes = maxChangedBytes;
        this.positions = store.positions().clone();
        this.view = store.acquire();
        this.lookup = new Lookup(view.getIndexReader());
    }

    /** Applies as much as the mappings in {@code state} and the memory budget allow. */
    Progress apply(ClusterState state, List<Work> works) throws IOException {
        wanted = new TreeMap<>();
        lastFailure = "";
        List<Integer> unreadable = new ArrayList<>();
        int failed = 0;
        for (Work work : works) {
            if (changedBytes >= maxChangedBytes) {
                break;
            }
            try {
                failed += apply(state, work, work.slice().records().get());
            } catch (Failure damaged) {
                LOG.warn("reading shard {} again: {}", partition.shards().get(work.slot()), damaged.getMessage());
                unreadable.add(work.slot());
            }
        }
        return new Progress(positions.clone(), changedBytes, wanted, unreadable, failed, lastFailure);
    }

    private int apply(ClusterState state, Work work, List<LogRecord> records) throws IOException {
        int slot = work.slot();
        int failed = 0;
        for (int i = 0; i < records.size(); i++) {
            LogRecord record = records.get(i);
            if (record.position() < positions[slot]) {
                continue;
            }
            if (record.position() >= work.stopAt() || changedBytes >= maxChangedBytes) {
                break;
            }
            Invariants.require(record.position() == positions[slot], "a shard is applied without gaps");
            Outcome outcome = apply(state, partition.shards().get(slot), record);
            if (outcome == null) {
                records.subList(i + 1, records.size()).forEach(later -> lookAhead(state, later.write()));
                break;
            }
            failed += outcome == Outcome.FAILED ? 1 : 0;
            positions[slot]++;
        }
        return failed;
    }

    /** Null, with nothing changed, if the write has to wait for the metadata. */
    @Nullable
    Outcome apply(ClusterState state, int shard, LogRecord record) throws IOException {
        Write write = record.write();
        Mapping mapping = mappings.find(state, write.index());
        try {
            if (mapping == null) {
                if (!Mappings.hasRoomForIndex(state)) {
                    throw Failure.invalid("the cluster has " + Mappings.MAX_INDEXES + " indexes, which is the limit");
                }
                want(write.index(), Map.of());
                lookAhead(state, write);
                return null;
            }
            return apply(mapping, shard, record);
        } catch (Failure | JacksonException refused) {
            lastFailure = "shard " + shard + ", position " + record.position() + ": "
                    + (refused instanceof JacksonException e ? e.getOriginalMessage() : refused.getMessage());
            return Outcome.FAILED;
        }
    }

    private @Nullable Outcome apply(Mapping mapping, int shard, LogRecord record) throws IOException {
        Write write = record.write();
        if (write.conditions().length > 0) {
            throw Failure.invalid("conditional writes are not supported");
        }
        String key = Schema.scoped(write.index(), write.id());
        Batch.Change earlier = changed.get(key);
        Document old = earlier != null ? earlier.document() : findIndexed(key);
        Document now = null;
        if (old == null && write.op() != Op.UPSERT) {
            return Outcome.NOT_FOUND;
        }
        if (write.op() != Op.DELETE) {
            byte[] source = nextSource(mapping, old, write);
            if (source == null) {
                return null;
            }
            if (source.length > Limits.DOCUMENT_BYTES) {
                throw Failure.invalid("the document would pass the limit of " + Limits.DOCUMENT_BYTES + " bytes");
            }
            now = new Document(write.id(), old == null ? 1 : old.version() + 1, record.position(), source);
        }
        Batch.Change change = new Batch.Change(shard, mapping, now, earlier != null ? earlier.replaces() : old != null);
        changed.put(key, change);
        changedBytes += change.bytes() - (earlier == null ? 0 : earlier.bytes());
        return now == null ? Outcome.DELETED : old == null ? Outcome.CREATED : Outcome.UPDATED;
    }

    /** Only the new values are checked, since a mapping judges each value by itself. */
    private byte @Nullable [] nextSource(Mapping mapping, @Nullable Document old, Write write) {
        if (old == null || write.op() == Op.UPSERT) {
            return isMapped(mapping, write.doc()) ? write.doc() : null;
        }
        JsonObject source = new JsonObject(old.source());
        byte[] patch = write.op() == Op.ADD ? source.sums(new JsonObject(write.doc())) : write.doc();
        return isMapped(mapping, patch) ? source.merge(new JsonObject(patch)) : null;
    }

    private boolean isMapped(Mapping mapping, byte[] json) {
        Map<String, Field> missing = DocumentWalker.check(mapping, json);
        if (!missing.isEmpty()) {
            want(mapping.index(), missing);
        }
        return missing.isEmpty();
    }

    /** Gathers the fields of a later upsert, so that one commit serves many documents. */
    private void lookAhead(ClusterState state, Write write) {
        if (write.op() == Op.UPSERT && wanted.containsKey(write.index())) {
            Mapping mapping = mappings.find(state, write.index());
            try {
                isMapped(mapping == null ? new Mapping(write.index(), 0, Map.of()) : mapping, write.doc());
            } catch (Failure | JacksonException refused) {
                LOG.debug("a write will fail when its turn comes", refused);
            }
        }
    }

    private void want(String index, Map<String, Field> fields) {
        Map<String, Field> all = wanted.computeIfAbsent(index, name -> new LinkedHashMap<>());
        if (all.size() < Mapping.MAX_FIELDS) {
            fields.forEach(all::putIfAbsent);
        }
    }

    @Nullable
    Document find(String index, String id) throws IOException {
        String key = Schema.scoped(index, id);
        Batch.Change change = changed.get(key);
        return change != null ? change.document() : findIndexed(key);
    }

    private @Nullable Document findIndexed(String key) throws IOException {
        Batch.Change change = indexing.get(key);
        return change != null ? change.document() : lookup.find(key);
    }

    long position(int slot) {
        return positions[slot];
    }

    /** Hands over the changes so far. They stay readable here until {@link #forgetIndexed}. */
    Batch freeze() {
        Invariants.require(indexing.isEmpty(), "one batch is indexed at a time");
        indexing = changed;
        changed = LinkedHashMap.newLinkedHashMap(indexing.size());
        changedBytes = 0;
        return new Batch(indexing, positions.clone());
    }

    /** Moves to the view of Lucene that holds the frozen batch. The caller releases the view before. */
    IndexSearcher forgetIndexed() throws IOException {
        IndexSearcher previous = view;
        view = store.acquire();
        lookup = new Lookup(view.getIndexReader());
        indexing = Map.of();
        return previous;
    }

    /** Captures a shard as it is now, for hashing on another lane. */
    ShardDigest capture(int slot) throws IOException {
        int shard = partition.shards().get(slot);
        Map<String, Batch.Change> newer = new HashMap<>(indexing);
        newer.putAll(changed);
        newer.values().removeIf(change -> change.shard() != shard);
        return new ShardDigest(shard, store.acquire(), newer);
    }

    void close() throws IOException {
        Store.release(view);
    }
}
