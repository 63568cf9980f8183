package dev.shardlog.indexer.resources;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.index.files.PageCache;
import dev.shardlog.indexer.apply.RecentSources;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.segments.SegmentExchange;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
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
        SegmentExchange exchange,
        Worker chores,
        Worker wideMerges,
        LongAdder uploadedBytes,
        Logger rejected) {}
