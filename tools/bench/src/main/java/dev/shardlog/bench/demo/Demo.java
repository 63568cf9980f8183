package dev.shardlog.bench.demo;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.Report;
import dev.shardlog.bench.Run;
import dev.shardlog.bench.Site;
import dev.shardlog.bench.load.SimpleCatalog;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.scenario.ScenarioFile;
import dev.shardlog.bench.timeline.Switches;
import dev.shardlog.bench.verdict.Promise;
import dev.shardlog.bench.verdict.Verdict;
import dev.shardlog.client.api.ApiJson;
import dev.shardlog.cluster.Role;
import dev.shardlog.node.config.ClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The main job, told for a person: a scenario that fits this machine, judged like any other. */
public final class Demo {
    private static final int MADE_UP_PRODUCTS = 10_000;
    private static final int WRITES_PER_S_PER_CORE = 400;
    private static final int MOST_WRITES_PER_S = 10_000;
    private static final int EXAMPLE_SEARCHES = 3;
    private static final int TITLE_WIDTH = 64;
    private static final long SEED = 1;
    private static final String SCENARIO = """
            {"name": "demo", "seed": 1, "duration_s": 32,
             "cluster": {"shards": 16, "metadata": 3, "coordinators": 1, "writers": 2, "brokers": 3, "object_logs": 1,
                         "object_stores": 1, "indexers": 2, "replicas": 2, "retention": "10s", "object_latency": "s3"},
             "rate": [[0, 0.1], [4, 1]],
             "keys": {"count": 1, "preload_fraction": 1, "zipf": 0.8, "shard_zipf": 0.1},
             "sizes": {"upsert": {"median": 800, "sigma": 0.6, "min": 200, "max": 16384},
                       "set": {"median": 60, "sigma": 0.3, "min": 40, "max": 200},
                       "add": {"median": 16, "sigma": 0, "min": 16, "max": 16}},
             "producers": [
               {"name": "feeds", "count": 4, "share": 0.8, "batch": 20, "mix": {"upsert": 0.1, "set": 0.8, "add": 0.1},
                "timeout_ms": 3000, "backoff_ms": 100, "backoff_max_ms": 2000, "jitter": true},
               {"name": "tills", "count": 20, "share": 0.2, "batch": 2, "mix": {"add": 1},
                "timeout_ms": 1000, "resend_acked_fraction": 0.02}],
             "queries": {"rate": [[0, 0.1], [4, 1]], "mix": {"get": 0.3, "read_own_write": 0.1, "filter": 0.2, "text": 0.4}},
             "consumers": [{"name": "warehouse", "lag": [{"from_s": 8, "to_s": 26, "speed": 0}]}],
             "timeline": [{"id": "there", "at_s": 12, "action": "switch", "to": "objects"},
                          {"id": "back", "at_s": 23, "action": "switch", "to": "brokers"}]}""";

    private final SimpleCatalog catalog;
    private final int products;
    private final PrintWriter out;

    private Demo(SimpleCatalog catalog, int products, PrintWriter out) {
        this.catalog = catalog;
        this.products = products;
        this.out = out;
    }

    public static Demo madeUp(PrintWriter out) {
        return of(Shop.products(MADE_UP_PRODUCTS, new SplittableRandom(SEED)), out);
    }

    /** Takes JSON objects by id. */
    public static Demo of(Map<String, byte[]> products, PrintWriter out) {
        return new Demo(new GivenCatalog(products, SEED), products.size(), out);
    }

    /** Returns whether every promise was kept. */
    public boolean run(@Nullable Integer port) throws IOException, InterruptedException {
        int rate = Math.min(
                MOST_WRITES_PER_S, WRITES_PER_S_PER_CORE * Runtime.getRuntime().availableProcessors());
        Scenario scenario = ScenarioFile.parse(
                SCENARIO,
                List.of("keys.count=" + products, "rate=" + rate, "queries.rate=[[0, 5], [4, " + rate / 40 + "]]"));
        ClusterOptions cluster = Site.optionsOf(scenario);
        line("shardlog demo: move a live search database's write-ahead log to object storage, and back.");
        heading("Starting a cluster");
        line(
                "  %d processes on this machine hold %d shards: %d writers, %d brokers, %d indexers, and their helpers.",
                Arrays.stream(Role.values()).mapToInt(cluster::count).sum(),
                cluster.shards(),
                cluster.writers(),
                cluster.brokers(),
                cluster.indexers());
        line("  The object store is a local disk, slowed to S3's pace: a PUT takes 80 ms, and 250 ms at p99.");
        Report report;
        try (Site site = Site.start(scenario, null, port, false)) {
            heading(
                    "Loading %,d products, then rising to %,d writes and %,d queries a second",
                    products, rate, rate / 40);
            report = Run.execute(scenario, catalog, site, new Run.Options(false, false), out::println);
            heading("Some searches");
            RandomGenerator random = new SplittableRandom(SEED);
            for (int i = 0; i < EXAMPLE_SEARCHES; i++) {
                showSearch(site, random);
            }
        }
        showWaits(report);
        return showPromises(report);
    }

