package dev.shardlog.simulator.documents;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.bucket.BucketLabel;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.jobs.JobScene;
import dev.shardlog.testkit.Interception;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A word is planted, deleted, and sought in every object and file. See security-2002, security-2003 and security-2005. */
@Tag("slow")
class DeletedWordTest {
    /** It has no repeats, so that no compression hides it. */
    private static final String WORD = "qzx7w3kj9vymb5f8";

    private static final Duration RETENTION = Duration.ofSeconds(10);

    /** The manual's. */
    private static final Duration BOUND = RETENTION.multipliedBy(2).plusMinutes(15);

    private static final Duration STEP = Duration.ofSeconds(10);
    private static final String SERVICE = "object-log-1";

    private static JobScene sceneOn(String backend, int shards, Duration retention) {
        JobScene scene = new JobScene(
                new SimCluster(new World(1), new SimCluster.Shape(shards, 3, 1, 1, 3, 1, 1, retention), backend));
        scene.ask("PUT /shop", "{'mappings':{'properties':{'card':{'type':'keyword'}}}}");
        return scene;
    }

    private static void plant(JobScene scene) {
        scene.ask("PUT /shop/_doc/ann?refresh", "{'card':'" + WORD + "'}");
    }

    private static void delete(JobScene scene) {
        scene.ask("DELETE /shop/_doc/ann?refresh", "");
    }

    private static List<String> holders(JobScene scene) {
        List<String> found = new ArrayList<>();
        scene.cluster.bucket().objects().forEach((key, bytes) -> found.addAll(has(bytes) ? List.of(key) : List.of()));
        for (String node : scene.cluster.names()) {
            SimDisk disk = scene.cluster.node(node).disk();
            disk.list().stream().filter(file -> has(disk.peek(file))).forEach(file -> found.add(node + "/" + file));
        }
        return found;
    }

    private static boolean has(byte[] bytes) {
        return new String(bytes, ISO_8859_1).contains(WORD.substring(2));
    }

    private static List<String> problems(JobScene scene) {
        return scene.cluster.names().stream()
                .filter(node -> scene.cluster.node(node).alive())
                .flatMap(node -> scene.cluster.condition(node).problems().stream())
                .toList();
    }

    /** Gives up at the bound. */
    private static void runUntil(JobScene scene, BooleanSupplier done, Runnable eachStep) {
        for (long step = 0; step < BOUND.dividedBy(STEP) && !done.getAsBoolean(); step++) {
            scene.world.runFor(STEP);
            eachStep.run();
        }
    }

    private static void expectErased(JobScene scene, Runnable eachStep) {
        runUntil(scene, () -> holders(scene).isEmpty(), eachStep);
        assertThat(holders(scene)).isEmpty();
        assertThat(problems(scene)).isEmpty();
    }

    private static void commit(JobScene scene, Command command) {
        SimCluster.Running sender = scene.cluster.attach("sender");
        scene.world.await(sender.metadata().commit(command));
        sender.node().kill();
    }

    private static void remove(JobScene scene, String service) {
        commit(scene, new MemberCommand.Dismiss(service));
        scene.world.runUntil(
                Duration.ofMinutes(1),
                "it has left",
                () -> scene.cluster.state().hasLeft(service));
        scene.cluster.turnOffRemoved();
    }

    @Test
    void itLeavesTheObjectsThatItSharesWithIdleShards() {
        JobScene scene = sceneOn(OBJECTS, 8, RETENTION);
        scene.ask(
                "POST /shop/_bulk",
                IntStream.range(0, 64)
                        .mapToObj(n -> "{'index':{'_id':'" + n + "'}}\n{}\n")
                        .collect(Collectors.joining()));
        for (long endNs = scene.http.node.nowNs() + RETENTION.toNanos(); scene.http.node.nowNs() < endNs; ) {
            scene.ask("PUT /shop/_doc/ann", "{'card':'" + WORD + "'}");
        }
        delete(scene);
        assertThat(holders(scene)).anyMatch(key -> key.startsWith(Keys.LOG));

        expectErased(scene, () -> {});
        assertThat(scene.ask("GET /shop/_count", "").get("count").asInt()).isEqualTo(64);
    }

