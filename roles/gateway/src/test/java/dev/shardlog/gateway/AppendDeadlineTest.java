package dev.shardlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Arrivals;
import dev.shardlog.gateway.log.WriteEndpoints;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Offload;
import dev.shardlog.runtime.Principal;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The 2 s in which an append is answered count from its arrival. */
class AppendDeadlineTest {
    private static final String LARGE = """
            {"producer": "0123456789abcdef0123456789abcdef", "sequence": 1,
             "writes": [{"op": "upsert", "id": "a", "doc": {"a": "%s"}}]}""".formatted("x".repeat(100_000));

    private final World world = new World(1);
    private final SimNode node = world.start("gateway");
    private final FakeCluster cluster = new FakeCluster(node);
    private final Arrivals arrivals = new Arrivals(node, cluster);

    private WriteEndpoints endpoints = new WriteEndpoints(node, cluster, cluster);

    AppendDeadlineTest() {
        cluster.create(0);
        var _ = endpoints.append(call("{}"));
        world.runFor(Duration.ofSeconds(10));
    }

    @Test
    void aNodeThatHasJustStartedLeavesMoreTimeForItsAnswer() {
        endpoints = new WriteEndpoints(node, cluster, cluster);
        world.await(append());
        assertThat(cluster.lastPatience).isBetween(Duration.ofMillis(900), Duration.ofSeconds(1));

        stallFor(Duration.ofSeconds(20));
        world.runFor(Duration.ofSeconds(1));
        world.await(append());
        assertThat(cluster.lastPatience).as("a stall warms nothing").isLessThanOrEqualTo(Duration.ofSeconds(1));

        world.runFor(Duration.ofSeconds(9));
        world.await(append());
        assertThat(cluster.lastPatience).isGreaterThan(Duration.ofMillis(1750));
    }

    private CompletableFuture<Reply> append() {
        return endpoints.append(call(LARGE));
    }

    private ApiCall call(String body) {
        return new ApiCall(
                Principal.CLUSTER,
                Map.of("{index}", "things"),
                Map.of(),
                EmptyHttpHeaders.INSTANCE,
                body.getBytes(UTF_8),
                0,
                arrivals.of(() -> false),
                new Offload(node),
                null);
    }

    private void stallFor(Duration stall) {
        node.pause();
        world.runFor(stall);
        node.resume();
    }

    private Reply appendWithWorkersStalledFor(Duration stall) {
        CompletableFuture<Reply> reply = append();
        stallFor(stall);
        return world.await(reply);
    }

    @Test
    void aStallBeforeTheRequestIsReadIsTakenFromItsWait() {
        for (int turn = 0; turn < 2; turn++) {
            stallFor(Duration.ofMillis(400));
            world.runFor(Duration.ofMillis(1));
        }
        assertThat(world.await(append()).status()).isEqualTo(200);
        assertThat(cluster.lastPatience).isBetween(Duration.ofMillis(1000), Duration.ofMillis(1100));
    }

    @Test
    void aStallStillCountsWhileItsQueueIsWorkedOff() {
        stallFor(Duration.ofSeconds(1));
        world.runFor(Duration.ofMillis(450));
        world.await(append());
        assertThat(cluster.lastPatience).isLessThan(Duration.ofMillis(900));
    }

    @Test
    void aLoopThatIsAlwaysBusyStillLeavesMostOfTheWait() {
        for (int turn = 0; turn < 50; turn++) {
            stallFor(Duration.ofMillis(100));
            world.runFor(Duration.ofMillis(1));
        }
        world.await(append());
        assertThat(cluster.lastPatience).isGreaterThan(Duration.ofMillis(1300));
    }

    @Test
    void aLongStallLeavesTimeToWriteAndIsSoonForgotten() {
        stallFor(Duration.ofSeconds(10));
        assertThat(world.await(append()).status()).isEqualTo(200);
        assertThat(cluster.lastPatience).isBetween(Duration.ofMillis(250), Duration.ofMillis(300));

        world.runFor(Duration.ofMillis(550));
        world.await(append());
        assertThat(cluster.lastPatience).isGreaterThan(Duration.ofMillis(1750));
    }

    @Test
    void theWaitForAWorkerIsTakenFromTheWaitForTheLog() {
        assertThat(appendWithWorkersStalledFor(Duration.ofSeconds(1)).status()).isEqualTo(200);
        assertThat(cluster.lastPatience).isLessThanOrEqualTo(Duration.ofMillis(800));
    }

    @Test
    void aRequestWithNoTimeLeftIsRefusedUnread() {
        assertThatThrownBy(() -> appendWithWorkersStalledFor(Duration.ofMillis(1900)))
                .isInstanceOfSatisfying(
                        Failure.class, refusal -> assertThat(refusal.kind()).isEqualTo(Failure.Kind.RETRYABLE));
        assertThat(cluster.logged()).isEmpty();
    }
}
