package dev.shardlog.cli.load;

import static dev.shardlog.client.api.HttpApi.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.cluster.ProducerName;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Principal.Right;
import dev.shardlog.testkit.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Interrupts loads through an alias, on real processes. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class ResumedLoadTest {
    @TempDir
    Path dir;

    /** A file of one row, with a step before it is read, and one once it is durable. */
    private record OneRow(Runnable before, Runnable after) implements Rows, Loader.Listener {
        @Override
        public void read(RowSink sink) {
            before.run();
            sink.document(1, "lamp", "{}".getBytes(UTF_8));
        }

        @Override
        public double fractionRead() {
            return 1;
        }

        @Override
        public void rejected(long line, String reason) {
            throw new AssertionError(reason);
        }

        @Override
        public void note(String text) {}

        @Override
        public void progress(Loader.Progress progress) {
            after.run();
        }
    }

    private interface Scene {
        void play(ShardlogClient client) throws IOException;
    }

    @Test
    void rowsThatWentToAnotherIndexAreNotSkipped() throws Exception {
        onCluster(client -> loadAcrossSwaps(client, Files.createFile(dir.resolve("rows"))));
    }

    @Test
    void rowsWithoutIdsAreNotSentAgainOnceTheirIndexHasFields() throws Exception {
        Path file = Files.writeString(dir.resolve("visits.jsonl"), "{\"page\": \"home\"}\n");
        onCluster(client -> {
            await(client.http().call("PUT", "/shop", ""));
            DocumentFile rows = new DocumentFile(file, ReadOptions.DEFAULT);
            assertThatThrownBy(() -> load(client, file, rows, new OneRow(() -> {}, ResumedLoadTest::interrupt)))
                    .isInstanceOf(CancellationException.class);

            load(
                    client,
                    file,
                    rows.into(new IndexMapping(client.http(), "shop", Loader.PATIENCE).fields()),
                    new OneRow(() -> {}, () -> {}));

            await(client.http().call("POST", "/shop/_refresh", ""));
            assertThat(await(client.http().call("POST", "/shop/_search", "{\"version\": true}"))
                            .at("/hits/hits"))
                    .extracting(hit -> hit.path("_version").asInt())
                    .containsExactly(1);
        });
    }

    @Test
    void withEveryNameTakenANewLoadIsRefusedAndAnInterruptedOneGoesOn() throws Exception {
        Path interrupted = Files.createFile(dir.resolve("rows"));
        Path next = Files.createFile(dir.resolve("more-rows"));
        OneRow whole = new OneRow(() -> {}, () -> {});
        onCluster(client -> {
            await(client.http().call("PUT", "/shop", ""));
            assertThatThrownBy(() -> load(client, interrupted, new OneRow(() -> {}, ResumedLoadTest::interrupt)))
                    .isInstanceOf(CancellationException.class);
            IntStream.range(1, ProducerName.LIMIT)
                    .boxed()
                    .gather(Gatherers.windowFixed(32))
                    .forEach(some -> some.stream()
                            .map(number -> client.takeProducer("load-" + number, ProducerOptions.DEFAULT))
                            .toList()
                            .forEach(HttpApi::await));

            assertThatThrownBy(() -> load(client, next, whole)).hasMessageContaining("GET /_log/producers lists them");
            assertThat(load(client, interrupted, whole)).as("rows skipped").isOne();
            assertThat(load(client, next, whole)).as("rows skipped").isZero();
        });
    }

    @Test
    void anotherTokenLoadsTheFileButCannotWriteAsTheFirstOnesProducer() throws Exception {
        Path file = Files.createFile(dir.resolve("rows"));
        OneRow cut = new OneRow(() -> {}, ResumedLoadTest::interrupt);
        OneRow whole = new OneRow(() -> {}, () -> {});
        onCluster(client -> {
            await(client.http().call("PUT", "/shop", ""));
            try (ShardlogClient first = connectAs(client, "first");
                    ShardlogClient second = connectAs(client, "second")) {
                assertThatThrownBy(() -> load(first, file, cut)).isInstanceOf(CancellationException.class);
                assertThatThrownBy(() -> load(second, file, cut)).isInstanceOf(CancellationException.class);
                assertThat(load(second, file, whole)).as("rows skipped").isOne();
                assertThat(load(second, file, whole)).as("rows skipped").isZero();
                assertThat(load(client, file, whole)).as("rows skipped").isOne();

                var feed = await(first.takeProducer("feed", ProducerOptions.DEFAULT));
                await(client.http().call("PUT", "/_log/producers/feed/_owner", "{\"token\": \"second\"}"));
                assertThatThrownBy(() -> await(feed.append(1, List.of(Write.delete("shop", "lamp")))))
                        .hasMessageContaining("belongs to the token 'second'");
            }
        });
    }

    private static ShardlogClient connectAs(ShardlogClient operator, String name) {
        return ShardlogClient.connect(
                await(operator.http().routes()).urls().stream().map(URI::create).toList(),
                await(operator.http().createToken(name, List.of(Right.READ, Right.WRITE)))
                        .token());
    }

    @Test
    void rowsThatWereDeletedSinceAreLoadedAgain() throws Exception {
        Path file = Files.createFile(dir.resolve("rows"));
        onCluster(client -> {
            await(client.http().call("PUT", "/shop", ""));
            assertThatThrownBy(() -> load(client, file, new OneRow(() -> {}, ResumedLoadTest::interrupt)))
                    .isInstanceOf(CancellationException.class);
            await(client.http().call("DELETE", "/shop/_doc/lamp", ""));

            assertThat(load(client, file, new OneRow(() -> {}, () -> {})))
                    .as("rows skipped")
                    .isZero();
            assertThat(await(client.http().call("GET", "/shop/_doc/lamp", ""))
                            .path("found")
                            .asBoolean())
                    .isTrue();
        });
    }

    @Test
    void rowsThatWereAmendedSinceStayAndThoseThatWereLoadedOverAreLoadedAgain() throws Exception {
        Path file = Files.createFile(dir.resolve("rows"));
        onCluster(client -> {
            await(client.http().call("PUT", "/shop", ""));
            for (String change : List.of("/shop/_update/lamp", "/shop/_doc/lamp")) {
                assertThatThrownBy(() -> load(client, file, new OneRow(() -> {}, ResumedLoadTest::interrupt)))
                        .isInstanceOf(CancellationException.class);
                await(client.http().call("POST", change, "{\"doc\": {\"price\": 3}}"));

                assertThat(load(client, file, new OneRow(() -> {}, () -> {})))
                        .as("rows skipped after " + change)
                        .isEqualTo(change.contains("_update") ? 1 : 0);
            }
        });
    }

    /** See loss-2300. */
    @Test
    void aLoadStartsOverIfAnotherHasReplacedOneRowButNotForItsOwnRepeatsOrAClientsWrite() throws Exception {
        Path file = Files.writeString(
                dir.resolve("tuesday.jsonl"),
                IntStream.range(0, 10)
                        .mapToObj(row -> "{\"id\": %d, \"price\": %d}\n".formatted(row % 9, row))
                        .collect(Collectors.joining()));
        Path other = Files.writeString(dir.resolve("monday.jsonl"), "{\"id\": 4, \"price\": 99}\n");
        DocumentFile rows = new DocumentFile(file, ReadOptions.DEFAULT);
        OneRow interrupting = new OneRow(() -> {}, ResumedLoadTest::interrupt);
        OneRow whole = new OneRow(() -> {}, () -> {});
        onCluster(client -> {
            await(client.http().call("PUT", "/shop", ""));
            assertThatThrownBy(() -> load(client, file, rows, interrupting)).isInstanceOf(CancellationException.class);
            await(client.http().call("PUT", "/shop/_doc/3", "{\"price\": 77}"));
            assertThat(load(client, file, rows, whole)).as("rows skipped").isEqualTo(10);

            assertThatThrownBy(() -> load(client, file, rows, interrupting)).isInstanceOf(CancellationException.class);
            load(client, other, new DocumentFile(other, ReadOptions.DEFAULT), whole);
            load(client, file, rows, whole);
            assertThat(await(client.http().call("GET", "/shop/_source/4", ""))
                            .path("price")
                            .asInt())
                    .isEqualTo(4);
        });
    }

    @Test
    void rowsWithARejectionOnRecordAreLoadedAgainThoughTheirIdsExist() throws Exception {
        Path file = Files.createFile(dir.resolve("rows"));
        onCluster(client -> {
            await(client.http().call("PUT", "/shop", "{\"mappings\":{\"dynamic\":\"strict\"}}"));
            assertThatThrownBy(() -> load(client, file, new OneRow(() -> {}, ResumedLoadTest::interrupt)))
                    .isInstanceOf(CancellationException.class);
            await(await(client.takeProducer("other", ProducerOptions.DEFAULT))
                    .append(1, List.of(Write.upsert("shop", "lamp", "{\"odd\":1}"))));

            assertThat(load(client, file, new OneRow(() -> {}, () -> {})))
                    .as("rows skipped")
                    .isZero();
        });
    }

    @Test
    void anInterruptedLoadOfCreatesIsJudgedByWhatTheIndexHolds() throws Exception {
        Path file = Files.writeString(
                dir.resolve("new.ndjson"),
                Stream.of("free", "taken", "changed", "also-free")
                        .map("{\"create\":{\"_id\":\"%s\"}}\n{\"price\": 1.50}\n"::formatted)
                        .collect(Collectors.joining()));
        onCluster(client -> {
            await(client.http().call("PUT", "/shop/_doc/taken", "{\"price\": 7}"));
            List<Long> rejectedLines = new ArrayList<>();
            AtomicBoolean isFirstRun = new AtomicBoolean(true);
            Loader.Listener listener = new Loader.Listener() {
                @Override
                public void rejected(long line, String reason) {
                    rejectedLines.add(line);
                }

                @Override
                public void note(String text) {}

                @Override
                public void progress(Loader.Progress progress) {
                    if (isFirstRun.getAndSet(false)) {
                        interrupt();
                    }
                }
            };
            DocumentFile rows = new DocumentFile(file, ReadOptions.DEFAULT);
            assertThatThrownBy(() -> load(client, file, rows, listener)).isInstanceOf(CancellationException.class);
            List<Long> first = List.copyOf(rejectedLines);
            rejectedLines.clear();
            await(client.http().call("PUT", "/shop/_doc/changed", "{\"price\": 2}"));

            ResumedLoad.Result again = run(client, file, rows, listener);

            assertThat(again.resumed()).isEqualTo(4);
            assertThat(rejectedLines).hasSize(1).isEqualTo(first);
            assertThat(again.loader().unchecked())
                    .as("rows that a later write hides")
                    .isOne();
        });
    }

    @Test
    void aLoadNeitherBringsBackItsIndexNorReachesItsSuccessor() throws Exception {
        Path file = Files.createFile(dir.resolve("rows"));
        onCluster(client -> {
            HttpApi api = client.http();
            Runnable create = () -> await(api.call("PUT", "/shop", ""));
            Runnable delete = () -> await(api.call("DELETE", "/shop", ""));
            Consumer<OneRow> fails = rows -> {
                assertThatThrownBy(() -> load(client, file, rows)).hasMessageContaining("deleted or replaced");
                assertThat(await(api.call("GET", "/_log/producers", "")).path("producers"))
                        .isEmpty();
            };
            Runnable isAbsent = () -> assertThatThrownBy(() -> await(api.call("GET", "/shop/_mapping", "")))
                    .hasMessageContaining("no such index");

            create.run();
            fails.accept(new OneRow(delete, () -> {}));
            isAbsent.run();

            create.run();
            fails.accept(new OneRow(() -> {}, delete));

            create.run();
            fails.accept(new OneRow(
                    () -> {
                        delete.run();
                        create.run();
                    },
                    () -> {}));
            assertThat(await(api.get("shop", "lamp"))).isEmpty();

            await(api.call("PUT", "/next", ""));
            String takeover = "{'actions':[{'remove_index':{'index':'shop'}},{'add':{'index':'next','alias':'shop'}}]}"
                    .replace('\'', '"');
            fails.accept(new OneRow(() -> await(api.call("POST", "/_aliases", takeover)), () -> {}));
            assertThat(await(api.get("next", "lamp"))).isEmpty();

            assertThatThrownBy(() -> load(
                            client,
                            file,
                            new OneRow(() -> await(api.call("DELETE", "/next", "")), () -> {}),
                            Loader.Listener.NONE))
                    .hasMessageContaining("deleted or replaced");
            isAbsent.run();
        });
    }

    @Test
    void aLoadGivesItsIndexsSuccessorNoFields() throws Exception {
        onCluster(client -> {
            HttpApi api = client.http();
            await(api.call("PUT", "/shop", ""));
            // They are first read between the check of the name and their declaration.
            Map<String, Field> fields = new AbstractMap<>() {
                private boolean isReplaced;

                @Override
                public Set<Entry<String, Field>> entrySet() {
                    if (!isReplaced) {
                        isReplaced = true;
                        await(api.call("DELETE", "/shop", ""));
                        await(api.call("PUT", "/shop", ""));
                    }
                    return Set.of(Map.entry("colour", Field.of(FieldType.KEYWORD)));
                }
            };
            assertThatThrownBy(() -> new IndexMapping(api, "shop", Loader.PATIENCE).declare(fields))
                    .hasMessageContaining("deleted or replaced");

            assertThat(await(api.call("GET", "/shop/_mapping", "")).toString())
                    .as("the successor's mapping")
                    .doesNotContain("colour");
        });
    }

    private void onCluster(Scene scene) throws Exception {
        LocalCluster cluster = LocalCluster.create(
                dir,
                ClusterOptions.DEFAULT.with(Map.of("port", Ports.block(), "shards", 2, "writers", 1, "indexers", 1)),
                LocalCluster.Lifetime.THIS_PROCESS);
        try {
            cluster.up();
            ClusterFile manifest = cluster.manifest();
            try (ShardlogClient client = ShardlogClient.connect(manifest.urls(), manifest.token())) {
                scene.play(client);
            }
        } finally {
            cluster.down();
        }
    }

    private static void loadAcrossSwaps(ShardlogClient client, Path file) throws IOException {
        HttpApi api = client.http();
        await(api.call("PUT", "/v1", "{\"aliases\":{\"shop\":{}}}"));
        await(api.call("PUT", "/v2", ""));
        assertThatThrownBy(() ->
                        load(client, file, new OneRow(() -> swap(api, "v1", "v2"), ResumedLoadTest::interrupt)))
                .isInstanceOf(CancellationException.class);
        swap(api, "v2", "v1");

        assertThat(load(client, file, new OneRow(() -> {}, () -> {})))
                .as("rows skipped")
                .isZero();
        assertThat(await(api.call("GET", "/v1/_doc/lamp", "")).path("found").asBoolean())
                .isTrue();

        assertThatThrownBy(() -> load(client, file, new OneRow(() -> {}, ResumedLoadTest::interrupt)))
                .isInstanceOf(CancellationException.class);
        assertThat(load(client, file, new OneRow(() -> {}, () -> {})))
                .as("rows skipped with no swap")
                .isOne();
    }

    private static void interrupt() {
        throw new CancellationException();
    }

    private static long load(ShardlogClient client, Path file, OneRow rows) throws IOException {
        return load(client, file, rows, rows);
    }

    private static long load(ShardlogClient client, Path file, Rows rows, Loader.Listener listener) throws IOException {
        return run(client, file, rows, listener).resumed();
    }

    private static ResumedLoad.Result run(ShardlogClient client, Path file, Rows rows, Loader.Listener listener)
            throws IOException {
        IndexMapping target = new IndexMapping(client.http(), "shop", Loader.PATIENCE);
        target.fields();
        return new ResumedLoad(client, target, "shop", file, listener, () -> {}).run(rows, false);
    }

    private static void swap(HttpApi api, String from, String to) {
        await(api.call(
                "POST",
                "/_aliases",
                "{'actions':[{'remove':{'index':'%s','alias':'shop'}},{'add':{'index':'%s','alias':'shop'}}]}"
                        .formatted(from, to)
                        .replace('\'', '"')));
    }
}
