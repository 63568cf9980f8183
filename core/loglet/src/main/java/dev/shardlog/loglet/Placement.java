package dev.shardlog.loglet;

import java.util.List;

/** The servers that hold a segment. What the list means is up to the backend. */
public record Placement(List<Holder> holders) {
    /** One run of one server. */
    public record Holder(String name, long incarnation) {}

    public boolean names(String server) {
        return holders.stream().anyMatch(holder -> holder.name().equals(server));
    }
}
