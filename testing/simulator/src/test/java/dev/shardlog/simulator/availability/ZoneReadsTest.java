package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Role;
import dev.shardlog.indexer.log.AppliedPositions;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.reader.Fetch;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Indexers outside the writer's zone get the log from the bucket. Three zones have one writer, service and indexer each. */
@Tag("slow")
class ZoneReadsTest {
    private static final int SHARDS = 3;
    private static final int DOCUMENTS = 12;
    private static final Duration CALL = Duration.ofSeconds(5);

    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(SHARDS, 3, 1, 3, 3, 3, 3, Duration.ofDays(1)), OBJECTS, 3);
    private final Http http = new Http(cluster, "admin");
    private final SimNode app = world.start("app");
    private final List<Long> appliedAfterMs = new ArrayList<>();
    private final List<Long> ackedAfterMs = new ArrayList<>();
    private Producer producer;
    private int sent;
    private int marks;
    private int blocks;

    @BeforeEach
    void writeSteadily() {
        cluster.awaitGreen();
        http.await("PUT /_log/settings", "{\"replicas\": \"3\"}");
        world.runUntil(
                Duration.ofMinutes(1),
                "a copy in each zone",
                () -> cluster.state().layout().replicasOf(0).size() == 3
                        && !cluster.state().layout().isChanging());
        cluster.awaitGreen();
        cluster.bucket().setSpeed(SimBucket.Speed.S3);
        for (int id = 0; id < DOCUMENTS; id++) {
            http.await("PUT /shop/_doc/" + id, "{\"n\": 0}");
        }
        producer = new Producer(app, new Clients(cluster).router(app), ProducerOptions.DEFAULT);
        world.wires().drop(message -> {
            if (message.answer()
                    && message.request() instanceof Fetch fetch
                    && isAbroad(message.from(), message.to())) {
                marks += (int) fetch.cursors().stream()
                        .filter(Fetch.Cursor::wantsMarkAlone)
                        .count();
                blocks += (int) fetch.cursors().stream()
                        .filter(Predicate.not(Fetch.Cursor::wantsMarkAlone))
                        .count();
            }
            return false;
        });
        write(3);
    }

    private boolean isAbroad(String one, String other) {
        return !cluster.zone(one).contains(other);
    }

    /** Adds to a counter every 20 ms, and returns the share of the polls between zones that asked for blocks. */
    private double write(int seconds) {
        marks = 0;
        blocks = 0;
        appliedAfterMs.clear();
        ackedAfterMs.clear();
        for (int step = 0; step < seconds * 50; step++) {
            long sentNs = world.nowNs();
            app.when(
                    producer.append(List.of(Write.add("shop", "" + sent++ % DOCUMENTS, "{\"n\": 1}"))),
                    acks -> {
                        ackedAfterMs.add((world.nowNs() - sentNs) / 1_000_000);
                        cluster.names(Role.INDEXER)
                                .forEach(indexer -> awaitApplied(
                                        indexer,
                                        acks.getFirst().shard(),
                                        acks.getFirst().position(),
                                        world.nowNs()));
                    },
                    failure -> {
                        throw new AssertionError(failure);
                    });
            world.runFor(Duration.ofMillis(20));
        }
        return (double) blocks / (marks + blocks);
    }

    private void awaitApplied(String indexer, int shard, long position, long ackedNs) {
        app.when(
                app.network().call(cluster.addressOf(indexer), new AppliedPositions.Ask(List.of(shard)), CALL),
                told -> {
                    if (told.positions()[0] > position) {
                        appliedAfterMs.add((world.nowNs() - ackedNs) / 1_000_000);
                    } else {
                        app.schedule(Duration.ofMillis(5), () -> awaitApplied(indexer, shard, position, ackedNs));
                    }
                },
                failure -> {});
    }

    private long appliedWithinMs(double share) {
        return appliedAfterMs.stream().sorted().toList().get((int) (share * (appliedAfterMs.size() - 1)));
    }

    @AfterEach
    void everyCopyHasEachWriteOnce() {
        world.runFor(Duration.ofSeconds(8));
        for (String indexer : cluster.names(Role.INDEXER)) {
            List<Http.Answer> answers = new ArrayList<>();
            http.sendTo(
                    indexer,
                    "POST /shop/_search",
                    "{\"aggs\": {\"n\": {\"sum\": {\"field\": \"n\"}}}}",
                    null,
                    answers::add);
            world.runUntil(CALL, "an answer", () -> !answers.isEmpty());
            assertThat(answers.getFirst().json().at("/aggregations/n/value").asInt())
                    .isEqualTo(sent);
        }
    }

    @Test
    void onlyMarksCrossZonesAndChangesShowWithin150Millis() {
        assertThat(write(10)).isLessThan(0.05);
        System.out.printf(">> applied after %d and %d ms%n", appliedWithinMs(0.5), appliedWithinMs(0.99));
        assertThat(appliedWithinMs(0.99)).isLessThan(150);
    }

    @Test
    void theSettingSendsThemToTheWriters() {
        http.await("PUT /_log/settings", "{\"zone_reads\": \"writers\"}");
        write(2);
        assertThat(write(3)).isEqualTo(1);
    }

    @Test
    void aBucketThatIsLateCostsAChangeAFifthOfASecond() {
        SimBucket.Rule late = cluster.bucket()
                .hold(call -> call.verb() == SimBucket.Verb.GET && call.key().contains("/o-"));
        assertThat(write(4)).isGreaterThan(0.8);
        assertThat(appliedWithinMs(1)).isLessThan(260);
        late.lift();
        write(2);
        assertThat(write(3)).isLessThan(0.1);
    }

    @Test
    void objectsThatAreDamagedOnTheWayAreLeftOut() {
        SimBucket.Rule damaging = cluster.bucket()
                .hold(call -> call.verb() == SimBucket.Verb.GET && call.key().contains("/o-"));
        List<String> before = cluster.bucket().keys("log/shared/");
        write(1);
        var sound = new TreeMap<>(cluster.bucket().objects());
        sound.keySet().removeIf(key -> before.contains(key) || !key.contains("/o-"));
        sound.forEach(
                (key, bytes) -> cluster.bucket().damage(key, world.random().nextInt(bytes.length)));
        damaging.lift();
        write(2);
        assertThat(appliedWithinMs(1)).isLessThan(260);
    }

    @Test
    void aDeadServiceCostsAWriteUnderASecondAndItsZoneReadsFromTheWriters() {
        cluster.node("object-log-1").kill();
        write(5);
        assertThat(ackedAfterMs).hasSizeGreaterThan(200).allMatch(millis -> millis < 1000);
        assertThat(appliedWithinMs(1)).isLessThan(500);
        cluster.reboot("object-log-1");
        write(8);
        assertThat(write(3)).isLessThan(0.1);
    }

    @Test
    void getsGoToTheWritersZone() {
        List<Boolean> inZone = new ArrayList<>();
        world.wires().drop(message -> {
            if (!message.answer() && message.request() instanceof IndexerMessages.GetDocument get) {
                inZone.add(!isAbroad(cluster.state().shard(get.shard()).owner(), message.to()));
            }
            return false;
        });
        for (int id = 0; id < 5 * DOCUMENTS; id++) {
            http.await("GET /shop/_doc/" + id % DOCUMENTS, "");
        }
        assertThat(inZone).hasSize(5 * DOCUMENTS).containsOnly(true);
    }

    @Test
    void switchesAndTakeoversInBetweenLoseNothing() {
        for (String backend : List.of("brokers", "objects")) {
            http.persist(
                    "POST /_log/switch",
                    "{\"to\": \"" + backend + "\"}",
                    answer -> assertThat(answer.status()).isEqualTo(202));
            write(1);
            cluster.node("writer-2").kill();
            write(2);
            cluster.reboot("writer-2");
            write(6);
        }
        write(10);
        assertThat(write(3)).isLessThan(0.1);
    }
}
