package dev.shardlog.cli;

import static dev.shardlog.client.api.HttpApi.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.Ports;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code examples/kafka-feed} between a real Kafka and a real cluster, and kills it again and again during switches. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
@Tag("outside")
class KafkaFeedTest {
    private static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();
    private static final Path EXAMPLE = Path.of("../../examples/kafka-feed/src/main/java/example/KafkaFeed.java");
    private static final int PRODUCTS = 200;
    private static final int KILLS = 10;

    private final int kafkaPort = Ports.block();
    private final String servers = "127.0.0.1:" + kafkaPort;
    private final List<Process> started = new ArrayList<>();

    @TempDir
    Path dir;

    @AfterEach
    void stop() {
        started.forEach(process -> process.destroyForcibly().onExit().join());
        new Terminal(dir.resolve("cluster")).run("down");
    }

    @Test
    void everyAddCountsOnce() throws Exception {
        ClusterFile cluster = startBoth();
        ProcessBuilder feed = feed(cluster, "stock");
        Process source = start(kafka(
                "source",
                "org.apache.kafka.tools.ConsoleProducer",
                "--bootstrap-server",
                servers,
                "--topic",
                "moves",
                "--reader-property",
                "parse.key=true",
                "--timeout",
                "5"));

        try (ShardlogClient client = ShardlogClient.connect(cluster.urls(), cluster.token())) {
            await(client.newProducer(ProducerOptions.DEFAULT)
                    .append(IntStream.range(0, PRODUCTS)
                            .mapToObj(product -> Write.upsert("stock", "sku-" + product, "{\"sold\":0}"))
                            .toList()));
            AtomicBoolean selling = new AtomicBoolean(true);
            CompletableFuture<Long> rounds = CompletableFuture.supplyAsync(() -> sell(source, selling));
            for (int kill = 0; kill < KILLS; kill++) {
                Process run = start(feed);
                awaitRecords(client.http(), logged(client.http()) + 1, run);
                await(client.http().orderSwitch(kill % 2 == 0 ? "objects" : "brokers", null, kill));
                Thread.sleep(70L * kill);
                run.destroyForcibly().onExit().join();
            }
            selling.set(false);
            long sold = rounds.join();
            assertThat(source.waitFor()).isZero();
            Process last = start(feed);
            awaitRecords(client.http(), PRODUCTS * (sold + 1), last);
            last.destroyForcibly().onExit().join();

            for (int product = 0; product < PRODUCTS; product++) {
                assertThat(await(client.http().get("stock", "sku-" + product))
                                .orElseThrow()
                                .at("/_source/sold")
                                .longValue())
                        .isEqualTo(sold);
            }
            System.out.println(PRODUCTS * sold + " adds; the runs began so:\n"
                    + String.join(
                            "\n",
                            Files.readAllLines(dir.resolve("feed.log")).stream()
                                    .filter(line -> line.contains("goes on"))
                                    .toList()));
        }
    }

    @Test
    void noRecordIsSkippedAndNoneStopsTheFeed() throws Exception {
        ClusterFile cluster = startBoth();
        ProcessBuilder first = feed(cluster, "stock");
        ProcessBuilder second = feed(cluster, "second");
        try (ShardlogClient client = ShardlogClient.connect(cluster.urls(), cluster.token())) {
            HttpApi api = client.http();
            for (String index : List.of("stock", "second", "third")) {
                await(api.call("PUT", "/" + index + "/_doc/sku", "{\"sold\":0}"));
            }
            steps("sell", "commit");
            copyUntil(2, api, "stock", start(first));
            copyUntil(2, api, "second", start(second));

            steps("expire", "commit", "misfits", "sell");
            Process run = start(first);
            awaitSales(4, api, "stock", run);
            steps("grow");
            copyUntil(5, api, "stock", run);
            assertThat(dir.resolve("feed.log"))
                    .content()
                    .contains("offset 1 of moves-0 is left out", "offset 2 of", "offset 3 of");

            steps("remake", "sell", "sell");
            copyUntil(7, api, "stock", start(first));

            await(await(client.takeProducer("kafka.moves-0", ProducerOptions.DEFAULT))
                    .append(1, List.of(Write.add("third", "sku", "{\"sold\":1}"))));
            ProcessBuilder third = feed(cluster, "third");
            assertThat(start(third).waitFor()).isOne();
            Matcher advice =
                    Pattern.compile("EARLIER_FEED=(third/[^,]+)").matcher(Files.readString(dir.resolve("feed.log")));
            assertThat(advice.find()).isTrue();
            third.environment().put("EARLIER_FEED", advice.group(1));
            copyUntil(2, api, "third", start(third));
        }
    }

    @Test
    void aRunThatAsksForTheEarlierFeedCopiesNoPartition() throws Exception {
        ClusterFile cluster = startBoth();
        try (ShardlogClient client = ShardlogClient.connect(cluster.urls(), cluster.token())) {
            steps("widen", "sell");
            await(await(client.takeProducer("kafka.moves-47", ProducerOptions.DEFAULT))
                    .append(1, List.of(Write.upsert("stock", "sku", "{\"sold\":0}"))));

            assertThat(start(feed(cluster, "stock")).waitFor()).isOne();

            assertThat(await(client.http().call("GET", "/_log/producers", "")).path("producers"))
                    .hasSize(1);
        }
    }

