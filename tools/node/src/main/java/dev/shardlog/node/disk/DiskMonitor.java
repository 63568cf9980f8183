package dev.shardlog.node.disk;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Judges a node's disk by how long its calls take. Once a second it notes whether a slow call has ended or is still
 * under way, and the disk is a problem while most recent seconds had one. So a hung call counts like many slow ones, but
 * a burst, or a pause of the whole process, does not. The verdict is made on the loop, and never waits for the disk.
 */
public final class DiskMonitor {
    private static final Duration TICK = Duration.ofSeconds(1);
    private static final Duration SLOW_CALL = Duration.ofMillis(400);

    /** A call may take longer by the time that its bytes need at 10 MB/s. */
    private static final long ALLOWED_NS_PER_BYTE = 100;

    private static final int REMEMBERED_TICKS = 12;
    private static final int SLOW_TICKS_TO_REPORT = 8;

    /** Callers give up on a call that is so much overdue. */
    private static final Duration HUNG_CALL = Duration.ofMillis(1500);

    private static final int HUNG_TICKS_TO_REPORT = 6;

    /** One call to the disk. */
    final class Call {
        private final String name;
        private final long allowedNs;
        private final long startNs = clockNs.getAsLong();

        private Call(String name, long bytes) {
            this.name = name;
            this.allowedNs = SLOW_CALL.toNanos() + bytes * ALLOWED_NS_PER_BYTE;
        }

        void end() {
            underWay.remove(this);
            if (isHung()) {
                hungSinceTick.set(true);
            }
            if (isSlow()) {
                slowSinceTick.set(
                        "its disk is slow: " + name + " took " + elapsed().toMillis() + " ms");
            }
        }

        private boolean isSlow() {
            return clockNs.getAsLong() - startNs > allowedNs;
        }

        private boolean isHung() {
            return clockNs.getAsLong() - startNs > allowedNs + HUNG_CALL.toNanos();
        }

        private Duration elapsed() {
            return Duration.ofNanos(clockNs.getAsLong() - startNs);
        }
    }

    private final LongSupplier clockNs;
    private final Set<Call> underWay = ConcurrentHashMap.newKeySet();
    private final AtomicReference<@Nullable String> slowSinceTick = new AtomicReference<>();

    private final AtomicBoolean hungSinceTick = new AtomicBoolean();

    /** A bit for each remembered tick, set if it was slow. The lowest is the latest. */
    private int slowTicks;

    /** The same for the ticks that had a hung call. */
    private int hungTicks;

    private String evidence = "";

    /** Any thread reads {@code clockNs}. */
    public DiskMonitor(LongSupplier clockNs) {
        this.clockNs = clockNs;
    }

    /** The same disk, with its calls counted here. */
    public Disk timed(Disk disk) {
        return new TimedDisk(disk, this);
    }

    /**
     * Starts to judge. A role stops using a disk that limps, so the probe goes on where there has been a slow call.
     *
     * @param scratch a folder on the same device, where the probe may keep a file
     * @param roleIsTimed false if the role opens files itself, so that the probe is the only witness
     */
    public void start(Loop loop, Disk scratch, boolean roleIsTimed) {
        DiskProbe probe = new DiskProbe(loop, timed(scratch), roleIsTimed);
        loop.everyExactly(TICK, () -> {
            tick();
            if (slowTicks != 0 || !roleIsTimed) {
                probe.request();
            }
        });
    }

    /** For {@code Condition.problems}. Call it on the loop. */
    public List<String> problems() {
        return Integer.bitCount(slowTicks) >= SLOW_TICKS_TO_REPORT || isHung() ? List.of(evidence) : List.of();
    }

    /** Whether the disk is too slow for anyone to count on it. Call it on the loop. */
    public boolean isHung() {
        // A disk that works again must not stay out of service for as long as it is remembered.
        return Integer.bitCount(hungTicks) >= HUNG_TICKS_TO_REPORT
                && Integer.numberOfTrailingZeros(hungTicks) < HUNG_TICKS_TO_REPORT;
    }

    /** Any thread may call. {@code name} is for an operator, such as "a sync". */
    Call begin(String name, long bytes) {
        Call call = new Call(name, bytes);
        underWay.add(call);
        return call;
    }

    private static int remember(int ticks, boolean latest) {
        return (ticks << 1 | (latest ? 1 : 0)) & (1 << REMEMBERED_TICKS) - 1;
    }

    private void tick() {
        String ended = slowSinceTick.getAndSet(null);
        String found = underWay.stream()
                .filter(Call::isSlow)
                .min(Comparator.comparingLong(call -> call.startNs))
                .map(call -> "its disk is slow or hung: " + call.name + " has not ended after "
                        + call.elapsed().toMillis() + " ms")
                .orElse(ended);
        slowTicks = remember(slowTicks, found != null);
        hungTicks = remember(
                hungTicks, hungSinceTick.getAndSet(false) || underWay.stream().anyMatch(Call::isHung));
        if (found != null) {
            evidence = found;
        }
    }
}
