package dev.shardlog.bucket;

import java.time.Duration;
import java.util.Comparator;
import java.util.function.IntPredicate;

/** Spreads calls over equivalent endpoints, and keeps them away from one that refuses or has gone quiet. */
final class EndpointSelector {
    /** A wrong doubt only shifts load for a moment, so this is short. */
    private static final long SILENCE_NS = Duration.ofMillis(300).toNanos();

    private static final long AT_ONCE_NS = Duration.ofMillis(5).toNanos();

    private record Put(String key, int endpoint, long atNs) {}

    private final int[] outstanding;
    private final boolean[] failed;
    private final long[] quietSinceNs;
    private Put lastPut = new Put("", 0, 0);
    private int turn;

    EndpointSelector(int endpoints, int firstTurn) {
        outstanding = new int[endpoints];
        failed = new boolean[endpoints];
        quietSinceNs = new long[endpoints];
        turn = firstTurn;
    }

    /** The least busy of the endpoints in least doubt. Equals take turns. */
    int choose(long nowNs) {
        return choose(endpoint -> true, nowNs);
    }

    /** The same, but a holder of the key comes first, which spares the bundled store a hop and does no harm elsewhere. */
    int choose(String key, long nowNs) {
        return choose(endpoint -> Holders.include(endpoint, outstanding.length, key), nowNs);
    }

    private int choose(IntPredicate preferred, long nowNs) {
        Comparator<Integer> rank = Comparator.<Integer>comparingInt(endpoint -> doubt(endpoint, nowNs))
                .thenComparing(endpoint -> !preferred.test(endpoint))
                .thenComparingInt(endpoint -> outstanding[endpoint]);
        turn = (turn + 1) % outstanding.length;
        int best = turn;
        for (int step = 1; step < outstanding.length; step++) {
            int other = (turn + step) % outstanding.length;
            if (rank.compare(other, best) < 0) {
                best = other;
            }
        }
        return best;
    }

    /** A PUT sent twice at once goes to one endpoint, which can then store it once. A later copy goes its own way. */
    int chooseForPut(String key, long nowNs) {
        if (!key.equals(lastPut.key()) || nowNs - lastPut.atNs() > AT_ONCE_NS) {
            lastPut = new Put(key, choose(key, nowNs), nowNs);
        }
        return lastPut.endpoint();
    }

    void began(int endpoint, long nowNs) {
        if (outstanding[endpoint]++ == 0) {
            quietSinceNs[endpoint] = nowNs;
        }
    }

    void ended(int endpoint, boolean healthy, long nowNs) {
        outstanding[endpoint]--;
        failed[endpoint] = !healthy;
        quietSinceNs[endpoint] = nowNs;
    }

    /** An endpoint in doubt gets no calls, so only a probe can clear it. */
    boolean isInDoubt(int endpoint, long nowNs) {
        return doubt(endpoint, nowNs) > 0;
    }

    private int doubt(int endpoint, long nowNs) {
        if (failed[endpoint]) {
            return 2;
        }
        return outstanding[endpoint] > 0 && nowNs - quietSinceNs[endpoint] > SILENCE_NS ? 1 : 0;
    }
}
