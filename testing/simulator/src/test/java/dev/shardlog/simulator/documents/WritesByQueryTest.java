package dev.shardlog.simulator.documents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.query.messages.PinMessages;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A write by query meets a feed that changes its documents, and a switch of every shard. */
class WritesByQueryTest {
    private static final int PRODUCTS = 400;

    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(4, 3, 1, 2, 3, 1, 2, Duration.ofDays(1)), SimCluster.BROKERS);
    private final Http http;

    WritesByQueryTest() {
        cluster.awaitGreen();
        http = new Http(cluster, "shop");
        ask("POST /shop/_bulk?refresh", bulk(1, 0));
    }

    /** Gives every so many products this stock. */
    private static String bulk(int every, int stock) {
        return IntStream.range(0, PRODUCTS / every)
                .mapToObj(n -> "{'index':{'_id':'p" + n * every + "'}}\n{'stock':" + stock + "}\n")
                .collect(Collectors.joining());
    }

    private CompletableFuture<Http.Answer> send(String node, String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo(node, route, body.replace('\'', '"'), null, answer::complete);
        return answer;
    }

    private JsonNode ask(String route, String body) {
        Http.Answer answer = world.await(send("writer-2", route, body));
        assertThat(answer.status()).as("%s", answer).isBetween(200, 202);
        return answer.json();
    }

    private Http.Answer whileHalfAreRestocked(String route, String body) {
        CompletableFuture<Http.Answer> job = send("writer-1", route, body);
        world.runFor(Duration.ofMillis(40));
        ask("POST /_log/switch", "{'to':'objects'}");
        assertThat(ask("POST /shop/_bulk", bulk(2, 5)).get("errors").booleanValue())
                .isFalse();
        world.runUntil(
                Duration.ofSeconds(10),
                "the switch",
                () -> cluster.state().shards().stream()
                        .allMatch(shard -> shard.backend().equals("objects")));
        assertThat(job).isNotDone();
        return world.await(job);
    }

    private int count(String index, int stock) {
        ask("POST /" + index + "/_refresh", "");
        return ask("GET /" + index + "/_count?q=stock:" + stock, "")
                .get("count")
                .intValue();
    }

    @ParameterizedTest
    @CsvSource({"delete, deleted, 0", "update, updated, 200"})
    void noLaterWriteIsUndoneAndNoOtherMatchIsMissed(String verb, String counter, int soldOut) {
        JsonNode answer = whileHalfAreRestocked(
                        "POST /shop/_" + verb + "_by_query?q=stock:0&scroll_size=8&conflicts=proceed", "")
                .json();
        assertThat(answer.get("version_conflicts").intValue())
                .isPositive()
                .isEqualTo(PRODUCTS - answer.get(counter).intValue());
        assertThat(count("shop", 5)).isEqualTo(PRODUCTS / 2);
        assertThat(count("shop", 0)).isEqualTo(soldOut);
    }

    @Test
    void sizeIsThatOfABatchAndAnUpdateKeepsOnlyItsSource() {
        JsonNode updated = ask("POST /shop/_update_by_query?refresh", "{'size':100,'_source':{'excludes':'stock'}}");
        assertThat(updated.get("updated").intValue()).isEqualTo(PRODUCTS);
        assertThat(updated.get("batches").intValue()).isEqualTo(PRODUCTS / 100);
        assertThat(ask("GET /shop/_source/p1", "")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"'size':100", "'size':1000", "'size':100,'_source':false"})
    void aDeletionWhoseSizeMayBeMeantAsALimitDeletesNothing(String members) {
        String body = "{" + members + ",'query':{'match_all':{}}}";
        Http.Answer answer = world.await(send("writer-1", "POST /shop/_delete_by_query?refresh", body));
        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.json().at("/error/reason").asString()).contains("[size]", "[max_docs]");

        assertThat(ask("POST /shop/_delete_by_query?max_docs=" + 2 * PRODUCTS, body)
                        .get("deleted")
                        .intValue())
                .isEqualTo(PRODUCTS);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        max_docs=2    | {'max_docs':3}             | max_docs
        slices=2      | {'slice':{'id':0,'max':2}} | slices
        slices=0      | {}                         | slices
        scroll=soon   | {}                         | scroll
        search_type=x | {}                         | search_type
        df=stock      | {}                         | df
        refresh       | {'_source':false}          | _source
        """)
    void anOptionThatCannotBeHeededIsRefusedByName(String parameter, String body, String name) {
        Http.Answer answer = world.await(send("writer-1", "POST /shop/_update_by_query?" + parameter, body));
        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.json().at("/error/reason").asString()).contains(name);
    }

    @Test
    void manyAtOnceTakeTurnsForTheMemoryOfTheirPages() {
        Set<String> reading = new HashSet<>();
        Wires.Rule slow = world.wires()
                .hold(message -> message.request() instanceof PinMessages.Open open
                        && (reading.add(open.key()) || reading.contains(open.key())));
        List<CompletableFuture<Http.Answer>> jobs = IntStream.range(0, 12)
                .mapToObj(n -> send("writer-1", "POST /shop/_update_by_query?q=_id:p" + n, ""))
                .toList();
        world.runFor(Duration.ofMillis(500));
        assertThat(reading).hasSizeBetween(1, 2);

        slow.lift();
        assertThat(jobs)
                .allSatisfy(
                        job -> assertThat(world.await(job).json().get("updated").intValue())
                                .isOne());
    }

    @Test
    void aReindexCopiesEachDocumentOnceAsItWasAtTheStart() {
        JsonNode answer = whileHalfAreRestocked(
                        "POST /_reindex", "{'source':{'index':'shop','size':8},'dest':{'index':'copy'}}")
                .json();
        assertThat(answer.get("created").intValue()).isEqualTo(PRODUCTS);
        assertThat(answer.get("updated").intValue()).isZero();
        assertThat(count("copy", 0)).isEqualTo(PRODUCTS);
    }

    @Test
    void byDefaultTheFirstPageWithAConflictIsTheLast() {
        CompletableFuture<Http.Answer> job =
                send("writer-1", "POST /shop/_delete_by_query?q=stock:0&scroll_size=2", "");
        world.runFor(Duration.ofMillis(40));
        ask("POST /shop/_bulk", bulk(1, 5));
        assertThat(world.await(job).status()).isEqualTo(409);
        assertThat(job.join().json().get("failures")).hasSizeBetween(1, 2);
        assertThat(count("shop", 5)).isEqualTo(PRODUCTS);
    }
}
