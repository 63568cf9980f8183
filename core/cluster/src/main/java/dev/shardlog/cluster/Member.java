package dev.shardlog.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The latest run of a node.
 *
 * @param backend the backend that a broker or an object-log service belongs to; otherwise empty
 * @param http the base URL of a writer or an indexer; otherwise empty
 * @param format the highest format level that its release knows; 0 for 0.2.0 and earlier
 * @param release the name of that release; empty before 0.7.0
 * @param retained whether a broker that is both removed and lost has yet to be let go, so that it may still come back
 * @param bucketKey a hash of the access key that an object store takes, or that an object-log service uses; 0 if not known
 * @param absences how often this run has been judged down, if it is a broker's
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
        @JsonSetter(nulls = Nulls.AS_EMPTY) String release,
        boolean retained,
        long bucketKey,
        int absences) {
    /** Follows the node's name in the failure that bars it. */
    public static final String REMOVED = " was removed from the cluster; a new node needs a new name";

    /** One whose format {@link dev.shardlog.cluster.client.Membership} will fill in. */
    public Member(
            String name,
            Role role,
            String zone,
            String backend,
            Address address,
            String http,
            long incarnation,
            Liveness liveness) {
        this(name, role, zone, backend, address, http, incarnation, liveness, 0, "", false, 0, 0);
    }

    public boolean up() {
        return liveness == Liveness.UP;
    }

    public Member with(long run, Liveness now) {
        return new Member(
                name, role, zone, backend, address, http, run, now, format, release, false, bucketKey, absences);
    }

    public Member knowing(int highestFormat, String releaseName) {
        return new Member(
                name,
                role,
                zone,
                backend,
                address,
                http,
                incarnation,
                liveness,
                highestFormat,
                releaseName,
                retained,
                bucketKey,
                absences);
    }

    Member absentAgain() {
        return new Member(
                name,
                role,
                zone,
                backend,
                address,
                http,
                incarnation,
                liveness,
                format,
                release,
                retained,
                bucketKey,
                absences + 1);
    }

    Member retain() {
        return new Member(
                name,
                role,
                zone,
                backend,
                address,
                http,
                incarnation,
                liveness,
                format,
                release,
                true,
                bucketKey,
                absences);
    }

    /** @param accessKey null if credentials are found the usual AWS ways */
    public Member usingBucketKey(@Nullable String accessKey) {
        long hash = 2L * Objects.hashCode(accessKey) + 1;
        return new Member(
                name,
                role,
                zone,
                backend,
                address,
                http,
                incarnation,
                liveness,
                format,
                release,
                retained,
                hash,
                absences);
    }
}
