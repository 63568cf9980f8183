package dev.shardlog.simulator;

import static java.util.Objects.requireNonNull;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.MovableBucket;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seating;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.backends.DiskWitness;
import dev.shardlog.cluster.backends.KnownEnds;
import dev.shardlog.cluster.backends.WitnessFiles;
import dev.shardlog.cluster.client.DebtWitness;
import dev.shardlog.cluster.client.Membership;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.cluster.client.SeenVersion;
import dev.shardlog.gateway.Gateway;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Registry;
import dev.shardlog.metadata.MemberDisks;
import dev.shardlog.metadata.MetadataMember;
import dev.shardlog.recovery.MirrorPromotion;
import dev.shardlog.recovery.NodeReport;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Levels;
import dev.shardlog.runtime.Presence;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every role but the bundled object store, on simulated hosts. */
public final class SimCluster {
    public static final String BROKERS = "brokers";
    public static final String OBJECTS = "objects";

    /** How large the cluster is, and how long it keeps its log. One with indexers also serves the HTTP API. */
    public record Shape(
            int shards,
            int metadata,
            int coordinators,
            int writers,
            int brokers,
            int objectLogs,
            int indexers,
            Duration retention) {
        public static final Shape SMALL = new Shape(4, 3, 1, 2, 3, 2);

        /** A plain log, whose cleanup is eager. */
        public Shape(int shards, int metadata, int coordinators, int writers, int brokers, int objectLogs) {
            this(shards, metadata, coordinators, writers, brokers, objectLogs, 0, Duration.ofSeconds(1));
        }

        NavigableMap<String, Role> roles() {
            NavigableMap<String, Role> roles = new TreeMap<>();
            Map.of(
                            Role.METADATA, metadata,
                            Role.COORDINATOR, coordinators,
                            Role.WRITER, writers,
                            Role.BROKER, brokers,
                            Role.OBJECT_LOG, objectLogs,
                            Role.INDEXER, indexers)
                    .forEach((role, count) -> IntStream.rangeClosed(1, count)
                            .forEach(number -> roles.put(role.label() + "-" + number, role)));
            return roles;
        }
    }

    /** A process, with its handles on the metadata and the backends. */
    public record Running(SimNode node, MetadataClient metadata, Function<String, Backend> backends) {}

    private static final int REPLICAS = 2;

    private final World world;
    private final SimBucket bucket;
    private final SimBucket otherBucket;
    private final SimReleases releases = new SimReleases();
    private String root = "";
    private final Map<String, SimBucket> strayBuckets = new HashMap<>();
    private final Map<String, MovableBucket> movableBuckets = new HashMap<>();
    private final NavigableMap<String, Role> roles = new TreeMap<>();
    private final Map<String, Running> processes = new TreeMap<>();
    private final Map<String, Condition> conditions = new TreeMap<>();
    private final Map<String, String> backendOf = new HashMap<>();
    private final Map<String, Address> addresses = new HashMap<>();
    private final Map<String, Seen> seenVersions = new HashMap<>();
    private final Map<String, ClusterState> lastStates = new HashMap<>();
    private final Map<String, Duration> skews = new HashMap<>();
    private final Map<String, HeapPool> heaps = new HashMap<>();
    private final Map<String, Gateway> gateways = new HashMap<>();
    private final Map<String, MetadataMember> metadataMembers = new HashMap<>();
    private final Map<SimDisk, SimDisk> witnessFolders = new WeakHashMap<>();
    private final boolean servesHttp;
    private final UnaryOperator<String> zones;
    private List<Address> members;
    private List<String> keptOff = List.of();
    private long tableBytes = 64 << 20;
    private final List<Consumer<ClusterState>> watchers = new ArrayList<>();
    private ClusterState newest = ClusterState.UNCREATED;

    /** Creates the cluster, and starts every node, each in a zone of its own. */
    public SimCluster(World world, Shape shape, String backend) {
        this(world, shape, backend, 0);
    }

