package dev.shardlog.simulator.jobs;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.simulator.Http;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** An alias gets a new index from a file, which keeps what was written after the file was made. */
@Tag("slow")
class ReloadTest {
    private static final String JOB = "PUT /_log/jobs/v2";

    private static final String USUAL_KEYWORD = "'fields':{'keyword':{'type':'keyword','ignore_above':256}}";

    private JobScene scene;
    private String since;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("job.seeds", 6));
    }

    private void start(long seed) {
        scene = new JobScene(seed, Duration.ofHours(1));
        scene.ask("PUT /v1", "{'aliases':{'shop':{}}}");
    }

    private String order(String loader, boolean loaded) {
        return "{'reload':'shop','since':'%s','loader':'%s','loaded':%b}".formatted(since, loader, loaded);
    }

    private void load(Map<String, Long> file) {
        assertThat(scene.ask(JOB, order("a", false)).get("state").asString()).isEqualTo("loading");
        String rows = file.entrySet().stream()
                .map(row ->
                        "{'index':{'_id':'%s'}}\n{'stock':%d,'from':'file'}\n".formatted(row.getKey(), row.getValue()))
                .collect(joining());
        assertThat(scene.ask("POST /v2/_bulk", rows).get("errors").asBoolean()).isFalse();
    }

    private Map<String, Long> catalog() {
        scene.ask("POST /shop/_refresh", "");
        assertThat(scene.ask("GET /_alias/shop", "").propertyNames()).containsExactly("v2");
        return scene.found("shop");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyLaterWriteIsKeptOnceWhileNodesFail(long seed) {
        start(seed);
        scene.ask("PUT /shop/_doc/dropped", "{'stock':1}");
        Map<String, Long> file = scene.feedFor("shop", 20);
        since = scene.now();
        scene.startFeed("shop");
        scene.awaitRequests(40);
        file.put("new", 7L);
        load(file);
        scene.startAndDisturb("v2", order("a", true));
        scene.awaitDone("v2");
        scene.awaitRequests(10);
        scene.world.runFor(Duration.ofSeconds(16));
        Map<String, Long> ledger = scene.stopFeed();
        ledger.put("new", 7L);

        assertThat(catalog()).isEqualTo(ledger);
        assertThat(Bases.isAnyHeld(scene.cluster.state())).isFalse();
    }

    /** Leaves a runner dead that has logged the repeats for one writer's shards, and none for the other's. */
    private Map<String, Long> dieHalfway() {
        start(2);
        Map<String, Long> file = scene.feedFor("shop", 20);
        since = scene.now();
        Map<String, Long> ledger = scene.feedFor("shop", 20);
        load(file);
        Wires.Rule lost = scene.world
                .wires()
                .drop(message -> message.request() instanceof Append
                        && message.from().equals("indexer-1")
                        && !message.to().equals("writer-1"));
        scene.http.sendTo("indexer-1", JOB, order("a", true).replace('\'', '"'), null, answer -> {});
        scene.world.runFor(Duration.ofSeconds(3));
        scene.ask("POST /v2/_refresh", "");
        assertThat(scene.found("v2")).isNotEqualTo(file).isNotEqualTo(ledger);
        scene.cluster.reboot("indexer-1");
        lost.lift();
        return ledger;
    }

    @Test
    void anHeirSendsOnlyWhatItsForerunnerHadNotLogged() {
        Map<String, Long> ledger = dieHalfway();
        scene.awaitDone("v2");

        assertThat(catalog()).isEqualTo(ledger);
    }

    @Test
    void anHeirDoesNotTakeAStrangersWriteForItsForerunners() {
        start(2);
        Map<String, Long> file = scene.feedFor("shop", 20);
        since = scene.now();
        scene.feedFor("shop", 20);
        load(file);
        Wires.Rule lost = scene.world
                .wires()
                .drop(message ->
                        message.request() instanceof Append && message.from().equals("indexer-1"));
        // It has to come after the order has found the tails, and before writers close the index.
        Wires.Rule slow = scene.world.wires().hold(message -> message.request() instanceof HoldNames);
        scene.http.sendTo("indexer-1", JOB, order("a", true).replace('\'', '"'), null, answer -> {});
        scene.world.runFor(Duration.ofMillis(500));
        CompletableFuture<Http.Answer> written = new CompletableFuture<>();
        scene.http.sendTo("writer-1", "PUT /v2/_doc/p1", "{}", null, written::complete);
        assertThat(scene.world.await(written).isOk()).isTrue();
        slow.lift();
        scene.world.runFor(Duration.ofSeconds(2));
        scene.cluster.reboot("indexer-1");
        lost.lift();

        assertThat(scene.awaitEnd("v2").toString()).contains("failed", "something else has written to [v2]");
        assertThat(scene.ask("GET /_alias/shop", "").propertyNames()).containsExactly("v1");
    }

    /** Replicas remember outcomes for two minutes at most. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void writesWithConditionsDoWhatTheirSendersWereTold(int seconds) {
        start(2);
        List.of("taken", "stale", "fresh", "same", "dropped")
                .forEach(id -> scene.ask("PUT /shop/_doc/" + id, "{'stock':1}"));
        scene.ask("PUT /shop/_doc/external?version=50&version_type=external", "{'stock':1}");
        JsonNode fresh = scene.ask("GET /shop/_doc/fresh", "");
        String asRead = "?if_seq_no=" + fresh.get("_seq_no") + "&if_primary_term=" + fresh.get("_primary_term");
        since = scene.now();
        expect(409, "PUT /shop/_create/taken", "{'stock':2}");
        expect(409, "POST /shop/_update/stale?if_seq_no=999&if_primary_term=1", "{'doc':{'stock':2}}");
        expect(200, "POST /shop/_update/fresh" + asRead, "{'doc':{'stock':2}}");
        expect(200, "PUT /shop/_doc/external?version=60&version_type=external", "{'stock':2}");
        expect(409, "PUT /shop/_doc/external?version=55&version_type=external", "{'stock':3}");
        expect(200, "POST /shop/_update/same", "{'doc':{'stock':1}}");
        expect(200, "POST /shop/_update/dropped", "{'doc':{'stock':2}}");
        expect(404, "POST /shop/_update/unknown", "{'doc':{'stock':2}}");
        expect(404, "DELETE /shop/_doc/withdrawn", "");
        expect(201, "POST /shop/_update/made", "{'doc':{'stock':2},'upsert':{'stock':4}}");
        expect(400, "PUT /shop/_doc/taken", "{'stock':'many'}");
        scene.world.runFor(Duration.ofSeconds(seconds));
        Map<String, Long> file = new TreeMap<>();
        List.of("taken", "stale", "fresh", "external", "same", "unknown", "withdrawn")
                .forEach(id -> file.put(id, 9L));
        load(file);
        scene.ask(JOB, order("a", true));
        scene.awaitDone("v2");

        assertThat(catalog())
                .isEqualTo(Map.of(
                        "taken", 9L, "stale", 9L, "fresh", 2L, "external", 2L, "same", 1L, "unknown", 9L, "made", 4L));
        assertThat(scene.ask("GET /shop/_doc/fresh", "").at("/_source/from").asString())
                .isEqualTo("file");
        expect(409, "PUT /shop/_doc/external?version=59&version_type=external", "{}");
    }

    /** See loss-2007. */
    @Test
    void anUpdateOfADocumentThatTheFileLacksIsAmongTheRejections() {
        start(2);
        List.of("dropped", "back").forEach(id -> scene.ask("PUT /shop/_doc/" + id, "{'stock':1}"));
        since = scene.now();
        scene.ask("POST /shop/_update/dropped", "{'doc':{'stock':2}}");
        scene.ask("POST /shop/_update/back", "{'doc':{'stock':2}}");
        scene.ask("PUT /shop/_doc/back", "{'stock':3}");
        expect(404, "POST /shop/_update/unknown", "{'doc':{'stock':2}}");
        load(Map.of("a", 1L));
        scene.ask(JOB, order("a", true));
        scene.awaitDone("v2");

        assertThat(catalog()).isEqualTo(Map.of("a", 1L, "back", 3L));
        assertThat(scene.ask("GET /_log/rejections", "").get("rejections").values())
                .map(each -> each.get("index").asString() + "/" + each.get("id").asString())
                .containsExactlyInAnyOrder("v2/dropped", "v2/back");
    }

    private void expect(int status, String route, String body) {
        assertThat(scene.tryTo(route, body).status()).as(route).isEqualTo(status);
    }

    @Test
    void aLaterWriteThatTheNewIndexRefusesKeepsTheAliasWhereItIs() {
        start(2);
        scene.ask("PUT /shop/_doc/a", "{'stock':1}");
        since = scene.now();
        load(Map.of("a", 1L));
        scene.ask("PUT /v2/_doc/b", "{'size':1}");
        scene.ask("POST /shop/_update/a", "{'doc':{'size':'large'}}");
        scene.ask(JOB, order("a", true));

        assertThat(scene.awaitEnd("v2").toString()).contains("failed", "a later write to [a] does not fit");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "_mapping {'properties':{'from':{'type':'keyword'}}}",
                "_mapping {'properties':{'from':{'type':'date'}}}",
                "_mapping {'properties':{'from':{'type':'text','analyzer':'english'," + USUAL_KEYWORD + "}}}",
                "_mapping {'properties':{'from':{'type':'text','search_analyzer':'english'," + USUAL_KEYWORD + "}}}",
                "_mapping {'properties':{'sizes':{'type':'nested'}}}",
                "_mapping {'dynamic':'strict'}",
                "_settings {'analysis':{'analyzer':{'default_search':{'type':'whitespace'}}}}"
            })
    void aDeclarationMeanwhileIsNotUndone(String change) {
        start(2);
        since = scene.now();
        load(Map.of("a", 1L));
        String[] words = change.split(" ", 2);
        scene.ask("PUT /shop/" + words[0], words[1]);
        scene.ask(JOB, order("a", true));

        assertThat(scene.awaitEnd("v2").toString()).contains("failed", "meanwhile, which [v2] lacks");
        assertThat(scene.ask("GET /_alias/shop", "").propertyNames()).containsExactly("v1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'type':'date'}",
                "{'type':'keyword'}",
                "{'properties':{'on':{'type':'boolean'},'to':{'type':'text','analyzer':'english'}}}"
            })
    void aFieldThatIsDeclaredMeanwhileGoesToTheNewIndex(String field) {
        start(2);
        since = scene.now();
        load(Map.of("a", 1L));
        scene.ask("PUT /shop/_mapping", "{'properties':{'ships':" + field + "}}");
        scene.ask(JOB, order("a", true));
        scene.awaitDone("v2");

        assertThat(shipsIn("v2").toString()).isEqualTo(field.replace('\'', '"'));
        assertThat(catalog()).isEqualTo(Map.of("a", 1L));
    }

    /** See wrong-1700 and wrong-1701. */
    @ParameterizedTest
    @ValueSource(strings = {"{'type':'keyword'}", "{'type':'text','analyzer':'english'," + USUAL_KEYWORD + "}"})
    void aLaterWriteIsIndexedByTheFieldThatWasDeclaredForIt(String field) {
        start(2);
        since = scene.now();
        load(Map.of("a", 1L));
        scene.ask("PUT /shop/_mapping", "{'properties':{'ships':" + field + "}}");
        scene.ask("PUT /shop/_doc/b", "{'ships':'Mondays'}");
        scene.ask(JOB, order("a", true));
        scene.awaitDone("v2");

        assertThat(shipsIn("v2")).isEqualTo(shipsIn("v1"));
        assertThat(scene.ask("POST /shop/_count", "{'query':{'match':{'ships':'Mondays'}}}")
                        .get("count")
                        .asLong())
                .isEqualTo(1);
    }

    /** See wrong-1702. */
    @Test
    void aNumberThatLaterWritesBringStaysOne() {
        start(2);
        since = scene.now();
        load(Map.of("a", 1L));
        scene.ask("PUT /shop/_doc/b", "{'ships':100}");
        "cdefghij".chars().forEach(id -> scene.ask("PUT /shop/_doc/" + (char) id, "{'ships':'20'}"));
        scene.ask(JOB, order("a", true));
        scene.awaitDone("v2");

        assertThat(shipsIn("v2").path("type").asString("")).isEqualTo("long");
    }

    private JsonNode shipsIn(String index) {
        return scene.ask("GET /" + index + "/_mapping", "").at("/" + index + "/mappings/properties/ships");
    }

    @Test
    void soDoesOneWhoseCommitTheSwapOvertakes() {
        start(2);
        since = scene.now();
        load(Map.of("a", 1L));
        Wires.Rule slow = scene.world
                .wires()
                .hold(message -> message.request() instanceof MetadataProtocol.CommitCommand commit
                        && commit.toString().contains("fields/v1/ships"));
        CompletableFuture<Http.Answer> declared = new CompletableFuture<>();
        scene.http.sendTo(
                "indexer-2",
                "PUT /shop/_mapping",
                "{\"properties\":{\"ships\":{\"type\":\"keyword\"}}}",
                null,
                declared::complete);
        scene.world.runFor(Duration.ofMillis(300));
        scene.http.sendTo("indexer-1", JOB, order("a", true).replace('\'', '"'), null, answer -> {});
        scene.awaitDone("v2");
        assertThat(declared).isNotDone();
        slow.lift();

        assertThat(scene.world.await(declared).status()).isEqualTo(200);
        assertThat(shipsIn("v2").path("type").asString("")).isEqualTo("keyword");
    }

    /** See wrong-1703. */
    @Test
    void soDoesOneThatOvertakesTheOrdersCommit() {
        start(2);
        since = scene.now();
        Wires.Rule slow = scene.world
                .wires()
                .hold(message -> message.request() instanceof MetadataProtocol.CommitCommand commit
                        && commit.toString().contains("indexes/v2"));
        CompletableFuture<Http.Answer> ordered = new CompletableFuture<>();
        scene.http.sendTo("writer-1", JOB, order("a", false).replace('\'', '"'), null, ordered::complete);
        scene.world.runFor(Duration.ofMillis(300));
        scene.http.sendTo(
                "indexer-2",
                "PUT /shop/_mapping",
                "{\"properties\":{\"ships\":{\"type\":\"keyword\"}}}",
                null,
                answer -> {});
        scene.world.runFor(Duration.ofMillis(300));
        assertThat(ordered).isNotDone();
        slow.lift();
        assertThat(scene.world.await(ordered).status()).isEqualTo(200);
        load(Map.of("a", 1L));
        scene.ask(JOB, order("a", true));
        scene.awaitDone("v2");

        assertThat(shipsIn("v2").path("type").asString("")).isEqualTo("keyword");
    }

    @Test
    void fieldsThatWritesMakeOrBothIndexesAreGivenStopNothing() {
        start(2);
        scene.ask(
                "PUT /shop/_mapping", "{'dynamic_templates':[{'tags':{'match':'tag*','mapping':{'type':'keyword'}}}]}");
        scene.ask("PUT /shop/_doc/dropped", "{'stock':1}");
        since = scene.now();
        load(Map.of("a", 1L));
        scene.ask(
                "POST /shop/_update/dropped",
                "{'doc':{'tag':'x','o':{'s':'x','n':1.5,'b':true,'d':'2027-01-08','e':'2027/01/08'}}}");
        List.of("shop", "v2")
                .forEach(index -> scene.ask("PUT /" + index + "/_mapping", "{'properties':{'rank':{'type':'short'}}}"));
        scene.ask(JOB, order("a", true));
        scene.awaitDone("v2");

        assertThat(catalog()).isEqualTo(Map.of("a", 1L));
    }

    @Test
    void onlyTheLastLoaderEndsTheLoad() {
        start(2);
        scene.ask("PUT /shop/_doc/a", "{'stock':1}");
        since = scene.now();
        load(Map.of("a", 2L));
        scene.ask(JOB, order("b", false));
        expect(409, JOB, order("a", true));
        scene.ask(JOB, order("b", true));
        scene.awaitDone("v2");

        assertThat(scene.ask(JOB, order("c", false)).get("state").asString()).isEqualTo("done");
        expect(409, "DELETE /_log/jobs/v2", "");
        assertThat(catalog()).isEqualTo(Map.of("a", 2L));
    }

    @Test
    void aCancelledLoadLeavesNothingToTheNext() {
        start(2);
        scene.ask("PUT /shop/_doc/a", "{'stock':1}");
        since = scene.now();
        load(Map.of("left", 2L));
        scene.ask("DELETE /_log/jobs/v2", "");
        expect(404, "GET /v2", "");
        expect(409, JOB, order("a", true));
        load(Map.of("a", 3L));
        scene.ask(JOB, order("a", true));
        scene.awaitDone("v2");

        assertThat(catalog()).isEqualTo(Map.of("a", 3L));
    }

    @Test
    void aTimeWhoseWritesCannotAllBeReplayedChangesNothing() {
        start(2);
        scene.ask("PUT /shop/_doc/a", "{'stock':1}");
        String before = scene.now();
        scene.ask("PUT /v3", "");
        scene.ask("PUT /_log/jobs/v3", "{'reindex':'shop'}");
        scene.awaitDone("v3");
        Map.of(
                        before,
                        "stood for another index",
                        "2001-01-01T00:00:00Z",
                        "outside the retention",
                        "2201-01-01T00:00:00Z",
                        "in the future")
                .forEach((time, reason) -> {
                    since = time;
                    Http.Answer refusal = scene.tryTo(JOB, order("a", false));
                    assertThat(refusal.toString()).contains("status=400", reason);
                });
        expect(404, "GET /v2", "");
    }

    @Test
    void deletingTheNewIndexFreesTheLog() {
        start(2);
        scene.ask("PUT /shop/_doc/a", "{'stock':1}");
        since = scene.now();
        load(Map.of("a", 2L));
        scene.world.runFor(Duration.ofMinutes(1));
        assertThat(Bases.isAnyHeld(scene.cluster.state())).isTrue();
        scene.ask("DELETE /v2", "");

        assertThat(scene.awaitEnd("v2").toString()).contains("failed", "[v2] has been deleted");
        assertThat(Bases.isAnyHeld(scene.cluster.state())).isFalse();
    }
}
