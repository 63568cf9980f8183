package dev.shardlog.client.api;

import java.util.List;

/** The answer of {@code GET /_log/shards/N/digest}. Replicas at the same position must have the same digest. */
public record Digest(int shard, List<Replica> replicas) {
    /** What one indexer holds after applying every write below {@code position}. */
    public record Replica(String node, long position, long documents, String digest) {}
}