    /** Shows the one of a few drawn searches that most products match in full. */
    private void showSearch(Site site, RandomGenerator random) throws InterruptedException {
        String best = "";
        JsonNode bestHits = ApiJson.MAPPER.missingNode();
        for (int draw = 0; draw < 12; draw++) {
            String words = catalog.words(random);
            String body =
                    "{\"size\": 3, \"query\": {\"bool\": {\"must\": [{\"match\": {\"title\": {\"operator\": \"and\", \"query\": "
                            + ApiJson.MAPPER.writeValueAsString(words)
                            + "}}}], \"filter\": [{\"range\": {\"stock\": {\"gt\": 0}}}]}}}";
            JsonNode hits = Calls.insist(() -> site.api().search(Run.indexFor(site), body))
                    .path("hits");
            if (total(hits) > total(bestHits)) {
                best = words;
                bestHits = hits;
            }
        }
        line("  \"%s\", in stock: %,d found", best, total(bestHits));
        for (JsonNode hit : bestHits.path("hits")) {
            JsonNode product = hit.path("_source");
            String title = product.path("title").asString().replaceAll("[\\p{C}\\s]+", " ");
            line(
                    "    %8.2f  %5d left  %s",
                    product.path("price").asDouble(),
                    product.path("stock").asLong(),
                    title.length() > TITLE_WIDTH ? title.substring(0, TITLE_WIDTH - 3) + "..." : title);
        }
    }

    private void showWaits(Report report) {
        heading("How long writes waited to be durable (# half of them, : 99%% of them)");
        Plot.of(report.seconds(), report.orders()).forEach(out::println);
        out.println();
        for (Switches.Order order : report.orders()) {
            line(
                    "  To %-8s all shards moved in %s. Around its seal, the worst shard's p99 wait was %s.",
                    order.to() + ":",
                    time("%.2f s", report.metric("switch_s." + order.id())),
                    time("%.0f ms", report.metric("join_worst_shard_p99_ms." + order.id())));
        }
        line(
                "  With no switch, the same measure is %s on object storage and %s on the brokers.",
                time("%.0f ms", report.metric("steady_worst_shard_p99_ms.objects")),
                time("%.0f ms", report.metric("steady_worst_shard_p99_ms.brokers")));
        line(
                "  Queries took %s at p99, and %.1f%% failed. A consumer that slept through both switches",
                time("%.0f ms", report.metric("query_p99_ms")), 100 * report.metric("query_failed_fraction"));
        line("  caught up in %s.", time("%.1f s", report.metric("catch_up_s")));
    }

    /** On a busy machine a metric may have had nothing to measure, or something that did not end. */
    private static String time(String format, double value) {
        return Double.isFinite(value) ? String.format(Locale.ROOT, format, value) : "an unknown time";
    }

    private boolean showPromises(Report report) {
        heading("What was checked");
        boolean kept = true;
        for (Verdict.Outcome outcome : report.promises()) {
            if (outcome.broken() > 0 && outcome.promise() == Promise.GENERATOR_KEEPS_TIME) {
                // That spoils a measurement, but says nothing of the cluster's answers.
                line("  This machine was too busy to send the load on time, which lengthened the waits above.");
            } else if (outcome.broken() > 0) {
                kept = false;
                line("  BROKEN  %s", outcome.promise().words());
                outcome.examples().forEach(example -> line("            %s", example));
            } else if (outcome.tested() > 0) {
                line("  ok  %,9d x  %s", outcome.tested(), outcome.promise().words());
            }
        }
        out.println();
        boolean moved = report.orders().stream().allMatch(order -> Double.isFinite(order.doneS()));
        line(conclusion(kept, moved));
        line("The cluster has been stopped and removed. 'shardlog up' starts one to keep.");
        return kept;
    }

    /** A switch that the next one overtakes breaks no promise, but then the demo has not shown what it is for. */
    static String conclusion(boolean kept, boolean moved) {
        if (!kept) {
            return "A promise was BROKEN.";
        }
        return moved
                ? "The log went there and back under load, and no write was lost, doubled or reordered."
                : "No write was lost, doubled or reordered, but the switch to objects had NOT finished when the one back was due.";
    }

    private static long total(JsonNode hits) {
        return hits.path("total").path("value").asLong(-1);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void heading(String format, Object... values) {
        out.println();
        line(format, values);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void line(String format, Object... values) {
        out.println(String.format(Locale.ROOT, format, values));
    }
}
