package dev.shardlog.gateway.http;

import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Refuses gets and searches while they are more than the gateway's own loop can take. Its queue is in the sockets, and shows
 * only as late timers. A token that takes much less of the loop than the others is spared.
 *
 * <p>Cold code, or compilers that take the cores, hold a loop up for a few seconds. So at first it only tells clients to go elsewhere.
 */
public final class ReadAdmission {
    private static final Duration TICK = Duration.ofMillis(25);

    /** A refusal may wait for two turns, and for the replies to what they admitted. So an overload's turns are shorter. */
    private static final Duration TICK_IN_OVERLOAD = Duration.ofMillis(10);

    /** So many late ticks in a row show a queue. Fewer may be a pause, and the burst after it. */
    private static final int LATE_TICKS = 4;

    /** A queue is an overload once it has lasted this long in all. */
    private static final long PATIENCE_NS = Duration.ofSeconds(4).toNanos();

    /** With more reads than this in hand it is one at once. Each has a connection, and a flood opens thousands in a second. */
    private static final int MOST_READS_WITH_PATIENCE = 256;

    /** It takes so many times as long without a queue to earn that patience back. */
    private static final int CALM_TIMES = 4;

    /** So many late ticks prolong an overload. A single late tick is the collector, or a wait for a core. */
    private static final int LATE_TICKS_IN_OVERLOAD = 2;

    private static final Duration OVERLOAD_LASTS = Duration.ofSeconds(1);

    /** What a request costs besides its reply, as bytes of one. */
    private static final long REQUEST_BYTES = 16 << 10;

    /** With less than this for a tick, it is not reads that hold the loop up, and refusing them would not help. */
    private static final long BUSY_BYTES = 1 << 20;

    /**
     * While the loop works for more of its time than this, clients are told to spread their reads. A read costs a busy gateway a
     * third of what it costs a quiet one, so they should not do that sooner. Waits for a core do not count, since spreading adds to them.
     */
    private static final double BUSY_SHARE = 0.7;

    private final Loop loop;

    /** By token: the cost of its recent replies. Each tick halves it. */
    private final Map<String, Long> costs = new HashMap<>();

    /** The share of recent ticks for which the loop has worked. */
    private double usualShare;

    private long workedNs;

    private Duration period = TICK;
    private long tickedNs;
    private int lateTicks;
    private long patienceNs = PATIENCE_NS;
    private int underWay;

    /** The reads that were under way at the last tick, and those that have come since. */
    private int inHand;

    private long overloadEndsNs;
    private long evenCost;

    public ReadAdmission(Loop loop) {
        this.loop = loop;

        this.tickedNs = loop.nowNs();
        this.overloadEndsNs = tickedNs;
        loop.schedule(period, this::tick);
    }

    public RouteTable.Endpoint guarding(RouteTable.Endpoint reads) {
        return call -> {
            String token = call.caller().name();
            admit(token);
            CompletableFuture<Reply> answer = reads.answer(call);
            underWay++;
            return answer.whenComplete((reply, error) -> underWay--).thenApply(reply -> {
                served(token, reply.body().length);
                return reply;
            });
        };
    }

    /** Throws {@code OVERLOADED} if there is no time for a read of this token. */
    public void admit(String token) {
        inHand++;
        if (isOverloaded() && isLate() && costs.getOrDefault(token, 0L) >= evenCost / 2) {
            throw new Failure(Failure.Kind.OVERLOADED, "this node gets more reads than it has time for");
        }
    }

    public void served(String token, int replyBytes) {
        costs.merge(token, REQUEST_BYTES + replyBytes, Long::sum);
    }

    public boolean isBusy() {
        return usualShare > BUSY_SHARE || lateTicks >= LATE_TICKS;
    }

    private void tick() {
        long beforeNs = workedNs;
        workedNs = loop.workedNs();
        usualShare += (Math.min(1, (double) (workedNs - beforeNs) / (loop.nowNs() - tickedNs)) - usualShare) / 4;
        long all = costs.values().stream().mapToLong(Long::longValue).sum();
        lateTicks = isLate() && all >= BUSY_BYTES ? lateTicks + 1 : 0;
        long turnNs = loop.nowNs() - tickedNs;
        tickedNs += turnNs;
        patienceNs = Math.clamp(patienceNs + (lateTicks >= LATE_TICKS ? -turnNs : turnNs / CALM_TIMES), 0, PATIENCE_NS);
        if (isOverloaded()
                ? lateTicks >= LATE_TICKS_IN_OVERLOAD
                : lateTicks >= LATE_TICKS && (patienceNs == 0 || inHand > MOST_READS_WITH_PATIENCE)) {
            overloadEndsNs = tickedNs + OVERLOAD_LASTS.toNanos();
            patienceNs = 0;
        }
        inHand = underWay;
        evenCost = all / Math.max(1, costs.size());
        costs.replaceAll((token, cost) -> cost / 2);
        costs.values().removeIf(cost -> cost == 0);
        period = isOverloaded() ? TICK_IN_OVERLOAD : TICK;
        loop.schedule(period, this::tick);
    }

    /** In an overload, the rest of such a turn only refuses. */
    private boolean isLate() {
        return loop.hasElapsed(tickedNs, period.multipliedBy(2));
    }

    /** No tick runs in a long turn, so that does not end an overload. */
    private boolean isOverloaded() {
        return tickedNs - overloadEndsNs < 0;
    }
}
