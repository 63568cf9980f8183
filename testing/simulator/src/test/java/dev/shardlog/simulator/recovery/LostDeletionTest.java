package dev.shardlog.simulator.recovery;

import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.ANY_LOSS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.NO_LOSS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.archive.Archive;
import dev.shardlog.cluster.Role;
import dev.shardlog.protocol.ReleaseNames;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The metadata is lost with a deletion that the archive lacks, and the indexer is slow to return. */
@Tag("slow")
final class LostDeletionTest {
    private static final String APPEND = "POST /products/_append";
    private static final List<String> IDS =
            IntStream.range(0, 8).mapToObj(n -> "p" + n).toList();

    private final Scene scene =
            new Scene(1, new SimCluster.Shape(2, 3, 1, 2, 3, 2, 1, Duration.ofHours(1)), SimCluster.BROKERS);
    private final Http shop = new Http(scene.cluster, "shop");
    private final List<String> unknownToRecover = new ArrayList<>();

    @Test
    void aDeletionThatWasCutShortTakesNoLaterWrite() {
        cutShortAndWriteAgain(createAndStallArchive(), 500, NO_LOSS, Role.METADATA);
    }

    @Test
    void aDeletionThatWasCutShortOnADebtTakesNoLaterWrite() {
        cutShortAndWriteAgain(createAndStallArchive(), 2000, ANY_LOSS, Role.METADATA);
    }

    @Test
    void norDoesOneOnAnAddedObjectLogWhenEveryDiskIsLost() {
        switchToAnAddedObjectLog();
        cutShortAndWriteAgain(createAndStallArchive(), 2000, ANY_LOSS, Role.values());
    }

    @Test
    void norIfThatLogWasAddedWhileTheArchiveStalled() {
        SimBucket.Rule stalled = createAndStallArchive();
        switchToAnAddedObjectLog();
        cutShortAndWriteAgain(stalled, 2000, ANY_LOSS, Role.values());
    }

    @Test
    void norIfRecoverNeverKnewOfThatLog() {
        SimBucket.Rule stalled = createAndStallArchive();
        unknownToRecover.add(switchToAnAddedObjectLog());
        cutShortAndWriteAgain(stalled, 2000, ANY_LOSS, Role.values());
    }

    @Test
    void norDoesOneThatOnlyTheBucketsCopyOfTheBrokersLogHas() {
        cutShortAndWriteAgain(createAndStallArchive(), 4000, ANY_LOSS, Role.values());
    }

    private String switchToAnAddedObjectLog() {
        String service = scene.cluster.add(Role.OBJECT_LOG, "added");
        scene.until("it is registered", () -> scene.cluster.state().backends().containsKey("added"));
        scene.switchTo("added");
        return service;
    }

    private void cutShortAndWriteAgain(
            SimBucket.Rule stalled, int millisUntilLoss, Declarations declared, Role... lost) {
        assertThat(scene.owner(0)).isNotEqualTo(scene.owner(1));
        Wires.Rule cut = scene.world
                .wires()
                .drop(message -> message.request() instanceof ReleaseNames
                        && message.to().equals(scene.owner(1)));
        shop.sendTo("indexer-1", "DELETE /products", "", null, unanswered -> {});
        scene.runMillis(millisUntilLoss);
        assertThat(cut.hits()).isPositive();
        recoverWithoutIndexer(stalled, declared, lost);
        cut.lift();

        CompletableFuture<Http.Answer> appended = new CompletableFuture<>();
        askAWriter(APPEND, allWrites(), appended);
        scene.runMillis(20_000);
        boolean waited = !appended.isDone();
        scene.cluster.node("indexer-1").resume();
        assertThat(scene.world.await(appended).status()).isEqualTo(200);
        scene.runMillis(10_000);

        assertThat(found()).as("the writes after the recovery").containsExactlyInAnyOrderElementsOf(IDS);
        assertThat(waited).as("whether they waited for the indexer").isEqualTo(declared.acceptsLoss());
    }

    @Test
    void aDeletionWhoseLossWasAcceptedDoesNotSpoilTheNext() {
        SimBucket.Rule stalled = createAndStallArchive();
        shop.await("DELETE /products", "");
        shop.await(APPEND, allWrites());
        scene.runMillis(2000);
        recoverWithoutIndexer(stalled, ANY_LOSS, Role.METADATA);

        shop.sendTo("writer-1", APPEND, allWrites(), null, heldOrLogged -> {});
        scene.runMillis(20_000);
        CompletableFuture<Http.Answer> deletion = new CompletableFuture<>();
        shop.sendTo("writer-1", "DELETE /products", "", null, deletion::complete);
        scene.runMillis(1000);
        scene.cluster.node("indexer-1").resume();
        assertThat(scene.world.await(deletion).status()).isEqualTo(200);
        shop.await("PUT /products/_doc/last", "{}");

        assertThat(found()).containsExactly("last");
    }

    /** A request to the paused indexer's own gateway would wait whether or not writes are held. */
    private void askAWriter(String route, String request, CompletableFuture<Http.Answer> answered) {
        shop.sendTo("writer-1", route, request, null, answer -> {
            if (answer.isTransient()) {
                shop.later(() -> askAWriter(route, request, answered));
            } else {
                answered.complete(answer);
            }
        });
    }

    private SimBucket.Rule createAndStallArchive() {
        shop.await("PUT /products", "");
        scene.runMillis(3000);
        return scene.cluster.bucket().refuse(call -> call.key().startsWith(Archive.PREFIX));
    }

    private void recoverWithoutIndexer(SimBucket.Rule stalled, Declarations declared, Role... lost) {
        StoppedCluster stopped = ClusterRecoveryTest.losing(scene, lost);
        stalled.lift();
        unknownToRecover.forEach(stopped::hide);
        stopped.recover(declared);
        stopped.start();
        scene.clients.reconnect();
        scene.cluster.node("indexer-1").pause();
    }

    private String allWrites() {
        CompletableFuture<Http.Answer> issued = new CompletableFuture<>();
        askAWriter("POST /_log/producers", "", issued);
        String request = "{'producer':'%s','sequence':1,'writes':[%s]}"
                .formatted(
                        scene.world.await(issued).json().get("producer").asString(),
                        IDS.stream()
                                .map(id -> "{'op':'upsert','id':'" + id + "','doc':{}}")
                                .collect(joining(",")));
        return request.replace('\'', '"');
    }

    private List<String> found() {
        shop.await("POST /products/_refresh", "");
        return shop.await("GET /products/_search", "").at("/hits/hits").findValuesAsString("_id");
    }
}
