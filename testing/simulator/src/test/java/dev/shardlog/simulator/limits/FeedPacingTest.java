package dev.shardlog.simulator.limits;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Role;
import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A feed sends as fast as it is answered, to indexers whose every task is slow. */
@Tag("slow")
class FeedPacingTest {
    private final Scene scene = new Scene(1, new SimCluster.Shape(2, 1, 1, 1, 3, 1, 2, Duration.ofHours(1)), BROKERS);
    private final Http http = new Http(scene.cluster, "shop");
    private final List<Http.Answer> feedAnswers = new ArrayList<>();
    private boolean feeding = true;
    private long acknowledged;

    @Test
    void aFloodIsSlowedWhileGetsAndSmallChangesGoOn() {
        http.await("PUT /shop/_doc/0?refresh=true", "{\"text\":\"new\"}");
        scene.runMillis(3000);
        slowIndexers();
        String till = newProducer();
        feed(newProducer(), 1);
        scene.world.runUntil(Duration.ofSeconds(10), "both shards are paced", () -> figure("paced_shards") == 2);
        scene.runMillis(30_000);

        for (int sequence = 1; sequence <= 5; sequence++) {
            CompletableFuture<Http.Answer> change = new CompletableFuture<>();
            CompletableFuture<Http.Answer> get = new CompletableFuture<>();
            http.send("POST /shop/_append", request(till, sequence, 1), change::complete);
            http.send("GET /shop/_doc/0", "", get::complete);
            scene.runMillis(50);
            assertThat(change).isCompletedWithValueMatching(Http.Answer::isOk);
            scene.runMillis(2000);
            assertThat(get).isCompletedWithValueMatching(Http.Answer::isOk);
        }
        assertThat(figure("paced_entries")).isPositive();
        assertThat(feedAnswers.reversed().subList(0, 20)).allMatch(Http.Answer::isOk);

        feeding = false;
        scene.runMillis(10_000);
        assertThat(figure("paced_shards")).isZero();
        assertThat(scene.cluster.names(Role.INDEXER))
                .anyMatch(indexer -> scene.cluster.condition(indexer).ready());
        scene.cluster.awaitGreen();
    }

    @Test
    void aSurgeOnALightLoadWaitsBeforeTheLogWhileATillPassesIt() {
        String till = newProducer();
        for (int sequence = 1; sequence <= 40; sequence++) {
            http.await("POST /shop/_append", request(till, sequence, 1));
            scene.runMillis(250);
        }
        assertThat(figure("paced_entries")).isZero();
        List<String> feeds = Stream.generate(this::newProducer).limit(12).toList();
        feeds.forEach(feed -> http.persist("POST /shop/_append", request(feed, 1, 400), feedAnswers::add));
        scene.world.runUntil(Duration.ofMillis(350), "the surge begins", () -> !feedAnswers.isEmpty());
        CompletableFuture<Http.Answer> change = new CompletableFuture<>();
        http.send("POST /shop/_append", request(till, 41, 1), change::complete);
        CompletableFuture<Http.Answer> get = new CompletableFuture<>();
        http.send("GET /shop/_doc/0", "", get::complete);
        scene.runMillis(50);
        assertThat(change).isCompletedWithValueMatching(Http.Answer::isOk);
        assertThat(get).isCompletedWithValueMatching(Http.Answer::isOk);
        assertThat(feedAnswers.size()).as("feeds that have passed").isLessThan(10);

        scene.until("the feeds are answered", () -> feedAnswers.size() == feeds.size());
        assertThat(feedAnswers).allMatch(Http.Answer::isOk);
        assertThat(http.await("GET /shop/_doc/0", "").get("_version").asInt()).isEqualTo(41 + feeds.size());
        scene.runMillis(4000);
        assertThat(figure("paced_shards")).isZero();
        assertThat(figure("paced_entries")).isPositive();
    }

    @Test
    void theResendsOfPacedProducersDoNotMultiplyTheLoad() {
        http.await("PUT /shop/_doc/0?refresh=true", "{\"text\":\"new\"}");
        scene.runMillis(3000);
        slowIndexers();
        List<Producer> producers = Stream.generate(() -> new Producer(scene.app, scene.router, ProducerOptions.DEFAULT))
                .limit(16)
                .toList();
        producers.forEach(this::feed);
        scene.runMillis(10_000);

        long before = producers.stream().mapToLong(Producer::attempts).sum();
        acknowledged = 0;
        scene.runMillis(10_000);
        long attempts = producers.stream().mapToLong(Producer::attempts).sum() - before;
        assertThat(acknowledged).isPositive();
        assertThat(attempts / acknowledged).as("attempts for each write").isLessThan(5);
    }

