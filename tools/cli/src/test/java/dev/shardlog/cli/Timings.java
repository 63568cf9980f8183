package dev.shardlog.cli;

import static dev.shardlog.client.api.HttpApi.await;
import static java.util.Objects.requireNonNull;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.LogPage;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Times the ways to write and read a plain local cluster that nothing else writes to: {@code Timings DIR CASE...}, where a case
 * is {@code WAY:BATCH:BYTES:PRODUCERS[:READ]...}. A way is {@code http} or {@code java}, and each producer has one call under
 * way. A read is {@code json} or {@code binary} afterwards, or {@code tail-json} or {@code tail-binary} meanwhile. It fails
 * unless the log holds exactly the acknowledged writes, each where its ack said.
 */
final class Timings {
    private static final Duration LENGTH = Duration.ofSeconds(3);
    private static final long MOST_BYTES = 400L << 20;
    private static final String INDEX = "timings";
    private static final int PAGE = 10_000;

    private final ClusterFile manifest;
    private final ShardlogClient client;
    private final HttpApi api;
    private final LongAdder refusals = new LongAdder();
    private final Queue<BareHttp> connections = new ConcurrentLinkedQueue<>();
    private final Tally written = new Tally();
    private final CompletableFuture<List<Long>> ends = new CompletableFuture<>();

    /** Writes, with a sum that tells whether two sets of them are the same, and how long each call took. */
    private static final class Tally {
        final LongAdder count = new LongAdder();
        final LongAdder sum = new LongAdder();
        final Queue<Long> waitsMicros = new ConcurrentLinkedQueue<>();

        void add(int shard, long position, String id) {
            count.increment();
            long mixed = ((position << 12) + shard) * 0x9E3779B97F4A7C15L;
            sum.add((mixed ^ (mixed >>> 29)) * (id.hashCode() * 2L + 1));
        }
    }

    private Timings(ClusterFile manifest, ShardlogClient client) {
        this.manifest = manifest;
        this.client = client;
        this.api = client.http();
    }

    static void main(String[] args) throws IOException {
        ClusterFile manifest = ClusterFile.read(Path.of(args[0]));
        for (String name : List.of(args).subList(1, args.length)) {
            try (ShardlogClient client = ShardlogClient.connect(manifest.urls(), manifest.token())) {
                new Timings(manifest, client).run(name);
            }
        }
    }

    private void run(String name) {
        List<String> parts = List.of(name.split(":"));
        int batch = Integer.parseInt(parts.get(1));
        String doc = "{\"text\":\"" + "x".repeat(Integer.parseInt(parts.get(2)) - 11) + "\"}";
        int producers = Integer.parseInt(parts.get(3));
        List<String> reads = parts.subList(4, parts.size());
        List<Long> starts = tails();
        CompletableFuture<Void> followers = CompletableFuture.runAsync(() ->
                reads.stream().filter(read -> read.startsWith("tail")).forEach(read -> readAll(read, starts, true)));
        long endNs = System.nanoTime() + LENGTH.toNanos();
        LongAccumulator slowestStartNs = new LongAccumulator(Math::max, 0);
        String line = measure(name, written, producers, number -> {
            long beganNs = System.nanoTime();
            Function<List<String>, List<Ack>> sender = name.startsWith("http") ? overHttp(doc, number) : overJava(doc);
            slowestStartNs.accumulate(System.nanoTime() - beganNs);
            for (int call = 0; System.nanoTime() < endNs && written.count.sum() * doc.length() < MOST_BYTES; call++) {
                String prefix = number + "-" + call + "-";
                List<String> ids =
                        IntStream.range(0, batch).mapToObj(i -> prefix + i).toList();
                long sentNs = System.nanoTime();
                List<Ack> acks = sender.apply(ids);
                written.waitsMicros.add((System.nanoTime() - sentNs) / 1000);
                for (int i = 0; i < batch; i++) {
                    written.add(acks.get(i).shard(), acks.get(i).position(), ids.get(i));
                }
            }
        });
        System.out.println(line + "  slowest start " + slowestStartNs.get() / 1_000_000 + " ms");
        ends.complete(tails());
        connections.forEach(BareHttp::close);
        followers.join();
        reads.stream().filter(read -> !read.startsWith("tail")).forEach(read -> readAll(read, starts, true));
        if (reads.isEmpty()) {
            readAll("binary", starts, false);
        }
    }

    private Function<List<String>, List<Ack>> overJava(String doc) {
        Producer producer = client.newProducer(ProducerOptions.DEFAULT);
        return ids -> await(producer.append(
                ids.stream().map(id -> Write.upsert(INDEX, id, doc)).toList()));
    }

