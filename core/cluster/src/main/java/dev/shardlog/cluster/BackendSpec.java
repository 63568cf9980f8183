package dev.shardlog.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A place where segments can live.
 *
 * @param servedBy {@link Role#BROKER} or {@link Role#OBJECT_LOG}
 * @param excluded whether shards must not fall back to it
 * @param drain where its history is being moved, if it is
 */
public record BackendSpec(
        String name,
        Role servedBy,
        boolean excluded,
        @Nullable Drain drain) {
    /** Starts the key under which the metadata has the id on the label of a backend's bucket. */
    public static final String LABELS = ValueKey.BUCKET_LABELS.text();

    /**
     * An order to move a backend's history.
     *
     * @param since the state's version when it was given, or 0 if a lifecycle rule began it
     */
    public record Drain(String to, long bytesPerSecond, long since) {}

    public BackendSpec(String name, Role servedBy) {
        this(name, servedBy, false, null);
    }

    BackendSpec with(boolean nowExcluded, @Nullable Drain nowDrain) {
        return new BackendSpec(name, servedBy, nowExcluded, nowDrain);
    }

    public boolean drainsTo(String backend) {
        return drain != null && drain.to().equals(backend);
    }

    /** How many of its servers a writer must reach to append. */
    public int quorum() {
        return servedBy == Role.BROKER ? 2 : 1;
    }
}
