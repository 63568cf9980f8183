package dev.shardlog.node.config;

import static dev.shardlog.node.config.YamlFiles.YAML;
import static dev.shardlog.node.config.YamlFiles.check;

import dev.shardlog.bucket.Impose;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.runtime.Periods;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.node.ObjectNode;

/**
 * The options of {@code up}, which are fixed when a cluster is created.
 *
 * @param port the first port on each host
 * @param replicas how many indexers hold each partition, as far as there are that many; or {@code auto}
 * @param partitions a number or {@code auto}; an older cluster's file lacks it
 * @param zones how many zones the nodes of a local cluster are dealt into; an older cluster's file lacks it
 * @param backend where every shard's log starts
 * @param retention such as {@code 5s} or {@code 48h}
 * @param objectLatency {@code local} or {@code s3}; see {@link NodeConfig#objectLatency}
 * @param timingScale see {@link NodeConfig#timingScale}; an older cluster's file lacks it
 * @param allowFaults see {@link NodeConfig#allowFaults}
 * @param tls whether every port speaks TLS. It is off for {@code up}, whose nodes listen only on loopback, so that
 *     clients need no certificate; it costs about 5% of the nodes' CPU, within the noise of the runs. Turn it on to
 *     rehearse a real cluster. {@code init} has it on. See journal/tls.md
 * @param reserveMemory whether local nodes take their heaps from the system as they start. Heaps that grew page by page
 *     gave pauses of up to 225 ms at 400,000 writes a second; the gain was not measured apart from other changes. It is
 *     off because even an idle node then holds about 1 GB. Turn it on from 20,000 writes a second, as {@code bench}
 *     does. See journal/memory-and-stalls.md
 */
public record ClusterOptions(
        int shards,
        int port,
        int metadata,
        int coordinators,
        int writers,
        int brokers,
        int objectLogs,
        int objectStores,
        int indexers,
        String replicas,
        String partitions,
        Integer zones,
        String backend,
        String retention,
        String objectLatency,
        Double timingScale,
        boolean allowFaults,
        boolean tls,
        boolean reserveMemory) {
    public static final String BROKERS = "brokers";
    public static final String OBJECTS = LogArchive.BACKEND;

    private static final String AUTO = "auto";
    private static final int MAX_SHARDS = 4096;
    private static final int MAX_NODES_OF_A_ROLE = 1000;

    /** What a cluster from before the option was dealt into. */
    private static final int OLD_ZONES = 3;

    public static final ClusterOptions DEFAULT = new ClusterOptions(
            16, 9200, 3, 1, 2, 3, 1, 3, 2, AUTO, AUTO, 1, BROKERS, "48h", "local", 1.0, false, false, false);

    public ClusterOptions {
        within("shards", shards, 1, MAX_SHARDS);
        within("port", port, 1, 65535);
        check(List.of(1, 3, 5).contains(metadata), "metadata", "must be 1, 3 or 5");
        within("coordinators", coordinators, 1, MAX_NODES_OF_A_ROLE);
        within("writers", writers, 1, MAX_NODES_OF_A_ROLE);
        within("brokers", brokers, 3, MAX_NODES_OF_A_ROLE);
        within("object_logs", objectLogs, 1, MAX_NODES_OF_A_ROLE);
        within("object_stores", objectStores, 0, MAX_NODES_OF_A_ROLE);
        check(objectStores != 2, "object_stores", "must be 1, or at least 3 to keep three copies");
        within("indexers", indexers, 0, MAX_NODES_OF_A_ROLE);
        Settings.parseCount("replicas", replicas, MAX_NODES_OF_A_ROLE);
        partitions = Objects.requireNonNullElse(partitions, AUTO);
        Settings.parseCount("partitions", partitions, shards);
        zones = Objects.requireNonNullElse(zones, OLD_ZONES);
        within("zones", zones, 1, MAX_NODES_OF_A_ROLE);
        check(List.of(BROKERS, OBJECTS).contains(backend), "backend", "must be brokers or objects, not " + backend);
        period("retention", retention);
        Impose.named(objectLatency);
        timingScale = Objects.requireNonNullElse(timingScale, 1.0);
        NodeConfig.checkTimingScale(timingScale);
    }

    /** Changes the options that are named, as in {@code object_logs}. An unknown name is an error. */
    public ClusterOptions with(Map<String, ?> changes) {
        ObjectNode tree = YAML.valueToTree(this);
        return YamlFiles.convert(tree.setAll(YAML.<ObjectNode>valueToTree(changes)), ClusterOptions.class);
    }

    /** Every option as text, by the names that {@link #with} takes. */
    public Map<String, String> byKey() {
        return YAML.convertValue(this, new TypeReference<Map<String, String>>() {});
    }

    public int count(Role role) {
        return switch (role) {
            case METADATA -> metadata;
            case COORDINATOR -> coordinators;
            case WRITER -> writers;
            case BROKER -> brokers;
            case OBJECT_LOG -> objectLogs;
            case OBJECT_STORE -> objectStores;
            case INDEXER -> indexers;
        };
    }

    /** How many ports a cluster on one machine may take. */
    public int mostPorts() {
        return 2 * Arrays.stream(Role.values()).mapToInt(this::count).sum();
    }

    /** The imagined zone of a role's node on loopback, counting from 0. */
    public String localZone(int nth) {
        return "zone-" + (nth % zones + 1);
    }

    /** What a new cluster with these options starts with. */
    public Settings settings(String id, NavigableMap<String, Role> expected) {
        return new Settings(
                id,
                shards,
                Settings.parseCount("replicas", replicas, MAX_NODES_OF_A_ROLE),
                Settings.parseCount("partitions", partitions, shards),
                retentionPeriod().toMillis(),
                expected);
    }

    public Duration retentionPeriod() {
        return period("retention", retention);
    }

    /** Reads a period such as {@code 500ms} or {@code 48h}. An error names {@code key}. */
    public static Duration period(String key, String text) {
        Optional<Duration> period = Periods.parse(text);
        check(period.isPresent(), key, "must be " + Periods.EXPECTED + ", not " + text);
        return period.orElseThrow();
    }

    private static void within(String key, int value, int least, int most) {
        check(value >= least && value <= most, key, "must be from " + least + " to " + most + ", not " + value);
    }
}
