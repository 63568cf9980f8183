package dev.shardlog.simulator.fleet;

import static dev.shardlog.cluster.Settings.AUTO;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.simulator.ApiClients;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SimConsumer;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions and replicas change while {@link ApiClients} write, get, refresh and search, and cleanup is eager. */
@Tag("slow")
@Tag("longest")
final class LayoutChangesTest {
    private static final class Shop {
        final World world;
        final SimCluster cluster;
        final Clients clients;
        final SimConsumer live;
        final ApiClients users;

        Shop(long seed, int indexers) {
            world = new World(seed);
            world.wires().skipEncoding();
            cluster = new SimCluster(
                    world,
                    new SimCluster.Shape(6, 3, 2, 2, 3, 1, indexers, Duration.ofSeconds(1)),
                    SimCluster.BROKERS,
                    3);
            cluster.awaitGreen();
            clients = new Clients(cluster);
            live = clients.consumer("live", true).follow().commit();
            clients.pipeline(Duration.ofMillis(200), ProducerOptions.DEFAULT);
            users = new ApiClients(cluster);
            world.runUntil(
                    Duration.ofMinutes(1),
                    "cleanup to make the snapshots necessary",
                    () -> cluster.state().shards().stream()
                            .allMatch(shard -> shard.chain().head() > 0));
        }

        Layout layout() {
            return cluster.state().layout();
        }

        void order(Command command) {
            world.await(clients.commit(command));
        }

        void set(int replicas, int partitions) {
            order(new SettingsCommand.Configure(null, null, replicas, partitions));
        }

        void awaitPlan() {
            world.runUntil(
                    Duration.ofSeconds(2),
                    "the split's plan",
                    () -> !layout().next().isEmpty());
        }

        /** The coordinator takes up to a second to notice a new node. */
        void expect(int partitions, int replicas) {
            world.runFor(Duration.ofSeconds(2));
            cluster.awaitGreen();
            assertThat(layout().partitions()).hasSize(partitions).allSatisfy(partition -> {
                assertThat(partition.replicas()).hasSize(replicas);
                assertThat(partition.replicas().stream()
                                .map(cluster.state()::zoneOf)
                                .distinct())
                        .hasSizeGreaterThanOrEqualTo(Math.min(2, replicas));
            });
        }

        void audit() {
            users.close();
            Map<Integer, Long> tails = clients.finish();
            world.runUntil(Duration.ofMinutes(1), live, () -> live.hasReached(tails));
            clients.history().checkComplete(tails);
            users.audit(clients.history());
        }

        /** Only the present partitions have snapshots, and only their holders have files. */
        void assertNothingIsLeftOver() {
            world.runFor(Duration.ofSeconds(45));
            Set<String> ids = layout().all().map(each -> each.id() + "").collect(Collectors.toSet());
            assertThat(cluster.state().values("snapshots/").keySet())
                    .allMatch(key -> ids.contains(key.split("/", 3)[1]));
            assertThat(cluster.bucket().keys("snapshots/"))
                    .isNotEmpty()
                    .allMatch(key -> ids.contains(key.split("/", 3)[1]));
            for (String name : cluster.names(Role.INDEXER)) {
                assertThat(cluster.node(name).disk().list())
                        .as(name)
                        .allMatch(file -> layout().heldBy(name).stream()
                                .anyMatch(partition -> file.startsWith(partition.id() + "/")));
            }
        }
    }

