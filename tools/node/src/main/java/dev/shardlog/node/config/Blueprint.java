package dev.shardlog.node.config;

import static dev.shardlog.node.config.ClusterOptions.BROKERS;
import static dev.shardlog.node.config.ClusterOptions.OBJECTS;
import static dev.shardlog.node.config.YamlFiles.check;

import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Role;
import dev.shardlog.metadata.MemberDisks;
import dev.shardlog.metadata.MetadataTuning;
import dev.shardlog.node.DataFolder;
import dev.shardlog.node.config.NodeConfig.BucketPlace;
import dev.shardlog.node.roles.Roles;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * A cluster that does not exist yet: its id, its secrets and every node's configuration. {@link #create} makes it.
 *
 * <pre>
 * DIR/NODE/node.yaml      the configuration
 * DIR/NODE/secrets.yaml   for its owner only
 * DIR/NODE/tls/           with TLS, its key and certificate, signed by DIR/ca.pem and DIR/ca.key
 * DIR/NODE/data/          all of the node's state
 * </pre>
 */
public final class Blueprint {
    /** Where {@code init} leaves the cluster's token for clients. */
    public static final String TOKEN_FILE = "token";

    static final String SECRETS_FILE = "secrets.yaml";
    static final String DATA_FOLDER = "data";
    private static final int ID_BYTES = 8;

    /** Where one node runs. */
    public record Site(Role role, String host, String zone) {}

    private record Seat(String name, Site site, int port, int httpPort) {}

    private final ClusterOptions options;
    private final String id;
    private final Secrets secrets;
    private final List<Seat> seats;
    private final List<NodeConfig> nodes;

    /** The state that the metadata members begin with, in place of an empty one, and its Raft term. */
    public record Inherited(ClusterState state, int term) {}

    /** The bucket is an outside one, or null for the bundled store. */
    public Blueprint(ClusterOptions options, List<Site> sites, @Nullable OutsideBucket outside) {
        this(Secrets.random(ID_BYTES), options, sites, outside);
    }

    private Blueprint(String id, ClusterOptions options, List<Site> sites, @Nullable OutsideBucket outside) {
        this.id = id;
        check(
                (outside == null) == (options.objectStores() > 0),
                "object_stores",
                outside == null ? "must be at least 1 unless a bucket is given" : "must be 0 beside a 'bucket'");
        this.options = options;
        this.secrets = Secrets.generate(outside);
        this.seats = seat(StoreOrder.of(sites), options.port());
        BucketPlace bucket = outside == null ? bundledBucket(seats) : outside.place();
        this.nodes = seats.stream().map(seat -> configure(seat, bucket)).toList();
    }

    /** Puts every node on this machine's loopback interface, in imagined zones. */
    public static Blueprint onLoopback(ClusterOptions options, @Nullable OutsideBucket outside) {
        List<Site> sites = new ArrayList<>();
        for (Role role : Role.values()) {
            for (int node = 0; node < options.count(role); node++) {
                sites.add(new Site(role, "127.0.0.1", options.localZone(node)));
            }
        }
        return new Blueprint(options, sites, outside);
    }

    /** The same cluster, on a folder that this bucket has already. */
    public Blueprint in(OutsideBucket bucket, String folder) {
        return new Blueprint(folder, options, seats.stream().map(Seat::site).toList(), bucket);
    }

    public ClusterOptions options() {
        return options;
    }

    public Command.Create firstCommand() {
        return firstCommand(id, options, seats.stream().collect(Collectors.toMap(Seat::name, Seat::site)));
    }

    public List<NodeConfig> nodes() {
        return nodes;
    }

    public String token() {
        return secrets.token();
    }

    public static Path configFile(Path dir, String node) {
        return dir.resolve(node).resolve(NodeConfig.FILE_NAME);
    }

    public void requireNewFolders(Path dir) {
        for (NodeConfig node : nodes) {
            if (Files.exists(dir.resolve(node.name()))) {
                throw Failure.conflict(dir.resolve(node.name()) + " exists already; a new cluster needs new folders");
            }
        }
    }

    public void create(Path dir) throws IOException {
        create(dir, null);
    }

    /** Writes a folder for each node. It never touches one that exists. */
    public void create(Path dir, @Nullable Inherited inherited) throws IOException {
        requireNewFolders(dir);
        Command.Create first = firstCommand();
        Authority authority = options.tls() ? Authority.create(dir) : null;
        for (NodeConfig node : nodes) {
            Path home = dir.resolve(node.name());
            try (DataFolder data = DataFolder.claim(home.resolve(DATA_FOLDER), node)) {
                if (inherited == null) {
                    Roles.create(node, data, first);
                } else if (node.role() == Role.METADATA) {
                    new MemberDisks(Map.of(node.name(), data.disk()), MetadataTuning.DEFAULT)
                            .write(inherited.state(), inherited.term());
                }
            }
            write(dir, node, secrets, authority);
        }
    }

