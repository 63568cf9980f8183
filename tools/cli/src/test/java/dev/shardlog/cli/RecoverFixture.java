package dev.shardlog.cli;

import static dev.shardlog.client.api.HttpApi.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.LogPage;
import dev.shardlog.cluster.Role;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A cluster of real processes, and the moves that give it old or empty disks and go on by {@code recover}. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class RecoverFixture {
    private static final int PORT = Ports.block();
    private static final int MOST_ATTEMPTS = 20;
    private static final Duration POLL = Duration.ofMillis(200);
    private static final int MOST_UNREAD = 5;
    static final String SMALL = "--shards 1 --metadata 1 --writers 1 --object-stores 1";

    @TempDir
    Path dir;

    Terminal terminal;
    LocalCluster cluster;
    HttpApi api;

    @BeforeEach
    void openTerminal() {
        terminal = new Terminal(dir);
    }

    @AfterEach
    void down() {
        terminal.run("down");
        if (api != null) {
            api.close();
        }
    }

    void create(String options) throws IOException {
        terminal.succeeds("up --port " + PORT + " " + options);
        cluster = LocalCluster.open(dir, LocalCluster.Lifetime.UNTIL_DOWN);
        api = new HttpApi(cluster.manifest().urls(), cluster.manifest().token());
    }

    /**
     * On busy cores a put can take long enough for a shard to fall back, above all the first. The bucket alone lacks what is
     * written then.
     */
    void keepToObjects() throws InterruptedException {
        terminal.succeeds("fallback --exclude brokers");
        terminal.succeeds("switch --no-guard --to objects");
        awaitNoneOnBrokers();
    }

    void awaitNoneOnBrokers() throws InterruptedException {
        while (!terminal.succeeds("status").contains(": 0 on brokers")) {
            Thread.sleep(POLL);
        }
    }

    /** On busy cores an answer may go ahead of the archive. Until that debt is paid, health is yellow, and a recovery would lose it. */
    void awaitNoDebt() throws InterruptedException {
        while (await(api.health()).reasons().stream().anyMatch(reason -> reason.contains("archive"))) {
            Thread.sleep(POLL);
        }
    }

    /** Waits until the reported lag says that the bucket has every write so far. */
    void awaitCopyOfTheBrokersLog() throws InterruptedException {
        long endedNs = System.nanoTime();
        // The margin is for the age of a heartbeat.
        while (Duration.ofNanos(System.nanoTime() - endedNs).minusSeconds(10).toMillis() < lagMillis()) {
            Thread.sleep(POLL);
        }
    }

    private long lagMillis() {
        return await(api.status()).nodes().stream()
                .flatMap(node -> node.figures().containsKey(Condition.LOG_ARCHIVE_LAG_MILLIS + Condition.UNSURE)
                        ? Stream.of(Long.MAX_VALUE)
                        : Stream.ofNullable(node.figures().get(Condition.LOG_ARCHIVE_LAG_MILLIS)))
                .max(Long::compare)
                .orElse(Long.MAX_VALUE);
    }

    void takeOver() throws Exception {
        cluster.kill("writer-1");
        terminal.succeeds("up");
    }

    void copyMetadata() throws Exception {
        copyData("metadata-1", "old");
    }

    void copyData(String node, String to) throws Exception {
        long pid = cluster.process(node).orElseThrow().pid();
        shell("trap 'kill -CONT " + pid + "' EXIT; kill -STOP " + pid + " && cp -r " + node + "/data " + to);
    }

    void goOn(String... emptied) throws Exception {
        awaitNoDebt();
        terminal.succeeds("down");
        for (String node : emptied) {
            shell("rm -r " + node + "/data");
        }
        shell("rm -r metadata-1/data && cp -r old metadata-1/data");
        assertThat(terminal.succeeds("recover")).contains("No loss is known, but the log has not been read");
        terminal.succeeds("up");
    }

    /** Paused nodes cannot react to the others' ends. */
    void loseAllButTheBucket() throws Exception {
        awaitNoDebt();
        for (ClusterFile.Entry node : cluster.manifest().nodes()) {
            shell("kill -STOP " + cluster.process(node.name()).orElseThrow().pid());
        }
        terminal.succeeds("down");
        for (ClusterFile.Entry node : cluster.manifest().nodes()) {
            if (node.role() != Role.OBJECT_STORE) {
                shell("rm -r " + node.name() + "/data");
            }
        }
    }

    /** One request for each write. Returns the ids by position. */
    NavigableMap<Long, String> write(String prefix, int count) {
        String producer = call("POST", "/_log/producers", "").path("producer").asString();
        NavigableMap<Long, String> acked = new TreeMap<>();
        for (int nth = 0; nth < count; nth++) {
            String id = prefix + "-" + nth;
            acked.put(append(producer, nth + 1, List.of(id)).at("/0/position").asLong(), id);
        }
        return acked;
    }

    /** Returns the ids by position, for each shard. */
    Map<Integer, NavigableMap<Long, String>> loadEveryShard(String prefix) {
        String producer = call("POST", "/_log/producers", "").path("producer").asString();
        JsonNode acks = appendPastDeadlines(
                producer,
                1,
                IntStream.range(0, 4000).mapToObj(nth -> prefix + nth).toList());
        Map<Integer, NavigableMap<Long, String>> acked = new TreeMap<>();
        for (int nth = 0; nth < acks.size(); nth++) {
            acked.computeIfAbsent(acks.get(nth).path("shard").asInt(), shard -> new TreeMap<>())
                    .put(acks.get(nth).path("position").asLong(), prefix + nth);
        }
        assertThat(acked).hasSize(256);
        return acked;
    }

    /**
     * A node that has just started must refuse an append after 1 s, and on busy cores one for every shard is more work than that.
     * Only that deadline is excused, and a few times its passing before the request was read. The simulator's {@code FirstAttemptsTest} excuses none.
     */
    private JsonNode appendPastDeadlines(String producer, long sequence, List<String> ids) {
        int unread = 0;
        for (int attempt = 1; ; attempt++) {
            try {
                return append(producer, sequence, ids);
            } catch (Failure failure) {
                boolean isUnread = failure.getMessage().equals("the node was too busy to read the request in time");
                boolean isExcused = isUnread
                        ? ++unread <= MOST_UNREAD
                        : failure.getMessage().equals("a shard has not acknowledged the request in time");
                if (!isExcused || attempt == MOST_ATTEMPTS) {
                    throw new AssertionError("attempt " + attempt + " at " + ids.getFirst() + " failed", failure);
                }
                System.out.println("excused: " + failure.getMessage());
                if (isUnread) {
                    LockSupport.parkNanos(POLL.toNanos());
                }
            }
        }
    }

    private JsonNode append(String producer, long sequence, List<String> ids) {
        String writes = ids.stream()
                .map(id -> "{'op':'upsert','id':'" + id + "','doc':{'stock':1}}")
                .collect(Collectors.joining(","));
        String body = "{'producer':'%s','sequence':%d,'writes':[%s]}".formatted(producer, sequence, writes);
        return call("POST", "/products/_append", body).path("acks");
    }

    Map<Long, String> log(long from) {
        return log(from, Long.MAX_VALUE);
    }

    Map<Long, String> log(long from, long until) {
        return log(0, from, until);
    }

    Map<Long, String> log(int shard, long from, long until) {
        Map<Long, String> ids = new TreeMap<>();
        for (long next = from; next < until; ) {
            LogPage page = await(api.read(shard, next, 1000, Duration.ZERO));
            page.records()
                    .forEach(record -> ids.put(record.position(), record.write().id()));
            next = page.records().isEmpty() ? until : page.next();
        }
        return ids;
    }

    List<String> documents() {
        await(api.refresh("products"));
        return await(api.search("products", "{\"size\":10000,\"_source\":false}"))
                .at("/hits/hits")
                .valueStream()
                .map(hit -> hit.path("_id").asString())
                .toList();
    }

    JsonNode call(String method, String path, String singleQuoted) {
        return await(api.call(method, path, singleQuoted.replace('\'', '"')));
    }

    void shell(String script) throws Exception {
        assertThat(new ProcessBuilder("bash", "-c", script)
                        .directory(dir.toFile())
                        .start()
                        .waitFor())
                .as(script)
                .isZero();
    }
}
