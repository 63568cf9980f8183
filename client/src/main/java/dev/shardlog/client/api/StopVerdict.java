package dev.shardlog.client.api;

import java.util.List;

/**
 * The answer of {@code GET /_cluster/nodes/NAME/_can_stop}.
 *
 * @param reasons what would wait without the node
 * @param away the nodes that nothing can rest on now, since they are down, stopping or catching up
 */
public record StopVerdict(boolean canStop, List<String> reasons, List<String> away) {}
