package dev.shardlog.testkit;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The time that one loop's work takes. Work that arrives while the loop is busy waits, so a simulated node can be overloaded.
 *
 * <p>As on a real loop, each peer's messages form one queue, and timers and tasks another. The queues take turns, so a heartbeat
 * does not wait behind all that a busy peer has sent. A piece of work acts at its start, and then keeps the loop for its cost.
 */
public final class Cpu {
    /**
     * What work costs.
     *
     * @param taskNs each timer, task, or message that is received
     * @param messageNs each message, sent or received
     * @param bucketCallNs each call to the bucket
     * @param nsPerByte the bytes of messages, if they are encoded, and of objects
     */
    public record Costs(long taskNs, long messageNs, long bucketCallNs, double nsPerByte) {
        public static final Costs FREE = new Costs(0, 0, 0, 0);

        /** Of the order of a real node's. Multiply it, to overload a loop with a load that is quick to simulate. */
        public static final Costs TYPICAL = new Costs(2_000, 10_000, 200_000, 1);

        public Costs times(double factor) {
            return new Costs(
                    (long) (taskNs * factor),
                    (long) (messageNs * factor),
                    (long) (bucketCallNs * factor),
                    nsPerByte * factor);
        }
    }

    /** How long a queue is served before the next has its turn. */
    private static final long TURN_NS = Duration.ofMillis(2).toNanos();

    private final World world;
    private final Map<String, Deque<Runnable>> queues = new HashMap<>();
    private final Deque<Deque<Runnable>> turns = new ArrayDeque<>();
    private Costs costs = Costs.FREE;
    private long freeAtNs;
    private long turnEndsNs;
    private long busyNs;
    private long idleAtNs;

    Cpu(World world) {
        this.world = world;
    }

    public void setCosts(Costs costs) {
        this.costs = costs;
    }

    /** The cost of all work so far. */
    public long busyNs() {
        return busyNs;
    }

    long idleAtNs() {
        return idleAtNs;
    }

    /** Keeps the loop from other work, as a long task, a blocking call or another process on its core would. */
    public void occupy(long ns) {
        freeAtNs = Math.max(freeAtNs, world.nowNs()) + ns;
        busyNs += ns;
    }

    void chargeMessage(long bytes) {
        occupy(costs.messageNs() + (long) (bytes * costs.nsPerByte()));
    }

    void chargeBucketCall(long bytes) {
        occupy(costs.bucketCallNs() + (long) (bytes * costs.nsPerByte()));
    }

    /** Runs the work at once if the loop is free, and otherwise in the turn of its {@code source}. */
    void submit(String source, Runnable work) {
        if (turns.isEmpty() && freeAtNs <= world.nowNs()) {
            if (freeAtNs < world.nowNs()) {
                idleAtNs = world.nowNs();
            }
            perform(work);
            return;
        }
        if (turns.isEmpty()) {
            world.afterNs(freeAtNs - world.nowNs(), this::serve);
        }
        Deque<Runnable> queue = queues.computeIfAbsent(source, unseen -> new ArrayDeque<>());
        if (queue.isEmpty()) {
            turns.addLast(queue);
        }
        queue.addLast(work);
    }

    private void serve() {
        if (freeAtNs <= world.nowNs()) {
            Deque<Runnable> queue = turns.getFirst();
            perform(queue.getFirst());
            queue.removeFirst();
            if (queue.isEmpty() || freeAtNs >= turnEndsNs) {
                turnEndsNs = freeAtNs + TURN_NS;
                turns.removeFirst();
                if (!queue.isEmpty()) {
                    turns.addLast(queue);
                }
            }
        }
        if (!turns.isEmpty()) {
            world.afterNs(Math.max(0, freeAtNs - world.nowNs()), this::serve);
        }
    }

    private void perform(Runnable work) {
        work.run();
        occupy(costs.taskNs());
    }
}
