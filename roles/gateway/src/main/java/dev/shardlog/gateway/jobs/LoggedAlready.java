package dev.shardlog.gateway.jobs;

import dev.shardlog.protocol.Write;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The writes that a reload's earlier runners logged past its stored progress. Those from one shard of the source to one of the target
 * are sent in order, and logged without holes, so their number says which they are. A sum of hashes shows if it does not.
 */
final class LoggedAlready {
    private record Route(int from, int to) {}

    private record Tally(long writes, long hashes) {
        Tally plus(Tally other) {
            return new Tally(writes + other.writes, hashes + other.hashes);
        }
    }

    private final String source;
    private final int shards;
    private final Map<Route, Tally> left = new HashMap<>();

    LoggedAlready(String source, int shards) {
        this.source = source;
        this.shards = shards;
    }

    void add(Write logged) {
        left.merge(routeOf(logged), new Tally(1, hashOf(logged)), Tally::plus);
    }

    /** Whether this write to the target is among them. Ask once for each, in the order of the source's shard. */
    boolean take(Write next) {
        if (left.isEmpty()) {
            return false;
        }
        Route route = routeOf(next);
        Tally tally = left.get(route);
        if (tally == null || tally.writes == 0) {
            return false;
        }
        Tally rest = tally.plus(new Tally(-1, -hashOf(next)));
        if (rest.equals(new Tally(0, 0))) {
            left.remove(route);
        } else {
            left.put(route, rest);
        }
        return true;
    }

    /** Whether each has been taken, and was what it should be. */
    boolean isSettled() {
        return left.isEmpty();
    }

    private Route routeOf(Write write) {
        return new Route(Write.shardOf(source, write.id(), shards), write.shard(shards));
    }

    private static long hashOf(Write write) {
        return Objects.hash(write.op().code(), write.id(), Arrays.hashCode(write.doc()));
    }
}
