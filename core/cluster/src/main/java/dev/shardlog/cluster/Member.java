package dev.shardlog.cluster;

import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;

/**
 * The latest run of a node.
 *
 * @param backend the backend that a broker or an object-log service belongs to; otherwise empty
 * @param http the base URL of a writer or an indexer; otherwise empty
 * @param format the highest format level that its release knows; 0 for 0.2.0 and earlier
 * @param retained whether a broker that is both removed and lost has yet to be let go, so that it may still come back
 */
public record Member(
        String name,
        Role role,
        String zone,
        String backend,
        Address address,
        String http,
        long incarnation,
        Liveness liveness,
        int format,
        boolean retained) {
    /** One whose format {@link Membership} will fill in. */
    public Member(
            String name,
            Role role,
            String zone,
            String backend,
            Address address,
            String http,
            long incarnation,
            Liveness liveness) {
        this(name, role, zone, backend, address, http, incarnation, liveness, 0, false);
    }

    public boolean up() {
        return liveness == Liveness.UP;
    }

    public Member with(long run, Liveness now) {
        return new Member(name, role, zone, backend, address, http, run, now, format, false);
    }

    Member knowing(int highestFormat) {
        return new Member(name, role, zone, backend, address, http, incarnation, liveness, highestFormat, retained);
    }

    Member retain() {
        return new Member(name, role, zone, backend, address, http, incarnation, liveness, format, true);
    }
}