    @Test
    void noSearchOrGetFailsOrMiscountsWhileEverythingChanges() {
        Shop shop = new Shop(1, 2);
        Http prober = new Http(shop.cluster, "prober");
        boolean[] probing = {true};
        prober.node.every(Duration.ofMillis(50), () -> {
            if (probing[0]) {
                prober.send(
                        "GET /" + ApiClients.SHELF + "/_count",
                        "",
                        answer -> answer.require(
                                answer.json().path("count").asInt(0) == ApiClients.SHELVED, "each shard counts once"));
                prober.send(
                        "GET /" + ApiClients.SHELF + "/_doc/"
                                + prober.node.random().nextInt(ApiClients.SHELVED),
                        "",
                        answer -> answer.require(answer.isOk(), "a get is answered"));
            }
        });

        shop.set(AUTO, 3);
        shop.expect(3, 2);
        List<String> added = IntStream.range(0, 7)
                .mapToObj(nth -> shop.cluster.add(Role.INDEXER))
                .toList();
        shop.cluster.awaitGreen();
        shop.expect(3, 3);
        shop.set(1, 2);
        shop.expect(2, 1);
        shop.set(AUTO, AUTO);
        shop.expect(1, 9);
        shop.set(3, AUTO);
        shop.expect(3, 3);
        added.subList(0, 5).forEach(name -> shop.order(new MemberCommand.Dismiss(name)));
        shop.expect(3, 3);

        probing[0] = false;
        shop.audit();
        shop.assertNothingIsLeftOver();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
    void aSplitAndAJoinEndWholeWheneverEveryIndexerLosesPowerOrItsDisk(int seed) {
        Shop shop = new Shop(seed, 4);
        for (int partitions : List.of(5, 2)) {
            shop.set(2, partitions);
            shop.world.runUntil(
                    Duration.ofMinutes(1),
                    "building",
                    () -> !shop.layout().next().isEmpty());
            shop.world.runFor(Duration.ofMillis(shop.world.random().nextInt(400 * seed + 1)));
            shop.cluster.names(Role.COORDINATOR).forEach(shop.cluster::reboot);
            for (String name : shop.cluster.names(Role.INDEXER)) {
                if (seed % 2 == 0) {
                    shop.cluster.reboot(name);
                } else {
                    shop.cluster.node(name).kill();
                    shop.cluster.start(name, new SimDisk(shop.world.random()));
                }
            }
            shop.expect(partitions, 2);
        }
        shop.audit();
        shop.assertNothingIsLeftOver();
    }

    @Test
    void cleanupWaitsForTheNewPartitionsWhileTheOldOnesGoOnUploading() {
        Shop shop = new Shop(1, 2);
        SimBucket.Rule refusal = shop.cluster
                .bucket()
                .refuse(call -> call.verb() == SimBucket.Verb.PUT && call.key().matches("snapshots/[12]/.*"));
        shop.set(2, 2);
        shop.world.runUntil(
                Duration.ofMinutes(1), "building", () -> !shop.layout().next().isEmpty());
        long head = shop.cluster.state().shard(0).chain().head();
        long uploaded = shop.cluster.state().versionOf("snapshots/0");
        shop.world.runFor(Duration.ofSeconds(30));
        assertThat(shop.layout().next()).hasSize(2);
        assertThat(shop.cluster.state().versionOf("snapshots/0")).isGreaterThan(uploaded);
        assertThat(shop.cluster.state().needed(0)).isEqualTo(head);

        refusal.lift();
        shop.expect(2, 2);
        shop.world.runUntil(
                Duration.ofMinutes(1),
                "cleanup to go on",
                () -> shop.cluster.state().shard(0).chain().head() > head);
        shop.audit();
    }

    @Test
    void aSplitThatIsTakenBackLeavesThePartitionsAsTheyWere() {
        Shop shop = new Shop(1, 4);
        Layout before = shop.layout();
        shop.set(2, 6);
        shop.awaitPlan();
        shop.cluster.node("indexer-1").kill();
        takeTheSplitBack(shop, before);
    }

    private static void takeTheSplitBack(Shop shop, Layout before) {
        shop.world.runFor(Duration.ofSeconds(10));
        assertThat(shop.layout().next()).hasSize(6);

        shop.set(2, AUTO);
        shop.world.runFor(Duration.ofSeconds(2));
        shop.cluster.reboot("indexer-1");
        shop.expect(2, 2);
        assertThat(shop.layout().partitions()).isEqualTo(before.partitions());
        shop.audit();
        shop.assertNothingIsLeftOver();
    }

    /** The plan is made before or after the death is noticed, so it waits for that indexer or leaves it out. */
    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void aSplitThatIsOrderedJustAfterADeathEndsWithoutThatIndexerOrCanBeTakenBack(int delayMillis) {
        Shop shop = new Shop(1, 4);
        shop.world.runFor(Duration.ofMillis(delayMillis));
        Layout before = shop.layout();
        shop.cluster.node("indexer-1").kill();
        shop.set(2, 6);
        shop.awaitPlan();
        if (shop.layout().next().stream()
                .anyMatch(partition -> partition.replicas().contains("indexer-1"))) {
            takeTheSplitBack(shop, before);
        } else {
            letTheSplitEnd(shop);
        }
    }

    @Test
    void aSplitThatIsOrderedOnceADeathIsKnownEndsWithoutThatIndexer() {
        Shop shop = new Shop(1, 4);
        shop.cluster.node("indexer-1").kill();
        shop.world.runUntil(
                Duration.ofSeconds(2),
                "the death to be known",
                () -> !shop.cluster.state().members(Role.INDEXER).stream().allMatch(Member::up));
        shop.set(2, 6);
        shop.awaitPlan();
        letTheSplitEnd(shop);
    }

    private static void letTheSplitEnd(Shop shop) {
        List<Partition> planned = shop.layout().next();
        shop.world.runFor(Duration.ofSeconds(10));
        assertThat(shop.layout().partitions()).hasSize(6).isEqualTo(planned);

        shop.cluster.reboot("indexer-1");
        shop.expect(6, 2);
        shop.audit();
        shop.assertNothingIsLeftOver();
    }

    @Test
    void aPartitionLeavesStarvedMachinesForIdleOnes() {
        assertThatAPartitionLeavesStarvedMachines(1);
    }

    /** Two partitions use all four indexers, so they would have to exchange a copy. */
    @Test
    @KnownBug(id = "hang-2012", failsWith = "has only starved copies")
    void aPartitionLeavesStarvedMachinesWhereNoneIsIdle() {
        assertThatAPartitionLeavesStarvedMachines(2);
    }

    private static void assertThatAPartitionLeavesStarvedMachines(int partitions) {
        World world = new World(1);
        world.wires().skipEncoding();
        SimCluster cluster = new SimCluster(
                world, new SimCluster.Shape(2, 1, 1, 1, 3, 1, 4, Duration.ofMinutes(1)), SimCluster.BROKERS, 3);
        cluster.awaitGreen();
        world.await(new Clients(cluster).commit(new SettingsCommand.Configure(null, null, 2, partitions)));
        world.runFor(Duration.ofSeconds(2));
        cluster.awaitGreen();
        assertThat(cluster.state().layout().partitions()).hasSize(partitions);
        List<String> starved = cluster.state().layout().replicasOf(0);
        assertThat(starved).hasSize(2);

        for (int tenth = 0; tenth < 1200; tenth++) {
            starved.forEach(name ->
                    cluster.node(name).cpu().occupy(Duration.ofMillis(95).toNanos()));
            world.runFor(Duration.ofMillis(100));
        }

        for (Partition partition : cluster.state().layout().partitions()) {
            assertThat(partition.replicas())
                    .withFailMessage("after two minutes, %s has only starved copies", partition)
                    .anyMatch(name -> !starved.contains(name));
        }
    }
}
