package dev.shardlog.cli.levels;

import static dev.shardlog.client.api.HttpApi.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.client.api.Digest;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.LogPage;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import tools.jackson.databind.JsonNode;

/** Writes, gets and searches through the Java client until it is finished. It repeats nothing, so any failed request fails the test. */
final class CheckedLoad implements AutoCloseable {
    private static final String TALLY = "tally";
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final int WRITES_PER_NEW_FIELD = 5;

    private interface Step {
        void run() throws InterruptedException;
    }

    private record Place(int shard, long position) {}

    private final String index;
    private final ShardlogClient client;
    private final HttpApi api;
    private final Producer producer;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> loops = new ArrayList<>();
    private final Map<Place, String> acknowledged = new HashMap<>();
    private volatile int written;
    private volatile boolean finishing;

    CheckedLoad(ClusterFile cluster, String index) {
        this.index = index;
        client = ShardlogClient.connect(cluster.urls(), cluster.token(), cluster.trust());
        api = client.http();
        producer = client.newProducer(ProducerOptions.DEFAULT);
        await(producer.append(List.of(Write.upsert(index, TALLY, "{\"sold\": 0}"))));
        write();
        repeat(this::write);
        repeat(this::read);
    }

    private void repeat(Step step) {
        loops.add(threads.submit(() -> {
            while (!finishing) {
                step.run();
                Thread.sleep(PAUSE);
            }
            return step;
        }));
    }

    /** A new field needs the metadata, and an addition shows whether it was applied exactly once. */
    private void write() {
        int n = written;
        String id = "p" + n;
        String product = "{\"n\": %d, \"field_%d\": true}".formatted(n, Math.min(n / WRITES_PER_NEW_FIELD, 500));
        List<Ack> acks = await(
                producer.append(List.of(Write.upsert(index, id, product), Write.add(index, TALLY, "{\"sold\": 1}"))));
        acknowledged.put(new Place(acks.get(0).shard(), acks.get(0).position()), id);
        acknowledged.put(new Place(acks.get(1).shard(), acks.get(1).position()), TALLY);
        written = n + 1;
    }

    private void read() throws InterruptedException {
        int known = written;
        assertThat(await(api.get(index, "p" + (known - 1)))).isPresent();
        await(api.refresh(index));
        assertSum(known);
        Thread.sleep(PAUSE);
    }

    private void assertSum(long count) {
        JsonNode found = await(api.search(
                index,
                "{\"query\": {\"range\": {\"n\": {\"lt\": %d}}}, \"aggs\": {\"all\": {\"stats\": {\"field\": \"n\"}}}}"
                        .formatted(count)));
        assertThat(found.at("/aggregations/all/count").longValue()).isEqualTo(count);
        assertThat(found.at("/aggregations/all/sum").doubleValue()).isEqualTo(count * (count - 1) / 2.0);
    }

    /** Returns after some more writes, or throws what has failed. */
    void awaitProgress() throws ExecutionException, InterruptedException {
        for (int before = written; written < before + 3; Thread.sleep(PAUSE)) {
            for (Future<?> loop : loops) {
                if (loop.isDone()) {
                    loop.get();
                }
            }
        }
    }

    void stop() throws ExecutionException, InterruptedException {
        finishing = true;
        for (Future<?> loop : loops) {
            loop.get();
        }
    }

    /** Checks that the log has each write once, where it was acknowledged, and that every replica has applied them all. */
    void finish() throws ExecutionException, InterruptedException {
        stop();
        Map<Place, String> logged = new HashMap<>();
        for (int shard = 0; shard < client.shards(); shard++) {
            readLog(shard, logged);
            Digest digest = await(api.digest(shard));
            assertThat(digest.replicas()).hasSize(2);
            assertThat(digest.agree()).as(digest.toString()).isTrue();
        }
        assertThat(logged).containsAllEntriesOf(acknowledged).hasSize(acknowledged.size() + 1);
        await(api.refresh(index));
        assertSum(written);
        assertThat(await(api.get(index, TALLY))
                        .orElseThrow()
                        .at("/_source/sold")
                        .intValue())
                .isEqualTo(written);
    }

    private void readLog(int shard, Map<Place, String> logged) {
        LogPage page = await(api.read(shard, 0, 1000, Duration.ZERO));
        for (; !page.records().isEmpty(); page = await(api.read(shard, page.next(), 1000, Duration.ZERO))) {
            for (LogRecord record : page.records()) {
                if (record.write().index().equals(index)) {
                    logged.put(
                            new Place(shard, record.position()), record.write().id());
                }
            }
        }
    }

    @Override
    public void close() {
        finishing = true;
        client.close();
        threads.shutdownNow();
    }
}
