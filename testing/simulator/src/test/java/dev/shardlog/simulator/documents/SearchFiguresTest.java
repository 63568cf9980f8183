package dev.shardlog.simulator.documents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.reader.ClaimTails;
import dev.shardlog.reader.ConfirmTails;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.Map;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
final class SearchFiguresTest {
    @Test
    void aGatewayNamesTheIndexerBehindASlowLink() {
        Scene scene = new Scene(1, new SimCluster.Shape(4, 3, 1, 1, 3, 1, 2, Duration.ofDays(1)), SimCluster.BROKERS);
        Http http = new Http(scene.cluster, "shopper");
        http.await("PUT /shop/_doc/1?refresh=true", "{\"n\":0}");
        scene.world
                .wires()
                .setExtraDelay(message -> Duration.ofMillis(
                        message.answer()
                                        && message.from().equals("indexer-2")
                                        && message.to().equals("writer-1")
                                ? 200
                                : 0));

        http.node.every(
                Duration.ofMillis(200), () -> http.sendTo("writer-1", "POST /shop/_search", "{}", null, answer -> {}));
        scene.runMillis(11_000);

        for (int period = 0; period < 3; period++) {
            Map<String, Long> figures = scene.cluster.gateway("writer-1").figures();
            assertThat(figures.get("searches_per_s")).isBetween(5L, 6L);
            assertThat(figures.get("failed_searches_per_s")).isZero();
            assertThat(figures.get("indexer_p99_micros:indexer-1")).isLessThan(50_000);
            assertThat(figures.get("indexer_p99_micros:indexer-2"))
                    .as("although searches now avoid it")
                    .isGreaterThan(200_000);
            scene.runMillis(5000);
        }
    }

    @Test
    void anIndexerThatStartsAgainLagsByTheAgeOfWhatItHasYetToApply() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 1, 1, 1, 3, 1, 1, Duration.ofDays(1)), SimCluster.BROKERS);
        scene.cluster.node("indexer-1").kill();
        scene.call(0).await();
        scene.runMillis(90_000);
        // Without a tail it cannot catch up, and its lag shows for long enough.
        Wires.Rule tails = scene.world
                .wires()
                .drop(message -> message.request() instanceof ConfirmTails || message.request() instanceof ClaimTails);
        scene.cluster.reboot("indexer-1");
        LongSupplier lag = () -> scene.cluster.condition("indexer-1").figures().getOrDefault("lag_millis", 0L);

        scene.world.runUntil(Duration.ofSeconds(10), "the write's age as the lag", () -> lag.getAsLong() >= 90_000);
        tails.lift();
        scene.runMillis(10_000);
        assertThat(lag.getAsLong()).isLessThan(1500);
    }

    @Test
    void aMultiSearchWhoseItemsFailCountsAsFailed() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 1, 1, 1, 3, 1, 1, Duration.ofDays(1)), SimCluster.BROKERS);
        Http http = new Http(scene.cluster, "shopper");
        http.await("PUT /shop/_doc/1?refresh=true", "{}");
        scene.cluster.turnOff("indexer-1");

        http.node.every(
                Duration.ofSeconds(1),
                () -> http.sendTo("writer-1", "POST /shop/_msearch", "{}\n{}\n", null, answer -> {}));
        scene.runMillis(30_000);

        assertThat(scene.cluster.gateway("writer-1").figures().get("failed_searches_per_s"))
                .isPositive();
    }

    @Test
    void searchesThatStillWaitCountInTheP99() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 1, 1, 1, 3, 1, 1, Duration.ofDays(1)), SimCluster.BROKERS);
        Http http = new Http(scene.cluster, "shopper");
        http.await("PUT /shop/_doc/1?refresh=true", "{}");
        LongSupplier p99 = () -> scene.cluster.gateway("writer-1").figures().getOrDefault("search_p99_micros", 0L);
        Wires.Rule hang =
                scene.world.wires().hold(message -> message.request() instanceof IndexerMessages.SearchPartitions);
        http.sendTo("writer-1", "POST /shop/_search", "{}", null, answer -> {});
        scene.runMillis(5100);
        assertThat(http.isIdle()).isFalse();
        assertThat(p99.getAsLong()).isGreaterThan(50_000);

        hang.lift();
        scene.runMillis(15_000);
        assertThat(p99.getAsLong()).isZero();
    }
}