    /** Deals each role's nodes out to so many {@code zones}. */
    public SimCluster(World world, Shape shape, String backend, int zones) {
        this(
                world,
                shape,
                backend,
                name -> zones == 0
                        ? name
                        : "zone-" + Integer.parseInt(name.substring(name.lastIndexOf('-') + 1)) % zones);
    }

    /** @param zones gives a node's zone by its name */
    public SimCluster(World world, Shape shape, String backend, UnaryOperator<String> zones) {
        this(world, shape, zones);
        Command.Create create = firstCommand(shape, backend);
        startAll(disk -> MetadataMember.create(disk, create));
    }

    /** A cluster that has yet to start. */
    private SimCluster(World world, Shape shape, UnaryOperator<String> zones) {
        this.zones = zones;
        this.world = world;
        this.bucket = new SimBucket(world);
        this.otherBucket = new SimBucket(world);
        roles.putAll(shape.roles());
        this.servesHttp = shape.indexers() > 0;
        this.members = names(Role.METADATA).stream().map(World::addressOf).toList();
    }

    /** Starts a promoted cluster, on a copy of what the mirror's bucket holds now. */
    static SimCluster promoted(
            World world, Shape shape, SimBucket mirror, String folder, MirrorPromotion.Result promotion) {
        SimCluster cluster = new SimCluster(world, shape, UnaryOperator.identity());
        cluster.bucket.objects().putAll(mirror.objects());
        cluster.root = folder + "/";
        cluster.startFrom(promotion.first(), promotion.term());
        return cluster;
    }

    /** Starts a cluster of the previous level. A client that does not follow the metadata stays at that level for good. */
    static SimCluster ofPreviousLevel(World world, Shape shape, String backend, UnaryOperator<String> zones) {
        SimCluster cluster = new SimCluster(world, shape, zones);
        cluster.releases.keepBack(cluster.names());
        world.wires()
                .setLevels(name -> cluster.processes.containsKey(name)
                        ? cluster.releases.of(name).format()
                        : Levels.OWN.least());
        cluster.startFrom(SimReleases.atPreviousLevel(ClusterState.UNCREATED.apply(firstCommand(shape, backend))), 1);
        return cluster;
    }

    private void startFrom(ClusterState first, int term) {
        startAll(disk -> {
            try {
                new MemberDisks(Map.of("member", disk), SimRoles.METADATA).write(first, term);
            } catch (IOException impossible) {
                throw new UncheckedIOException(impossible);
            }
        });
    }

    SimReleases releases() {
        return releases;
    }

    /** What a cluster of this shape is created with. */
    static Command.Create firstCommand(Shape shape, String backend) {
        return new Command.Create(
                new Settings(
                        "simulated",
                        shape.shards(),
                        shape.indexers() > 0 ? REPLICAS : 0,
                        shape.retention().toMillis(),
                        shape.roles()),
                List.of(new BackendSpec(BROKERS, Role.BROKER), new BackendSpec(OBJECTS, Role.OBJECT_LOG)),
                backend);
    }

    private void startAll(Consumer<SimDisk> foundMember) {
        roles.forEach((name, role) -> {
            SimDisk disk = new SimDisk(world.random());
            if (role == Role.METADATA) {
                foundMember.accept(disk);
            }
            start(name, disk);
        });
    }

    /** As {@link #add(Role, String)}, with the backend that the role has served from the start. */
    public String add(Role role) {
        return add(role, usualBackend(role));
    }

    /** Starts a node that the cluster has never heard of, and returns its name. Only a server has a backend. */
    public String add(Role role, String backend) {
        String name = nextName(role);
        roles.put(name, role);
        backendOf.put(name, backend);
        start(name, new SimDisk(world.random()));
        return name;
    }

    /** As {@link #add(Role)}, at an address that another node has had. */
    public String addAt(Role role, Address address) {
        move(nextName(role), address);
        return add(role);
    }

    private String nextName(Role role) {
        return role.label() + "-" + (processes.size() + 1);
    }

    /** Gives a node that does not run, and is no metadata member, another address. */
    public void move(String name, Address address) {
        addresses.put(name, address);
        world.wires().redirect(address.host(), name);
    }

