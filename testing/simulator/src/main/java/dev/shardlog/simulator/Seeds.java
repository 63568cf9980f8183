package dev.shardlog.simulator;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Runs a range of seeds on all cores: {@code Seeds FIRST COUNT [ARCHIVING]}. One seed alone replays, with its stack trace. */
public final class Seeds {
    private static final int FAILURES_SHOWN = 50;

    private Seeds() {}

    public static void main(String[] arguments) {
        long first = Long.parseLong(arguments[0]);
        long count = Long.parseLong(arguments[1]);
        AtomicLong failed = new AtomicLong();
        AtomicLong waiting = new AtomicLong();
        AtomicLong writes = new AtomicLong();
        AtomicLong segments = new AtomicLong();
        AtomicLong faults = new AtomicLong();
        LongStream.range(first, first + count).parallel().forEach(seed -> {
            try {
                Simulation.Summary summary = Simulation.run(
                        seed, false, arguments.length > 2 ? Archiving.valueOf(arguments[2]) : Archiving.of(seed));
                waiting.addAndGet(summary.waits() ? 1 : 0);
                writes.addAndGet(summary.writes());
                segments.addAndGet(summary.segments());
                faults.addAndGet(summary.faults());
            } catch (AssertionError broken) {
                if (count == 1) {
                    throw broken;
                }
                if (failed.incrementAndGet() <= FAILURES_SHOWN) {
                    System.out.println(String.valueOf(broken.getMessage())
                            .lines()
                            .findFirst()
                            .orElseThrow());
                }
            }
        });
        System.out.println(count + " seeds, " + failed + " failed, " + waiting + " left a shard waiting; " + writes
                + " writes, " + segments + " segments, " + faults + " faults and orders");
        System.exit(failed.get() == 0 ? 0 : 1);
    }
}
