package dev.shardlog.objectlog;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.loglet.Registry;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import java.util.List;

/** What every part of a service works with. */
record ServiceContext(Loop loop, Bucket bucket, Registry registry, Presence presence, ObjectTuning tuning) {
    int liveServices() {
        return (int) registry.servers().stream().filter(RecoveryOwners::isUp).count();
    }

    /** Whether it falls to this service to look after an incarnation's objects. */
    boolean looksAfter(long incarnation) {
        if (incarnation == presence.incarnation()) {
            return true;
        }
        List<Registry.Server> line = RecoveryOwners.of(incarnation, registry.servers());
        return !line.isEmpty() && line.getFirst().name().equals(presence.name());
    }

    BucketQueue lane(int width) {
        return new BucketQueue(loop, bucket, width);
    }
}
