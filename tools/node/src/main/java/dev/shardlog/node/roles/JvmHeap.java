package dev.shardlog.node.roles;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** The heap's sizes as the JVM's options have them. */
public final class JvmHeap {
    private JvmHeap() {}

    /** That of {@code -Xmx}. {@link Runtime#maxMemory} is a little less with some collectors. */
    public static long mostBytes() {
        return option("MaxHeapSize");
    }

    /** It is the largest heap, unless an option has lowered it. */
    static long aimBytes() {
        return option("SoftMaxHeapSize");
    }

    private static long option(String name) {
        return Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue());
    }
}
