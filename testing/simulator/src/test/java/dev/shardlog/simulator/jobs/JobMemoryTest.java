package dev.shardlog.simulator.jobs;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.query.messages.IndexerMessages.GetDocument;
import dev.shardlog.query.messages.ReplayMessages;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A reindex asks for no more bytes at once than it has room for, whatever the documents weigh. */
@Tag("slow")
class JobMemoryTest {
    private static final int DOCUMENTS = 900;

    private final JobScene scene = new JobScene(1, Duration.ofHours(1));

    private final String producer =
            scene.ask("POST /_log/producers", "").get("producer").asString();
    private int sequence;

    private void append(int from, int to, String op, IntFunction<String> doc) {
        scene.ask(
                "POST /shop/_append",
                IntStream.range(from, to)
                        .mapToObj(n -> "{'op':'%s','id':'%d','doc':%s}".formatted(op, n, doc.apply(n)))
                        .collect(joining(
                                ",",
                                "{'producer':'%s','sequence':%d,'writes':[".formatted(producer, ++sequence),
                                "]}")));
    }

    private static int bytesOf(int n) {
        return n % 20 == 19 ? 700_000 : 10;
    }

    @Test
    void smallWritesToLargeDocumentsAreFollowedInBoundedBatches() {
        String mappings = "'mappings':{'properties':{'page':{'type':'text','index':false}}}";
        scene.ask("PUT /v1", "{'aliases':{'shop':{}}," + mappings + "}");
        scene.ask("PUT /v2", "{" + mappings + "}");
        for (int from = 0; from < DOCUMENTS; from += 20) {
            append(from, from + 20, "upsert", n -> "{'stock':0,'page':'" + "x".repeat(bytesOf(n)) + "'}");
        }
        Wires.Rule copying = scene.world.wires().hold(message -> message.request() instanceof ReplayMessages.Read);
        scene.ask("PUT /_log/jobs/v2", "{'reindex':'shop'}");
        append(0, DOCUMENTS, "set", n -> "{'stock':1}");
        Map<String, Integer> underWay = new HashMap<>();
        int[] mostBytes = {0};
        int[] mostGets = {0};
        scene.world.wires().setExtraDelay(message -> {
            if (message.request() instanceof GetDocument get) {
                int bytes = bytesOf(Integer.parseInt(get.id()));
                if (message.answer()) {
                    underWay.remove(get.id());
                } else {
                    underWay.put(get.id(), Math.min(bytes, get.mostBytes()));
                }
                mostBytes[0] = Math.max(
                        mostBytes[0],
                        underWay.values().stream().mapToInt(Integer::intValue).sum());
                mostGets[0] = Math.max(mostGets[0], underWay.size());
            }
            return Duration.ZERO;
        });
        copying.lift();
        scene.awaitDone("v2");

        assertThat(mostBytes[0]).as("bytes asked for at once").isBetween(700_000, 16 << 20);
        assertThat(mostGets[0]).as("small documents still go in large batches").isGreaterThan(256);
        assertThat(scene.ask("POST /v2/_count", "{'query':{'term':{'stock':1}}}")
                        .get("count")
                        .intValue())
                .isEqualTo(DOCUMENTS);
        assertThat(scene.ask("GET /v2/_doc/19", "")
                        .at("/_source/page")
                        .asString()
                        .length())
                .isEqualTo(bytesOf(19));
    }
}
