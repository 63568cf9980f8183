package dev.shardlog.node.local;

import com.sun.management.OperatingSystemMXBean;
import dev.shardlog.cluster.Role;
import dev.shardlog.node.config.ClusterOptions;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Sizes the JVMs of a cluster that shares one machine. */
record JvmOptions(int cores, long memoryBytes, Map<String, String> environment) {
    /** Up to this many cores, the optimising compiler and concurrent collection cost more than they give. */
    private static final int FEW_CORES = 4;

    /** With fewer, the indexers' compilers crowd out their work. */
    private static final int CORES_PER_INDEXER = 4;

    private static final long MIN_HEAP_MIB = 256;
    private static final long MAX_MIB_PER_WEIGHT = 1024;
    private static final long USUAL_MIB_PER_WEIGHT = 320;

    static JvmOptions ofThisMachine() {
        OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        return new JvmOptions(system.getAvailableProcessors(), system.getTotalMemorySize(), System.getenv());
    }

    /** Those from {@code SHARDLOG_NODE_OPTS} and {@code SHARDLOG_ROLE_OPTS} come last, so that they win. */
    List<String> of(Role role, ClusterOptions cluster) {
        List<String> chosen = new ArrayList<>(words("SHARDLOG_NODE_OPTS"));
        chosen.addAll(words("SHARDLOG_" + role.name() + "_OPTS"));
        List<String> options = new ArrayList<>(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dio.netty.leakDetection.level=disabled",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+PerfDisableSharedMem"));
        String cache = System.getProperty("shardlog.cache");
        if (cache != null) {
            options.addAll(List.of("-XX:SharedArchiveFile=" + cache, "-Xlog:cds*=off"));
        }
        boolean small = cores <= FEW_CORES || weight(role) == 1;
        long mostMib = heapMib(role, cluster, MAX_MIB_PER_WEIGHT);
        long usualMib = heapMib(role, cluster, USUAL_MIB_PER_WEIGHT);
        // The sizes here fit the heap that is worked out here. With a smaller one, the JVM refuses some of them.
        boolean sized = !small && chosen.stream().noneMatch(option -> option.startsWith("-Xmx"));
        boolean reserves = cluster.reserveMemory() && sized;
        // G1 would touch what it adds to a heap with every thread stopped. What an indexer needs depends on its data.
        options.add("-Xmx" + (reserves && role != Role.INDEXER ? usualMib : mostMib) + "m");
        if (reserves) {
            options.addAll(List.of("-Xms" + usualMib + "m", "-XX:+AlwaysPreTouch"));
            if (System.getProperty("os.name").equals("Linux")) {
                options.addAll(List.of("-XX:+UseTransparentHugePages", "-Xlog:pagesize=off"));
            }
        }
        if (role == Role.OBJECT_LOG) {
            // Its caches fill the old generation quickly, and G1 looks for garbage again only after this many pauses.
            options.add("-XX:G1MixedGCCountTarget=2");
        }
        if (small) {
            options.add("-XX:TieredStopAtLevel=1");
        } else if (role != Role.INDEXER) {
            // An indexer keeps all its compilers: its first queries wait while they work through Lucene.
            options.add("-XX:CICompilerCount=3");
        }
        if (role == Role.INDEXER && !small && CORES_PER_INDEXER * cluster.indexers() > cores) {
            // Each compiles the same code, and together they would take a third of the machine for a minute.
            options.addAll(List.of(
                    "-XX:CICompilerCount=3",
                    "-XX:InlineSmallCode=800",
                    "-XX:FreqInlineSize=120",
                    "-XX:MaxInlineLevel=9"));
        }
        if (chosen.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
            options.addAll(small ? List.of("-XX:+UseSerialGC", "-Xms64m") : collector(role));
            options.addAll(
                    sized
                            ? collectorSizes(role, usualMib, Math.max(reserves ? usualMib : 0, mostMib * 2 / 3))
                            : List.of());
        }
        options.addAll(chosen);
        return options;
    }

    /** An indexer keeps each changed document for about a second, and a collector that pauses would copy them all. */
    private static List<String> collector(Role role) {
        return role == Role.INDEXER
                ? List.of("-XX:+UseZGC", "-XX:ConcGCThreads=2")
                : List.of(
                        "-XX:+UseG1GC",
                        "-XX:MaxGCPauseMillis=10",
                        "-XX:ParallelGCThreads=4",
                        // Below half a region, a message of a megabyte or so is an ordinary allocation.
                        "-XX:G1HeapRegionSize=4m",
                        "-XX:MaxTenuringThreshold=1");
    }

    /** @param aimMib what ZGC tries to stay under; near it, collections follow each other without a break */
    private static List<String> collectorSizes(Role role, long usualMib, long aimMib) {
        return role == Role.INDEXER
                ? List.of("-XX:SoftMaxHeapSize=" + aimMib + "m")
                : List.of("-XX:MaxNewSize=" + usualMib / 2 + "m", "-XX:NewSize=" + usualMib / 4 + "m");
    }

    /** The heaps together may take half of the machine, and leave the rest to buffers and the page cache. */
    private long heapMib(Role role, ClusterOptions cluster, long mibPerWeight) {
        long weights = Arrays.stream(Role.values())
                .mapToLong(each -> (long) weight(each) * cluster.count(each))
                .sum();
        return Math.max(MIN_HEAP_MIB, weight(role) * Math.min(mibPerWeight, (memoryBytes >> 21) / weights));
    }

    private static int weight(Role role) {
        return switch (role) {
            case METADATA, COORDINATOR -> 1;
            case BROKER, OBJECT_STORE -> 2;
            case WRITER -> 4;
            case OBJECT_LOG -> 5;
            case INDEXER -> 6;
        };
    }

    private List<String> words(String variable) {
        return Arrays.stream(environment.getOrDefault(variable, "").split("\\s+", -1))
                .filter(word -> !word.isEmpty())
                .toList();
    }
}