    /** @param sites by the nodes' names */
    static Command.Create firstCommand(String id, ClusterOptions options, Map<String, Site> sites) {
        NavigableMap<String, Role> expected = new TreeMap<>();
        NavigableMap<String, String> indexerZones = new TreeMap<>();
        NavigableMap<String, String> indexerHosts = new TreeMap<>();
        sites.forEach((name, site) -> {
            expected.put(name, site.role());
            if (site.role() == Role.INDEXER) {
                indexerZones.put(name, site.zone());
                indexerHosts.put(name, site.host());
            }
        });
        return new Command.Create(
                options.settings(id, expected),
                List.of(new BackendSpec(BROKERS, Role.BROKER), new BackendSpec(OBJECTS, Role.OBJECT_LOG)),
                options.backend(),
                indexerZones,
                indexerHosts,
                (int) sites.values().stream().map(Site::host).distinct().count());
    }

    /** Writes all of a node's folder but its data. */
    static void write(Path dir, NodeConfig node, Secrets secrets, @Nullable Authority authority) throws IOException {
        Path home = dir.resolve(node.name());
        if (authority != null) {
            authority.issue(List.of(node.host()), Authority.NODE_LIFE, home.resolve(TlsFiles.FOLDER));
        }
        PrivateFiles.replace(home.resolve(SECRETS_FILE), YamlFiles.commented(secrets));
        PrivateFiles.replace(configFile(dir, node.name()), YamlFiles.commented(node));
    }

    /** Gives a node's configuration these metadata members. */
    public static void relist(Path dir, String node, Map<String, Address> members) throws IOException {
        NodeConfig config = NodeConfig.read(configFile(dir, node));
        if (!config.metadata().equals(members)) {
            ObjectNode tree = YamlFiles.YAML.valueToTree(config);
            tree.set("metadata", YamlFiles.YAML.valueToTree(members));
            PrivateFiles.replace(configFile(dir, node), YamlFiles.commented(YamlFiles.convert(tree, NodeConfig.class)));
        }
    }

    /** Numbers each role's nodes, and each host's ports: those of APIs, so that the first is a writer's, then binary ones, then those for probes alone. */
    private static List<Seat> seat(List<Site> sites, int firstPort) {
        List<Site> ordered = sites.stream()
                .sorted(Comparator.comparing((Site site) -> !NodeConfig.servesApi(site.role()))
                        .thenComparing(Site::role))
                .toList();
        Map<String, Integer> httpPorts = new HashMap<>();
        Map<String, Integer> ports = new HashMap<>();
        Map<Role, Integer> numbers = new EnumMap<>(Role.class);
        ordered.stream()
                .filter(site -> NodeConfig.servesHttp(site.role()))
                .forEach(site -> ports.merge(site.host(), 1, Integer::sum));
        Map<String, Integer> probePorts = new HashMap<>(ports);
        ordered.forEach(site -> probePorts.merge(site.host(), 1, Integer::sum));
        List<Seat> seats = new ArrayList<>();
        for (Site site : ordered) {
            int port = firstPort + ports.merge(site.host(), 1, Integer::sum) - 1;
            int httpPort = firstPort
                    + (NodeConfig.servesHttp(site.role()) ? httpPorts : probePorts).merge(site.host(), 1, Integer::sum)
                    - 1;
            check(NodeConfig.isPort(Math.max(port, httpPort)), "port", "leaves too few ports for the nodes");
            seats.add(new Seat(
                    site.role().label() + "-" + numbers.merge(site.role(), 1, Integer::sum), site, port, httpPort));
        }
        return seats;
    }

    /** The endpoints are in the stores' own order, which lets a client find the holders of a key. */
    private BucketPlace bundledBucket(List<Seat> seats) {
        return new BucketPlace(
                seats.stream()
                        .filter(seat -> seat.site().role() == Role.OBJECT_STORE)
                        .sorted(Comparator.comparing(Seat::name))
                        .map(seat -> NodeConfig.url(options.tls(), seat.site().host(), seat.httpPort()))
                        .toList(),
                "us-east-1",
                BucketConfig.BUNDLED,
                options.tls() ? TlsFiles.ISSUED.ca() : null,
                null);
    }

    private NodeConfig configure(Seat seat, BucketPlace bucket) {
        Role role = seat.site().role();
        boolean store = role == Role.OBJECT_STORE;
        return new NodeConfig(
                id,
                seat.name(),
                role,
                seat.site().zone(),
                seat.site().host(),
                null,
                seat.port(),
                seat.httpPort(),
                DATA_FOLDER,
                SECRETS_FILE,
                options.tls() ? TlsFiles.ISSUED : null,
                addresses(Role.METADATA),
                NodeConfig.servesBackend(role) ? NodeConfig.usualBackend(role) : null,
                bucket,
                store ? addresses(role) : null,
                store ? options.objectLatency() : null,
                options.timingScale() == 1 ? null : options.timingScale(),
                HeapShares.percent(role, rolesOn(seat.site().host())),
                options.allowFaults());
    }

    private List<Role> rolesOn(String host) {
        boolean local = NodeConfig.isLoopback(host);
        return seats.stream()
                .map(Seat::site)
                .filter(site -> site.host().equals(host) || (local && NodeConfig.isLoopback(site.host())))
                .map(Site::role)
                .toList();
    }

    private NavigableMap<String, Address> addresses(Role role) {
        NavigableMap<String, Address> addresses = new TreeMap<>();
        seats.stream()
                .filter(seat -> seat.site().role() == role)
                .forEach(seat ->
                        addresses.put(seat.name(), new Address(seat.site().host(), seat.port())));
        return addresses;
    }
}
