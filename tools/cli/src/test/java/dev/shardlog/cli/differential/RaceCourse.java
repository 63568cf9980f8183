package dev.shardlog.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;

/** What a {@link Race} sends and measures. Every answer has to be a success, and every bulk item too. */
final class RaceCourse {
    private static final int BULK = 1000;
    private static final int SENDERS = 16;
    private static final int WORDS = 20_000;
    private static final int CATEGORIES = 500;
    private static final int STEADY_UPDATES_PER_S = 5000;
    private static final int SEARCHES_PER_S = 200;
    private static final Duration WARM_UP = Duration.ofSeconds(15);
    private static final Duration PHASE = Duration.ofSeconds(20);
    private static final Executor THREADS = Thread::startVirtualThread;
    private static final String PROPERTIES = """
            {"title":{"type":"text"},"description":{"type":"text"},"category":{"type":"keyword"},
             "price":{"type":"double"},"stock":{"type":"long"}}""";

    private final List<Api> nodes;
    private final int documents;
    private final Supplier<Duration> serverCpu;

    RaceCourse(List<Api> nodes, int documents, Supplier<Duration> serverCpu) {
        this.nodes = nodes;
        this.documents = documents;
        this.serverCpu = serverCpu;
    }

    void run(String settings) {
        send("PUT", "/catalog", "{\"settings\":%s,\"mappings\":{\"properties\":%s}}".formatted(settings, PROPERTIES));
        measure("bulk_load", () -> load(id -> document()));
        assertThat(send("GET", "/catalog/_count", "").get("count").intValue()).isEqualTo(documents);
        update(WARM_UP);
        measure("updates", () -> update(PHASE));
        searchWhileUpdating(WARM_UP);
        print("search_under_updates", searchWhileUpdating(PHASE));
        send("POST", "/catalog/_refresh", "");
        endpoints().forEach((name, request) -> {
            time(request);
            print(name, time(request));
        });
    }

    /** A phase ends when its writes are searchable, so that nothing is left for later. */
    void measure(String name, Supplier<Long> phase) {
        Duration cpuBefore = serverCpu.get();
        long startNs = System.nanoTime();
        long writes = phase.get();
        send("POST", "/catalog/_refresh", "");
        System.out.printf(
                Locale.ROOT,
                "%s %.0f/s %.0f/core-s%n",
                name,
                writes * 1e9 / (System.nanoTime() - startNs),
                writes * 1e9 / serverCpu.get().minus(cpuBefore).toNanos());
    }

    long load(IntFunction<String> document) {
        AtomicInteger next = new AtomicInteger();
        together(() -> {
            int from = next.getAndAdd(BULK);
            if (from < documents) {
                bulk(from, Math.min(documents, from + BULK), id -> action("index", id, "") + document.apply(id) + "\n");
            }
            return from < documents;
        });
        return documents;
    }

    private long update(Duration period) {
        return BULK * repeat(period, () -> updateMany(BULK));
    }

    /** Has every sender repeat a request, and returns how often they did. */
    static long repeat(Duration period, Runnable request) {
        long endNs = System.nanoTime() + period.toNanos();
        AtomicLong requests = new AtomicLong();
        together(() -> {
            request.run();
            requests.incrementAndGet();
            return System.nanoTime() - endNs < 0;
        });
        return requests.get();
    }

    private void updateMany(int count) {
        bulk(0, count, any -> action("update", skewed(documents), ",\"retry_on_conflict\":100") + change() + "\n");
    }

    private Histogram searchWhileUpdating(Duration period) {
        CompletableFuture<Histogram> updates = CompletableFuture.supplyAsync(
                () -> atRate(STEADY_UPDATES_PER_S / 100, period, () -> updateMany(100)), THREADS);
        Histogram waits = atRate(SEARCHES_PER_S, period, () -> search(draw(2) == 0 ? filter() : match()));
        updates.join();
        return waits;
    }

    private Map<String, Runnable> endpoints() {
        Map<String, Runnable> requests = new LinkedHashMap<>();
        requests.put("get", () -> send("GET", "/catalog/_doc/" + draw(documents), ""));
        requests.put(
                "mget",
                () -> send(
                        "POST",
                        "/catalog/_mget",
                        "{\"ids\":"
                                + IntStream.range(0, 50)
                                        .mapToObj(n -> "\"" + draw(documents) + "\"")
                                        .toList() + "}"));
        requests.put("count", () -> send("POST", "/catalog/_count", "{" + match() + "}"));
        requests.put("match", () -> search(match()));
        requests.put("filter", () -> search(filter()));
        requests.put("phrase", () -> search("\"query\":{\"match_phrase\":{\"description\":\"" + words(2) + "\"}}"));
        requests.put(
                "fuzzy",
                () -> search("\"query\":{\"match\":{\"title\":{\"query\":\"" + words(1) + "\",\"fuzziness\":1}}}"));
        requests.put("sorted", () -> search(match() + ",\"sort\":[{\"price\":\"asc\"}]"));
        requests.put(
                "facets",
                () -> search(
                        match()
                                + ",\"aggs\":{\"c\":{\"terms\":{\"field\":\"category\"}},\"p\":{\"stats\":{\"field\":\"price\"}}}"));
        requests.put(
                "msearch",
                () -> send("POST", "/catalog/_msearch", ("{}\n{" + match() + "}\n{}\n{" + filter() + "}\n")));
        requests.put("index", () -> send("PUT", "/catalog/_doc/" + draw(documents), document()));
        requests.put("update", () -> send("POST", "/catalog/_update/" + draw(documents), change()));
        requests.put("bulk_100", () -> updateMany(100));
        return requests;
    }

