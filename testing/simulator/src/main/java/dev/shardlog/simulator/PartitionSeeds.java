package dev.shardlog.simulator;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * Runs a range of seeds of {@link PartitionTrial}, or of {@link LinkTrial}: {@code PartitionSeeds FIRST COUNT [links]}. It lists
 * those that fail or are slow.
 */
public final class PartitionSeeds {
    private static final Duration SLOW = Duration.ofSeconds(1);

    private PartitionSeeds() {}

    public static void main(String[] arguments) {
        long first = Long.parseLong(arguments[0]);
        long count = Long.parseLong(arguments[1]);
        AtomicLong failed = new AtomicLong();
        AtomicLong slow = new AtomicLong();
        LongStream.range(first, first + count).parallel().forEach(seed -> {
            try {
                PartitionTrial.Summary run = arguments.length > 2 ? LinkTrial.run(seed) : PartitionTrial.run(seed);
                if (run.longestWait().compareTo(SLOW) > 0) {
                    slow.incrementAndGet();
                    System.out.println("waited " + run.longestWait().toMillis() + " ms: " + run.story());
                }
            } catch (AssertionError broken) {
                if (count == 1) {
                    throw broken;
                }
                failed.incrementAndGet();
                System.out.println("FAILED " + broken.getMessage());
            }
        });
        System.out.println(count + " seeds, " + failed + " failed, " + slow + " with a wait of over a second");
        System.exit(failed.get() == 0 ? 0 : 1);
    }
}
