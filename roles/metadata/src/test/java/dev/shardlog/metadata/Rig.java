package dev.shardlog.metadata;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.Testimony;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.cluster.feed.MetadataProtocol.FollowCommands;
import dev.shardlog.runtime.Address;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Simulated metadata members, named m0, m1 and so on, and clients for them. */
final class Rig {
    static final MetadataTuning SMALL = new MetadataTuning(16, 8, 2048);
    static final Command.Create CREATE = new Command.Create(
            new Settings("test", 4, 1, 0, new TreeMap<>()),
            List.of(new BackendSpec("brokers", Role.BROKER), new BackendSpec("objects", Role.OBJECT_LOG)),
            "brokers");

    final World world;
    final List<Address> addresses;
    final SimNode[] nodes;
    final MetadataMember[] members;
    private MetadataTuning tuning = SMALL;
    private int clients;

    /** Members that have not started. */
    Rig(long seed, int size) {
        world = new World(seed);
        addresses = IntStream.range(0, size)
                .mapToObj(member -> World.addressOf("m" + member))
                .toList();
        nodes = new SimNode[size];
        members = new MetadataMember[size];
    }

    /** A new cluster with all its members at work. */
    static Rig running(long seed, int size) {
        return running(seed, size, SMALL);
    }

    static Rig running(long seed, int size, MetadataTuning tuning) {
        Rig rig = new Rig(seed, size);
        rig.tuning = tuning;
        SimDisk first = rig.emptyDisk();
        MetadataMember.create(first, CREATE);
        rig.all().forEach(member -> rig.start(member, member == 0 ? first : rig.emptyDisk()));
        rig.settle();
        return rig;
    }

    IntStream all() {
        return IntStream.range(0, nodes.length);
    }

    SimDisk emptyDisk() {
        return new SimDisk(world.random());
    }

    /** Starts a member, in place of any earlier run. */
    void start(int member, SimDisk disk) {
        start(member, disk, addresses, tuning);
    }

    void start(int member, SimDisk disk, List<Address> listed, MetadataTuning tuned) {
        if (nodes[member] != null) {
            nodes[member].kill();
        }
        SimNode node = world.start("m" + member, disk);
        nodes[member] = node;
        members[member] = new MetadataMember(node, node.network(), disk, node.address(), listed, tuned);
    }

    void restart(int member) {
        start(member, nodes[member].disk());
    }

    void losePower(int member) {
        nodes[member].kill();
        nodes[member].disk().losePower();
    }

    String waitingFor(int member) {
        return members[member].condition().waitingFor();
    }

    /** Waits until the living members agree on a leader and a version. */
    void settle() {
        world.runUntil(Duration.ofMinutes(1), "the members to agree", () -> {
            int[] alive = all().filter(member -> nodes[member].alive()).toArray();
            return Arrays.stream(alive)
                                    .filter(member -> members[member].leads())
                                    .count()
                            == 1
                    && Arrays.stream(alive)
                            .allMatch(member -> waitingFor(member).isEmpty()
                                    && members[member].state().version() > 0
                                    && members[member].state().version()
                                            == members[alive[0]].state().version());
        });
    }

    int leader() {
        return all().filter(member -> nodes[member].alive() && members[member].leads())
                .findFirst()
                .orElseThrow();
    }

    /** The {@code n}th member after the leader. */
    int follower(int n) {
        return (leader() + n) % nodes.length;
    }

    MetadataClient client() {
        return client(world.start("client" + clients++));
    }

    MetadataClient client(SimNode node) {
        return new MetadataClient(node, node.network(), addresses);
    }

    /** Stands in for nodes that have seen no metadata, since members with no leader wait to hear from their nodes. */
    void testifyAs(String... names) {
        SimNode node = world.start("witnesses");
        node.every(Duration.ofMillis(100), () -> {
            for (String name : names) {
                addresses.forEach(member -> node.after(
                        node.network()
                                .call(
                                        member,
                                        new FollowCommands(Long.MAX_VALUE, new Testimony(name, Seen.NOTHING)),
                                        Duration.ofSeconds(1)),
                        () -> {}));
            }
        });
    }

    /** Asks a member as its own gate would. */
    Gate.Standing survey(SimNode probe, Address member) {
        return world.await(probe.network()
                .call(member, new Gate.SurveyMember(member, 0, member, 0, addresses, 0), Duration.ofSeconds(1)));
    }

    /** Commits the fences {@code from} to {@code to} exclusive, which serve as writes that are easy to count. */
    void write(MetadataClient client, long from, long to) {
        LongStream.range(from, to).forEach(fence -> world.await(client.commit(new MemberCommand.Fence(fence))));
    }

    /** A state's values, without the list of eras that the leader keeps among them. */
    static Map<String, Stored> valuesPut(ClusterState state) {
        Map<String, Stored> values = new TreeMap<>(state.values());
        values.remove("eras");
        return values;
    }

    /** How many writes a new client finds. */
    int written() {
        settle();
        return world.await(client().sync()).fences().size();
    }

    void runMillis(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }
}
