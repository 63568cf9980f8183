package dev.shardlog.node;

import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.io.IOException;

/**
 * Stands between a node's protocol code and the real host. One decorator serves all of a node's loops, and each loop
 * that it is given is one that it returned.
 */
public interface Decorator {
    Decorator NONE = new Decorator() {};

    default Loop loop(Loop real) {
        return real;
    }

    default Network network(Loop loop, Network real) {
        return real;
    }

    default Disk disk(Disk real) throws IOException {
        return real;
    }

    default S3Bucket.Route route(Loop loop) {
        return S3Bucket.Route.DIRECT;
    }
}
