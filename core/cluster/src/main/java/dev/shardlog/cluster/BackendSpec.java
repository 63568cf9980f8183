package dev.shardlog.cluster;

/**
 * A place where segments can live.
 *
 * @param servedBy {@link Role#BROKER} or {@link Role#OBJECT_LOG}
 * @param excluded whether shards must not fall back to it
 */
public record BackendSpec(String name, Role servedBy, boolean excluded) {
    public BackendSpec(String name, Role servedBy) {
        this(name, servedBy, false);
    }
}
