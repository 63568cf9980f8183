package dev.shardlog.simulator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** A cluster with a feed of stock movements, whose ledger says what each document has to be. */
public final class JobScene {
    private static final int PRODUCTS = 120;

    public final World world;
    public final SimCluster cluster;
    public final Http http;

    /** By id, after every request that has been acknowledged. */
    final Map<String, Long> stock = new TreeMap<>();

    private final Http feeder;
    private boolean feeding;
    private int requests;

    public JobScene(long seed, Duration retention) {
        this(new SimCluster(new World(seed), shapeOf(retention), SimCluster.BROKERS));
    }

    public JobScene(SimCluster cluster) {
        this.world = cluster.world();
        this.cluster = cluster;
        cluster.awaitGreen();
        http = new Http(cluster, "operator");
        feeder = new Http(cluster, "feed");
    }

    public static SimCluster.Shape shapeOf(Duration retention) {
        return new SimCluster.Shape(4, 3, 1, 2, 3, 1, 2, retention);
    }

    /** The time of day, well clear of the writes before and after. */
    public String now() {
        world.runFor(Duration.ofMillis(300));
        String now = instant();
        world.runFor(Duration.ofMillis(300));
        return now;
    }

    String instant() {
        return Instant.EPOCH.plus(http.node.wallMicros(), ChronoUnit.MICROS).toString();
    }

    public JsonNode ask(String route, String body) {
        return http.await(route, body.replace('\'', '"'));
    }

    public Http.Answer tryTo(String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.persist(route, body.replace('\'', '"'), answer::complete);
        return world.await(answer);
    }

    /** It ends every shard's segment, which cleanup can then take. */
    public void switchTo(String backend) {
        assertThat(tryTo("POST /_log/switch", "{'to':'" + backend + "'}").status())
                .isEqualTo(202);
    }

    /** Sends one request after another, each until it is acknowledged, with new, changed and deleted documents. */
    void startFeed(String name) {
        feeding = true;
        String producer = ask("POST /_log/producers", "").get("producer").asString();
        feed(name, producer, 1);
    }

    private void feed(String name, String producer, int sequence) {
        if (!feeding) {
            return;
        }
        RandomGenerator random = feeder.node.random();
        Map<String, Long> after = new TreeMap<>(stock);
        List<String> writes = new ArrayList<>();
        for (int n = 0; n < 12; n++) {
            String id = "p" + random.nextInt(PRODUCTS);
            if (!after.containsKey(id)) {
                after.put(id, 0L);
                writes.add("{'op':'upsert','id':'%s','doc':{'title':'lamp %s','stock':0}}"
                        .formatted(id, "very ".repeat(100)));
            } else if (random.nextInt(8) == 0) {
                after.remove(id);
                writes.add("{'op':'delete','id':'%s'}".formatted(id));
            } else {
                after.merge(id, 1L, Long::sum);
                writes.add("{'op':'add','id':'%s','doc':{'stock':1}}".formatted(id));
            }
        }
        String body =
                "{'producer':'%s','sequence':%d,'writes':[%s]}".formatted(producer, sequence, String.join(",", writes));
        feeder.persist("POST /" + name + "/_append", body.replace('\'', '"'), answer -> {
            answer.require(answer.isOk(), "a sound request succeeds");
            requests++;
            stock.clear();
            stock.putAll(after);
            feeder.later(() -> feed(name, producer, sequence + 1));
        });
    }

    void awaitRequests(int more) {
        int goal = requests + more;
        world.runUntil(Duration.ofMinutes(2), feeder, () -> requests >= goal);
    }

    /** The feed's index has been deleted. */
    public void forgetStock() {
        stock.clear();
    }

    /** Returns the ledger. */
    Map<String, Long> stopFeed() {
        feeding = false;
        world.runUntil(Duration.ofMinutes(2), feeder, feeder::isIdle);
        return new TreeMap<>(stock);
    }

    public Map<String, Long> feedFor(String name, int more) {
        startFeed(name);
        awaitRequests(more);
        return stopFeed();
    }

    /** What a search finds, with no refresh. */
    public Map<String, Long> found(String name) {
        Map<String, Long> found = new TreeMap<>();
        ask("GET /" + name + "/_search?size=1000", "")
                .at("/hits/hits")
                .forEach(hit -> found.put(
                        hit.get("_id").asString(), hit.at("/_source/stock").asLong()));
        return found;
    }

    /** The lines of all the pages of an export. */
    public List<JsonNode> exported(JsonNode view) {
        List<JsonNode> lines = new ArrayList<>();
        for (JsonNode part : view.get("parts")) {
            boolean more = true;
            for (int page = 0; more; page++) {
                more = lines.addAll(ask("GET /_log/exports/" + part.asString() + "?page=" + page, "")
                        .values());
            }
        }
        return lines;
    }

    JsonNode job(String target) {
        return ask("GET /_log/jobs", "")
                .get("jobs")
                .valueStream()
                .filter(job -> job.get("index").asString().equals(target))
                .findAny()
                .orElseThrow();
    }

    public JsonNode awaitEnd(String target) {
        for (int looks = 0; looks < 1000; looks++) {
            JsonNode job = job(target);
            if (List.of("done", "failed").contains(job.get("state").asString())) {
                return job;
            }
            world.runFor(Duration.ofMillis(200));
        }
        throw new AssertionError("it does not end: " + job(target));
    }

    public JsonNode awaitDone(String target) {
        JsonNode job = awaitEnd(target);
        assertThat(job.get("state").asString()).as("%s", job).isEqualTo("done");
        return job;
    }

    public static String restoring(String index, String at) {
        return "{'restore':'" + index + "','at':'" + at + "'}";
    }

    public void restoreAndCheck(String index, String at, String target, Map<String, Long> expected) {
        ask("PUT /_log/jobs/" + target, restoring(index, at));
        JsonNode job = awaitDone(target);
        assertThat(found(target)).isEqualTo(expected);
        assertThat(job.get("documents").intValue()).isEqualTo(expected.size());
    }

    /** A few restarts and long pauses of writers and indexers, which run the jobs, and of one node of any role, at random times from its start. The first hits its runner. */
    void startAndDisturb(String target, String order) {
        String runner =
                cluster.names(Role.WRITER, Role.INDEXER).get(world.random().nextInt(4));
        CompletableFuture<Http.Answer> started = new CompletableFuture<>();
        http.sendTo(runner, "PUT /_log/jobs/" + target, order.replace('\'', '"'), null, started::complete);
        assertThat(world.await(started).status()).isEqualTo(200);
        RandomGenerator random = world.random();
        for (int fault = 0; fault < 4; fault++) {
            List<String> nodes = fault == 2 ? cluster.names() : cluster.names(Role.WRITER, Role.INDEXER);
            world.runFor(Duration.ofMillis(random.nextInt(fault == 0 ? 600 : 5000)));
            String victim = fault == 0 ? runner : nodes.get(random.nextInt(nodes.size()));
            if (random.nextBoolean()) {
                cluster.reboot(victim);
            } else {
                SimNode paused = cluster.node(victim);
                paused.pause();
                world.after(Duration.ofMillis(random.nextInt(15_000)), paused::resume);
            }
        }
    }
}
