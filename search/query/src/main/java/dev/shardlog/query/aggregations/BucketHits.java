package dev.shardlog.query.aggregations;

import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.runtime.WireName;
import java.util.List;

/**
 * What some documents of one index give for a {@code top_hits}.
 *
 * @param index its scope
 */
@WireName("BucketHits")
public record BucketHits(String index, long total, float bestScore, List<SearchHit> best) implements Partial {}
