package dev.shardlog.client.api;

import java.util.List;

/** The answer of {@code GET /_log/shards/N/_digest}. Replicas at the same position must have the same digest. */
public record Digest(int shard, boolean agree, List<Replica> replicas) {
    /** What one indexer holds after applying every write below {@code position}. */
    public record Replica(String indexer, long position, long documents, String digest) {}
}
