package dev.shardlog.bench.load;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.RunThreads;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.metrics.Waits;
import dev.shardlog.bench.scenario.Metric;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Times how soon after its acknowledgement a filter finds a new price or stock count.
 *
 * <p>The probes change products of their own in turn, whose text stays as it was preloaded. Each round raises a
 * product's value by one, so a later round does not hide an earlier one from a filter on "at least".
 */
final class ChangeProbes {
    private static final int PRODUCTS = 256;
    private static final double PROBES_PER_S = 10;
    private static final Duration TEXT_SETTLES = Duration.ofSeconds(1);

    private static final double FINE_POLL_S = 0.002;
    /** After this long the pauses grow with the wait, so that a slow index is not flooded with polls. */
    private static final double FINE_FOR_S = 0.1;

    private static final double COARSE_POLL_FRACTION = 0.2;

    private final Stage stage;
    private final LoadClients traffic;
    private final List<Waits> visible;
    private final boolean wanted;

    /** Takes where to record the waits, by shard. */
    ChangeProbes(Stage stage, LoadClients traffic, List<Waits> visible) {
        this.stage = stage;
        this.traffic = traffic;
        this.visible = visible;
        this.wanted = stage.scenario().catalog() != null || stage.scenario().limits(Metric.CHANGE_VISIBLE_P99_MS);
    }

    void preload() throws InterruptedException {
        List<Workload.Drawn> own = IntStream.range(0, wanted ? PRODUCTS : 0)
                .mapToObj(product ->
                        write(Op.UPSERT, product, "{\"category\":\"" + name(product) + "\",\"price\":0,\"stock\":0}"))
                .filter(write -> stage.part().has(write.shard()))
                .toList();
        if (!own.isEmpty()) {
            DueWrites batch = new DueWrites(own, DueWrites.UNTIMED);
            traffic.errands().send(batch);
            if (!batch.await(LoadClients.PATIENCE)) {
                throw Failure.unknown("the cluster did not take the products that probes change");
            }
            Thread.sleep(TEXT_SETTLES);
        }
    }

    /** Returns once every probe has been found or given up. {@code askers} gives the client for a probe's number. */
    void run(IntFunction<HttpApi> askers) throws InterruptedException {
        List<Thread> finders = new ArrayList<>();
        for (int next = 0; wanted && next < stage.scenario().durationS() * PROBES_PER_S; next++) {
            int number = next;
            int product = number % PRODUCTS;
            int value = number / PRODUCTS + 1;
            boolean isSet = product % 2 == 0;
            Workload.Drawn write = isSet
                    ? write(Op.SET, product, "{\"price\":" + value + "}")
                    : write(Op.ADD, product, "{\"stock\":1}");
            if (stage.part().has(write.shard())) {
                String search = "{\"size\": 1, \"query\": {\"bool\": {\"filter\": [{\"term\": {\"category\": \""
                        + name(product) + "\"}}, {\"range\": {\"" + (isSet ? "price" : "stock") + "\": {\"gte\": "
                        + value + "}}}]}}}";
                DueWrites batch = new DueWrites(List.of(write), number / PROBES_PER_S);
                stage.clock().sleepUntil(batch.dueS);
                traffic.errands().send(batch);
                finders.add(stage.workers().start(() -> {
                    double waitS = batch.await(LoadClients.PATIENCE)
                            ? find(askers.apply(number), number, search)
                            : Double.POSITIVE_INFINITY;
                    visible.get(write.shard()).record(batch.dueS, waitS, 1);
                }));
            }
        }
        RunThreads.join(finders);
    }

    /** A probe keeps to one zone and one choice of replicas. Otherwise it would time only the quickest of them. */
    private double find(HttpApi api, int number, String search) throws InterruptedException {
        String path = "/" + stage.index() + "/_search?preference=probe-" + number;
        double ackedS = stage.clock().nowS();
        for (double ageS = 0;
                ageS < LoadClients.PATIENCE.toSeconds();
                ageS = stage.clock().nowS() - ackedS) {
            if (Calls.attempt(api.call("GET", path, search))
                    .filter(answer -> !answer.path("hits").path("hits").isEmpty())
                    .isPresent()) {
                return stage.clock().nowS() - ackedS;
            }
            stage.clock().sleepUntil(ackedS + ageS + (ageS < FINE_FOR_S ? FINE_POLL_S : ageS * COARSE_POLL_FRACTION));
        }
        return Double.POSITIVE_INFINITY;
    }

    private Workload.Drawn write(Op op, int product, String json) {
        Write write = Write.of(op, stage.index(), name(product), json.getBytes(StandardCharsets.UTF_8));
        return new Workload.Drawn(write.shard(stage.shards()), write);
    }

    private static String name(int product) {
        return "changing-" + product;
    }
}