    private void steps(String... steps) throws IOException, InterruptedException {
        ProcessBuilder command = kafka("steps", "src/test/resources/kafka/Steps.java", servers);
        command.command().addAll(List.of(steps));
        succeeds(command);
    }

    private void copyUntil(long sales, HttpApi api, String index, Process feed)
            throws IOException, InterruptedException {
        awaitSales(sales, api, index, feed);
        feed.destroyForcibly().onExit().join();
        assertThat(sold(api, index)).isEqualTo(sales);
    }

    private void awaitSales(long sales, HttpApi api, String index, Process feed)
            throws IOException, InterruptedException {
        while (sold(api, index) < sales) {
            assertGoesOn(feed);
        }
    }

    private static long sold(HttpApi api, String index) {
        return await(api.get(index, "sku")).orElseThrow().at("/_source/sold").longValue();
    }

    private ClusterFile startBoth() throws IOException, InterruptedException {
        startKafka();
        Terminal terminal = new Terminal(dir.resolve("cluster"));
        terminal.succeeds("up --shards 8 --indexers 1 --object-stores 1 --port " + Ports.block());
        return LocalCluster.open(dir.resolve("cluster"), LocalCluster.Lifetime.UNTIL_DOWN)
                .manifest();
    }

    private ProcessBuilder feed(ClusterFile cluster, String index) throws IOException, InterruptedException {
        String classPath =
                String.join(File.pathSeparator, System.getProperty("java.class.path"), dir + "/jars/*", dir.toString());
        succeeds(
                process("javac", JAVA + "c", "-proc:none", "-d", dir.toString(), "-cp", classPath, EXAMPLE.toString()));
        ProcessBuilder feed = process(
                "feed",
                JAVA,
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                classPath,
                "example.KafkaFeed",
                cluster.urls().stream().map(URI::toString).collect(Collectors.joining(",")),
                servers,
                "moves",
                index);
        feed.environment().put("SHARDLOG_TOKEN", cluster.token());
        return feed;
    }

    /** Sells one of each product, again and again. Returns how often. */
    private static long sell(Process source, AtomicBoolean selling) {
        long rounds = 0;
        try (PrintWriter lines = new PrintWriter(source.outputWriter(UTF_8))) {
            for (; selling.get(); rounds++) {
                IntStream.range(0, PRODUCTS).forEach(product -> lines.println("sku-" + product + "\t{\"sold\":1}"));
                lines.flush();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
            }
        }
        return rounds;
    }

    private static long logged(HttpApi api) {
        return await(api.shards()).shards().stream()
                .mapToLong(shard -> Objects.requireNonNullElse(shard.tail(), 0L))
                .sum();
    }

    private void awaitRecords(HttpApi api, long count, Process feed) throws IOException, InterruptedException {
        while (logged(api) < count) {
            assertGoesOn(feed);
        }
    }

    private void assertGoesOn(Process feed) throws IOException, InterruptedException {
        assertThat(feed.waitFor(50, TimeUnit.MILLISECONDS))
                .as(Files.readString(dir.resolve("feed.log")))
                .isFalse();
    }

    private void startKafka() throws IOException, InterruptedException {
        Path pom = Files.copy(Path.of("src/test/resources/kafka/pom.xml"), dir.resolve("pom.xml"));
        succeeds(process(
                "maven",
                "mvn",
                "-B",
                "-q",
                "-f",
                pom.toString(),
                "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies",
                "-DoutputDirectory=jars"));
        Path settings = Files.writeString(
                dir.resolve("kafka.properties"), """
                node.id=0
                process.roles=broker,controller
                listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                controller.quorum.voters=0@127.0.0.1:%2$d
                log.dirs=%3$s
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                """.formatted(servers, kafkaPort + 1, dir.resolve("kafka")));
        succeeds(kafka(
                "format",
                "kafka.tools.StorageTool",
                "format",
                "-t",
                "c2hhcmRsb2ctdGVzdHMtMQ",
                "-c",
                settings.toString()));
        start(kafka("broker", "kafka.Kafka", settings.toString()));
        succeeds(kafka(
                "topic",
                "org.apache.kafka.tools.TopicCommand",
                "--bootstrap-server",
                servers,
                "--create",
                "--topic",
                "moves",
                "--partitions",
                "3"));
    }

    private ProcessBuilder kafka(String name, String... words) {
        return process(
                name,
                Stream.concat(
                                Stream.of(JAVA, "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", dir + "/jars/*"),
                                Stream.of(words))
                        .toArray(String[]::new));
    }

    private ProcessBuilder process(String name, String... words) {
        return new ProcessBuilder(words)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        dir.resolve(name + ".log").toFile()));
    }

    private Process start(ProcessBuilder command) throws IOException {
        started.add(command.start());
        return started.getLast();
    }

    private void succeeds(ProcessBuilder command) throws IOException, InterruptedException {
        int status = start(command).waitFor();
        assertThat(status)
                .as(Files.readString(command.redirectOutput().file().toPath()))
                .isZero();
    }
}
