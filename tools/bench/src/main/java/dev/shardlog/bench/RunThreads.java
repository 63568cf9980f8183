package dev.shardlog.bench;

import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The threads of one run. The first unexpected error in any of them ends the run, instead of hiding in a log. */
public final class RunThreads implements AutoCloseable {
    /** Work that may be interrupted. */
    public interface Job {
        void run() throws Exception;
    }

    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
    private final Thread owner = Thread.currentThread();
    private final AtomicReference<@Nullable Throwable> firstError = new AtomicReference<>();
    private volatile Consumer<Failure> onOutage = this::fail;
    private volatile boolean closed;

    /** From now on, a job that gives up on the cluster ends alone, and {@code listener} hears why. */
    public void surviveOutages(Consumer<Failure> listener) {
        onOutage = listener;
    }

    /** Starts a job that mostly waits. */
    public Thread start(Job job) {
        return start(Thread.ofVirtual(), job);
    }

    /** Starts a job that must keep time, on a thread of its own. */
    public Thread startTimed(String name, Job job) {
        return start(Thread.ofPlatform().name(name).daemon(), job);
    }

    /** Runs a job for each number below {@code count}, {@code width} at a time, and waits for them. */
    public void forEach(int count, int width, IntFunction<Job> jobs) throws InterruptedException {
        AtomicInteger next = new AtomicInteger();
        List<Thread> workers = new ArrayList<>();
        for (int i = 0; i < Math.min(count, width); i++) {
            workers.add(start(() -> {
                for (int number = next.getAndIncrement(); number < count; number = next.getAndIncrement()) {
                    jobs.apply(number).run();
                }
            }));
        }
        join(workers);
    }

    public static void join(List<Thread> threads) throws InterruptedException {
        for (Thread thread : threads) {
            thread.join();
        }
    }

    /** Interrupts every job, and throws the error that ended the run, if one did. */
    @Override
    public void close() {
        closed = true;
        threads.forEach(Thread::interrupt);
        Throwable error = firstError.get();
        if (error != null) {
            boolean _ = Thread.interrupted();
            throw Failure.of(error);
        }
    }

    /** Ends the run, from any thread. */
    public void fail(Throwable error) {
        if (!closed && firstError.compareAndSet(null, error)) {
            owner.interrupt();
        }
    }

    private Thread start(Thread.Builder builder, Job job) {
        Thread thread = builder.unstarted(() -> {
            try {
                if (!closed) {
                    job.run();
                }
            } catch (InterruptedException stopped) {
                // Interruption is how a job is told to stop. If it ran threads of its own, it carries the error that
                // ended them.
                Stream.of(stopped.getSuppressed()).forEach(this::fail);
            } catch (Throwable error) {
                if (error instanceof Failure failure && failure.isTransient()) {
                    onOutage.accept(failure);
                } else {
                    fail(error);
                }
            } finally {
                threads.remove(Thread.currentThread());
            }
        });
        threads.add(thread);
        thread.start();
        return thread;
    }
}
