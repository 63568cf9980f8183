package dev.shardlog.host;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lowers a thread's share of the processors. The JVM ignores {@link Thread#setPriority} on Linux. */
final class Niceness {
    private static final Logger LOG = LoggerFactory.getLogger(Niceness.class);

    /** The steps that leave a thread so much of an ordinary one's share, where they compete. */
    static final int QUARTER = 6;

    static final int TENTH = 10;

    private Niceness() {}

    /** Only on Linux does a thread have a niceness of its own. Elsewhere it does nothing. */
    @SuppressWarnings("restricted") // Nodes run with native access, which their sockets need too.
    static void lowerThisThread(int steps) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        try {
            Linker linker = Linker.nativeLinker();
            MethodHandle nice = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
            var _ = (int) nice.invokeExact(steps);
        } catch (Throwable refused) {
            LOG.warn("a background thread keeps its priority: {}", refused.toString());
        }
    }
}