    public Address addressOf(String name) {
        return addresses.getOrDefault(name, World.addressOf(name));
    }

    /** Restarts the metadata members together on a list that they have had, each with its last disk. */
    public void restoreMembers(List<String> earlier) {
        names(Role.METADATA).stream().filter(name -> !earlier.contains(name)).forEach(this::turnOff);
        earlier.forEach(name -> roles.put(name, Role.METADATA));
        relistMembers(List.of(), 0);
    }

    /** Restarts the metadata members together on another list: without those dropped, and with some new ones. */
    public void relistMembers(List<String> dropped, int added) {
        List<String> kept = names(Role.METADATA).stream()
                .filter(name -> !dropped.contains(name))
                .toList();
        listMembers(dropped, added);
        kept.forEach(name -> node(name).kill());
        for (String name : names(Role.METADATA)) {
            start(name, kept.contains(name) ? node(name).disk() : new SimDisk(world.random()));
        }
    }

    /** Changes the list that nodes start with. */
    void listMembers(List<String> dropped, int added) {
        dropped.forEach(roles::remove);
        IntStream.rangeClosed(1, added)
                .forEach(nth -> roles.put("metadata-" + (processes.size() + nth), Role.METADATA));
        members = names(Role.METADATA).stream().map(World::addressOf).toList();
    }

    /** Turns off, for good, the nodes that the cluster has let go. */
    public void turnOffRemoved() {
        names().stream().filter(newest::hasLeft).forEach(this::turnOff);
    }

    public void turnOff(String name) {
        node(name).kill();
        roles.remove(name);
    }

    /** Sets a machine's clock wrong, also for the processes that start there later. */
    public void skewClock(String name, Duration offset) {
        skews.put(name, offset);
        node(name).skewClock(offset);
    }

    /** Sets the memory for producers and idempotency keys of the writers that start from now on. */
    public void limitTables(long bytes) {
        tableBytes = bytes;
    }

    /** Starts a node of the cluster on the given disk. */
    public void start(String name, SimDisk disk) {
        if (keptOff.contains(name)) {
            return;
        }
        Running process = attach(name, disk);
        SimNode node = process.node();
        Role role = roleOf(name);
        String backend = backendOf.getOrDefault(name, usualBackend(role));
        node.skewClock(skews.getOrDefault(name, Duration.ZERO));
        Member self = new Member(name, role, zoneOf(name), backend, addressOf(name), "", 0, Registry.Liveness.UP);
        MetadataClient metadata = process.metadata();
        metadata.testifyAs(name, seenVersions.getOrDefault(name, Seen.NOTHING));
        metadata.onChange(() -> seenVersions.put(name, metadata.seen()));
        metadata.onChange(() -> lastStates.put(name, metadata.state()));
        var _ = new DebtWitness(node, metadata, name);
        metadata.onChange(() -> metadata.setDebtOnDisk(ArchiveState.debt(metadata.state())));
        witnessFolder(disk).losePower();
        DiskWitness witness = new DiskWitness(node, node.network(), name, witnessFolder(disk));
        witness.auditWith(node, metadata);
        SimRoles parts = new SimRoles(process, recorded(new Membership(node, process.metadata(), self)));
        heaps.put(name, parts.heap);
        switch (role) {
            case METADATA -> metadataMembers.put(name, parts.startMetadata(members, releases.of(name)));
            case COORDINATOR -> parts.startCoordinator(() -> strayBuckets.getOrDefault(name, bucket), root);
            case WRITER -> parts.startWriter(servesHttp ? 16 : 1, tableBytes, witness);
            case BROKER -> parts.startBroker(backend);
            case OBJECT_LOG ->
                parts.startObjectLog(
                        strayBuckets.getOrDefault(name, bucket),
                        root,
                        backend,
                        new SimMirrorAccess(node, otherBucket, root));
            case INDEXER -> movableBuckets.put(name, parts.startIndexer(strayBuckets.getOrDefault(name, bucket), root));
            case OBJECT_STORE -> throw new IllegalArgumentException(role.label() + " is not simulated");
        }
        if (servesHttp && (role == Role.WRITER || role == Role.INDEXER)) {
            gateways.put(name, parts.startGateway(this::saw));
        }
    }

