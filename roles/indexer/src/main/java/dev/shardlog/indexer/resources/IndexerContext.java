package dev.shardlog.indexer.resources;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.ElapsedTime;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.store.ErasureClock;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.indexer.apply.RecentSources;
import dev.shardlog.indexer.claims.ClaimReports;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.segments.SegmentExchange;
import dev.shardlog.loglet.Erasure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;

/**
 * What the parts of one indexer share.
 *
 * @param chores the worker for slow work that nothing urgent waits for: packing snapshots, hashing shards and scrubbing
 * @param wideMerges the worker on which merges of very many fields take turns, since the heap has room for one
 * @param uploadedBytes counts what this process has sent to the bucket for snapshots
 * @param rejected hears of writes that could not be applied
 */
public record IndexerContext(
        String name,
        Loop loop,
        Metadata metadata,
        LogSource log,
        Bucket bucket,
        IndexFolders folders,
        PageCache pages,
        IndexerMemory memory,
        FieldMemory fields,
        RecentSources sources,
        IndexerTuning tuning,
        Mappings mappings,
        ClaimReports claims,
        SegmentExchange exchange,
        Worker chores,
        Worker wideMerges,
        LongAdder uploadedBytes,
        Logger rejected) {
    /** Says when a store's segments, and its snapshot, are written again without what has been deleted. */
    public ErasureClock erasureClock(IndexStore store) {
        return new ErasureClock(
                ElapsedTime.millis(metadata.state()),
                Erasure.period(retention(), store.tally().bytes()).toMillis());
    }

    public Duration retention() {
        return Duration.ofMillis(metadata.state().settings().retentionMillis());
    }
}
