package dev.shardlog.simulator.names;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.broker.AppendBlocks;
import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.documents.mapping.Holds;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Drops;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Detour;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.ReleaseNames;
import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.PatientCall;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Writes meet the end of a name's generation, or an alias that wants their name, on a whole cluster. */
@Tag("slow")
class NameChangesTest {
    private static final String GATEWAY = "writer-1";
    private static final int WRITES = 24;
    private static final Duration MOMENT = Duration.ofMillis(300);

    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(4, 3, 1, 2, 3, 1, 2, Duration.ofDays(1)), BROKERS);
    private final Http http;
    private final Clients clients;
    private final Producer producer;

    NameChangesTest() {
        cluster.awaitGreen();
        http = new Http(cluster, "admin");
        SimNode app = world.start("app");
        clients = new Clients(cluster);
        producer = new Producer(app, clients.router(app), ProducerOptions.DEFAULT);
        http.await("PUT /blue", "{\"aliases\":{\"shop\":{}}}");
    }

    private CompletableFuture<Http.Answer> send(String gateway, String route) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo(gateway, route, "", null, answer::complete);
        return answer;
    }

    private CompletableFuture<List<Ack>> write(String name, int count) {
        return producer.append(IntStream.range(0, count)
                .mapToObj(id -> Write.upsert(name, "id-" + id, "{}"))
                .toList());
    }

    private int count(String name) {
        http.await("POST /" + name + "/_refresh", "");
        return http.await("GET /" + name + "/_count", "").path("count").intValue();
    }

    private void awaitClearing(String name) {
        world.runUntil(Duration.ofSeconds(5), "the change", () -> Names.isClearing(cluster.state(), name));
    }

    private Wires.Rule holdDrops() {
        return world.wires().hold(message -> message.request() instanceof ReleaseNames);
    }

    private Wires.Rule holdMetadataFrom(String node) {
        return world.wires()
                .hold(message -> message.to().equals(node) && message.from().startsWith("metadata"));
    }

    @ParameterizedTest
    @CsvSource({"DELETE /blue,blue,2", "DELETE /blue/_alias/shop,shop,1"})
    void aWriteThatComesBeforeTheDropsBelongsToTheNextGeneration(String change, String name, int namesEnded) {
        Wires.Rule drops = holdDrops();
        CompletableFuture<Http.Answer> changed = send(GATEWAY, change);
        world.runUntil(Duration.ofSeconds(5), "the drops to be sent", () -> drops.hits() > 0);
        world.await(write(name, WRITES));
        drops.lift();

        assertThat(world.await(changed).status()).isEqualTo(200);
        assertThat(count(name)).isEqualTo(WRITES);
        assertThat(clients.finish().values().stream().mapToLong(tail -> tail).sum())
                .as("the writes, and one drop of each name in each shard")
                .isEqualTo(WRITES + 4L * namesEnded);
    }

    @Test
    void aPatternMatchesTheIndexOfAWriteThatIsAcknowledgedAndNotApplied() {
        http.await("PUT /logs-1", "");
        Wires.Rule behind = world.wires().hold(message -> message.to().startsWith("indexer"));
        world.await(write("logs-2", WRITES));
        CompletableFuture<Http.Answer> joined = send(GATEWAY, "PUT /logs-*/_alias/shop");
        world.runFor(MOMENT);
        behind.lift();

        assertThat(world.await(joined).status()).isEqualTo(200);
        assertThat(count("shop")).isEqualTo(WRITES);
    }

    @ParameterizedTest
    @CsvSource({
        "GET /sale",
        "GET /sale/_mapping",
        "GET /_log/mappings/sale",
        "'GET /blue,sale/_alias'",
        "GET /sale/_doc/ABSENT"
    })
    void noReadDeniesTheIndexOfAWriteThatIsAcknowledgedAndNotApplied(String route) {
        String absent = firstId(id -> Write.shardOf("sale", id, 4) != Write.shardOf("sale", "id-0", 4));
        Wires.Rule slow = world.wires()
                .hold(message -> message.from().startsWith("indexer")
                        && message.request() instanceof MetadataProtocol.CommitCommand);
        world.await(write("sale", 1));
        CompletableFuture<Http.Answer> read = send(GATEWAY, route.replace("ABSENT", absent));
        world.runFor(MOMENT);
        slow.lift();

        assertThat(world.await(read).json().has("error")).as("%s", read.join()).isFalse();
    }

    @Test
    void anIndexThatNoWriteHasIsMissingEvenWithoutIndexers() {
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).pause());
        world.await(write("blue", WRITES));
        assertThat(world.await(send(GATEWAY, "GET /sale")).status()).isEqualTo(404);
    }

    @Test
    void aWriterThatHasNotHeardOfARemovalLogsNothingFromASenderThatHas() {
        Wires.Rule deaf = holdMetadataFrom("writer-2");
        CompletableFuture<Http.Answer> removed = send(GATEWAY, "DELETE /blue/_alias/shop");
        awaitClearing("shop");
        world.runFor(Duration.ofMillis(20));
        List<CompletableFuture<Http.Answer>> puts = IntStream.range(0, WRITES)
                .mapToObj(id -> {
                    CompletableFuture<Http.Answer> put = new CompletableFuture<>();
                    http.sendTo(GATEWAY, "PUT /shop/_doc/" + id, "{}", null, put::complete);
                    return put;
                })
                .toList();
        world.runFor(Duration.ofMillis(100));
        deaf.lift();

        assertThat(world.await(removed).status()).isEqualTo(200);
        assertThat(puts).allSatisfy(put -> assertThat(world.await(put).status()).isEqualTo(201));
        assertThat(count("shop")).isEqualTo(WRITES);
    }

    @Test
    void aWriterThatMissedADeletionBeforeAnOutageTakesWritesToOtherIndexes() {
        world.await(write("other", WRITES));
        holdMetadataFrom("writer-2");
        var _ = send(GATEWAY, "DELETE /blue");
        awaitClearing("blue");
        world.runFor(Duration.ofMillis(20));
        cluster.names(Role.METADATA).forEach(name -> cluster.node(name).kill());

        CompletableFuture<List<Ack>> acks = write("other", WRITES);
        world.runFor(Duration.ofSeconds(2));
        assertThat(acks).isCompleted();
    }

    @Test
    void nothingIsDeletedWhileAnHeirCannotSealAWriterThatNobodyReaches() {
        world.await(write("blue", WRITES));
        Wires.Rule cut = world.wires().drop(message -> {
            List<String> ends = List.of(message.from(), message.to());
            return ends.contains("writer-2")
                    ? ends.stream().anyMatch(end -> end.matches("(metadata|indexer|writer-1).*"))
                    : ends.contains(GATEWAY) && ends.stream().anyMatch(end -> end.startsWith("broker"));
        });
        world.runFor(Duration.ofSeconds(5));
        assertThat(cluster.state().shards()).allMatch(shard -> shard.owner().equals(GATEWAY));
        Wires.Rule holds = world.wires()
                .hold(message -> message.request() instanceof HoldNames hold
                        && !hold.names().isEmpty());

        assertThat(world.await(PatientCall.to(cluster, GATEWAY, "DELETE /blue", ""))
                        .json()
                        .toString())
                .contains("nothing was deleted");
        assertThat(holds.hits()).as("no name was held, so no write waited").isZero();
        cut.lift();
        cluster.awaitGreen();
        assertThat(count("blue")).isEqualTo(WRITES);
    }

    @Test
    void anIndexThatWritesMakeDuringADeletionIsOneForDeletesAndPatterns() {
        Wires.Rule drops = holdDrops();
        var _ = send(GATEWAY, "DELETE /blue");
        awaitClearing("blue");
        world.runFor(MOMENT);
        http.await("PUT /blue/_doc/1", "{}");
        http.await("PUT /blue/_doc/2?refresh=true", "{}");
        assertThat(world.await(send(GATEWAY, "DELETE /blue/_doc/1?refresh=true"))
                        .status())
                .isEqualTo(200);
        assertThat(world.await(send(GATEWAY, "GET /bl*/_count")).status()).isEqualTo(503);
        drops.lift();

        assertThat(count("bl*")).isOne();
    }

    @Test
    void anAliasDoesNotTakeANameWhoseWritesNoIndexerHasRead() {
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).pause());
        world.await(write("sale", WRITES));
        CompletableFuture<Http.Answer> alias = send(GATEWAY, "PUT /blue/_alias/sale");
        world.runFor(Duration.ofSeconds(30));
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).resume());

        assertThat(world.await(alias).isOk()).isFalse();
        assertThat(count("sale")).isEqualTo(WRITES);
    }

    @Test
    void anAliasDoesNotTakeANameWhoseFirstWriteIsNotDurableYet() {
        world.await(write("blue", 1));
        Wires.Rule slow = world.wires().hold(message -> message.request() instanceof AppendBlocks);
        CompletableFuture<List<Ack>> first = write("sale", 1);
        world.runUntil(Duration.ofSeconds(1), "the write to have its position", () -> slow.hits() > 0);
        CompletableFuture<Http.Answer> alias = send(GATEWAY, "PUT /blue/_alias/sale");
        world.runFor(MOMENT);
        slow.lift();

        world.await(first);
        assertThat(world.await(alias).status()).isEqualTo(400);
        assertThat(count("sale")).isOne();
        world.await(write("sale", WRITES));
        assertThat(Holds.all(cluster.state())).isEmpty();
    }

    @Test
    void aFirstWriteThatRacesAnAliasIsFoundUnderItsName() {
        for (int millis = 0; millis < 40; millis++) {
            String name = "sale-" + millis;
            CompletableFuture<Http.Answer> alias = send(GATEWAY, "PUT /blue/_alias/" + name);
            world.runFor(Duration.ofMillis(millis));
            world.await(producer.append(List.of(Write.upsert(name, name, "{}"))));

            assertThat(world.await(alias).status()).isIn(200, 400);
            assertThat(world.await(send(GATEWAY, "GET /" + name + "/_doc/" + name))
                            .status())
                    .as(name)
                    .isEqualTo(200);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sale | PUT /sale          | {"mappings":{"properties":{"code":{"type":"long"}}}}
            blue | PUT /shop/_mapping | {"properties":{"code":{"type":"long"}}}
            """)
    void aDeclarationDoesNotOvertakeAnAcknowledgedWrite(String index, String route, String body) {
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).pause());
        world.await(producer.append(List.of(Write.upsert(index, "a", "{\"code\":\"A-1\"}"))));
        CompletableFuture<Http.Answer> declared = new CompletableFuture<>();
        http.sendTo(GATEWAY, route, body, null, declared::complete);
        assertThat(world.await(send(GATEWAY, "PUT /unrelated")).status()).isEqualTo(200);
        world.runFor(Duration.ofSeconds(2));
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).resume());

        assertThat(world.await(declared).status()).isEqualTo(400);
        assertThat(count(index)).isOne();
    }

    @Test
    void aDeclarationDoesNotOvertakeAWriteThatARepeatedDropFollows() {
        http.await("PUT /sale", "");
        http.await("DELETE /sale", "");
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).pause());
        world.await(producer.append(List.of(Write.upsert("sale", "a", "{\"code\":\"A-1\"}"))));
        SimNode finisher = world.start("finisher");
        world.await(clients.router(finisher)
                .appendNumbered(ProducerId.issue(finisher), 1, Drops.of("sale", 0, 4), Duration.ofSeconds(2)));
        CompletableFuture<Http.Answer> created = send(GATEWAY, "PUT /sale");
        world.runFor(Duration.ofSeconds(3));
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).resume());

        assertThat(world.await(created).status()).isEqualTo(400);
        assertThat(count("sale")).isOne();
    }

    @Test
    void manyDeclarationsReadTheLogInTurn() {
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).pause());
        world.await(write("blue", WRITES));
        List<CompletableFuture<Http.Answer>> created = IntStream.range(0, 20)
                .mapToObj(n -> send(GATEWAY, "PUT /new-" + n))
                .toList();

        assertThat(created)
                .allSatisfy(answer -> assertThat(world.await(answer).status()).isEqualTo(200));
    }

    private static String firstId(Predicate<String> wanted) {
        return IntStream.range(0, 1000)
                .mapToObj(Integer::toString)
                .filter(wanted)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aFieldThatNoEarlierWriteHasIsAddedWithoutIndexers() {
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).pause());
        world.await(producer.append(List.of(Write.upsert("blue", "a", "{\"code\":\"A-1\"}"))));
        assertThat(http.await("PUT /blue/_mapping", "{\"properties\":{\"title\":{\"type\":\"text\"}}}")
                        .path("acknowledged")
                        .booleanValue())
                .isTrue();
    }

    @Test
    void manyAliasesCanBeMadeAtOnce() {
        List<CompletableFuture<Http.Answer>> aliases = IntStream.range(0, 50)
                .mapToObj(n -> send("writer-" + (1 + n % 2), "PUT /blue/_alias/tenant-" + n))
                .toList();
        assertThat(aliases)
                .allSatisfy(alias -> assertThat(world.await(alias).status()).isEqualTo(200));
    }

    @Test
    void aliasesThatAreMadeAtOnceDoNotSpoilEachOthersCommits() {
        AtomicInteger commits = new AtomicInteger();
        world.wires().drop(message -> {
            if (message.request() instanceof MetadataProtocol.CommitCommand && !message.answer()) {
                commits.incrementAndGet();
            }
            return false;
        });
        List<CompletableFuture<Http.Answer>> aliases = IntStream.range(0, 100)
                .mapToObj(n -> send(GATEWAY, "PUT /blue/_alias/tenant-" + n))
                .toList();

        assertThat(aliases)
                .allSatisfy(alias -> assertThat(world.await(alias).status()).isEqualTo(200));
        assertThat(commits).hasValueBetween(200, 400);
    }

    @Test
    void aSlowAliasIsStillMadeWhenAnotherAliasComesFirst() {
        Wires.Rule slow = world.wires()
                .hold(message -> (message.request() instanceof Detour.ForHold
                                || (message.request() instanceof HoldNames hold
                                        && !hold.names().isEmpty()))
                        && !message.answer()
                        && message.from().equals(GATEWAY));
        world.await(write("blue", WRITES));
        CompletableFuture<Http.Answer> first = send(GATEWAY, "PUT /blue/_alias/tenant-1");
        world.runFor(Duration.ofSeconds(3));
        assertThat(world.await(send("writer-2", "PUT /blue/_alias/tenant-2")).status())
                .isEqualTo(200);
        assertThat(first).isNotDone();
        slow.lift();

        assertThat(world.await(first).status()).isEqualTo(200);
    }

    private static String joined(int count, IntFunction<String> each) {
        return IntStream.range(0, count).mapToObj(each).collect(Collectors.joining(","));
    }

    @Test
    void manyAliasesWithLongPastsStillMoveTogether() {
        List<String> indexes = List.of("a".repeat(250), "b".repeat(250));
        indexes.forEach(index -> http.await("PUT /" + index, ""));
        String aliases = "\"aliases\":[" + joined(500, n -> "\"tenant-" + n + "\"") + "]";
        for (int swap = 0; swap < 35; swap++) {
            http.await(
                    "POST /_aliases",
                    "{\"actions\":[{\"remove\":{\"index\":\"*\"," + aliases + "}},{\"add\":{\"index\":\""
                            + indexes.get(swap % 2) + "\"," + aliases + "}}]}");
        }
        world.await(write("tenant-7", 1));
        assertThat(count(indexes.getFirst())).isOne();
    }

    @Test
    void theListsOfOneRequestShareALimitOnPatterns() {
        String search = "{\"index\":\"" + joined(128, n -> "*" + n) + "\"}\n{}\n";
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo(GATEWAY, "POST /_msearch", search.repeat(200), null, answer::complete);

        assertThat(world.await(answer).json().at("/error/reason").asString("")).contains("at most 4096 patterns");
        assertThat(http.await("POST /_msearch", "{\"index\":\"b*,s*\"}\n{}\n".repeat(200))
                        .findValuesAsString("status"))
                .hasSize(200)
                .containsOnly("200");
    }

    @Test
    void listsThatTakeManyTriesGetTheSameAnswers() {
        http.await("PUT /blue/_doc/a?refresh=true", "{}");
        http.await(
                "POST /_aliases",
                "{\"actions\":[{\"add\":{\"index\":\"blue\",\"aliases\":[" + joined(100, n -> "\"t" + n + "\"")
                        + "]}}]}");
        String list = joined(100, n -> "*x" + n) + ",*99";

        assertThat(count(list)).isOne();
        assertThat(http.await("GET /" + list + "/_mapping", "").propertyNames()).containsExactly("blue");
        assertThat(http.await("GET /_alias/" + list, "").at("/blue/aliases").propertyNames())
                .containsExactly("t99");
    }

    @Test
    void aChangeOfAliasesHasALimitOnItsPairs() {
        String action = "{\"add\":{\"index\":\"blue\",\"aliases\":[" + joined(300, n -> "\"t" + n + "\"") + "]}}";
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo(
                GATEWAY, "POST /_aliases", "{\"actions\":[" + joined(1000, n -> action) + "]}", null, answer::complete);

        assertThat(world.await(answer).json().at("/error/reason").asString(""))
                .contains("pairs of an index and an alias");
    }

    @Test
    void aNameIsNotReservedForLongByANodeThatHasGone() {
        SimCluster.Running gone = cluster.attach("gone");
        world.await(gone.metadata().commit(Holds.hold(Holds.key(1, "gone"), Set.of("sale"))));
        world.runFor(MOMENT);
        world.await(write("blue", WRITES));
        CompletableFuture<List<Ack>> held = write("sale", WRITES);
        world.runFor(Duration.ofSeconds(5));
        assertThat(held).isNotDone();

        world.runFor(Duration.ofSeconds(8));
        assertThat(held).isCompleted();
    }

    @Test
    void aDeleteAtAGatewayThatMissedTheIndexsDeletionDoesNotMakeItAgain() {
        world.runFor(MOMENT);
        Wires.Rule deaf = holdMetadataFrom("indexer-1");
        assertThat(world.await(send(GATEWAY, "DELETE /blue")).status()).isEqualTo(200);
        assertThat(world.await(send("indexer-1", "DELETE /blue/_doc/1")).status())
                .isEqualTo(404);
        deaf.lift();
        world.runFor(Duration.ofSeconds(2));

        assertThat(world.await(send(GATEWAY, "GET /blue")).status()).isEqualTo(404);
    }

    @Test
    void aDeleteAtAGatewayThatMissedTheIndexsDeletionSaysThatTheIndexIsGone() {
        world.runFor(MOMENT);
        Wires.Rule deaf = holdMetadataFrom("indexer-1");
        assertThat(world.await(send(GATEWAY, "DELETE /blue")).status()).isEqualTo(200);
        Http.Answer answer = world.await(send("indexer-1", "DELETE /blue/_doc/1"));
        deaf.lift();

        assertThat(answer.status()).isEqualTo(404);
        assertThat(answer.json().at("/error/type").asString(""))
                .as("what is missing")
                .isEqualTo("index_not_found_exception");
    }

    @ParameterizedTest
    @CsvSource({"DELETE /blue,blue,order-17", "DELETE /blue,shop,", "DELETE /blue/_alias/shop,shop,"})
    void soDoesOneWithAKeyOrThroughAnAlias(String change, String name, String key) {
        world.runFor(MOMENT);
        holdMetadataFrom("indexer-1");
        assertThat(world.await(send(GATEWAY, change)).status()).isEqualTo(200);
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo("indexer-1", "DELETE /" + name + "/_doc/1", "", key, answer::complete);

        assertThat(world.await(answer).json().at("/error/type").asString("")).isEqualTo("index_not_found_exception");
    }

    @Test
    void aGatewayThatCannotConfirmTheNameRefusesOnlyADeleteThatReachedALaterGeneration() {
        world.runFor(MOMENT);
        assertThat(world.await(send(GATEWAY, "PUT /kept")).status()).isEqualTo(200);
        world.runFor(MOMENT);
        holdMetadataFrom("indexer-1");
        assertThat(world.await(send(GATEWAY, "DELETE /blue")).status()).isEqualTo(200);
        world.runFor(MOMENT);
        world.wires()
                .drop(message -> message.from().equals("indexer-1")
                        && (message.request() instanceof MetadataProtocol.AskSeen
                                || message.request() instanceof MetadataProtocol.RelayCommands));

        assertThat(world.await(send("indexer-1", "DELETE /blue/_doc/1")).status())
                .isEqualTo(503);
        JsonNode missing = world.await(send("indexer-1", "DELETE /kept/_doc/1")).json();
        assertThat(missing.path("result").asString("")).isEqualTo("not_found");
        assertThat(missing.path("_seq_no").longValue()).isNotNegative();
    }

    @Test
    void aDeleteAtAGatewayThatAlsoMissedTheIndexsReturnSaysThatTheDocumentIsMissing() {
        world.runFor(MOMENT);
        Wires.Rule deaf = holdMetadataFrom("indexer-1");
        assertThat(world.await(send(GATEWAY, "DELETE /blue")).status()).isEqualTo(200);
        assertThat(world.await(send(GATEWAY, "PUT /blue")).status()).isEqualTo(200);
        Http.Answer answer = world.await(send("indexer-1", "DELETE /blue/_doc/1"));
        deaf.lift();

        assertThat(answer.json().path("result").asString("")).isEqualTo("not_found");
    }

    @Test
    void aNewKeyIsBoundToTheNameThatItsRequestGave() {
        assertThat(keyed("POST /blue/_doc", "{}").status()).isEqualTo(201);

        assertThat(keyed("POST /shop/_doc", "{}").status()).isEqualTo(409);
        assertThat(count("blue")).isOne();
    }

    @Test
    void aDeclaredLongDoesNotOvertakeAnAcknowledgedFraction() {
        http.await("PUT /blue/_doc/a", "{\"n\":1}");
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).pause());
        world.await(producer.append(List.of(Write.upsert("blue", "b", "{\"n\":1.5}"))));
        CompletableFuture<Http.Answer> declared = new CompletableFuture<>();
        http.sendTo(
                GATEWAY,
                "PUT /blue/_mapping",
                "{\"properties\":{\"n\":{\"type\":\"long\"}}}",
                null,
                declared::complete);

        assertThat(world.await(declared).status())
                .as("the answer to the declaration")
                .isNotEqualTo(200);
    }

    private Http.Answer keyed(String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo(GATEWAY, route, body, "order-17", answer::complete);
        return world.await(answer);
    }

    @Test
    void aDeletionUnderWritesCountsNoRefusalForAGuardToSee() {
        Wires.Rule drops = holdDrops();
        CompletableFuture<Http.Answer> deletion = send(GATEWAY, "DELETE /blue");
        awaitClearing("blue");
        world.runFor(Duration.ofMillis(20));
        Wires.Rule blocks =
                world.wires().hold(message -> !message.answer() && message.request() instanceof AppendBlocks);
        drops.lift();
        world.runFor(Duration.ofMillis(20));
        CompletableFuture<List<Ack>> writes = write("blue", WRITES);
        world.runFor(Duration.ofMillis(20));
        blocks.lift();

        long logged = 0;
        for (int look = 0; look < 10; look++) {
            world.runFor(MOMENT);
            for (String writer : cluster.names(Role.WRITER)) {
                Traffic seen = Traffic.of(cluster.condition(writer), BROKERS);
                assertThat(seen.refused()).isZero();
                logged += seen.writes();
            }
        }
        assertThat(logged).isGreaterThanOrEqualTo(WRITES);
        assertThat(world.await(writes)).hasSize(WRITES);
        assertThat(world.await(deletion).status()).isEqualTo(200);
    }
}
