package dev.shardlog.client.api;

import java.util.List;

/** The answer of {@code GET /_log/history}, oldest first. */
public record HistoryList(List<EventView> history) {
    /**
     * Something that an operator, a guard or a coordinator did.
     *
     * @param at in microseconds since 1970
     * @param order the switch order that it concerns; 0 for none
     */
    public record EventView(long at, String by, long order, String what) {}
}
