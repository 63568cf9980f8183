package dev.shardlog.cli;

import static dev.shardlog.client.api.HttpApi.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.archive.MirrorMarks;
import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.client.api.Digest;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.LayoutView;
import dev.shardlog.client.api.LogPage;
import dev.shardlog.client.api.Status;
import dev.shardlog.host.EventLoop;
import dev.shardlog.node.config.OutsideBucket;
import dev.shardlog.node.config.Secrets;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Timings;
import dev.shardlog.testkit.Minio;
import dev.shardlog.testkit.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands against real processes. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
@Tag("longest")
class EndToEndTest {
    private static final int SHARDS = 4;
    private static final List<String> THERE_AND_BACK = List.of("brokers", "objects", "brokers");

    private static final int PORT = Ports.block();

    @TempDir
    Path dir;

    private Terminal terminal;

    @BeforeEach
    void openTerminal() {
        terminal = new Terminal(dir);
    }

    @AfterEach
    void down() {
        terminal.run("down");
    }

    @Test
    void everyWriteSurvivesASwitchThereAndBackAndARestart() throws Exception {
        terminal.succeeds("up --shards " + SHARDS + " --port " + PORT);
        assertThat(Files.getPosixFilePermissions(ClusterFile.file(dir)))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.UNTIL_DOWN);
        ClusterFile manifest = cluster.manifest();
        Map<String, Ack> acked = new ConcurrentHashMap<>();
        try (ShardlogClient client = ShardlogClient.connect(manifest.urls(), manifest.token())) {
            underLoad(client, acked, "switch --to objects", "switch --to brokers");
            assertHolds(client.http(), acked, THERE_AND_BACK);
        }
        steerASwitchInWaves();
        assertThat(terminal.fails("switch --to tape")).contains("tape");
        assertThat(terminal.fails("up --node nobody")).contains("no node 'nobody'");

        cluster.kill("writer-1");
        terminal.succeeds("up --node writer-1");
        assertThat(cluster.manifest().node("writer-1").pid())
                .isNotEqualTo(manifest.node("writer-1").pid());
        String broker = String.valueOf(manifest.node("broker-1").pid());
        assertThat(new ProcessBuilder("bash", "-c", "kill -STOP " + broker)
                        .start()
                        .waitFor())
                .isZero();
        assertThat(terminal.succeeds("down"))
                .contains("Stopped " + manifest.nodes().size());
        assertThat(cluster.isRunning()).isFalse();
        assertThat(terminal.fails("status")).contains("is not running");

