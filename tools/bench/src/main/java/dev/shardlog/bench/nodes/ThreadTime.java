package dev.shardlog.bench.nodes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The CPU time that one thread of a node has used.
 *
 * @param kind {@code ROLE.THREAD}: the thread's name, of which Linux keeps 15 characters, with no node and no number.
 *     The JVM's own are {@link #COMPILERS} and {@link #COLLECTORS}
 */
public record ThreadTime(String kind, String id, long micros) {
    public static final String COMPILERS = "compilers";
    public static final String COLLECTORS = "collectors";

    private static final long MICROS_PER_TICK = 10_000;
    /** Counted from the field after the name; see {@code proc_pid_stat(5)}. */
    private static final int USER_TICKS = 11;

    /** The threads of this process, under a role of that name. */
    public static List<ThreadTime> ofThisProcess(String role) {
        return of(ProcessHandle.current().pid(), role, role);
    }

    /** Empty if the process is gone, or the system has no {@code /proc}. */
    static List<ThreadTime> of(long pid, String role, String node) {
        try (Stream<Path> threads = Files.list(Path.of("/proc", pid + "", "task"))) {
            return threads.flatMap(thread -> read(thread, role, node)).toList();
        } catch (IOException | UncheckedIOException goneOrNotLinux) {
            return List.of();
        }
    }

    private static Stream<ThreadTime> read(Path thread, String role, String node) {
        try {
            return Stream.of(parse(Files.readString(thread.resolve("stat")), role, node));
        } catch (IOException ended) {
            return Stream.of();
        }
    }

    static ThreadTime parse(String stat, String role, String node) {
        int open = stat.indexOf('(');
        int close = stat.lastIndexOf(')');
        String name = stat.substring(open + 1, close)
                .replaceFirst("@.*", "")
                .replace(node, "")
                .toLowerCase(Locale.ROOT)
                .replaceAll("[-#]\\d+|\\W+$|^\\W+", "")
                .replaceAll("\\W+", "_");
        if (name.matches("c[12]_compiler.*")) {
            name = COMPILERS;
        } else if (name.matches("gc_thread|g1_.*|vm_thread")) {
            name = COLLECTORS;
        }
        String[] fields = stat.substring(close + 2).split(" ", -1);
        long ticks = Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[USER_TICKS + 1]);
        return new ThreadTime(
                role + "." + (name.isEmpty() ? "loop" : name),
                stat.substring(0, open).strip(),
                ticks * MICROS_PER_TICK);
    }
}
