package dev.shardlog.bench.partition;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sums the processor's time and the garbage of named steps. Any thread may call. */
final class Costs {
    static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** What a thread has used. */
    record Used(long ns, long bytes) {
        static Used soFar() {
            return new Used(THREADS.getCurrentThreadCpuTime(), THREADS.getCurrentThreadAllocatedBytes());
        }

        Used untilNow() {
            Used now = soFar();
            return new Used(now.ns - ns, now.bytes - bytes);
        }

        Used plus(Used other) {
            return new Used(ns + other.ns, bytes + other.bytes);
        }
    }

    private final Map<String, Used> used = new TreeMap<>();
    private final Map<String, Long> counts = new TreeMap<>();
    private final Map<String, List<Long>> timesNs = new TreeMap<>();

    synchronized void add(String step, Used more, long count) {
        timesNs.computeIfAbsent(step, first -> new ArrayList<>()).add(more.ns());
        used.merge(step, more, Used::plus);
        counts.merge(step, count, Long::sum);
    }

    synchronized void clear() {
        used.clear();
        counts.clear();
        timesNs.clear();
    }

    synchronized void print(double seconds) {
        System.out.printf(
                "%-16s %10s %10s %10s %7s %12s %12s%n",
                "step", "count", "us each", "KB each", "cores", "p99 call ms", "longest ms");
        used.forEach((step, sum) -> {
            long count = Math.max(1, counts.get(step));
            List<Long> sorted = timesNs.get(step).stream().sorted().toList();
            System.out.printf(
                    "%-16s %10d %10.1f %10.1f %7.2f %12.1f %12.1f%n",
                    step,
                    count,
                    sum.ns() / 1e3 / count,
                    sum.bytes() / 1e3 / count,
                    sum.ns() / 1e9 / seconds,
                    sorted.get(sorted.size() * 99 / 100) / 1e6,
                    sorted.getLast() / 1e6);
        });
    }
}