    @Test
    void aDrainPacksNoOldSegmentWithAYoungerOne() {
        JobScene scene = sceneOn(BROKERS, 1, Duration.ofMinutes(1));
        for (int segment = 0; segment < 2; segment++) {
            plant(scene);
            scene.world.runFor(Duration.ofSeconds(31));
        }
        scene.switchTo(OBJECTS);
        commit(scene, new CopyCommand.StartDrain(BROKERS, OBJECTS, 1 << 20));
        scene.world.runFor(STEP);

        assertThat(scene.cluster.bucket().keys(Keys.PACKS))
                .map(key -> Keys.parsePack(key).orElseThrow())
                .allMatch(pack -> pack.first().equals(pack.last()))
                .hasSizeGreaterThan(1);
    }

    @Test
    void itLeavesTheSparePacksOfTheLastService() {
        JobScene scene = sceneOn(BROKERS, 2, RETENTION);
        plant(scene);
        scene.world.runFor(Duration.ofSeconds(3));
        remove(scene, SERVICE);
        assertThat(holders(scene)).anyMatch(key -> key.startsWith(Keys.SPARES));
        delete(scene);

        Interception<SimBucket.Call> refusal = scene.cluster
                .bucket()
                .refuse(call ->
                        call.verb() == SimBucket.Verb.DELETE && call.key().startsWith(Keys.SPARES));
        runUntil(scene, () -> !problems(scene).isEmpty(), () -> {});
        assertThat(problems(scene)).anyMatch(problem -> problem.contains("the packs of removed services"));
        refusal.lift();
        scene.world.runFor(STEP);
        expectErased(scene, () -> {});
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itLeavesTheSparePacksOfTheLastServiceInAClusterWithoutIndexers(boolean startedOnAnotherBucket) {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1, 0, RETENTION), BROKERS);
        if (startedOnAnotherBucket) {
            String coordinator = scene.cluster.names(Role.COORDINATOR).getFirst();
            scene.cluster.setBucket(coordinator, scene.cluster.otherBucket());
            scene.cluster.reboot(coordinator);
            scene.cluster.awaitGreen();
            scene.cluster.setBucket(coordinator, scene.cluster.bucket());
        }
        scene.allowCleanup();
        long position = scene.call(0).await().position();
        scene.until(
                "the write's copy",
                () -> !scene.cluster.bucket().keys(Keys.SPARES).isEmpty());
        scene.world.await(scene.clients.commit(new MemberCommand.Dismiss(SERVICE)));
        scene.until("the service has left", () -> scene.cluster.state().hasLeft(SERVICE));
        scene.cluster.turnOffRemoved();
        assertThat(scene.cluster.bucket().keys(Keys.SPARES)).isNotEmpty();

        scene.world.runFor(BOUND);

        assertThat(scene.shard(0).chain().head()).isGreaterThan(position);
        assertThat(scene.cluster.bucket().keys(Keys.SPARES))
                .as("the spare packs of a write that cleanup has passed")
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itLeavesAnAddedBackendWhoseLastServiceDiedIfItsFolderHasTheLabel(boolean labelled) {
        JobScene scene = sceneOn(BROKERS, 1, RETENTION);
        String service = scene.cluster.add(Role.OBJECT_LOG, "east");
        plantAndDeleteOnEast(scene, service);
        assertThat(holders(scene)).anyMatch(key -> key.startsWith("east/"));
        if (!labelled) {
            scene.cluster.bucket().keys("east/" + BucketLabel.PREFIX).forEach(scene.cluster.bucket()::lose);
        }
        remove(scene, service);

        if (labelled) {
            expectErased(scene, () -> {});
        } else {
            scene.world.runFor(Duration.ofMinutes(3));
            assertThat(holders(scene)).anyMatch(key -> key.startsWith("east/"));
            assertThat(problems(scene)).isEmpty();
        }
    }

