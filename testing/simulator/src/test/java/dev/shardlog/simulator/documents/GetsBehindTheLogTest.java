package dev.shardlog.simulator.documents;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.ProducerId;
import dev.shardlog.reader.Fetch;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A get waits for the log only if its own document may have changed. The indexer here hears nothing from the writer for a while. */
class GetsBehindTheLogTest {
    private final Scene scene = new Scene(1, new SimCluster.Shape(1, 1, 1, 1, 3, 1, 1, Duration.ofDays(1)), BROKERS);
    private final Http http = new Http(scene.cluster, "shopper");
    private final Wires.Rule deaf;

    GetsBehindTheLogTest() {
        http.await("PUT /shop/_doc/a", "{\"n\":0}");
        http.await("PUT /shop/_doc/b", "{\"n\":0}");
        scene.runMillis(1000);
        deaf = scene.world.wires().hold(message -> message.answer() && message.request() instanceof Fetch);
    }

    private void write(String id, int n) {
        http.await("POST /shop/_append", """
                {"producer":"%s","sequence":1,"writes":[{"op":"upsert","id":"%s","doc":{"n":%d}}]}""".formatted(ProducerId.issue(scene.app), id, n));
    }

    private CompletableFuture<Http.Answer> get(String route) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo("writer-1", route, "", null, answer::complete);
        scene.runMillis(30);
        return answer;
    }

    @Test
    void writesToOtherDocumentsHoldUpNoGet() {
        write("b", 1);
        write("b", 2);

        assertThat(get("GET /shop/_doc/a")).isCompletedWithValueMatching(Http.Answer::isOk);
        assertThat(get("GET /shop/_doc/b")).isNotDone();
    }

    /** With many, its own write lies further back than the writer looks. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 40})
    void aGetWaitsForItsOwnDocumentsWriteBehindOthers(int others) {
        write("a", 1);
        for (int n = 0; n < others; n++) {
            write("b", n);
        }
        CompletableFuture<Http.Answer> answer = get("GET /shop/_doc/a");
        assertThat(answer).isNotDone();
        deaf.lift();

        assertThat(scene.world.await(answer).json().at("/_source/n").asInt()).isEqualTo(1);
    }
}
