package dev.shardlog.testkit;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.AwakeClock;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Timings;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One run of one process: its loop, its network and its disk. It can be paused, killed and have its clock stepped. */
public final class SimNode implements Loop {
    private static final long EPOCH_MICROS = 1_800_000_000_000_000L;

    private final World world;
    private final String name;
    private final SimDisk disk;
    private final Cpu cpu;
    private final AwakeClock awake = new AwakeClock(this);
    private final SimNetwork network;
    private final RandomGenerator random;

    /** Up to a year either way. A real monotonic clock has no known origin, so code must not lean on this one's. */
    private final long originNs;

    private final List<Runnable> frozen = new ArrayList<>();
    private Consumer<Throwable> onFatal;
    private boolean alive = true;
    private boolean paused;
    private long skewMicros;
    private int pauseFactor = 1;

    SimNode(World world, String name, SimDisk disk) {
        this.world = world;
        this.name = name;
        this.disk = disk;
        this.cpu = new Cpu(world);
        this.network = new SimNetwork(this, world.wires());
        long seed = world.random().nextLong();
        this.random = new SplittableRandom(seed);
        this.originNs = seed >> 8;
        this.onFatal = cause -> world.fail(name, cause);
    }

    public String name() {
        return name;
    }

    public Address address() {
        return World.addressOf(name);
    }

    public SimNetwork network() {
        return network;
    }

    public SimDisk disk() {
        return disk;
    }

    /** Work takes no time until this is given costs. */
    public Cpu cpu() {
        return cpu;
    }

    public boolean alive() {
        return alive;
    }

    /** Ends the process. Its unsynced writes stay until {@link SimDisk#losePower}. */
    public void kill() {
        alive = false;
        frozen.clear();
    }

    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        frozen.forEach(this::execute);
        frozen.clear();
    }

    public void skewClock(Duration offset) {
        skewMicros = TimeUnit.MICROSECONDS.convert(offset);
    }

    /** Periodic tasks then pause so many times as long. A real loop stretches them a little. */
    public void stretchPauses(int factor) {
        pauseFactor = factor;
    }

    /** By default a node that stops itself fails the test. */
    public void onFatal(Consumer<Throwable> handler) {
        onFatal = handler;
    }

    @Override
    public long nowNs() {
        return originNs + world.nowNs();
    }

    @Override
    public long wallMicros() {
        return EPOCH_MICROS + world.nowNs() / 1000 + skewMicros;
    }

    @Override
    public long awakeNs() {
        return awake.nowNs();
    }

    /** It has no sockets, so this is when it last had nothing to do. */
    @Override
    public long caughtUpNs() {
        return originNs + cpu.idleAtNs();
    }

    @Override
    public long workedNs() {
        return cpu.busyNs();
    }

    @Override
    public Timings timings() {
        return world.timings();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        world.afterNs(0, () -> run(name, task));
    }

    @Override
    public Duration pauseOf(Duration period) {
        return pauseFactor == 1 ? period : period.multipliedBy(pauseFactor);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        AtomicReference<Runnable> pending = new AtomicReference<>(task);
        Runnable unlessCancelled = () -> {
            Runnable due = pending.get();
            if (due != null) {
                due.run();
            }
        };
        world.after(delay, () -> {
            if (pending.get() != null) {
                run(name, unlessCancelled);
            }
        });
        return () -> pending.set(null);
    }

    @Override
    public void fail(Throwable cause) {
        if (alive) {
            kill();
            if (!(cause instanceof SimDisk.PowerLoss)) {
                onFatal.accept(cause);
            }
        }
    }

    @Override
    public Worker worker(String job) {
        return new Worker() {
            private long freeAtNs = nowNs();

            @Override
            public <T> CompletableFuture<T> run(Callable<T> task) {
                CompletableFuture<T> result = new CompletableFuture<>();
                freeAtNs = Math.max(freeAtNs, nowNs()) + disk.drawDelayNs();
                schedule(Duration.ofNanos(freeAtNs - nowNs()), () -> Worker.perform(SimNode.this, task, result));
                return result;
            }
        };
    }

    /** Runs a task as this process once its loop is free. {@code source} sent it, or is this process. */
    void run(String source, Runnable task) {
        cpu.submit(source, () -> runUnlessStopped(task));
    }

    private void runUnlessStopped(Runnable task) {
        if (!alive) {
            return;
        }
        if (paused) {
            frozen.add(task);
            return;
        }
        try {
            task.run();
        } catch (RuntimeException | Error fatal) {
            fail(fatal);
        }
    }
}
