package dev.shardlog.indexer.apply;

import dev.shardlog.documents.writes.Notes;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.UpcomingKeys;
import dev.shardlog.indexer.apply.Applier.Work;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Has the store look up together the documents of the writes that come next. */
record Prefetcher(IndexStore store, List<Notes> notes) {
    static final int IN_SLICE = 64;

    /** What these read still fits the cache of one core. */
    private static final int IN_ROUND = 512;

    void ofNext(int slot, List<LogRecord> records, int from) throws IOException {
        UpcomingKeys keys = new UpcomingKeys(IN_SLICE);
        addKeys(slot, records.subList(from, Math.min(records.size(), from + IN_SLICE)), keys);
        store.prefetch(keys);
    }

    /** Decodes the small slices, by slot, and prefetches their documents together, since each has too few to gain by that. */
    Map<Integer, List<LogRecord>> ofSmall(List<Work> works, long[] positions, Set<Integer> decoded) throws IOException {
        Map<Integer, List<LogRecord>> small = new HashMap<>();
        UpcomingKeys keys = new UpcomingKeys(IN_SLICE);
        long bytes = 0;
        for (Work work : works) {
            LogSource.Slice slice = work.slice();
            if (slice.next() - positions[work.slot()] < IN_SLICE
                    && !decoded.contains(work.slot())
                    && keys.all().size() < IN_ROUND
                    && bytes + slice.bytes() < Applier.ROUND_BYTES / 4) {
                try {
                    List<LogRecord> records = slice.records().get();
                    small.put(work.slot(), records);
                    addKeys(work.slot(), records, keys);
                    bytes += slice.bytes();
                } catch (Failure reportedInItsTurn) {
                    break;
                }
            }
        }
        store.prefetch(keys);
        return small;
    }

    private void addKeys(int slot, List<LogRecord> records, UpcomingKeys keys) throws IOException {
        for (LogRecord record : records) {
            Write write = record.write();
            String scope = write.op().isForDocument() ? notes.get(slot).scopeOf(write.index()) : null;
            if (scope != null) {
                keys.add(scope, write.id());
            }
        }
    }
}
