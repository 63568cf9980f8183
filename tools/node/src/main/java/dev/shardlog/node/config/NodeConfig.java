package dev.shardlog.node.config;

import static dev.shardlog.node.config.YamlFiles.check;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.bucket.Impose;
import dev.shardlog.cluster.Role;
import dev.shardlog.host.Credentials;
import dev.shardlog.host.Tls;
import dev.shardlog.host.Trust;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Timings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * One node's configuration file. Its paths are relative to its own folder, so that the folder can be moved.
 *
 * @param tls off unless given, since it needs certificates, and required beyond loopback. It hides tokens and data on
 *     the network, for about 5% of the nodes' CPU. See journal/tls.md
 * @param objectLatency {@code s3} makes the bundled store answer as slowly as S3. That only slows a cluster, so it is
 *     off. Turn it on to see on one machine what a switch would cost against S3, as in journal/lead-in.md
 * @param timingScale above 1, nodes on a slow network do not take each other for dead; that gain was not measured. It
 *     is 1 because a write waits that many times as long when a node really fails. Raise it where round trips pass
 *     10 ms. journal/ownership-follows-progress.md has the timeouts that it multiplies
 * @param allowFaults lets a test imitate a power loss or hold seals. It is off because whoever has the nodes' secret
 *     can then stop the node. Turn it on only for test clusters, as in journal/soak.md
 */
