package dev.shardlog.client.api;

import java.util.List;

/**
 * The answer of {@code POST /_cluster/nodes/NAME/_declare_lost}, and of {@code POST /_cluster/_accept_loss}.
 *
 * @param gone a sentence for each stretch of a shard's log that is given up
 */
public record DeclaredLost(boolean acknowledged, List<String> gone) {}
