package dev.shardlog.cluster;

/** A state with its {@link Checksum}. Two copies of one version are equal if their checksums are. */
public record CheckedState(ClusterState state, long checksum) {
    public static final CheckedState UNCREATED = new CheckedState(ClusterState.UNCREATED, 0);

    /** Reads the whole state. */
    public static CheckedState of(ClusterState state) {
        return new CheckedState(
                state,
                Rows.between(ClusterState.UNCREATED, state)
                        .applyTo(UNCREATED, state.version(), state.format())
                        .checksum());
    }

    public long version() {
        return state.version();
    }
}
