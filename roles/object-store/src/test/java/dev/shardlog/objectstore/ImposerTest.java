package dev.shardlog.objectstore;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.shardlog.bucket.Impose;
import dev.shardlog.bucket.Impose.Latency;
import dev.shardlog.bucket.Impose.Trouble;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.objectstore.Imposer.Operation;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class ImposerTest {
    private static final Reply OK = new Reply(200, Map.of(), new byte[0]);

    private final World world = new World(1);
    private final SimNode node = world.start("store");

    @Test
    void latencyHasTheStatedPercentiles() {
        Imposer imposer = new Imposer(node, Impose.S3.with(new Trouble(2, 0, 0, 0, 0, 0)));
        double[] millis = DoubleStream.generate(() -> imposer.drawLatencyNs(Operation.PUT, 1 << 20) / 1e6)
                .limit(100_000)
                .sorted()
                .toArray();
        assertThat(millis[50_000]).isCloseTo(2 * (80 + 10), withinPercentage(2));
        assertThat(millis[99_000]).isCloseTo(2 * (250 + 10), withinPercentage(2));
    }

    @Test
    void theRealWorkOverlapsTheLatency() {
        Latency fixed = new Latency(80, 80);
        Imposer imposer = new Imposer(node, new Impose(fixed, fixed, fixed, 0, Trouble.NONE));
        world.await(imposer.run(
                Operation.PUT, 0, () -> node.sleep(Duration.ofMillis(30)).thenApply(done -> OK)));
        assertThat(Duration.ofNanos(world.nowNs())).isEqualTo(Duration.ofMillis(80));
    }

    @Test
    void aLostReplyLandsAtOnceAndALatePutAfterItsDelay() {
        List<Duration> landed = new ArrayList<>();
        for (Trouble trouble : List.of(new Trouble(1, 0, 0, 1, 0, 0), new Trouble(1, 0, 0, 0, 1, 30))) {
            long startNs = world.nowNs();
            Reply reply = world.await(new Imposer(node, Impose.LOCAL.with(trouble)).run(Operation.PUT, 1, () -> {
                landed.add(Duration.ofNanos(world.nowNs() - startNs));
                return completedFuture(OK);
            }));
            assertThat(reply.status()).isEqualTo(500);
        }
        world.runFor(Duration.ofMinutes(1));
        assertThat(landed).containsExactly(Duration.ZERO, Duration.ofSeconds(30));
    }
}
