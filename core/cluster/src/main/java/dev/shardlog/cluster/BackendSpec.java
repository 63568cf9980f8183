package dev.shardlog.cluster;

/**
 * A place where segments can live.
 *
 * @param servedBy {@link Role#BROKER} or {@link Role#OBJECT_LOG}
 */
public record BackendSpec(String name, Role servedBy) {}