    /** Each shard gets only a few writes of each call, so no entry shows that it is a feed's. */
    @Test
    void tillsPassFeedsOfSmallEntriesAndAllIsNormalSoonAfterwards() {
        paceOneFeed();
        List<Producer> feeds = Stream.generate(() -> new Producer(scene.app, scene.router, ProducerOptions.DEFAULT))
                .limit(64)
                .toList();
        feeds.forEach(feed -> feed(feed, 20));
        scene.runMillis(5000);

        Producer till = new Producer(scene.app, scene.router, ProducerOptions.DEFAULT);
        for (int sale = 0; sale < 20; sale++) {
            CompletableFuture<?> acks = till.append(IntStream.range(0, 16)
                    .mapToObj(id -> Write.upsert("shop", Integer.toString(id), "{}"))
                    .toList());
            scene.runMillis(100);
            assertThat(acks).as("sale %d", sale).isCompleted();
            scene.runMillis(900);
        }
        assertThat(feeds.stream().mapToLong(Producer::attempts).sum())
                .as("attempts")
                .isLessThanOrEqualTo(2 * (acknowledged + 64 * 20));

        feeding = false;
        scene.runMillis(20_000);
        assertThat(figure("paced_shards")).isZero();
    }

    @Test
    void aBulkGetsItsTurnAmongProducersThatNeverLetUp() {
        paceOneFeed();
        Stream.generate(() -> new Producer(scene.app, scene.router, ProducerOptions.DEFAULT))
                .limit(8)
                .forEach(this::feed);
        scene.runMillis(5000);

        String producer = newProducer();
        for (int sequence = 1; sequence <= 5; sequence++) {
            CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
            http.persist("POST /shop/_append", request(producer, sequence, 60), answer::complete);
            scene.world.runUntil(Duration.ofSeconds(10), "the bulk is logged", answer::isDone);
            assertThat(answer).isCompletedWithValueMatching(Http.Answer::isOk);
        }
    }

    /** A copy that is not ready leaves all searches to the other, which on full cores has no time for them. */
    @Test
    void bothOfTwoEqualCopiesTakeSearchesAgainWhileAFloodIsPaced() {
        paceOneFeed();
        scene.runMillis(120_000);

        assertThat(figure("paced_shards")).isEqualTo(2);
        assertThat(scene.cluster.names(Role.INDEXER))
                .anyMatch(indexer -> scene.cluster.condition(indexer).ready())
                .as("both copies take searches")
                .allMatch(indexer -> scene.cluster.condition(indexer).ready());
    }

    private void paceOneFeed() {
        http.await("PUT /shop/_doc/0?refresh=true", "{\"text\":\"new\"}");
        scene.runMillis(3000);
        slowIndexers();
        feed(new Producer(scene.app, scene.router, ProducerOptions.DEFAULT));
        scene.world.runUntil(Duration.ofSeconds(10), "both shards are paced", () -> figure("paced_shards") == 2);
        scene.runMillis(30_000);
    }

    private void slowIndexers() {
        for (String indexer : scene.cluster.names(Role.INDEXER)) {
            scene.cluster.node(indexer).disk().setMaxDelay(Duration.ofMillis(120));
        }
    }

    private void feed(Producer producer) {
        feed(producer, 60);
    }

    private void feed(Producer producer, int count) {
        String document = "{\"text\":\"%s\"}".formatted((producer.attempts() + " ").repeat(200));
        List<Write> writes = IntStream.range(0, count)
                .mapToObj(id -> Write.upsert("shop", Integer.toString(id), document))
                .toList();
        scene.app.when(
                producer.append(writes),
                acks -> {
                    acknowledged += acks.size();
                    if (feeding) {
                        feed(producer, count);
                    }
                },
                scene.app::fail);
    }

    private void feed(String producer, int sequence) {
        http.sendTo("writer-1", "POST /shop/_append", request(producer, sequence, 60), null, answer -> {
            answer.require(answer.isOk() || answer.isTransient(), "a sound request succeeds");
            feedAnswers.add(answer);
            if (feeding) {
                http.after(Duration.ofMillis(10), () -> feed(producer, sequence + (answer.isOk() ? 1 : 0)));
            }
        });
    }

    private String newProducer() {
        return http.await("POST /_log/producers", "").get("producer").asString();
    }

    private static String request(String producer, int sequence, int writes) {
        String list = IntStream.range(0, writes)
                .mapToObj(id -> "{\"op\":\"upsert\",\"id\":\"%d\",\"doc\":{\"text\":\"%s\"}}"
                        .formatted(id, (sequence + " ").repeat(400)))
                .collect(joining(","));
        return "{\"producer\":\"%s\",\"sequence\":%d,\"writes\":[%s]}".formatted(producer, sequence, list);
    }

    private long figure(String name) {
        return scene.cluster.condition("writer-1").figures().getOrDefault(name, 0L);
    }
}
