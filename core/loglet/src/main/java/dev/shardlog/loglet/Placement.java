package dev.shardlog.loglet;

import java.util.List;

/** The servers that hold a segment. What the list means is up to the backend. */
public record Placement(List<Holder> holders) {
    /** That of a segment which is read from a {@linkplain Backend#spares spare copy}. No server has this name. */
    public static final Placement SPARE = new Placement(List.of(new Holder("(bucket)", 0)));

    /** One run of one server. */
    public record Holder(String name, long incarnation) {}

    public boolean names(String server) {
        return holders.stream().anyMatch(holder -> holder.name().equals(server));
    }
}
