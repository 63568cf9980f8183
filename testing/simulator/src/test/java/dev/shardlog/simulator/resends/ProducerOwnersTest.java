package dev.shardlog.simulator.resends;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A named producer belongs to the token that registered it. */
class ProducerOwnersTest {
    private static final String TAKE = "PUT /_log/producers/prices";
    private static final String DELETE = "DELETE /_log/producers/prices";

    private final Scene scene = new Scene(1, new SimCluster.Shape(2, 3, 1, 2, 3, 2, 2, Duration.ofDays(1)), "brokers");
    private final Http http = new Http(scene.cluster, "shop");
    private final String feed = create("feed", "['write']");
    private final String other = create("other", "['read', 'write']");
    private final String blog = create("blog", "['write'], 'indexes': ['shop']");

    private String create(String name, String grant) {
        return http.await("PUT /_tokens/" + name, ("{'rights': " + grant + "}").replace('\'', '"'))
                .get("token")
                .asString();
    }

    private Http.Answer ask(String token, String route, String body) {
        scene.runMillis(1000);
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.send(route, body.replace('\'', '"'), Map.of("Authorization", "Bearer " + token), answer::complete);
        return scene.world.await(answer);
    }

    private ProducerEpoch take(String token) {
        http.await("PUT /shop/_doc/0", "{}");
        return ProducerEpoch.parse(ask(token, TAKE, "").json().get("producer").asString());
    }

    private int append(String token, Object producer, long sequence) {
        String body = "{'producer': '%s', 'sequence': %d, 'writes': [{'op': 'upsert', 'id': '1', 'doc': {}}]}"
                .formatted(producer, sequence);
        return ask(token, "POST /shop/_append", body).status();
    }

    @Test
    void anotherTokenNeitherTakesNorDeletesIt() {
        ProducerEpoch holder = take(feed);

        assertThat(ask(other, TAKE, "").status()).isEqualTo(403);
        assertThat(ask(other, DELETE, "").status()).isEqualTo(403);
        assertThat(append(feed, holder, 1)).isEqualTo(200);
        assertThat(ask(feed, DELETE, "").status()).isEqualTo(200);
        assertThat(ask(other, TAKE, "").status()).isEqualTo(200);
    }

    @Test
    void anotherTokenDoesNotWriteAsIt() {
        ProducerEpoch earlier = take(feed);
        ProducerEpoch holder = take(feed);

        for (String token : List.of(other, blog)) {
            assertThat(append(token, holder, 9000)).isEqualTo(403);
            assertThat(append(token, earlier, 9000)).isEqualTo(403);
            assertThat(append(token, new ProducerEpoch(holder.id(), 0), 9000)).isEqualTo(400);
            assertThat(append(token, holder.producer(), 9000)).isEqualTo(400);
        }
        assertThat(append(feed, earlier, 500)).isEqualTo(409);
        assertThat(append(feed, holder, 500)).isEqualTo(200);
        assertThat(ask(feed, TAKE, "").json().get("sequence").asLong()).isEqualTo(500);
    }

    @Test
    void anOperatorUsesItOrGivesItAwayWithItsSequence() {
        assertThat(append(feed, take(feed), 500)).isEqualTo(200);
        assertThat(http.await(TAKE, "").get("sequence").asLong()).isEqualTo(500);
        ProducerEpoch holder = take(feed);

        assertThat(ask(other, TAKE + "/_owner", "{'token': 'other'}").status()).isEqualTo(403);
        http.await(TAKE + "/_owner", "{\"token\": \"other\"}");

        assertThat(http.await("GET /_log/producers", "").at("/owners/prices").asString())
                .isEqualTo("other");
        assertThat(append(feed, holder, 600)).isEqualTo(403);
        assertThat(ask(other, TAKE, "").json().get("sequence").asLong()).isEqualTo(500);
        assertThat(http.await(DELETE, "").get("sequence").asLong()).isEqualTo(500);
    }
}
