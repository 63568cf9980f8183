package dev.shardlog.client.api;

import java.util.List;

/**
 * The answer of {@code POST /_cluster/nodes/NAME/_declare_lost}.
 *
 * @param gone a sentence for each stretch of a shard's log that was only on brokers that are lost
 */
public record DeclaredLost(boolean acknowledged, List<String> gone) {}