    @Test
    @KnownBug(id = "security-2003", failsWith = "the objects in its own bucket")
    void itLeavesTheOwnBucketOfAnAddedBackendWhoseLastServiceDied() {
        JobScene scene = sceneOn(BROKERS, 1, RETENTION);
        SimBucket own = scene.cluster.otherBucket();
        String service = scene.cluster.add(Role.OBJECT_LOG, "east");
        scene.cluster.setBucket(service, own);
        scene.cluster.reboot(service);
        plantAndDeleteOnEast(scene, service);
        assertThat(own.objects().values()).anyMatch(DeletedWordTest::has);
        remove(scene, service);

        scene.world.runFor(BOUND);

        assertThat(own.objects().values()).as("the objects in its own bucket").noneMatch(DeletedWordTest::has);
    }

    /** The service dies before it can clean up. */
    private static void plantAndDeleteOnEast(JobScene scene, String service) {
        scene.cluster.awaitGreen();
        scene.switchTo("east");
        scene.world.runFor(STEP);
        plant(scene);
        scene.switchTo(BROKERS);
        scene.cluster.awaitGreen();
        scene.cluster.node(service).kill();
        delete(scene);
        runUntil(scene, () -> !scene.cluster.state().isInUse("east"), () -> {});
    }

    @Test
    void itLeavesTheSharedObjectsOfTheLastServiceThoughThatDied() {
        JobScene scene = sceneOn(OBJECTS, 1, RETENTION);
        plant(scene);
        scene.switchTo(BROKERS);
        scene.cluster.awaitGreen();
        scene.cluster.node(SERVICE).kill();
        delete(scene);
        runUntil(scene, () -> !scene.cluster.state().isInUse(OBJECTS), () -> {});
        assertThat(holders(scene)).anyMatch(key -> key.startsWith("log/"));
        remove(scene, SERVICE);

        expectErased(scene, () -> {});
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itLeavesTheFilesOfAPointInTime(boolean used) {
        JobScene scene = sceneOn(BROKERS, 1, RETENTION);
        plant(scene);
        scene.world.runFor(STEP);
        String search = openPointInTime(scene);
        delete(scene);
        if (used) {
            for (int minute = 0; minute < 9; minute++) {
                scene.world.runFor(Duration.ofMinutes(1));
                assertThat(scene.ask("POST /_search", search).toString()).contains(WORD);
            }
            assertThat(holders(scene)).anyMatch(file -> file.startsWith("indexer-1/"));
        }

        runUntil(scene, () -> holders(scene).isEmpty(), () -> {
            if (used) {
                assertThat(scene.tryTo("POST /_search", search).status()).isIn(200, 404);
            }
        });
        assertThat(holders(scene)).isEmpty();
        assertThat(scene.tryTo("POST /_search", search).status()).isEqualTo(404);
    }

    @Test
    void aPointInTimeThatKeepsNoReplacedFileStays() {
        JobScene scene = sceneOn(BROKERS, 1, RETENTION);
        plant(scene);
        scene.world.runFor(Duration.ofMinutes(2));
        String search = openPointInTime(scene);
        scene.world.runFor(Duration.ofMinutes(3));

        assertThat(scene.ask("POST /_search", search).toString()).contains(WORD);
    }

    /** Returns the body of a search in it. */
    private static String openPointInTime(JobScene scene) {
        String id = scene.ask("POST /shop/_search/point_in_time?keep_alive=24h", "")
                .get("pit_id")
                .asString();
        return "{'pit':{'id':'" + id + "'}}";
    }

    @Test
    void itLeavesTheFilesOfAnExportWhosePageIsReadAgainAndAgain() {
        JobScene scene = sceneOn(BROKERS, 1, RETENTION);
        plant(scene);
        scene.world.runFor(STEP);
        String part = scene.ask("POST /shop/_export", "").at("/parts/0").asString();
        delete(scene);
        scene.world.runFor(Duration.ofSeconds(20));
        List<String> told = new ArrayList<>();

        expectErased(scene, () -> {
            assertThat(scene.tryTo("GET /_log/exports/" + part + "?page=0", "").status())
                    .isIn(200, 404);
            told.addAll(problems(scene));
        });
        assertThat(told).anyMatch(problem -> problem.contains("overdue for erasure in the files that a slow export"));
    }
}
