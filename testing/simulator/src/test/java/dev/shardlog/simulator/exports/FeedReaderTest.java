package dev.shardlog.simulator.exports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.Role;
import dev.shardlog.protocol.Limits;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.ShopWriters;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** An export and the feed of changes, through the HTTP API of a simulated cluster. */
@Tag("slow")
class FeedReaderTest {
    private static final Duration RETENTION = Bases.LEAST_RETENTION;

    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(1, 3, 1, 2, 3, 2, 2, RETENTION), SimCluster.BROKERS);
    private final Http http = new Http(cluster, "user");
    private long sequence;

    FeedReaderTest() {
        cluster.awaitGreen();
    }

    private Http.Answer ask(String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.persist(route, body, answer::complete);
        return world.await(answer);
    }

    private Http.Answer append(String producer, String... writes) {
        return ask("POST /stock/_append", ShopWriters.appendBody(producer, ++sequence, String.join(",", writes)));
    }

    private static String write(String op, String id, String doc) {
        return ShopWriters.write(op, "\"" + id + "\"", doc);
    }

    private String takeProducer() {
        return http.await("PUT /_log/producers/feed", "").path("producer").asString();
    }

    private List<String> changesFrom(long from) {
        List<String> changes = new ArrayList<>();
        for (long next = from, before = -1; next > before; ) {
            JsonNode page = http.await("GET /_log/shards/0/changes?limit=7&from=" + next, "");
            page.path("changes").forEach(change -> changes.add(change.toString().replace('"', '\'')));
            before = next;
            next = page.path("next").longValue();
        }
        return changes;
    }

    private void restartIndexersEmpty() {
        for (String indexer : cluster.names(Role.INDEXER)) {
            cluster.node(indexer).kill();
            cluster.start(indexer, new SimDisk(world.random()));
            cluster.awaitGreen();
        }
    }

    @Test
    void theFeedHasWhatWritesDidAndNothingElse() {
        assertThat(ask("GET /_log/shards/0/changes?from=0", "").json().toString())
                .contains("set changes=true");
        assertThat(ask("PUT /_log/settings", "{\"changes\":\"yes\"}").status()).isEqualTo(400);
        String producer = takeProducer();
        append(producer, write("upsert", "a", "{\"title\":\"Oak lamp\",\"n\":1}"));
        http.await("PUT /_log/settings", "{\"changes\":\"true\"}");

        append(
                producer,
                write("add", "a", "{\"n\":2}"),
                write("set", "a", "{\"n\":\"many\"}"),
                write("add", "nobody", "{\"n\":1}"),
                write("delete", "nobody", "null"));
        http.await("POST /stock/_update/a", "{\"doc\":{\"n\":3}}");
        append(producer, write("delete", "a", "null"), write("upsert", "b", "{}"));
        http.await("DELETE /stock", "");

        assertThat(changesFrom(0))
                .containsExactly(
                        "{'position':0,'index':'stock','id':'a','version':1,'doc':{'title':'Oak lamp','n':1}}",
                        "{'position':1,'index':'stock','id':'a','version':2,'doc':{'title':'Oak lamp','n':3}}",
                        "{'position':6,'index':'stock','id':'a','version':3,'doc':null}",
                        "{'position':7,'index':'stock','id':'b','version':1,'doc':{}}",
                        "{'position':8,'index':'stock','id':null,'version':0,'doc':null}");
    }

    @Test
    void theChangesOfAnIndexThatIsForgottenAreRefusedAndNotLeftOut() {
        http.await("PUT /_log/settings", "{\"changes\":\"true\"}");
        http.await("PUT /_log/consumers/keeps-the-log", "");
        http.await("PUT /other/_doc/1", "{}");
        append(takeProducer(), write("upsert", "a", "{}"));
        http.await("DELETE /stock", "");
        http.await("PUT /other/_doc/2", "{}");
        List<String> later = changesFrom(2);
        assertThat(changesFrom(0)).hasSize(4);
        world.runFor(Limits.KEY_LIFETIME.plusSeconds(15));
        restartIndexersEmpty();

        assertThat(http.await("GET /_log/shards/0/changes?from=0", "")
                        .path("next")
                        .intValue())
                .isEqualTo(1);
        assertThat(ask("GET /_log/shards/0/changes?from=1", "").status()).isEqualTo(410);
        assertThat(changesFrom(2)).isEqualTo(later);
    }

    @Test
    void aReaderMayLagByTheRetentionThoughEveryReplicaHasBeenRebuilt() {
        http.await("PUT /_log/settings", "{\"changes\":\"true\"}");
        String producer = takeProducer();
        append(producer, write("upsert", "a", "{\"n\":0}"));
        for (int step = 0; step < 120; step++) {
            append(producer, write("add", "a", "{\"n\":1}"));
            world.runFor(RETENTION.dividedBy(40));
        }
        List<String> live = changesFrom(101);

        restartIndexersEmpty();

        assertThat(cluster.state().shard(0).chain().head()).isPositive();
        assertThat(live)
                .hasSize(20)
                .startsWith("{'position':101,'index':'stock','id':'a','version':102,'doc':{'n':101}}");
        assertThat(changesFrom(101)).isEqualTo(live);
        assertThat(ask("GET /_log/shards/0/changes?from=0", "").status()).isEqualTo(410);
    }

    @Test
    void anExportKeepsItsViewAndMakesAnEqualIndex() {
        http.await("PUT /stock", """
                {"settings": {"analysis": {"analyzer": {"plain": {"tokenizer": "whitespace"}}}},
                 "mappings": {"properties": {"title": {"type": "text", "analyzer": "plain"}}}}""");
        String producer = takeProducer();
        append(producer, write("upsert", "a", "{\"title\":\n\"Oak\",\"n\":1.50}"));

        JsonNode export = http.await("POST /stock/_export", "");
        append(producer, write("delete", "a", "null"));

        String part = "GET /_log/exports/" + export.at("/parts/0").asString() + "?page=";
        assertThat(export.at("/positions/0").longValue()).isOne();
        assertThat(http.await(part + 0, ""))
                .isEqualTo(http.await(part + 0, ""))
                .singleElement()
                .asString()
                .contains("\"_version\":1", "Oak");
        assertThat(http.await(part + 1, "")).isEmpty();
        assertThat(ask(part + 0, "").status()).isEqualTo(404);
        http.await("PUT /_log/mappings/copy", export.path("definition").toString());
        assertThat(http.await("POST /copy/_export", "").path("definition")).isEqualTo(export.path("definition"));
        assertThat(export.path("definition").toString()).contains("whitespace", "\"dynamic_numbers\":[\"n\"]");
        assertThat(ask("POST /nothing/_export", "").status()).isEqualTo(404);
    }

    @Test
    void aNamedProducerIsTakenOverAndDeletedOverHttp() {
        String first = takeProducer();
        append(first, write("upsert", "a", "{}"));

        JsonNode second = http.await("PUT /_log/producers/feed", "");

        assertThat(second.toString()).endsWith("\"sequence\":1,\"pending\":null}");
        assertThat(append(first, write("upsert", "b", "{}")).status()).isEqualTo(409);
        assertThat(http.await("GET /_log/producers", "").toString())
                .isEqualTo("{\"producers\":[\"feed\"],\"owners\":{\"feed\":\"cluster\"}}");
        assertThat(http.await("DELETE /_log/producers/feed", "").toString())
                .endsWith("\"sequence\":1,\"pending\":null}");
        assertThat(append(second.path("producer").asString(), write("upsert", "b", "{}"))
                        .status())
                .isEqualTo(409);
        assertThat(ask("DELETE /_log/producers/feed", "").status()).isEqualTo(404);
        assertThat(ask("PUT /_log/producers/-feed", "").status()).isEqualTo(400);
    }
}
