package dev.shardlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.LogPage;
import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.gateway.calls.Excerpt;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class RecordsTest {
    @AutoClose
    private final Served served = new Served();

    private JsonNode read(String query) {
        return served.get("/_log/shards/0/records" + query).json();
    }

    private void writeAcrossAJoin() {
        served.change(cluster -> {
            cluster.fill(0, 5);
            cluster.cut(0, "objects");
            cluster.checkpoint(0);
            cluster.fill(0, 3);
        });
    }

    @Test
    void followingNextReadsEveryRecordOnceWithItsSegment() {
        writeAcrossAJoin();
        List<String> seen = new ArrayList<>();
        for (JsonNode page = read("?limit=2");
                !page.required("records").isEmpty();
                page = read("?limit=2&from=" + page.required("next"))) {
            assertThat(page.required("records").size()).isLessThanOrEqualTo(2);
            page.required("records")
                    .forEach(record -> seen.add(record.required("position") + " "
                            + record.required("segment").stringValue() + " "
                            + record.required("backend").stringValue()));
        }
        assertThat(seen)
                .isEqualTo(IntStream.range(0, 8)
                        .mapToObj(n -> n + (n < 5 ? " 0-1-0 brokers" : " 0-1-1 objects"))
                        .toList());
    }

    @Test
    void pagesOfLargeWritesAreChargedTheirRealSize() {
        CompletableFuture<Void> rendering = new CompletableFuture<>();
        CompletableFuture<Void> mayEnd = new CompletableFuture<>();
        served.change(cluster -> cluster.excerpt = new Excerpt() {
            @Override
            public LogPage decode(int limit) {
                if (rendering.complete(null)) {
                    mayEnd.join();
                }
                return new LogPage(List.of(), 0, "", "");
            }

            @Override
            public long bytes() {
                return 20 << 20;
            }
        });
        String path = "/_log/shards/0/records?limit=1";
        var first = served.start("GET", path, new byte[0], "Authorization", "Bearer " + Served.TOKEN);
        rendering.orTimeout(1, TimeUnit.MINUTES).join();

        Served.Answer second = served.get(path);
        mayEnd.complete(null);

        second.isRefusal(429, "32 MiB");
        assertThat(first.join().status()).isEqualTo(200);
        assertThat(served.get(path).status()).isEqualTo(200);
    }

    @Test
    void anEmptyPageKeepsItsPlace() {
        assertThat(served.get("/_log/shards/0/records?from=5000000000&wait=1.5s")
                        .text())
                .isEqualTo("{\"records\":[],\"next\":5000000000}");
        assertThat(served.<Duration>look(cluster -> cluster.lastWait)).hasMillis(1500);
        assertThat(served.api.read(0, 7, 10, Duration.ZERO).join().next()).isEqualTo(7);
    }

    private static void cleanUp(FakeCluster cluster) {
        for (String indexer : List.of("indexer-1", "indexer-2")) {
            cluster.apply(new ConsumerCommand.Pass(indexer, 0, Map.of(0, 8L)));
        }
        cluster.apply(new ChainCommand.Trim(
                List.of(new SegmentId(0, 1, 1)), cluster.state().settings().retentionMillis()));
    }

    @Test
    void aReadFromTheHeadFollowsTheHeadWhenCleanupMovesIt() {
        writeAcrossAJoin();
        served.change(cluster -> cluster.beforeReads.add(() -> cleanUp(cluster)));
        assertThat(read("").at("/records/0/position").asLong(-1)).isEqualTo(5);
    }

    @Test
    void aPositionThatWasCleanedUpIsGoneAndNotSkipped() {
        writeAcrossAJoin();
        served.change(RecordsTest::cleanUp);
        served.get("/_log/shards/0/records?from=4").isRefusal(410, "cleaned up");
        assertThat(read("").requiredAt("/records/0/position").longValue()).isEqualTo(5);
    }

    @Test
    void documentsComeBackAsWrittenAndABrokenOneCostsOnlyItself() {
        String exact = "{\"n\": 1.10, \"t\": \"" + "x😀".repeat(20_000) + "\"}";
        List<Write> writes = List.of(
                Write.upsert("things", "a\"b", exact),
                Write.upsert("things", "cut", "{\"a\": "),
                Write.set("things", "two", "{}, \"position\": 9"),
                Write.of(Op.UPSERT, "things", "bytes", new byte[] {'{', '"', (byte) 0xff, '"', ':', '1', '}'}),
                Write.delete("things", "gone"));
        served.change(cluster -> writes.forEach(write -> cluster.log(0, write)));

        Served.Answer answer = served.get("/_log/shards/0/records");
        assertThat(answer.text()).contains("\"doc\":" + exact);
        JsonNode records = answer.json().required("records");
        assertThat(records.get(0).required("id").stringValue()).isEqualTo("a\"b");
        for (int broken = 1; broken <= 3; broken++) {
            assertThat(records.get(broken).has("doc")).isFalse();
            assertThat(records.get(broken).required("doc_base64").binaryValue())
                    .isEqualTo(writes.get(broken).doc());
        }
        assertThat(records.get(4).propertyNames())
                .containsExactly("position", "timestamp", "segment", "backend", "index", "op", "id");

        LogPage packed = served.api.read(0, 0, 4, Duration.ZERO).join();
        assertThat(packed)
                .usingRecursiveComparison()
                .isEqualTo(new LogPage(
                        served.look(cluster -> List.copyOf(cluster.logs.get(0).subList(0, 4))), 4, "0-1-0", "brokers"));
    }

    @Test
    void refusesBadParameters() {
        served.get("/_log/shards/4/records").isRefusal(404, "the shards are 0-3");
        served.get("/_log/shards/x/records").isRefusal(400, "shard's number");
        served.get("/_log/shards/0/records?from=-1").isRefusal(400, "'from'");
        served.get("/_log/shards/0/records?limit=0").isRefusal(400, "'limit'");
        served.get("/_log/shards/0/records?wait=5").isRefusal(400, "500ms or 1s");
        served.get("/_log/shards/0/records?wait=2m").isRefusal(400, "the limit is 60s");
    }
}
