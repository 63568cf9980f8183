package dev.shardlog.cluster;

/**
 * A value that the metadata keeps for another part of the system without reading it, such as a field's type.
 *
 * @param version the state's version when it was written
 */
public record Stored(long version, byte[] bytes) {}
