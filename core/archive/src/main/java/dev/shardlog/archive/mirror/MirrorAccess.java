package dev.shardlog.archive.mirror;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.runtime.Failure;
import java.util.List;

/** How a node gets into a mirror's bucket. A description is what an operator has given, keys included. */
public interface MirrorAccess {
    /** @param addresses one for each endpoint */
    record Place(String bucket, List<String> addresses) {}

    /** One folder of the bucket, until it is closed. */
    record Folder(Bucket bucket, Runnable close) {}

    static Failure ownBucket() {
        return Failure.invalid("that is the cluster's own bucket, and a mirror needs another");
    }

    /** Throws a {@link Failure} if the description is wrong, or has an address of the cluster's own bucket. */
    Place placeOf(byte[] description);

    Folder open(byte[] description, String folder);

    /** The folder that the cluster would have, if this were its own bucket. */
    Folder openClusters(byte[] description);

    /** Encrypts a description, since the metadata is on every node's disk and in the bucket. */
    byte[] seal(byte[] description);

    /** Throws a {@link Failure} unless one of this node's secrets has sealed it. */
    byte[] unseal(byte[] sealed);

    /** Whether exactly this node's present secrets can unseal it. */
    boolean isCurrent(byte[] sealed);
}
