package dev.shardlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.ShardList.SegmentView;
import dev.shardlog.client.api.ShardList.ShardView;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.gateway.http.JsonBody;
import dev.shardlog.protocol.Routes;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ShardsTest {
    @AutoClose
    private final Served served = new Served();

    private List<ShardView> shards() {
        return served.api.shards().join().shards();
    }

    private Served.Answer order(String body) {
        return served.send("POST", "/_log/switch", body);
    }

    private void assertDesired(String... backends) {
        assertThat(shards()).extracting(ShardView::desired).containsExactly(backends);
    }

    private void assertNothingWasOrdered() {
        assertThat(served.api.chains().join().orderVersion()).isZero();
    }

    @Test
    void aPollCanLeaveOutOldSegments() {
        served.change(cluster -> cluster.cut(0, "objects"));
        assertThat(served.api.whereabouts().join().shards())
                .allMatch(shard -> shard.segments().isEmpty());
        JsonNode newest =
                served.api.call("GET", "/_log/shards?shards=0&segments=1", "").join();
        assertThat(newest.at("/shards/0/segments").findValuesAsString("id")).containsExactly("0-1-1");
    }

    @Test
    void theBackendChangesOnlyOnceTheShardHasSettledThere() {
        assertThat(order("{'to': 'objects', 'shards': '0'}").status()).isEqualTo(202);
        served.change(cluster -> {
            cluster.fill(0, 5);
            cluster.apply(new OrderCommand.Clear(1, List.of(0)));
            cluster.cut(0, "objects");
        });
        List<SegmentView> segments = List.of(
                new SegmentView("0-1-0", "brokers", 0, 5L, 77L, 1000L),
                new SegmentView("0-1-1", "objects", 5, null, null, null));
        assertThat(shards().getFirst())
                .isEqualTo(new ShardView(0, "writer-1", "brokers", "objects", "objects", false, 0, 5L, segments));
        assertThat(served.api.status().join().moving()).containsExactly(0);

        served.change(cluster -> cluster.checkpoint(0));
        assertThat(shards().getFirst())
                .isEqualTo(new ShardView(0, "writer-1", "objects", "objects", "objects", true, 0, 5L, segments));
        assertThat(served.get("/_log/shards").text())
                .contains("\"order_version\":1", "\"end\":null", "\"ended_at\":77");
    }

    @Test
    void aShardThatIsStillClearedToLeaveHasNotSettled() {
        order("{'to': 'objects'}");
        served.change(cluster -> cluster.apply(new OrderCommand.Clear(1, List.of(0))));
        order("{'to': 'brokers'}");
        assertThat(shards()).extracting(ShardView::settled).containsExactly(false, true, true, true);
    }

    @Test
    void aSilentWriterOrATakeoverHidesOnlyItsOwnTails() {
        served.change(cluster -> {
            cluster.silent.add("writer-2");
            cluster.apply(new MemberCommand.Assign(List.of(new MemberCommand.Assign.Move(1, 1, "writer-1"))));
        });
        assertThat(shards()).extracting(ShardView::tail).containsExactly(0L, null, null, null);
    }

    @Test
    void withoutTheMetadataThereAreRoutesButNoChains() {
        served.change(cluster -> cluster.metadataDown = true);
        Routes routes = served.api.routes().join();
        assertThat(routes.owners()).containsExactly(0, 0, 1, 1);
        assertThat(routes.writers()).containsExactly(new Address("writer-1", 1), new Address("writer-2", 1));
        served.get("/_log/shards").isRefusal(503, "metadata");
    }

    @Test
    @Tag("trap-47")
    void aDelayedOrderCannotUndoALaterOneButAResendIsAccepted() {
        String first = "{'to': 'objects', 'shards': '0-1,3', 'if_version': 0}";
        assertThat(order(first).text()).isEqualTo("{\"order_version\":1,\"to\":\"objects\",\"shards\":3}");
        assertThat(order(first).status()).isEqualTo(202);
        order("{'to': 'objects', 'if_version': 0}").isRefusal(409, "the latest is 1");
        assertDesired("objects", "objects", "brokers", "objects");

        assertThat(served.api.orderSwitch("brokers", null, 1).join().orderVersion())
                .isEqualTo(2);
        order(first).isRefusal(409, "the latest is 2");
        assertDesired("brokers", "brokers", "brokers", "brokers");
    }

    @Test
    void onlyAnOrderWithNoConditionIsRetriedAfterARace() {
        Consumer<FakeCluster> race = cluster -> cluster.beforeCommits.add(() ->
                cluster.apply(new OrderCommand.Switch(cluster.state.order().version(), "objects", List.of(3))));
        served.change(race);
        order("{'to': 'objects', 'shards': '0', 'if_version': 0}").isRefusal(409, "the latest is 1");
        served.change(race);
        assertThat(order("{'to': 'objects', 'shards': '1'}")
                        .json()
                        .required("order_version")
                        .intValue())
                .isEqualTo(3);
        assertDesired("brokers", "objects", "brokers", "objects");
    }

    @Test
    void refusesATargetThatCannotTakeWrites() {
        served.change(cluster -> cluster.down("object-store-1", "object-store-2"));
        order("{'to': 'objects'}").isRefusal(409, "1 of 3 object stores are up");
        served.change(cluster -> cluster.down("object-log-1", "object-log-2", "object-log-3"));
        order("{'to': 'objects'}").isRefusal(409, "too few usable servers");
        assertNothingWasOrdered();
        assertThat(order("{'to': 'brokers'}").status()).isEqualTo(202);
    }

    @Test
    void refusesATargetWhoseBucketIsUnfitUnlessForced() {
        served.change(cluster -> cluster.conditions.put(
                "object-log-2",
                new Condition(
                        "", Map.of(), List.of("its clock is wrong", Condition.BUCKET_PROBLEM + "cannot delete"))));
        order("{'to': 'objects'}").isRefusal(409, "object-log-2: the bucket is unfit: cannot delete");
        assertNothingWasOrdered();
        assertThat(order("{'to': 'objects', 'force': true}").status()).isEqualTo(202);
    }

    @Test
    void anOrderDoesNotWaitForAWriterThatLosesItsShards() {
        served.change(cluster -> cluster.stranded.add("writer-2"));
        assertThat(order("{'to': 'objects'}").status()).isEqualTo(202);
    }

    @Test
    void everyWriterThatAnswersMustPassUnlessItIsABackOut() {
        served.change(cluster -> {
            cluster.silent.add("writer-1");
            cluster.failingTrials.add("writer-2");
        });
        order("{'to': 'objects'}").isRefusal(409, "writer-2 cannot use backend 'objects': the trial timed out");
        assertNothingWasOrdered();

        served.change(cluster -> cluster.silent.clear());
        order("{'to': 'objects'}").isRefusal(409, "writer-2 cannot use backend 'objects'");
        assertThat(order("{'to': 'objects', 'force': true}").status()).isEqualTo(202);
        served.change(cluster -> cluster.apply(new OrderCommand.Clear(1, List.of(0, 1, 2, 3))));
        assertThat(order("{'to': 'brokers', 'shards': '0'}").status())
                .as("a back-out")
                .isEqualTo(202);
        served.change(cluster -> cluster.silent.addAll(List.of("writer-1", "writer-2")));
        assertThat(order("{'to': 'brokers'}").status()).isEqualTo(202);
    }

    @Test
    void refusesAMalformedOrder() {
        order("{}").isRefusal(400, "'to' must be given");
        order("{'to': 'tape'}").isRefusal(400, "brokers, objects");
        order("{'to': 'objects', 'shard': '1'}").isRefusal(400, "unknown field 'shard'");
        order("{'to': 'objects', 'shards': [1]}").isRefusal(400, "'shards'");
        order("{'to': 'objects', 'shards': ''}").isRefusal(400, "0-7,12");
        order("{'to': 'objects', 'shards': '0-4'}").isRefusal(400, "0-3");
        order("{'to': 'objects', 'if_version': '0'}").isRefusal(400, "'if_version'");
        order(" ".repeat(JsonBody.MAX_BYTES + 1)).isRefusal(413, "limit");
        assertNothingWasOrdered();
    }
}