    /** The folder with the {@link WitnessFiles} that lies beside a role's own. That of a copied disk is empty. */
    public SimDisk witnessFolder(SimDisk disk) {
        return witnessFolders.computeIfAbsent(disk, _ -> new SimDisk(world.random()));
    }

    /** A copy of a node's disk, with its {@link #witnessFolder}. */
    public SimDisk backUp(String name) {
        SimDisk copy = node(name).disk().copy();
        witnessFolders.put(copy, witnessFolder(node(name).disk()).copy());
        return copy;
    }

    /** Loses a node's {@link SeenVersion}, which otherwise outlives every fault here. */
    public void forgetSeenVersion(String name) {
        seenVersions.remove(name);
    }

    /** Gives a node that does not run the {@link SeenVersion} of an old disk. */
    public void rewindSeenVersion(String name, Seen old) {
        seenVersions.put(name, old);
    }

    /** What a node's disk tells a recovery. */
    public NodeReport.Stored storedBy(String name) {
        return storedBy(name, node(name).disk());
    }

    /** The same, where the node has been given this disk. */
    NodeReport.Stored storedBy(String name, SimDisk disk) {
        Seen seen = seenVersions.getOrDefault(name, Seen.NOTHING);
        ClusterState last = seen.version() == 0 ? ClusterState.UNCREATED : requireNonNull(lastStates.get(name));
        return new NodeReport.Stored(
                seen,
                ArchiveState.of(last).archivedVersion(),
                ArchiveState.debt(last),
                seen.version() > 0,
                WitnessFiles.positionsOn(witnessFolder(disk))
                        .max(last.version() == seen.version() ? KnownEnds.shownBy(last) : KnownEnds.NONE));
    }

    /** Kills these nodes, and lets no fault that ends start them, until the next call. */
    public void keepOff(List<String> names) {
        keptOff = names;
        names.forEach(name -> node(name).kill());
    }

    private String zoneOf(String name) {
        return zones.apply(name);
    }

    /** The nodes that share a zone with this one, itself included. */
    public List<String> zone(String name) {
        return names().stream()
                .filter(other -> zoneOf(other).equals(zoneOf(name)))
                .toList();
    }

    /** The first metadata member that runs and believes that it leads. There must be one. */
    public String leader() {
        return names(Role.METADATA).stream()
                .filter(name -> node(name).alive() && member(name).leads())
                .findFirst()
                .orElseThrow();
    }

    public MetadataMember member(String name) {
        return requireNonNull(metadataMembers.get(name));
    }

    private static String usualBackend(Role role) {
        return role == Role.BROKER ? BROKERS : role == Role.OBJECT_LOG ? OBJECTS : "";
    }

    /** Starts a process that follows the metadata and can read the backends, but is no member. */
    public Running attach(String name) {
        return attach(name, new SimDisk(world.random()));
    }

    private Running attach(String name, SimDisk disk) {
        SimNode node = world.start(name, disk);
        MetadataClient metadata = new MetadataClient(
                node,
                node.network(),
                Stream.concat(members.stream(), Seating.of(newest).members().stream())
                        .distinct()
                        .toList(),
                releases.of(name));
        metadata.onChange(() -> saw(metadata.state()));
        Map<String, Backend> backends = new HashMap<>();
        Running process = new Running(
                node,
                metadata,
                backend -> backends.computeIfAbsent(
                        backend,
                        unopened -> SimRoles.connect(
                                node, metadata, backend, roles.containsKey(name) ? zoneOf(name) : "")));
        processes.put(name, process);
        return process;
    }

    private Presence recorded(Presence presence) {
        conditions.put(presence.name(), Condition.STARTING);
        return presence.reportingTo(condition -> {
            conditions.put(presence.name(), condition);
            presence.report(condition);
        });
    }