        Path other = Files.writeString(
                dir.resolve("other.yaml"), "{endpoints: ['http://127.0.0.1:" + PORT + "'], region: r, name: other}");
        assertThat(terminal.succeeds("up --shards 9 --bucket " + other))
                .contains("keeps the 'shards'", "--bucket is not used: ", "object-log-1", "is green");
        assertThat(Path.of(manifest.node("indexer-1").data(), "state")).isNotEmptyDirectory();
        assertThat(terminal.succeeds("status")).contains(SHARDS + " on brokers");
        try (HttpApi api = new HttpApi(manifest.urls(), manifest.token())) {
            assertHolds(api, acked, THERE_AND_BACK);
        }
        loadAsADryRunForetells();
    }

    private void loadAsADryRunForetells() throws IOException {
        terminal.succeeds("load cards " + Files.writeString(dir.resolve("first.jsonl"), "{\"id\":\"a\",\"code\":1.5}"));
        Path second =
                Files.writeString(dir.resolve("second.jsonl"), "{\"id\":\"b\",\"code\":\"89490200001234567891\"}");
        assertThat(terminal.fails("load cards " + second + " --dry-run")).contains("1 of 1 rows were rejected");
        assertThat(terminal.fails("load cards " + second)).contains("1 of 1 rows were rejected");
    }

    private void steerASwitchInWaves() {
        String canary = "switch --to objects --canary 1 --hold --soak 0s";
        assertThat(terminal.succeeds(canary + " --dry-run"))
                .contains("wave 1: 0, then hold", "passed", "WAIT P50", "A MONTH", "Nothing was ordered");
        assertThat(terminal.succeeds(canary)).contains("holds with 1 of " + SHARDS);
        assertThat(terminal.succeeds(canary)).contains("is this switch", "holds with 1 of " + SHARDS);
        assertThat(terminal.succeeds("status")).contains("1 on objects", "paused");
        assertThat(terminal.succeeds("resume --json").lines().toList().getLast())
                .startsWith("{\"event\":\"done\"");
        assertThat(terminal.fails("pause")).contains("is done");
        assertThat(terminal.succeeds("rollback")).contains(SHARDS + " shards are on brokers");
        assertThat(terminal.fails("consumers --drop indexer-1 --yes")).contains("is an indexer");
        assertThat(terminal.succeeds("history"))
                .containsSubsequence("in 2 waves", "paused after", "resumed", "finished", "rolled back");
    }

    @Test
    void overTlsANamedTokenWritesUntilItIsRevokedAndNoSecretShows() throws Exception {
        terminal.succeeds(
                "up --tls true --writers 1 --indexers 1 --object-stores 1 --shards " + SHARDS + " --port " + PORT);
        LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.UNTIL_DOWN);
        ClusterFile manifest = cluster.manifest();
        Path tokenFile = dir.resolve("shop.token");
        terminal.succeeds("token create shop --rights read,write --out " + tokenFile);
        assertThat(terminal.succeeds("token list")).contains("shop", "read,write");
        String token = Files.readString(tokenFile).strip();
        String asShop = " --url " + manifest.urls().getFirst() + " --token-file " + tokenFile;
        assertThat(terminal.fails("status" + asShop)).contains("not trusted");
        asShop += " --ca " + manifest.ca();
        assertThat(terminal.succeeds("status --json" + asShop)).contains("certificate_expires_s");
        assertThat(terminal.fails("switch --to objects" + asShop)).contains("lacks the right 'operate'");

        List<Write> one = List.of(Write.delete("products", "none"));
        try (ShardlogClient client = ShardlogClient.connect(manifest.urls(), token, manifest.trust())) {
            Producer producer = client.newProducer(ProducerOptions.DEFAULT);
            Map<String, Ack> acked = new ConcurrentHashMap<>();
            underLoad(client, acked, "switch --no-guard --to objects", "switch --no-guard --to brokers");
            assertHolds(client.http(), acked, THERE_AND_BACK);

            // A writer that has just started does not know the token yet, and must not turn it away for good.
            cluster.kill("writer-1");
            CompletableFuture<List<Ack>> acrossTheRestart = producer.append(one);
            terminal.succeeds("up --node writer-1");
            await(acrossTheRestart);
            terminal.succeeds("wait");

            terminal.succeeds("token revoke shop");
            // It holds on the writer once that has heard of it.
            assertThatThrownBy(() -> {
                        while (true) {
                            await(producer.append(one));
                        }
                    })
                    .hasMessageContaining("revoked");
        }
        assertThat(terminal.fails("status" + asShop)).contains("revoked");

        StringBuilder shown = new StringBuilder(terminal.everythingPrinted());
        for (ClusterFile.Entry node : manifest.nodes()) {
            shown.append(Files.readString(cluster.log(node.name())));
            shown.append(cluster.process(node.name())
                    .orElseThrow()
                    .info()
                    .commandLine()
                    .orElseThrow());
        }
        Secrets secrets = Secrets.read(dir.resolve("writer-1/secrets.yaml"));
        assertThat(shown.toString())
                .contains("listens on", "--config")
                .doesNotContain(
                        secrets.secret(),
                        secrets.token(),
                        secrets.bucket().secretKey(),
                        token.substring(token.lastIndexOf('.') + 1),
                        "PRIVATE KEY");
    }

    @Test
    @Tag("outside")
    void theLogGoesToMinioAndBack(@TempDir Path store) throws Exception {
        try (Minio minio = new Minio(store)) {
            terminal.succeeds("up --bucket " + describe(minio, store) + " --shards " + SHARDS + " --port " + PORT);
            ClusterFile manifest = ClusterFile.read(dir);
            assertThat(manifest.options().objectStores()).isZero();
            Map<String, Ack> acked = new ConcurrentHashMap<>();
            try (ShardlogClient client = ShardlogClient.connect(manifest.urls(), manifest.token())) {
                underLoad(client, acked, "switch --to objects", "switch --to brokers");
                assertHolds(client.http(), acked, THERE_AND_BACK);
            }
        }
    }

    @Test
    @Tag("outside")
    void theLogAndTheIndexComeBackFromTheBucketThatTheClusterMovedTo(@TempDir Path store) throws Exception {
        try (Minio minio = new Minio(store)) {
            terminal.succeeds("up --metadata 1 --object-stores 1 --indexers 1 --shards " + SHARDS + " --port " + PORT);
            ClusterFile manifest = ClusterFile.read(dir);
            Map<String, Ack> acked = new ConcurrentHashMap<>();
            String move = "move-bucket --to " + describe(minio, store);
            try (ShardlogClient client = ShardlogClient.connect(manifest.urls(), manifest.token())) {
                underLoad(client, acked, "switch --to objects", move, move, "wait");
            }
            terminal.succeeds("down");
            Files.move(Path.of(manifest.node("indexer-1").data()), store.resolve("lost-index"));
            terminal.succeeds("up");
            terminal.succeeds("wait");
            LocalCluster.open(dir, LocalCluster.Lifetime.UNTIL_DOWN).kill("object-store-1");
            try (HttpApi api = new HttpApi(manifest.urls(), manifest.token())) {
                assertHolds(api, acked, THERE_AND_BACK);
            }
        }
    }

    @Test
    @Tag("outside")
    void aMirrorOnAnotherServerIsEnoughToStartFrom(@TempDir Path here, @TempDir Path there) throws Exception {
        String small = " --metadata 1 --writers 1 --indexers 1 --port " + PORT;
        Map<String, Ack> acked = new ConcurrentHashMap<>();
        Path tokenFile = here.resolve("shop.token");
        Terminal standby = new Terminal(there.resolve("cluster"));
        try (Minio mirror = new Minio(there)) {
            try (Minio own = new Minio(here)) {
                terminal.succeeds("up --bucket " + describe(own, here) + " --shards " + SHARDS + small);
                terminal.succeeds("token create shop --rights read,write --out " + tokenFile);
                assertThat(terminal.fails("mirror --to " + describe(own, here))).contains("own bucket");
                try (HttpApi api = new HttpApi(
                        ClusterFile.read(dir).urls(), ClusterFile.read(dir).token())) {
                    Map<String, Object> blank = new HashMap<>(
                            OutsideBucket.read(describe(mirror, there)).byKey());
                    blank.put("region", " ");
                    assertThatThrownBy(() -> await(api.mirrorTo(blank))).hasMessageContaining("nothing was changed");
                }
                ClusterFile manifest = ClusterFile.read(dir);
                try (ShardlogClient client = ShardlogClient.connect(manifest.urls(), manifest.token())) {
                    underLoad(client, acked, "mirror --to " + describe(mirror, there), "switch --to objects");
                    awaitMirrored(client.http());
                }
                terminal.succeeds("down");
            }

            enterDeletedMirror(mirror);
            String promote = "promote --bucket " + describe(mirror, there) + small;
            assertThat(standby.fails(promote + " --shards 9")).contains("has " + SHARDS + " shards");
            assertThat(standby.succeeds(promote)).contains("every write that was acknowledged before");
            standby.succeeds("up");
            List<URI> urls = ClusterFile.read(there.resolve("cluster")).urls();
            try (HttpApi api = new HttpApi(urls, Files.readString(tokenFile).strip())) {
                await(api.refresh("products"));
                assertThat(await(api.count("products", ""))).isEqualTo(acked.size());
            }
            assertThat(new Terminal(there.resolve("second")).fails(promote)).contains("its cluster has run");
        } finally {
            standby.run("down");
        }
    }

    /** What is left of a drill once its folder is deleted. */
    private static void enterDeletedMirror(Minio minio) {
        CompletableFuture<Done> entered = new CompletableFuture<>();
        try (EventLoop loop = new EventLoop("drill", Timings.DEFAULT, entered::completeExceptionally);
                S3Bucket directory = new S3Bucket(loop, minio.config(), MirrorMarks.DIRECTORY)) {
            loop.execute(() -> loop.when(
                    MirrorMarks.enter(directory, "f".repeat(16)), entered::complete, entered::completeExceptionally));
            await(entered);
        }
    }

    private static void awaitMirrored(HttpApi api) throws InterruptedException {
        long writtenMicros = await(api.status()).at();
        for (Status status = await(api.status());
                status.mirror().lagMillis() == null
                        || status.at() - 1000 * status.mirror().lagMillis() <= writtenMicros;
                status = await(api.status())) {
            Thread.sleep(200);
        }
    }

    private static Path describe(Minio minio, Path store) throws IOException {
        BucketConfig bucket = minio.config();
        return Files.writeString(
                store.resolve("bucket.yaml"),
                "{endpoints: ['%s'], region: %s, name: %s, keys: {access_key: %s, secret_key: %s}}"
                        .formatted(
                                bucket.endpoints().getFirst(),
                                bucket.region(),
                                bucket.name(),
                                bucket.keys().accessKey(),
                                bucket.keys().secretKey()));
    }

    @Test
    void aPortInUseIsNamedAndNothingIsCreated() throws IOException {
        try (ServerSocket taken = new ServerSocket(PORT + 1, 1, InetAddress.getLoopbackAddress())) {
            assertThat(terminal.fails("up --port " + PORT)).contains("port " + taken.getLocalPort());
        }
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void nodesAndBackendsComeAndGoUnderLoad() throws Exception {
        terminal.succeeds(
                "up --metadata 1 --object-stores 1 --indexers 1 --replicas 1 --shards " + SHARDS + " --port " + PORT);
        LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.UNTIL_DOWN);
        assertThat(terminal.fails("remove broker-1")).contains("needs 3 other running servers");
        assertThat(terminal.fails("remove indexer-1")).contains("the last indexer");
        assertThat(terminal.fails("drain brokers --to objects")).contains("switch them first");
        Map<String, Ack> acked = new ConcurrentHashMap<>();
        try (ShardlogClient client = ShardlogClient.connect(
                cluster.manifest().urls(), cluster.manifest().token())) {
            underLoad(
                    client,
                    acked,
                    "add writer",
                    "add indexer",
                    "add broker",
                    "add object-log --backend archive",
                    "up",
                    "remove writer-1",
                    "remove indexer-1",
                    "remove broker-1",
                    "switch --to archive",
                    "drain brokers --to objects",
                    "remove broker-2",
                    "remove broker-3",
                    "remove broker-4");
            HttpApi.await(client.http().removeNode("writer-2"));
            // The command would also take it off the folder's list.
            while (HttpApi.await(client.http().status()).nodes().stream()
                    .anyMatch(node -> node.name().equals("writer-2"))) {
                Thread.sleep(100);
            }
        }
        terminal.succeeds("down");
        assertThat(terminal.succeeds("up")).contains("is green");
        assertThat(terminal.succeeds("status"))
                .contains("writer-3", "indexer-2")
                .doesNotContain("writer-1", "broker-");
        try (HttpApi api =
                new HttpApi(cluster.manifest().urls(), cluster.manifest().token())) {
            assertHolds(api, acked, List.of("objects", "archive"));
        }
    }

    @Test
    void partitionsAndReplicasChangeUnderLoad() throws Exception {
        terminal.succeeds(
                "up --metadata 1 --object-stores 1 --zones 3 --retention 1s --shards " + SHARDS + " --port " + PORT);
        ClusterFile manifest =
                LocalCluster.open(dir, LocalCluster.Lifetime.UNTIL_DOWN).manifest();
        assertThat(terminal.succeeds("set")).contains("partitions=auto", "replicas=auto");
        assertThat(terminal.fails("set partitions=5")).contains("auto, or from 1 to " + SHARDS);
        assertThat(terminal.fails("set replicas=0")).contains("'replicas' must be auto");
        Map<String, Ack> acked = new ConcurrentHashMap<>();
        try (ShardlogClient client = ShardlogClient.connect(manifest.urls(), manifest.token())) {
            HttpApi api = client.http();
            underLoad(client, acked, "add indexer", "wait");
            assertLayout(api, 1, 3, acked.size());
            underLoad(client, acked, "set partitions=3 replicas=2", "wait");
            assertLayout(api, 3, 2, acked.size());
            assertThat(terminal.succeeds("status")).contains("PARTITION", "2 of 2");
            underLoad(client, acked, "set partitions=auto replicas=auto", "wait");
            assertLayout(api, 1, 3, acked.size());
        }
        assertThat(terminal.succeeds("history")).contains("set the partitions to 3", "set the replicas to auto");
    }

    @Test
    void addReturnsOnlyWhenTheClusterKnowsTheNode() throws Exception {
        terminal.succeeds("up --metadata 1 --object-stores 1 --writers 1 --indexers 0 --shards 1 --port " + PORT);
        LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.UNTIL_DOWN);
        cluster.kill("metadata-1");

        CompletableFuture<String> added = CompletableFuture.supplyAsync(() -> terminal.succeeds("add coordinator"));
        while (cluster.manifest().nodes().stream().noneMatch(node -> node.name().equals("coordinator-2"))) {
            Thread.sleep(50);
        }
        Address address = cluster.manifest().node("coordinator-2").address();
        while (!listens(address)) {
            Thread.sleep(50);
        }
        Thread.sleep(1000);
        assertThat(added).as("the node listens, and cannot have joined").isNotDone();

        cluster.start("metadata-1");
        added.join();
        assertThat(terminal.succeeds("status")).contains("coordinator-2");
    }

    private static boolean listens(Address address) {
        try (Socket _ = new Socket(address.host(), address.port())) {
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    private static void assertLayout(HttpApi api, int partitions, int replicas, long documents) {
        assertThat(await(api.status()).layout().partitions())
                .hasSize(partitions)
                .allSatisfy(partition -> assertThat(partition.replicas())
                        .extracting(LayoutView.ReplicaView::zone)
                        .hasSize(replicas)
                        .doesNotHaveDuplicates());
        List<Digest> digests = IntStream.range(0, SHARDS)
                .mapToObj(shard -> await(api.digest(shard)))
                .toList();
        assertThat(digests).allMatch(Digest::agree);
        assertThat(digests.stream()
                        .mapToLong(digest -> digest.replicas().getFirst().documents())
                        .sum())
                .isEqualTo(documents);
    }

    @Test
    void aWrongOptionIsNamedAndNothingIsCreated() {
        assertThat(terminal.fails("up --shard 4")).contains("'--shard'", "--shards");
        assertThat(terminal.fails("up --shards many")).contains("'shards' cannot be 'many'");
        assertThat(terminal.fails("up --retention soon")).contains("retention", "soon");
        assertThat(terminal.fails("switch")).contains("--to");
        assertThat(terminal.fails("status")).contains("no cluster in");
        assertThat(dir).isEmptyDirectory();
    }

    /** Runs each command while writes go on, and fails if any write does. */
    private void underLoad(ShardlogClient client, Map<String, Ack> acked, String... commands)
            throws InterruptedException {
        Producer producer = client.newProducer(ProducerOptions.DEFAULT);
        AtomicBoolean writing = new AtomicBoolean(true);
        Semaphore batches = new Semaphore(0);
        CompletableFuture<Void> load = CompletableFuture.runAsync(() -> {
            try {
                while (writing.get()) {
                    List<Write> writes = IntStream.range(acked.size(), acked.size() + 20)
                            .mapToObj(number -> Write.upsert("products", "sku-" + number, "{\"stock\": 1}"))
                            .toList();
                    List<Ack> acks = producer.append(writes).join();
                    IntStream.range(0, writes.size())
                            .forEach(at -> acked.put(writes.get(at).id(), acks.get(at)));
                    batches.release();
                }
            } finally {
                batches.release(Short.MAX_VALUE);
            }
        });
        for (String command : commands) {
            batches.acquire(20);
            assertThat(terminal.succeeds(command))
                    .contains(
                            command.startsWith("switch")
                                    ? "are on " + command.substring(command.lastIndexOf(' ') + 1)
                                    : "");
            batches.drainPermits();
            assertThat(load).isNotDone();
        }
        batches.acquire(20);
        writing.set(false);
        load.join();
    }

    /** Each write is in the log once, where its ack said, and in the index; and each shard went through the backends. */
    private static void assertHolds(HttpApi api, Map<String, Ack> acked, List<String> route) {
        Map<String, Ack> logged = new HashMap<>();
        await(api.shards()).shards().forEach(shard -> {
            List<String> backends = new ArrayList<>();
            for (long from = 0; from < shard.tail(); ) {
                LogPage page = await(api.read(shard.shard(), from, 1000, Duration.ofSeconds(1)));
                page.records().forEach(record -> {
                    Ack ack = new Ack(shard.shard(), record.position(), record.timestamp());
                    assertThat(logged.put(record.write().id(), ack)).isNull();
                });
                backends.add(page.backend());
                from = page.next();
            }
            assertThat(backends).containsSubsequence(route);
        });
        assertThat(logged).isEqualTo(acked);
        await(api.refresh("products"));
        assertThat(await(api.count("products", ""))).isEqualTo(acked.size());
    }
}
