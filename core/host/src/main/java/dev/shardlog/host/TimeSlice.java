package dev.shardlog.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux to run a thread in short turns. One that wakes up then goes before a busy one, whose turn lasts about 3 ms, and a write
 * wakes some twenty threads in a row. Its share of the processors stays the same, so this needs no privilege. Kernels before 6.12
 * ignore it. See journal/brokers-tail.md.
 *
 * <pre>
 * 0      4        8       16     20         24        32
 * | size | policy | flags | nice | priority | runtime | ...      struct sched_attr
 * </pre>
 */
final class TimeSlice {
    static final long SHORT_NS = 400_000;

    private static final Logger LOG = LoggerFactory.getLogger(TimeSlice.class);
    private static final long ATTR_BYTES = 48;
    private static final int POLICY_AT = 4;
    private static final int FLAGS_AT = 8;
    private static final int NICE_AT = 16;
    private static final int RUNTIME_AT = 24;
    private static final int SCHED_OTHER = 0;

    /** Threads that this one starts get ordinary turns. */
    private static final long RESET_ON_FORK = 1;

    /** The number of sched_setattr, which most C libraries lack, or 0. That of sched_getattr follows it. */
    private static final long SET_ATTR = switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
        case "Linux amd64" -> 314;
        case "Linux aarch64" -> 274;
        default -> 0;
    };

    private static @Nullable MethodHandle syscall;

    private TimeSlice() {}

    /** Leaves a thread alone that an operator has given a higher priority or another policy. */
    static void shortenForThisThread() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attr = arena.allocate(ATTR_BYTES, Long.BYTES);
            if (read(attr) && attr.get(JAVA_INT, POLICY_AT) == SCHED_OTHER && attr.get(JAVA_INT, NICE_AT) >= 0) {
                attr.set(JAVA_LONG, FLAGS_AT, RESET_ON_FORK);
                attr.set(JAVA_LONG, RUNTIME_AT, SHORT_NS);
                var _ = call(SET_ATTR, attr, 0);
            }
        }
    }

    /** The length of this thread's turns, or 0 if the system does not say. */
    static long ofThisThreadNs() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attr = arena.allocate(ATTR_BYTES, Long.BYTES);
            return read(attr) ? attr.get(JAVA_LONG, RUNTIME_AT) : 0;
        }
    }

    private static boolean read(MemorySegment attr) {
        return SET_ATTR != 0 && call(SET_ATTR + 1, attr, ATTR_BYTES);
    }

    private static boolean call(long number, MemorySegment attr, long third) {
        try {
            return (long) syscall().invokeExact(number, 0L, attr, third, 0L) == 0;
        } catch (Throwable refused) {
            LOG.warn("a thread keeps its ordinary turns: {}", refused.toString());
            return false;
        }
    }

    @SuppressWarnings("restricted") // Nodes run with native access, which their sockets need too.
    private static synchronized MethodHandle syscall() {
        if (syscall == null) {
            Linker linker = Linker.nativeLinker();
            syscall = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));
        }
        return syscall;
    }
}
