package dev.shardlog.node.warmup;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.Role;
import dev.shardlog.host.EventLoop;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Timings;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plays a few switches on a {@link ToySwitch}, so that a node has compiled the object log's code before its first real one. That
 * may come after months on brokers. A node whose drill fails is only slower then. See journal/warm-start.md.
 */
public final class SwitchDrill {
    private static final Logger LOG = LoggerFactory.getLogger(SwitchDrill.class);
    private static final int SWITCHES = 4;

    /** The optimising compiler takes up a method after some thousands of calls. */
    private static final int ENTRIES_BETWEEN = 6000;

    /** By then the node has joined, and knows whether it needs a drill. */
    private static final Duration DELAY = Duration.ofSeconds(2);

    /** A node that returns has real work at once, on cold code, and needs its cores and its compiler for that first. */
    private static final Duration DELAY_AFTER_RESTART = Duration.ofSeconds(90);

    private static final Duration LONGEST_STEP = Duration.ofMinutes(1);
    private static final Duration LOOK_GAP = Duration.ofMillis(50);

    /** The private nodes are cold and share one thread, and must not give each other up for that. */
    private static final Timings PATIENT = new Timings(Timings.MAX_SCALE);

    private final CompletableFuture<Done> broken = new CompletableFuture<>();
    private final EventLoop loop = new EventLoop("warm-up-switch", PATIENT, broken::completeExceptionally);
    private final BooleanSupplier isNeedless;

    SwitchDrill(BooleanSupplier isNeedless) {
        this.isNeedless = isNeedless;
    }

    /**
     * Returns at once. It does nothing in a node that has no long {@link WarmUp}.
     *
     * @param isOnObjects ends it, since real writes then do its work. Other threads ask it
     */
    public static void start(Role role, boolean isRestart, BooleanSupplier isOnObjects) {
        if (WarmUp.goesOn()) {
            Thread.ofPlatform().name("warm-up-drill").daemon().start(() -> {
                try {
                    Thread.sleep(isRestart ? DELAY_AFTER_RESTART : DELAY);
                    if (!isOnObjects.getAsBoolean()) {
                        int pages = new SwitchDrill(isOnObjects).play(role, SWITCHES, ENTRIES_BETWEEN);
                        LOG.debug("the warm-up has played its switches, and read {} pages", pages);
                    }
                } catch (InterruptedException | RuntimeException trouble) {
                    LOG.warn("the warm-up ended early, so the first switch may be slow: {}", trouble.toString());
                }
            });
        }
    }

    /**
     * Blocks, and then closes all that it has opened. Returns how many reads gave writes.
     *
     * @throws CompletionException if a step fails, or takes too long
     */
    int play(Role role, int switches, int entriesBetween) {
        try (loop) {
            if (role != Role.OBJECT_LOG) {
                return play(name -> new MemoryBucket(loop), switches, entriesBetween);
            }
            try (ToyStore store = new ToyStore(loop)) {
                int pages = play(store::open, switches, entriesBetween);
                await(() -> until(store::fallSilent));
                return pages;
            }
        }
    }

    private int play(Function<String, Bucket> buckets, int switches, int entriesBetween) {
        ToySwitch toy = loop.call(() -> new ToySwitch(loop, buckets));
        for (int played = 0; played <= switches && !isNeedless.getAsBoolean(); played++) {
            if (played > 0) {
                await(toy::order);
            }
            await(() -> {
                toy.allow(entriesBetween);
                return until(() -> (toy.hasLoggedAll() && toy.hasMovedAll()) || isNeedless.getAsBoolean());
            });
        }
        return loop.call(toy::pages);
    }

    private CompletableFuture<Done> until(BooleanSupplier condition) {
        return loop.retry(
                LOOK_GAP,
                () -> true,
                () -> condition.getAsBoolean() ? Done.now() : failedFuture(Failure.retryable("the next step")));
    }

    private void await(Callable<CompletableFuture<?>> step) {
        CompletableFuture.anyOf(broken, loop.call(step))
                .orTimeout(LONGEST_STEP.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }
}
