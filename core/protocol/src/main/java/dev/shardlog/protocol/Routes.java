package dev.shardlog.protocol;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;

/**
 * Which writer takes each shard's writes. A stale copy costs a resend, never a wrong answer.
 *
 * @param version rises with the cluster's state
 * @param writers every writer; any of them answers a {@link Lookup}
 * @param owners for each shard, its place in {@code writers}, or -1
 * @param epochs for each shard, a number that rises whenever it is taken over
 * @param nowMicros the cluster's time when it was sent, by which a client dates its producers; 0 if it is not known
 * @param urls where the writers serve HTTP
 */
public record Routes(
        long version, List<Address> writers, int[] owners, int[] epochs, long nowMicros, List<String> urls) {
    public Routes(long version, List<Address> writers, int[] owners, int[] epochs) {
        this(version, writers, owners, epochs, 0, List.of());
    }

    /** Asks a writer for its routes. */
    @WireName("writer.routes")
    public record Lookup() implements Request<Routes>, Request.FromClient {
        @Override
        public boolean writes() {
            return false;
        }
    }

    public Routes at(long micros) {
        return new Routes(version, writers, owners, epochs, micros, urls);
    }

    public int shards() {
        return owners.length;
    }
}