public record NodeConfig(
        @JsonPropertyDescription("The cluster's id. A node talks only to nodes with the same one.")
        String cluster,

        @JsonPropertyDescription("The node's name, unique in the cluster.")
        String name,

        @JsonPropertyDescription("What the node does.") Role role,

        @JsonPropertyDescription("Nodes in one zone may fail together, so copies go to different zones.")
        String zone,

        @JsonPropertyDescription("The name or IP address at which other nodes and clients reach this one.")
        String host,

        @JsonPropertyDescription("The interface to listen on, if it is not that of 'host'.") @Nullable
        String bind,

        @JsonPropertyDescription("The port of the binary protocol.")
        int port,

        @JsonPropertyDescription(
                "The port of /livez and /readyz, and of the HTTP API or the S3 API if the role has one.")
        @Nullable
        Integer httpPort,

        @JsonPropertyDescription("The folder that holds all of the node's state.")
        String data,

        @JsonPropertyDescription("The file of secrets, which only its owner may be able to read.")
        String secrets,

        @JsonPropertyDescription(
                "The PEM files for TLS on every port. Without them, the node listens only on loopback.")
        @Nullable
        TlsFiles tls,

        @JsonPropertyDescription("Every metadata member, by name.")
        NavigableMap<String, Address> metadata,

        @JsonPropertyDescription("The backend that this broker or object-log service belongs to.") @Nullable
        String backend,

        @JsonPropertyDescription("The bucket of the object log and of the indexers' snapshots.")
        BucketPlace bucket,

        @JsonPropertyDescription("Every process of the bundled object store, by name.") @Nullable
        NavigableMap<String, Address> objectStores,

        @JsonPropertyDescription("The latency that this object store imposes: local (none) or s3.") @Nullable
        String objectLatency,

        @JsonPropertyDescription("Multiplies the timeouts between nodes, for a slow network: 1 to 10, alike on all.")
        @Nullable
        Double timingScale,

        @JsonPropertyDescription("The part of the machine's or container's memory that 'run' allows as heap.") @Nullable
        Integer heapPercent,

        @JsonPropertyDescription("Lets holders of the nodes' secret inject faults. For test clusters only.")
        boolean allowFaults) {
    public static final String FILE_NAME = "node.yaml";

    /**
     * A bucket, without its keys.
     *
     * @param ca the file of the authority that vouches for its endpoints; null for those that the JDK trusts
     * @param lifecycleChecked true if an operator answers for the lifecycle rules that nodes cannot read or understand
     */
    public record BucketPlace(
            List<URI> endpoints,
            String region,
            String name,
            @Nullable String ca,
            @Nullable Boolean lifecycleChecked) {
        public BucketPlace {
            var _ = new BucketConfig(endpoints, region, name, null);
        }

        public BucketConfig with(BucketConfig.@Nullable Keys keys, Path configFile) {
            return new BucketConfig(
                    endpoints,
                    region,
                    name,
                    keys,
                    ca == null ? null : Trust.of(configFile.resolveSibling(ca)).managers(),
                    Boolean.TRUE.equals(lifecycleChecked),
                    null);
        }
    }

    public NodeConfig {
        checkName("cluster", cluster);
        checkName("name", name);
        if (backend != null) {
            checkName("backend", backend);
        }
        check(!host.isBlank(), "host", "is empty");
        String listensOn = requireNonNullElse(bind, host);
        check(tls != null || isLoopback(listensOn), "tls", "is needed to listen on " + listensOn + ", beyond loopback");
        check(isPort(port), "port", "must be from 1 to 65535");
        check(!metadata.isEmpty(), "metadata", "lists no member");
        String needed = "is needed by the role " + role.label();
        check(!servesHttp(role) || httpPort != null, "http_port", needed);
        check(httpPort == null || isPort(httpPort), "http_port", "must be from 1 to 65535");
        check(!servesBackend(role) || backend != null, "backend", needed);
        check(
                role != Role.OBJECT_STORE || (objectStores != null && objectStores.containsKey(name)),
                "object_stores",
                "must list this store, " + name);
        Impose.named(requireNonNullElse(objectLatency, "local"));
        checkTimingScale(requireNonNullElse(timingScale, 1.0));
        check(heapPercent == null || (heapPercent >= 1 && heapPercent <= 90), "heap_percent", "must be from 1 to 90");
    }

    public static NodeConfig read(Path file) {
        return YamlFiles.read(file, NodeConfig.class);
    }

    /** What this node proves and asks for. {@code file} is where the configuration was read. */
    public Credentials credentials(Secrets known, Path file) throws IOException {
        Credentials own = Credentials.node(cluster, known.secret(), known.token());
        Secrets also = known.also();
        return (also == null ? own : own.accepting(also.secret(), also.token()))
                .in(zone)
                .over(tls == null ? Tls.OFF : tls.load(file));
    }

    /**
     * The folder of an object log in its bucket, or for null that of the cluster. Each object log cleans up all that lies in
     * its folder, so those that share a bucket must not share one.
     */
    public String bucketFolder(@Nullable String objectLog) {
        return cluster
                + (objectLog == null || objectLog.equals(ClusterOptions.OBJECTS) ? "" : "/backends/" + objectLog);
    }

    public Timings timings() {
        return timingScale == null ? Timings.DEFAULT : new Timings(timingScale);
    }

    static void checkTimingScale(double scale) {
        check(scale >= 1 && scale <= Timings.MAX_SCALE, "timing_scale", "must be from 1 to 10, not " + scale);
    }

    /** Whether an object store obeys an {@link Impose} that is sent to it. */
    public boolean takesImpose() {
        return allowFaults || Impose.SET_BY_SCENARIO.equals(objectLatency);
    }

    /** Where others reach the binary protocol. */
    public Address address() {
        return new Address(host, port);
    }

    /** The address that a metadata member has on lists of members. */
    public Address seat() {
        return metadata.getOrDefault(name, address());
    }

    public Address listenAddress() {
        return new Address(requireNonNullElse(bind, host), port);
    }

    public Address httpListenAddress() {
        return new Address(listenAddress().host(), requireNonNull(httpPort));
    }

    /** The base URL of a writer or an indexer; otherwise empty. */
    public String apiUrl() {
        return servesApi(role) ? String.valueOf(probesUrl()) : "";
    }

    /** The base URL of {@code /livez} and {@code /readyz}, if the node has an HTTP port. */
    public @Nullable URI probesUrl() {
        return httpPort == null ? null : url(tls != null, host, httpPort);
    }

    public static boolean servesApi(Role role) {
        return role == Role.WRITER || role == Role.INDEXER;
    }

    /** Whether the role has more than its probes on its HTTP port. */
    public static boolean servesHttp(Role role) {
        return servesApi(role) || role == Role.OBJECT_STORE;
    }

    static boolean servesBackend(Role role) {
        return role == Role.BROKER || role == Role.OBJECT_LOG;
    }

    /** The backend that a new cluster has for a role that {@link #servesBackend}. */
    static String usualBackend(Role role) {
        return role == Role.BROKER ? ClusterOptions.BROKERS : ClusterOptions.OBJECTS;
    }

    private static void checkName(String key, String name) {
        check(name.matches("[a-z0-9-]{1,64}"), key, "must be up to 64 small letters, digits and dashes");
    }

    static boolean isPort(int port) {
        return port >= 1 && port <= 65535;
    }

    /** Asks no name server, whose answer could change. */
    static boolean isLoopback(String host) {
        try {
            return host.equals("localhost") || InetAddress.ofLiteral(host).isLoopbackAddress();
        } catch (IllegalArgumentException aName) {
            return false;
        }
    }

    static URI url(boolean tls, String host, int port) {
        return URI.create((tls ? "https://" : "http://") + (host.contains(":") ? "[" + host + "]" : host) + ":" + port);
    }
}
