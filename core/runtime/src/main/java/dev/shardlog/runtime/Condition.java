package dev.shardlog.runtime;

import java.util.Map;

/**
 * What a node says of itself in its heartbeats.
 *
 * @param waitingFor why the node is not caught up, in words for an operator; empty when it is
 * @param figures measurements by name, such as {@code stored_bytes}
 */
public record Condition(String waitingFor, Map<String, Long> figures) {
    public static final Condition STARTING = new Condition("starting", Map.of());
    public static final Condition READY = new Condition("", Map.of());

    public boolean ready() {
        return waitingFor.isEmpty();
    }
}
