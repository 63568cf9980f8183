package dev.shardlog.node.local;

import static dev.shardlog.node.config.HeapShares.weight;

import com.sun.management.OperatingSystemMXBean;
import dev.shardlog.cluster.Role;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.warmup.WarmUp;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Sizes the JVMs of a cluster that shares one machine. */
record JvmOptions(int cores, long memoryBytes, Map<String, String> environment) {
    static final List<String> COMMON = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Dio.netty.leakDetection.level=disabled",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+PerfDisableSharedMem");

    /** Up to this many cores, the optimising compiler and concurrent collection cost more than they give. */
    private static final int FEW_CORES = 4;

    /** With fewer, the indexers' compilers crowd out their work. */
    private static final int CORES_PER_INDEXER = 4;

    private static final int LEAST_SHARE_OF_CORES = 8;

    private static final long MIN_HEAP_MIB = 256;
    private static final long MAX_MIB_PER_WEIGHT = 1024;
    private static final long USUAL_MIB_PER_WEIGHT = 320;
    private static final long USUAL_INDEXER_MIB_PER_WEIGHT = 640;
    private static final long LEAST_YOUNG_MIB = 96;

    static JvmOptions ofThisMachine() {
        OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        return new JvmOptions(system.getAvailableProcessors(), system.getTotalMemorySize(), System.getenv());
    }

    /** Those from {@code SHARDLOG_NODE_OPTS} and {@code SHARDLOG_ROLE_OPTS} come last, so that they win. */
    List<String> of(Role role, ClusterOptions cluster) {
        List<String> chosen = new ArrayList<>(words("SHARDLOG_NODE_OPTS"));
        chosen.addAll(words("SHARDLOG_" + role.name() + "_OPTS"));
        List<String> options = new ArrayList<>(COMMON);
        boolean small = cores <= FEW_CORES || role == Role.COORDINATOR;
        long mostMib = heapMib(role, cluster, MAX_MIB_PER_WEIGHT);
        long usualMib =
                heapMib(role, cluster, role == Role.INDEXER ? USUAL_INDEXER_MIB_PER_WEIGHT : USUAL_MIB_PER_WEIGHT);
        // The sizes here fit the heap that is worked out here. With a smaller one, the JVM refuses some of them.
        boolean sized = !small && chosen.stream().noneMatch(option -> option.startsWith("-Xmx"));
        boolean reserves = cluster.reserveMemory() && sized;
        String classes = System.getProperty("shardlog.cache");
        // A cluster that is meant for load starts as installed nodes do, which have no archive.
        if (classes != null && !cluster.reserveMemory()) {
            options.addAll(List.of("-XX:SharedArchiveFile=" + classes, "-Xlog:cds*=off"));
        }
        // G1 would touch what it adds to a heap with every thread stopped. What an indexer needs depends on its data.
        options.add("-Xmx" + (reserves && role != Role.INDEXER ? usualMib : mostMib) + "m");
        if (reserves) {
            options.addAll(List.of("-Xms" + usualMib + "m", "-XX:+AlwaysPreTouch", "-D" + WarmUp.GOES_ON + "=true"));
            // The heap then grows when it is full, and not merely to collect less often or to keep a part of it free.
            options.addAll(List.of("-XX:GCTimeRatio=1", "-XX:MinHeapFreeRatio=0"));
        }
        if (reserves && System.getProperty("os.name").equals("Linux")) {
            options.addAll(List.of("-XX:+UseTransparentHugePages", "-Xlog:pagesize=off"));
        }
        if (role == Role.INDEXER && cores > LEAST_SHARE_OF_CORES) {
            // Each would else start search workers for the whole machine, and in an overload they would crowd out every
            // loop.
            options.add("-XX:ActiveProcessorCount="
                    + Math.max(LEAST_SHARE_OF_CORES, cores / Math.max(1, cluster.indexers())));
        }
        if (role == Role.OBJECT_LOG) {
            // Its caches fill the old generation quickly, and G1 looks for garbage again only after this many pauses.
            options.add("-XX:G1MixedGCCountTarget=2");
        }
        options.addAll(small ? List.of("-XX:TieredStopAtLevel=1") : compilers(role, cluster));
        if (chosen.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
            options.addAll(small ? List.of("-XX:+UseSerialGC", "-Xms64m") : collector(role));
            options.addAll(sized ? collectorSizes(role, usualMib) : List.of());
        }
        options.addAll(chosen);
        return options;
    }

    /**
     * Every process of a role compiles the same code, and they all begin together, at the start and at a switch. So they inline
     * less, and a method leaves out the branches that it has not seen taken only until one is. A limit of 0 would also turn off
     * the compiler's intrinsics, so that each lambda is allocated by a native call. The launcher gives installed nodes the same limits,
     * unless they are indexers. See journal/warm-start.md.
     */
    private List<String> compilers(Role role, ClusterOptions cluster) {
        return role == Role.INDEXER && CORES_PER_INDEXER * cluster.indexers() <= cores
                ? List.of(
                        "-XX:CICompilerCount=6",
                        "-XX:InlineSmallCode=1000",
                        "-XX:FreqInlineSize=150",
                        "-XX:MaxInlineLevel=9")
                : List.of(
                        "-XX:CICompilerCount=3",
                        "-XX:InlineSmallCode=800",
                        "-XX:FreqInlineSize=100",
                        "-XX:MaxInlineLevel=7",
                        "-XX:PerMethodTrapLimit=1",
                        "-XX:PerBytecodeTrapLimit=1");
    }

    /** ZGC has no pauses, but no huge pages either, which makes an indexer's work a third dearer. See journal/jvm-defaults.md. */
    private List<String> collector(Role role) {
        return List.of(
                "-XX:+UseG1GC",
                "-XX:MaxGCPauseMillis=10",
                "-XX:ParallelGCThreads=" + (role == Role.INDEXER ? Math.clamp(cores / 4, 4, 8) : 4),
                // Below half a region, a message of a megabyte or so is an ordinary allocation.
                "-XX:G1HeapRegionSize=4m",
                "-XX:MaxTenuringThreshold=1");
    }

    /** Where a steady share of what is allocated lives on, only a small young generation keeps pauses short. */
    private static List<String> collectorSizes(Role role, long usualMib) {
        boolean keepsMuch = role == Role.INDEXER || role == Role.OBJECT_LOG;
        long leastMib = Math.min(usualMib / 4, keepsMuch ? LEAST_YOUNG_MIB : Long.MAX_VALUE);
        return List.of("-XX:MaxNewSize=" + usualMib / 2 + "m", "-XX:NewSize=" + leastMib + "m");
    }

    /** The heaps together may take half of the machine, and leave the rest to buffers and the page cache. */
    private long heapMib(Role role, ClusterOptions cluster, long mibPerWeight) {
        long weights = Arrays.stream(Role.values())
                .mapToLong(each -> (long) weight(each) * cluster.count(each))
                .sum();
        return Math.max(MIN_HEAP_MIB, weight(role) * Math.min(mibPerWeight, (memoryBytes >> 21) / weights));
    }

    private List<String> words(String variable) {
        return Arrays.stream(environment.getOrDefault(variable, "").split("\\s+", -1))
                .filter(word -> !word.isEmpty())
                .toList();
    }
}
