package dev.shardlog.bucket;

import dev.shardlog.runtime.PeerHealth;
import java.time.Duration;
import java.util.Comparator;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** Spreads calls over equivalent endpoints, and keeps them away from one that refuses or has gone quiet. */
final class EndpointSelector {

    private static final long AT_ONCE_NS = Duration.ofMillis(5).toNanos();

    private record Put(String key, int endpoint, long atNs) {}

    private final int[] outstanding;
    private final boolean[] failed;
    private final boolean[] barred;
    private final IntFunction<PeerHealth.Standing> standings;
    private Put lastPut = new Put("", 0, 0);
    private int turn;

    EndpointSelector(int endpoints, int firstTurn, IntFunction<PeerHealth.Standing> standings) {
        outstanding = new int[endpoints];
        failed = new boolean[endpoints];
        barred = new boolean[endpoints];
        this.standings = standings;
        turn = firstTurn;
    }

    /** One that is barred gets no call while any other is not, however badly that one does. */
    void setBarred(int endpoint, boolean isBarred) {
        barred[endpoint] = isBarred;
    }

    /** The least busy of the endpoints in best standing. Equals take turns. */
    int choose() {
        return choose(endpoint -> true);
    }

    /** The same, but a holder of the key comes first, which spares the bundled store a hop and does no harm elsewhere. */
    int choose(String key) {
        return choose(endpoint -> Holders.include(endpoint, outstanding.length, key));
    }

    private int choose(IntPredicate preferred) {
        // One that refuses at once is never busy, so among suspects it must come last.
        Comparator<Integer> rank = Comparator.<Integer, Boolean>comparing(endpoint -> barred[endpoint])
                .thenComparing(standings::apply)
                .thenComparing(endpoint -> failed[endpoint] && standings.apply(endpoint) == PeerHealth.Standing.SUSPECT)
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
        if (!key.equals(lastPut.key()) || nowNs - lastPut.atNs() > AT_ONCE_NS || barred[lastPut.endpoint()]) {
            lastPut = new Put(key, choose(key), nowNs);
        }
        return lastPut.endpoint();
    }

    void began(int endpoint) {
        outstanding[endpoint]++;
    }

    void ended(int endpoint, boolean healthy) {
        outstanding[endpoint]--;
        failed[endpoint] = !healthy;
    }
}
