package dev.shardlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.Health;
import dev.shardlog.client.api.HistoryList;
import dev.shardlog.client.api.PlanList;
import dev.shardlog.client.api.Status;
import dev.shardlog.client.api.SwitchOrder;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.SegmentAges;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class PlansTest {
    private static final String CANARY = "{'to': 'objects', 'pace': {'canary': 2, 'wave': 1, 'max_p99_millis': 1}}";

    @AutoClose
    private final Served served = new Served();

    private Served.Answer post(String path, String body) {
        return served.send("POST", "/_log/switch" + path, body);
    }

    private Status status() {
        return served.api.status().join();
    }

    private void report(String node, Map<String, Long> figures) {
        served.change(cluster -> cluster.conditions.put(node, new Condition("", figures)));
    }

    private void report(String writer, String backend, Traffic traffic) {
        Map<String, Long> figures = new TreeMap<>();
        traffic.report(backend, figures);
        report(writer, figures);
    }

    @Test
    void aDryRunShowsThePlanAndTheTargetButStoresNothing() {
        report("object-store-1", Map.of("free_bytes", 4000L));
        report("writer-1", "brokers", new Traffic(10, 5000, 0, 1, 1, 0));
        served.change(cluster -> {
            cluster.trialMicros = 80_000;
            cluster.silent.add("writer-2");
        });
        SwitchOrder.Preview preview =
                ApiJson.MAPPER.treeToValue(post("?dry_run", CANARY).json(), SwitchOrder.Preview.class);

        assertThat(preview.plan().waves()).containsExactly("0,2", "1", "3");
        assertThat(preview.preflight())
                .isEqualTo(new SwitchOrder.Check(
                        null,
                        List.of(
                                "at the present rate these shards' retention takes 5.0 kB, and 'objects' has room for 4.0 kB",
                                "writer-2 does not answer, so it has not tried the target",
                                "a typical trial append took 80 ms, which is over the guard's limit"),
                        4000L,
                        List.of(
                                new SwitchOrder.Trial("writer-1", "passed", 80_000, ""),
                                new SwitchOrder.Trial("writer-2", "unreachable", 0, ""))));
        assertThat(served.api.plans().join()).isEqualTo(new PlanList(0, List.of()));
    }

    @Test
    void aTargetThatIsTooSlowIsRefused() {
        served.change(cluster -> cluster.trialMicros = 3_000_000);
        post("", "{'to': 'objects'}").isRefusal(409, "took 3,000 ms");
    }

    @Test
    void pauseResumeAndRollbackAreRecorded() {
        assertThat(post("", CANARY).status()).isEqualTo(202);
        assertThat(status().moving()).containsExactly(0, 2);
        assertThat(status().switching().held()).containsExactly(1, 3);

        served.change(cluster -> cluster.beforeCommits.add(
                () -> cluster.apply(new OrderCommand.Steer(1, 0, OrderCommand.Steer.Turn.ADVANCE, ""))));
        assertThat(served.api.pause(1).join().step())
                .as("after a race with a wave")
                .isEqualTo(2);
        post("/_resume", "{'order': 1, 'if_step': 1}").isRefusal(409, "step 2");
        assertThat(served.api.resume(1, 2).join().state()).isEqualTo("running");
        assertThat(served.api.rollBack(1).join().arrived()).isEqualTo(4);
        assertThat(served.api.rollBack(1).join().replaced()).isEmpty();
        post("/_pause", "{'order': 1}").isRefusal(409, "was rolled back");
        post("/_pause", "{'order': 7}").isRefusal(404, "order 7");
        served.api.excludeFromFallback("brokers", true).join();

        assertThat(status().switching().backends().getFirst().excluded()).isTrue();
        assertThat(served.api.history().join().history())
                .extracting(HistoryList.EventView::what)
                .containsExactly(
                        "ordered 4 shards to objects in 3 waves, guarded",
                        "paused",
                        "resumed",
                        "rolled back",
                        "forbade falling back to brokers");
    }

    @Test
    void refusesAMalformedPace() {
        Map.of(
                        "'waves': 1",
                        "unknown field 'waves'",
                        "'canary': -1",
                        "'canary'",
                        "'wave': 5",
                        "the limit is 4",
                        "'hold': true",
                        "'hold' needs",
                        "'max_refused_percent': 1e999",
                        "from 0 to 100",
                        "'max_p99_millis': 9, 'soak_millis': 5",
                        "at least 2000 ms")
                .forEach((pace, cause) ->
                        post("", "{'to': 'objects', 'pace': {" + pace + "}}").isRefusal(400, cause));
        served.send("PUT", "/_log/backends/tape/_fallback", "{'excluded': true}")
                .isRefusal(400, "no backend 'tape'");
    }

    @Test
    void shardsThatFellBackAreNotShownAsMoving() {
        served.change(cluster -> cluster.cut(1, "objects"));
        report("writer-1", "brokers", new Traffic(0, 0, 0, 0, 0, 1));
        assertThat(status().switching().fallenBack()).containsExactly(1);
        assertThat(status().moving()).isEmpty();
        assertThat(status().health().reasons()).containsExactly("shard 1 fell back to another backend");
    }

    @Test
    @Tag("trap-37")
    void aFullDiskNamesTheConsumerThatFilledIt() {
        served.api.registerConsumer("keen").join();
        served.api.registerConsumer("stalled").join();
        served.change(cluster -> {
            cluster.fill(0, 5);
            cluster.cut(0, "brokers");
            cluster.checkpoint(0);
            cluster.apply(SegmentAges.of(cluster.state()).commit());
            cluster.apply(
                    new SegmentAges(cluster.state(), cluster.state().settings().retentionMillis() + 1).commit());
            List.of("indexer-1", "indexer-2")
                    .forEach(name -> cluster.apply(new ConsumerCommand.Pass(name, 0, Map.of(0, 5L))));
        });
        served.api.commit("keen", Map.of(0, 5L)).join();
        report("broker-1", Map.of("free_bytes", 0L));
        report("broker-2", Map.of("free_bytes", 0L));
        report("broker-3", Map.of("free_bytes", 9L));

        String blame =
                "backend 'brokers' has no disk space on broker-1, broker-2; consumer 'stalled' holds back 1.0 kB there whose retention has passed";
        assertThat(status().health().status()).isEqualTo(Health.Color.RED);
        assertThat(status().health().reasons()).contains(blame);
        assertThat(post("?dry_run", "{'to': 'brokers'}").text()).contains("\"obstacle\":\"" + blame);

        served.change(cluster -> cluster.appendFailure = new Failure(Failure.Kind.OVERLOADED, "shard 0 is overloaded"));
        String write = "{'producer': '"
                + served.send("POST", "/_log/producers", "")
                        .json()
                        .required("producer")
                        .stringValue() + "', 'sequence': 1, 'writes': [{'op': 'delete', 'id': 'a'}]}";
        assertThat(Stream.generate(() ->
                                served.send("POST", "/things/_append", write).text())
                        .limit(100)
                        .filter(refusal -> refusal.contains("overloaded; " + blame))
                        .findFirst())
                .isPresent();

        served.api.commit("stalled", Map.of(0, 5L)).join();
        assertThat(status().health().reasons())
                .anyMatch(reason -> reason.endsWith("no consumer holds back cleanup there"));
    }

    @Test
    void theRepeatOfAPausedOrderFindsItsPlanAndSoDoesItsDryRun() {
        for (String order : List.of(CANARY, "{'to': 'objects', 'shards': '1'}")) {
            long stored = post("", order).json().get("order_version").longValue();
            served.api.pause(stored).join();

            assertThat(post("?dry_run", order).json().at("/plan/state").asString())
                    .isEqualTo("paused");
            assertThat(post("", order).json().get("order_version").longValue()).isEqualTo(stored);
            assertThat(served.api.plans().join().plans().getLast().state()).isEqualTo("paused");
        }
    }

    @Test
    void aDrainThatCannotFitIsRefused() {
        served.change(cluster -> {
            cluster.apply(new OrderCommand.Switch(0, "objects", cluster.state.shardNumbers()));
            cluster.apply(new OrderCommand.Clear(1, cluster.state.shardNumbers()));
            cluster.state.shardNumbers().forEach(shard -> cluster.cut(shard, "objects"));
        });
        String path = "/_log/backends/brokers/_drain";
        String drain = "{\"to\": \"objects\", \"bytes_per_second\": 1000}";
        report("object-store-1", Map.of("free_bytes", 4000L));
        assertThat(served.send("PUT", path, drain).text()).contains("the drain needs 1 MiB of room on 'objects'");

        report("object-store-1", Map.of("free_bytes", 5000L));
        assertThat(served.send("PUT", path, drain).status()).isEqualTo(200);
    }
}
