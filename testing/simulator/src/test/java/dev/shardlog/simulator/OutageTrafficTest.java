package dev.shardlog.simulator;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts what one gateway sends for reads that cannot be answered yet. It takes the cores with which indexers catch up. */
class OutageTrafficTest {
    private static final int PER_SECOND = 20;

    private final World world = new World(1);
    private final Map<String, Integer> sent = new TreeMap<>();
    private final List<Integer> statuses = new ArrayList<>();

    private SimCluster started(int size) {
        SimCluster cluster = new SimCluster(
                world, new SimCluster.Shape(4 * size, 3, 1, size, 3, 1, 2 * size, Duration.ofDays(1)), BROKERS);
        cluster.awaitGreen();
        new Http(cluster, "admin").await("PUT /shop/_doc/1", "{}");
        return cluster;
    }

    private void searchOnAndOn(SimCluster cluster) {
        Http http = new Http(cluster, "shopper");
        http.node.every(
                Duration.ofSeconds(1).dividedBy(PER_SECOND),
                () -> http.sendTo("writer-1", "GET /shop/_search", "", null, answer -> statuses.add(answer.status())));
    }

    private void countFor(Duration period) {
        Wires.Rule watch = world.wires().drop(message -> {
            if (message.from().startsWith("writer-1") && !message.answer()) {
                sent.merge(message.request().getClass().getSimpleName(), 1, Integer::sum);
            }
            return false;
        });
        world.runFor(period);
        watch.lift();
    }

    @ParameterizedTest
    @CsvSource({"3, true", "9, true", "3, false"})
    void searchesSendNothingWhileOnePartitionIsAwayAndAreAnsweredWhenItReturns(int size, boolean refuses) {
        SimCluster cluster = started(size);
        List<String> away = cluster.state().layout().replicasOf(0);
        away.forEach(name -> cluster.node(name).kill());
        // A replica that hears no tail never catches up.
        Wires.Rule behind = world.wires()
                .drop(message -> !message.answer()
                        && away.contains(message.from())
                        && (message.to().startsWith("writer")
                                || message.to().startsWith("indexer")
                                || message.to().startsWith("coordinator")));
        if (refuses) {
            away.forEach(cluster::reboot);
            world.runFor(Duration.ofSeconds(2));
        }
        searchOnAndOn(cluster);
        world.runFor(Duration.ofSeconds(refuses ? 2 : 11));

        countFor(Duration.ofSeconds(10));

        assertThat(sent).doesNotContainKeys("SearchPartitions", "SurveyPartitions");
        assertThat(sent.getOrDefault("AwaitSearchable", 0)).isLessThan(20 * away.size());
        assertThat(statuses).doesNotContain(200);

        behind.lift();
        if (!refuses) {
            away.forEach(cluster::reboot);
        }
        statuses.clear();
        cluster.awaitGreen();
        world.runFor(Duration.ofSeconds(3));
        assertThat(statuses).filteredOn(status -> status == 200).hasSizeGreaterThan(6 * PER_SECOND);
    }

    @Test
    void indexersThatAreMerelySlowAreSeldomSoughtThroughOthers() {
        SimCluster cluster = started(3);
        searchOnAndOn(cluster);
        List<String> indexers = cluster.names(Role.INDEXER);
        world.start("neighbour")
                .everyExactly(
                        Duration.ofMillis(600),
                        () -> indexers.forEach(name -> cluster.node(name)
                                .cpu()
                                .occupy(Duration.ofMillis(590).toNanos())));
        world.runFor(Duration.ofSeconds(10));

        countFor(Duration.ofSeconds(20));

        assertThat(sent.getOrDefault("Forward", 0)).as("%s", sent).isLessThan(20 * indexers.size());
    }
}