    private Function<List<String>, List<Ack>> overHttp(String doc, int number) {
        BareHttp http =
                new BareHttp(manifest.urls().get(number % manifest.urls().size()), manifest.token());
        connections.add(http);
        JsonNode producer = persist(() -> http.post("/_log/producers", "")).get("producer");
        LongAdder sequence = new LongAdder();
        return ids -> {
            sequence.increment();
            String body = ids.stream()
                    .map(id -> "{\"op\":\"upsert\",\"id\":\"" + id + "\",\"doc\":" + doc + "}")
                    .collect(Collectors.joining(
                            ",", "{\"producer\":" + producer + ",\"sequence\":" + sequence + ",\"writes\":[", "]}"));
            return persist(() -> http.post("/" + INDEX + "/_append", body))
                    .get("acks")
                    .valueStream()
                    .map(ack -> new Ack(
                            ack.get("shard").asInt(), ack.get("position").asLong(), 0))
                    .toList();
        };
    }

    /** A follower's waits run from a page's first timestamp to its arrival. */
    private void readAll(String how, List<Long> starts, boolean print) {
        Tally read = new Tally();
        boolean follows = how.startsWith("tail");
        Duration wait = Duration.ofMillis(follows ? 200 : 0);
        String line = measure("  " + how, read, starts.size(), shard -> {
            long next = starts.get(shard);
            while (!ends.isDone() || next < ends.join().get(shard)) {
                long from = next;
                long sinceMicros = wallMicros();
                long firstMicros = 0;
                if (how.endsWith("json")) {
                    String path = "/_log/shards/%d/records?from=%d&limit=%d&wait=%dms"
                            .formatted(shard, from, PAGE, wait.toMillis());
                    JsonNode records =
                            persist(() -> await(api.call("GET", path, ""))).get("records");
                    for (JsonNode record : records) {
                        read.add(
                                shard,
                                record.get("position").asLong(),
                                record.get("id").asString());
                    }
                    firstMicros = records.path(0).path("timestamp").asLong(0);
                    next += records.size();
                } else {
                    LogPage page = persist(() -> await(api.read(shard, from, PAGE, wait)));
                    page.records()
                            .forEach(record -> read.add(
                                    shard, record.position(), record.write().id()));
                    firstMicros = page.records().isEmpty()
                            ? 0
                            : page.records().getFirst().timestamp();
                    next = page.next();
                }
                if (next > from) {
                    read.waitsMicros.add(wallMicros() - (follows ? firstMicros : sinceMicros));
                }
            }
        });
        if (read.count.sum() != written.count.sum() || read.sum.sum() != written.sum.sum()) {
            throw new AssertionError(
                    "read " + read.count + " writes that differ from the " + written.count + " acknowledged");
        }
        if (print) {
            System.out.println(line);
        }
    }

    private String measure(String name, Tally tally, int threads, IntConsumer work) {
        long serversNs = serversCpuNs();
        long ownNs = cpuNs(ProcessHandle.current());
        long startNs = System.nanoTime();
        try (ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, threads)
                    .mapToObj(number -> CompletableFuture.runAsync(() -> work.accept(number), pool))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        double seconds = (System.nanoTime() - startNs) / 1e9;
        double count = tally.count.doubleValue();
        List<Long> waits = tally.waitsMicros.stream().sorted().toList();
        return "%-30s %,10.0f/s  p50 %7.1f ms  p99 %7.1f ms  CPU us/write: servers %8.1f, driver %8.1f  refusals %d"
                .formatted(
                        name,
                        count / seconds,
                        waits.get(waits.size() / 2) / 1e3,
                        waits.get(waits.size() * 99 / 100) / 1e3,
                        (serversCpuNs() - serversNs) / 1e3 / count,
                        (cpuNs(ProcessHandle.current()) - ownNs) / 1e3 / count,
                        refusals.sumThenReset());
    }

    private <T> T persist(Supplier<T> call) {
        for (int attempt = 1; ; attempt++) {
            try {
                return call.get();
            } catch (Failure failure) {
                if (!failure.isTransient() || attempt == 100) {
                    throw failure;
                }
                refusals.increment();
                LockSupport.parkNanos(Duration.ofMillis(50L * attempt).toNanos());
            }
        }
    }

    private List<Long> tails() {
        return await(api.shards()).shards().stream()
                .map(shard -> requireNonNull(shard.tail()))
                .toList();
    }

    private long serversCpuNs() {
        return manifest.nodes().stream()
                .map(ClusterFile.Entry::pid)
                .filter(Objects::nonNull)
                .mapToLong(pid -> cpuNs(ProcessHandle.of(pid).orElseThrow()))
                .sum();
    }

    private static long cpuNs(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static long wallMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
