package dev.shardlog.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Runs the test classes of all modules side by side, the longest first. Maven would make each module wait for the tests
 * of those below it.
 */
final class TestRun {
    /** A module's classes tend to need the same things, such as a whole cluster each, so only some run at once. */
    private static final int CORES_PER_JVM_OF_A_MODULE = 8;

    private final int cores;
    private final List<String> excludedTags;
    private final PrintWriter out;
    private final List<TestJvm> waiting = new ArrayList<>();
    private final List<TestJvm> running = new ArrayList<>();
    private final List<TestJvm> failed = new ArrayList<>();

    TestRun(int cores, List<String> excludedTags, PrintWriter out) {
        this.cores = cores;
        this.excludedTags = excludedTags;
        this.out = out;
    }

    List<TestJvm> failuresOf(List<TestJvm> tests) throws IOException, InterruptedException {
        waiting.addAll(tests);
        int jvms = Math.max(1, cores * 3 / 4);
        try (ExecutorService threads = Executors.newFixedThreadPool(jvms)) {
            for (Future<Boolean> thread : threads.invokeAll(Collections.<Callable<Boolean>>nCopies(jvms, this::work))) {
                thread.get();
            }
        } catch (ExecutionException e) {
            throw new IOException("a test could not be run", e.getCause());
        }
        return failed;
    }

    private boolean work() throws IOException, InterruptedException {
        for (Optional<TestJvm> next = take(); next.isPresent(); next = take()) {
            long startNs = System.nanoTime();
            boolean passed = false;
            try {
                passed = next.get().passes(excludedTags, cores);
            } finally {
                finish(next.get(), passed, TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs));
            }
        }
        return true;
    }

    /** Empty if every class that is left waits for others of its module. Their threads will run it. */
    private synchronized Optional<TestJvm> take() {
        Optional<TestJvm> next = waiting.stream().filter(this::hasRoom).findFirst();
        next.ifPresent(waiting::remove);
        next.ifPresent(running::add);
        return next;
    }

    private boolean hasRoom(TestJvm test) {
        if (running.stream().anyMatch(other -> other.starves(test) || test.starves(other))) {
            return false;
        }
        return test.isSimulated()
                || running.stream()
                                .filter(other -> other.module().equals(test.module()))
                                .count()
                        < Math.max(1, cores / CORES_PER_JVM_OF_A_MODULE);
    }

    private synchronized void finish(TestJvm test, boolean passed, long seconds) throws IOException {
        running.remove(test);
        if (!passed) {
            failed.add(test);
        }
        out.printf("%-6s %4d s  %s: %s%n", passed ? "passed" : "FAILED", seconds, test.name(), test.counts());
        out.flush();
    }
}
