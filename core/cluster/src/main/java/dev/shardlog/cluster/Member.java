package dev.shardlog.cluster;

import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;

/**
 * The latest run of a node.
 *
 * @param backend the backend that a broker or an object-log service belongs to; otherwise empty
 * @param http the base URL of a writer or an indexer; otherwise empty
 */
public record Member(
        String name,
        Role role,
        String zone,
        String backend,
        Address address,
        String http,
        long incarnation,
        Liveness liveness) {
    public boolean up() {
        return liveness == Liveness.UP;
    }

    public Member with(long run, Liveness now) {
        return new Member(name, role, zone, backend, address, http, run, now);
    }
}
