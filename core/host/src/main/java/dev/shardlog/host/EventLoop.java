package dev.shardlog.host;

import dev.shardlog.runtime.AwakeClock;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Timings;
import dev.shardlog.runtime.Worker;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;

/** A real {@link Loop}: one daemon thread, which also does the IO of the sockets that are opened on it. */
public final class EventLoop implements Loop, AutoCloseable {
    /** Tasks that keep adding tasks yield to the sockets after this long. */
    private static final long TASK_QUANTUM_MS = 2;

    /** A turn may skip its sockets, so one that finds nothing does not show that nothing waits. So many in a row do. */
    private static final int EMPTY_TURNS = 8;

    /** Machines that have booted together have the same uptime, and would all run their periodic tasks at the same moment. */
    private static final long PHASE_NS =
            new SecureRandom().nextLong(Duration.ofDays(1).toNanos());

    private static final int SEED_BYTES = 48;
    private static final long CLOSE_WAIT_SECONDS = 10;

    private final String name;
    private final Timings timings;
    private final AwakeClock awake = new AwakeClock(this);
    private final Consumer<Throwable> onFatal;
    private final SingleThreadIoEventLoop thread;
    private final RandomGenerator random;
    private final List<ExecutorService> workers = new CopyOnWriteArrayList<>();
    private final AtomicBoolean stopped = new AtomicBoolean();
    private long caughtUpNs = nowNs();
    private boolean accepted;
    private long emptyTurns;

    public EventLoop(String name, Consumer<Throwable> onFatal) {
        this(name, Timings.DEFAULT, onFatal);
    }

    /** After {@code onFatal} has been called, which happens at most once, the loop runs no more tasks. */
    public EventLoop(String name, Timings timings, Consumer<Throwable> onFatal) {
        this(name, timings, onFatal, Sockets.ioHandler());
    }

    EventLoop(String name, Timings timings, Consumer<Throwable> onFatal, IoHandlerFactory io) {
        this.timings = timings;
        this.name = name;
        this.onFatal = onFatal;
        // Incarnations and ids are drawn from it, so two runs must never share a seed.
        byte[] seed = new byte[SEED_BYTES];
        new SecureRandom().nextBytes(seed);
        this.random = RandomGeneratorFactory.of("L128X256MixRandom").create(seed);
        this.thread =
                new SingleThreadIoEventLoop(
                        null,
                        new DefaultThreadFactory(name, true),
                        io,
                        Integer.MAX_VALUE,
                        RejectedExecutionHandlers.reject(),
                        TASK_QUANTUM_MS) {
                    @Override
                    protected int runIo() {
                        long startNs = nowNs();
                        accepted = false;
                        int events = super.runIo();
                        emptyTurns = events == 0 ? emptyTurns + 1 : 0;
                        if (!accepted && (events > 0 || emptyTurns >= EMPTY_TURNS)) {
                            caughtUpNs = startNs;
                        }
                        return events;
                    }
                };
    }

    @Override
    public long nowNs() {
        return System.nanoTime();
    }

    @Override
    public long wallMicros() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
    }

    @Override
    public long awakeNs() {
        return awake.nowNs();
    }

    @Override
    public long caughtUpNs() {
        return caughtUpNs;
    }

    @Override
    public long workedNs() {
        return Math.max(0, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
    }

    /** A turn accepts only some of the queued connections, so only one that accepts none shows that the queues are empty. */
    void noteAccept() {
        accepted = true;
    }

    @Override
    public Timings timings() {
        return timings;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        try {
            thread.execute(() -> guard(task));
        } catch (RejectedExecutionException closed) {
            // A closed loop is a stopped node: what is sent to it is lost.
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        if (stopped.get()) {
            return () -> {};
        }
        Future<?> scheduled = thread.schedule(() -> guard(task), delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> scheduled.cancel(false);
    }

    @Override
    public Duration pauseOf(Duration period) {
        return Duration.ofNanos(pauseNs(period.toNanos(), nowNs() + PHASE_NS));
    }

    /**
     * An idle node spends most of its time on waking up. So periodic tasks drift onto the multiples of their periods, where they share
     * wake-ups. All periods are stretched alike, which leaves room to catch up without ever cutting a pause short.
     */
    static long pauseNs(long periodNs, long nowNs) {
        long stretchedNs = Math.max(1, periodNs + periodNs / 32);
        return Math.max(periodNs, stretchedNs - Math.floorMod(nowNs, stretchedNs));
    }

    @Override
    public void fail(Throwable cause) {
        if (stopped.compareAndSet(false, true)) {
            onFatal.accept(cause);
        }
    }

    @Override
    public Worker worker(String job) {
        return worker(job, () -> {});
    }

    @Override
    public Worker lesserWorker(String job) {
        return worker(job, () -> Niceness.lowerThisThread(Niceness.QUARTER));
    }

    @Override
    public Worker backgroundWorker(String job) {
        return worker(job, () -> Niceness.lowerThisThread(Niceness.TENTH));
    }

    private Worker worker(String job, Runnable first) {
        // The job leads the thread's name, of which Linux keeps only 15 characters.
        // An idle thread ends, so that the workers of a partition that has moved away cost nothing.
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                1,
                1,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                tasks -> Thread.ofPlatform().name(job + "@" + name).daemon().unstarted(() -> {
                    first.run();
                    tasks.run();
                }));
        executor.allowCoreThreadTimeOut(true);
        workers.add(executor);
        return new Worker() {
            @Override
            public <T> CompletableFuture<T> run(Callable<T> task) {
                CompletableFuture<T> result = new CompletableFuture<>();
                start(task, result, () -> {});
                return result;
            }

            @Override
            public <T> void start(Callable<T> task, CompletableFuture<T> result, Runnable freed) {
                Callable<T> freeing = () -> {
                    try {
                        return task.call();
                    } finally {
                        freed.run();
                    }
                };
                executor.execute(() -> guard(() -> Worker.perform(EventLoop.this, freeing, result)));
            }
        };
    }

    /**
     * Runs a task on the loop and waits for it. This is how another thread builds or inspects what lives on the loop.
     * What the task throws is thrown here, and does not stop the loop.
     */
    public <T> T call(Callable<T> task) {
        Future<T> done = thread.submit(task).awaitUninterruptibly();
        return switch (done.cause()) {
            case null -> done.getNow();
            case RuntimeException thrown -> throw thrown;
            case Throwable thrown -> throw new CompletionException(thrown);
        };
    }

    /** Closes the loop's sockets, and lets the workers finish the tasks that they have begun. */
    @Override
    public void close() {
        stopped.set(true);
        Future<?> ended = thread.shutdownGracefully(0, CLOSE_WAIT_SECONDS, TimeUnit.SECONDS);
        if (thread.inEventLoop()) {
            workers.forEach(ExecutorService::shutdown);
        } else {
            ended.awaitUninterruptibly(CLOSE_WAIT_SECONDS, TimeUnit.SECONDS);
            workers.forEach(ExecutorService::close);
        }
    }

    SingleThreadIoEventLoop netty() {
        return thread;
    }

    /** Runs a task when this turn's input and tasks are done, just before the loop looks at its sockets again. */
    void atEndOfTurn(Runnable task) {
        if (!stopped.get()) {
            thread.executeAfterEventLoopIteration(() -> guard(task));
        }
    }

    /** Runs protocol code: not at all on a stopped loop, and fatally if it throws. */
    void guard(Runnable task) {
        if (stopped.get()) {
            return;
        }
        try {
            task.run();
        } catch (Throwable fatal) {
            fail(fatal);
        }
    }
}