    /** One request at a time, for a second. */
    static Histogram time(Runnable request) {
        Histogram waits = new Histogram(2);
        for (long endNs = System.nanoTime() + 1_000_000_000; System.nanoTime() - endNs < 0; ) {
            long startNs = System.nanoTime();
            request.run();
            waits.recordValue(System.nanoTime() - startNs);
        }
        return waits;
    }

    /** Open loop: each request is timed from when it was due. */
    private static Histogram atRate(int perSecond, Duration period, Runnable request) {
        Histogram waits = new ConcurrentHistogram(2);
        long startNs = System.nanoTime();
        IntStream.range(0, (int) (perSecond * period.toSeconds()))
                .mapToObj(nth -> {
                    long dueNs = startNs + nth * 1_000_000_000L / perSecond;
                    LockSupport.parkNanos(dueNs - System.nanoTime());
                    return CompletableFuture.runAsync(request, THREADS)
                            .thenRun(() -> waits.recordValue(Math.max(0, System.nanoTime() - dueNs)));
                })
                .toList()
                .forEach(CompletableFuture::join);
        return waits;
    }

    static void together(BooleanSupplier step) {
        IntStream.range(0, SENDERS)
                .mapToObj(sender -> CompletableFuture.runAsync(
                        () -> {
                            while (step.getAsBoolean()) {}
                        },
                        THREADS))
                .toList()
                .forEach(CompletableFuture::join);
    }

    static void print(String name, Histogram waits) {
        System.out.printf(
                Locale.ROOT,
                "%s p50 %.1f p99 %.1f ms%n",
                name,
                waits.getValueAtPercentile(50) / 1e6,
                waits.getValueAtPercentile(99) / 1e6);
    }

    void bulk(int from, int to, IntFunction<String> lines) {
        JsonNode answer = sendUntilTaken(
                "/catalog/_bulk", IntStream.range(from, to).mapToObj(lines).collect(Collectors.joining()));
        assertThat(answer.get("errors").booleanValue())
                .as(() -> answer.findValue("error").toString())
                .isFalse();
    }

    /** Either server may refuse a request, or some of its items, when writes come too fast. It then gets all of it again. */
    JsonNode sendUntilTaken(String path, String body) {
        while (true) {
            Api.Answer answer = nodes.get(draw(nodes.size())).send("POST", path, body);
            if (answer.status() != 429
                    && answer.json().findValues("status").stream().noneMatch(status -> status.asInt(0) == 429)) {
                assertThat(answer.status()).as(answer.json()::toString).isEqualTo(200);
                return answer.json();
            }
        }
    }

    void search(String body) {
        send("POST", "/catalog/_search", "{\"size\":20," + body + "}");
    }

    JsonNode send(String method, String path, String body) {
        return nodes.get(draw(nodes.size())).succeed(method, path, body);
    }

    static String action(String op, int id, String more) {
        return "{\"" + op + "\":{\"_id\":\"" + id + "\"" + more + "}}\n";
    }

    private static String document() {
        return "{\"title\":\"" + words(8) + "\",\"description\":\"" + words(50) + "\",\"category\":\"c"
                + draw(CATEGORIES) + "\"," + numbers() + "}";
    }

    private static String change() {
        return "{\"doc\":{" + numbers() + "}}";
    }

    private static String numbers() {
        return "\"price\":" + draw(50_000) / 100.0 + ",\"stock\":" + draw(100);
    }

    static String match() {
        return "\"query\":{\"match\":{\"title\":\"" + words(2) + "\"}}";
    }

    private static String filter() {
        int low = draw(400);
        return "\"query\":{\"bool\":{\"filter\":[{\"term\":{\"category\":\"c%d\"}},{\"range\":{\"price\":{\"gte\":%d,\"lt\":%d}}},{\"range\":{\"stock\":{\"gt\":0}}}]}}"
                .formatted(draw(CATEGORIES), low, low + 100);
    }

    static String words(int count) {
        StringBuilder text = new StringBuilder();
        for (int word = 0; word < count; word++) {
            text.append(word == 0 ? "w" : " w").append(Integer.toUnsignedString(skewed(WORDS) * 0x9E3779B1, 36));
        }
        return text.toString();
    }

    /** About Zipf, with exponent 1. */
    static int skewed(int count) {
        return (int) Math.pow(count + 1, ThreadLocalRandom.current().nextDouble()) - 1;
    }

    static int draw(int bound) {
        return ThreadLocalRandom.current().nextInt(bound);
    }
}