    private void saw(ClusterState state) {
        watchers.forEach(watcher -> watcher.accept(state));
        if (state.version() > newest.version()) {
            newest = state;
        }
    }

    /** Shows the watcher every state that any process sees. */
    public void watch(Consumer<ClusterState> watcher) {
        watchers.add(watcher);
    }

    /** The newest state that any process has seen. */
    public ClusterState state() {
        return newest;
    }

    /** What keeps the cluster from being green with every shard on its desired backend; empty if nothing does. */
    public String trouble() {
        for (String name : roles.keySet()) {
            if (newest.hasLeft(name)) {
                continue;
            }
            if (newest.isLeaving(name)) {
                return name + " is leaving";
            }
            Member member = newest.members().get(name);
            if (!node(name).alive() || member == null || !member.up()) {
                return name + " is down";
            }
            if (!condition(name).ready()) {
                return name + " waits for " + condition(name).waitingFor();
            }
        }
        if (newest.layout().isChanging()) {
            return "changing: " + newest.layout();
        }
        for (Shard shard : newest.shards()) {
            if (!shard.settledOn(shard.desired())) {
                return "not settled: " + shard;
            }
        }
        if (newest.backends().values().stream().anyMatch(spec -> spec.drain() != null)) {
            return "a drain is running";
        }
        return newest.plans().stream()
                .filter(Plan::isActive)
                .map(plan -> "not finished: " + plan)
                .findFirst()
                .orElse("");
    }

    /** The cluster has not turned green in time. */
    static final class NotGreen extends AssertionError {
        NotGreen(String why) {
            super(why);
        }
    }

    public void awaitGreen() {
        for (int tenths = 0; tenths < 1200 && !trouble().isEmpty(); tenths++) {
            world.runFor(Duration.ofMillis(100));
        }
        if (!trouble().isEmpty()) {
            throw new NotGreen("the cluster did not converge: " + trouble() + "; "
                    + names().stream()
                            .filter(name -> !condition(name).ready())
                            .map(name -> name + ": " + condition(name).waitingFor())
                            .toList());
        }
    }

    /** Kills a node if it runs, and starts it on the disk as a power loss leaves it. */
    public void reboot(String name) {
        node(name).kill();
        node(name).disk().losePower();
        start(name, node(name).disk());
    }

    public Condition condition(String name) {
        return requireNonNull(conditions.get(name));
    }

    public Running process(String name) {
        return requireNonNull(processes.get(name));
    }

    /** The HTTP API of a writer's or an indexer's latest process. */
    public Gateway gateway(String name) {
        return requireNonNull(gateways.get(name));
    }

    /** What a writer and its gateway share. */
    public HeapPool heap(String name) {
        return requireNonNull(heaps.get(name));
    }

    public SimNode node(String name) {
        return process(name).node();
    }

    public Role roleOf(String name) {
        return requireNonNull(roles.get(name));
    }

    public List<String> names() {
        return List.copyOf(roles.keySet());
    }

    public List<String> names(Role... wanted) {
        return roles.keySet().stream()
                .filter(name -> List.of(wanted).contains(roleOf(name)))
                .toList();
    }

    public World world() {
        return world;
    }

    /** Gives a node this bucket from its next start on. A coordinator takes it as soon as it needs one. */
    public void setBucket(String name, SimBucket other) {
        strayBuckets.put(name, other);
    }

    /** Has an indexer take this bucket while it runs, as a real one does after a move. */
    public void moveBucket(String indexer, SimBucket other) {
        setBucket(indexer, other);
        SimNode node = node(indexer);
        MovableBucket used = requireNonNull(movableBuckets.get(indexer));
        node.execute(() -> used.moveTo(other.view(node, root)));
    }

    Bucket folderFor(SimNode node) {
        return bucket.view(node, root);
    }

    /** Where it keeps a mirror, if one is ordered. */
    public SimBucket otherBucket() {
        return otherBucket;
    }

    public SimBucket bucket() {
        return bucket;
    }
}
