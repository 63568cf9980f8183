package dev.shardlog.node.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.shardlog.cluster.Role;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.HttpServer.Call;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.HeapPlan;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a {@link Script} to a {@link ToyCluster}. Its methods block, each for a bounded time, and never throw: a node
 * whose warm-up fails is only slower at first.
 */
public final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final Duration LIMIT = Duration.ofMinutes(1);
    private static final Duration COMPILE_TIME = Duration.ofSeconds(4);

    /** The optimising compiler takes up a method after some thousands of calls, and a round has about 30 requests. */
    private static final int MOST_ROUNDS = 1500;

    private static final Duration LONGEST_SEQUEL = Duration.ofSeconds(40);

    /** The private index takes 70 MB, which no budget of the real node counts. */
    private static final long LEAST_HEAP_FOR_SEQUEL = 1_000_000_000;

    /**
     * The property that lets the warm-up go on after the node is ready, which spares the first searches their slow seconds. It is
     * off in a casual local cluster, where it would cost each node up to a minute of CPU. Turn it on where real searches
     * follow a start, as {@code run} and {@code up --reserve-memory} do. See journal/jvm-defaults.md.
     */
    public static final String GOES_ON = "shardlog.longWarmUp";

    private static final Duration RETRY_PAUSE = Duration.ofMillis(10);
    private static final Duration REST = Duration.ofMillis(200);

    private final CompletableFuture<ToyCluster> cluster = new CompletableFuture<>();
    private final CompletableFuture<Done> broken = new CompletableFuture<>();
    private final EventLoop loop = new EventLoop("warm-up", broken::completeExceptionally);
    private final List<Script> scripts = List.of(new Script(loop, false), new Script(loop, true));
    private final boolean withLucene;
    private volatile BooleanSupplier rests = () -> false;
    private int rounds;

    public WarmUp(Role role) {
        this.withLucene = role == Role.INDEXER;
    }

    /**
     * Sends each kind of request once. The first of a kind loads classes and builds codecs, and on the real gateway's
     * loop that would hold up every other request and its deadline.
     *
     * @return whether all were answered as they should be
     */
    public boolean loadCode() {
        return await(() -> {
            cluster.complete(new ToyCluster(loop, withLucene));
            CompletableFuture<?> sent = Done.now();
            for (Script script : scripts) {
                for (Call call : script.eachKind()) {
                    sent = sent.thenCompose(before -> send(call));
                }
            }
            return sent;
        });
    }

    /** Repeats the common requests for a few seconds, if the JVM has an optimising compiler to profit from that. */
    public void compileCode() {
        repeat(COMPILE_TIME, () -> false);
    }

    /**
     * Goes on in the background until the code is hot, or real requests have come to do that. Then it closes this.
     *
     * @param isBehind whether the node needs its cores to catch up, so that this rests
     */
    public void finish(BooleanSupplier hasRequests, BooleanSupplier isBehind) {
        rests = isBehind;
        Thread.ofPlatform().name("warm-up-end").daemon().start(() -> {
            if (goesOn()) {
                repeat(LONGEST_SEQUEL, hasRequests);
            }
            close();
        });
    }

    static boolean goesOn() {
        return Boolean.getBoolean(GOES_ON) && HeapPlan.OF_THIS_PROCESS.heapBytes() >= LEAST_HEAP_FOR_SEQUEL;
    }

    private void repeat(Duration longest, BooleanSupplier enough) {
        String tiers = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("TieredStopAtLevel")
                .getValue();
        if (tiers.equals("4") && !broken.isDone()) {
            long startNs = loop.nowNs();
            await(() -> repeat(
                    () -> loop.hasElapsed(startNs, longest) || enough.getAsBoolean(), new CompletableFuture<>()));
            LOG.debug("the warm-up has played {} rounds", rounds);
        }
    }

    private CompletableFuture<Done> repeat(BooleanSupplier enough, CompletableFuture<Done> ended) {
        if (enough.getAsBoolean() || rounds >= MOST_ROUNDS) {
            ended.complete(Done.DONE);
        } else if (rests.getAsBoolean()) {
            loop.schedule(REST, () -> loop.detach(repeat(enough, ended)));
        } else {
            rounds++;
            List<CompletableFuture<Done>> round = scripts.get(rounds % scripts.size()).round().stream()
                    .map(this::send)
                    .toList();
            loop.when(Futures.all(round), sent -> loop.detach(repeat(enough, ended)), ended::completeExceptionally);
        }
        return ended;
    }

    private CompletableFuture<Done> send(Call call) {
        return loop.retry(
                RETRY_PAUSE,
                () -> !broken.isDone(),
                () -> cluster.join().gateway.answer(call).thenApply(reply -> {
                    if (reply.status() < 300 || reply.status() == 404) {
                        return Done.DONE;
                    }
                    // A cold private indexer is slow enough to have its feed paced.
                    throw new Failure(
                            reply.status() == 503 || reply.status() == 429
                                    ? Failure.Kind.RETRYABLE
                                    : Failure.Kind.INVALID,
                            call.uri() + ": " + new String(reply.body(), UTF_8));
                }));
    }

    private boolean await(Supplier<CompletableFuture<?>> step) {
        try {
            CompletableFuture.anyOf(broken, Done.now().thenComposeAsync(begun -> step.get(), loop))
                    .get(LIMIT.toMillis(), TimeUnit.MILLISECONDS);
            return true;
        } catch (ExecutionException | TimeoutException | InterruptedException trouble) {
            LOG.warn("the warm-up ended early, so the first requests may be slow: {}", trouble.toString());
            broken.completeExceptionally(trouble);
            return false;
        }
    }

    @Override
    public void close() {
        loop.close();
    }
}
