package dev.shardlog.client.api;

/** The answer of {@code GET /_cluster/version}. An order that states it cannot undo one that has come since. */
public record MetadataVersion(long version) {
    /** Where an order states it. */
    public static final String HEADER = "Shardlog-As-Of";
}
