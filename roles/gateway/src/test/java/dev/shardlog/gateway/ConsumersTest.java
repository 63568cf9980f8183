package dev.shardlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.ConsumerList.ConsumerView;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.gateway.log.ConsumerEndpoints;
import dev.shardlog.runtime.Principal.Right;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConsumersTest {
    @AutoClose
    private final Served served = new Served();

    @BeforeEach
    void writeAndRegister() {
        served.change(cluster -> {
            cluster.fill(0, 5);
            cluster.cut(0, "objects");
            cluster.fill(0, 3);
            cluster.fill(2, 2);
        });
        assertThat(served.api.registerConsumer("audit").join().positions())
                .isEqualTo(Map.of(0, 0L, 1, 0L, 2, 0L, 3, 0L));
    }

    private ConsumerView audit() {
        return served.api.consumers().join().consumers().getFirst();
    }

    private Served.Answer commit(String positions) {
        return served.send("POST", "/_log/consumers/audit/_commit", "{'positions': " + positions + "}");
    }

    @Test
    void lagFallsAsPositionsRiseAndTheyNeverMoveBack() {
        assertThat(audit())
                .extracting(ConsumerView::lag, ConsumerView::heldBytes)
                .containsExactly(10L, 1000L);
        served.api.commit("audit", Map.of(0, 8L, 2, 1L)).join();
        assertThat(commit("{'0': 2}").status()).isEqualTo(200);
        served.api.registerConsumer("audit").join();
        assertThat(audit())
                .isEqualTo(new ConsumerView(
                        "audit", false, 1, 0, 0, Map.of(0, 8L, 1, 0L, 2, 1L, 3, 0L), "cluster", false, false));

        served.api.removeConsumer("audit").join();
        commit("{'0': 8}").isRefusal(404, "no consumer 'audit'");
        served.send("DELETE", "/_log/consumers/audit", "").isRefusal(404, "no consumer");
    }

    /** The metadata store refuses a late order only if it has seen the one that backs out. */
    @Test
    void backingOutOfWhatHasNotLandedIsCommittedAndChangesNothing() {
        ClusterState before = served.look(cluster -> cluster.state);
        served.send("DELETE", "/_log/consumers/late", "").isRefusal(404, "no consumer 'late'");
        assertThat(served.send("DELETE", "/_log/backends/brokers/_drain", "").status())
                .isEqualTo(200);
        ClusterState after = served.look(cluster -> cluster.state);
        assertThat(after.version()).isEqualTo(before.version() + 2);
        assertThat(after).usingRecursiveComparison().ignoringFields("version").isEqualTo(before);
    }

    private int commitAs(String token, String consumer, int position) {
        byte[] body = ("{\"positions\": {\"0\": " + position + "}}").getBytes(UTF_8);
        return served.start(
                        "POST", "/_log/consumers/" + consumer + "/_commit", body, "Authorization", "Bearer " + token)
                .join()
                .status();
    }

    @Test
    void onlyItsOwnerMovesAConsumerUntilAnOperatorAssignsIt() {
        String shop = served.api.createToken("shop", List.of(Right.READ)).join().token();
        assertThat(commitAs(shop, "audit", 8)).isEqualTo(403);
        served.start("PUT", "/_log/consumers/audit", new byte[0], "Authorization", "Bearer " + shop)
                .join()
                .isRefusal(403, "belongs to the token 'cluster'");
        assertThat(audit().positions().values()).containsOnly(0L);

        served.send("PUT", "/_log/consumers/audit/_owner", "{'token': 'shpo'}").isRefusal(404, "no token");
        served.api.assignConsumer("audit", "shop").join();
        assertThat(commitAs(Served.TOKEN, "audit", 8)).isEqualTo(403);
        assertThat(commitAs(shop, "audit", 7)).isEqualTo(200);
        assertThat(audit().positions()).containsEntry(0, 7L);
        assertThat(served.api.history().join().history().getLast().what())
                .isEqualTo("assigned the consumer audit to the token shop");
    }

    @Test
    void aConsumerWithNoOwnerGoesToItsNextCommitter() {
        served.change(cluster -> cluster.apply(new ConsumerCommand.Subscribe("old")));
        String shop = served.api.createToken("shop", List.of(Right.READ)).join().token();
        assertThat(commitAs(shop, "old", 0)).isEqualTo(200);
        assertThat(commitAs(Served.TOKEN, "old", 8)).isEqualTo(403);
    }

    @Test
    void aRefusedCommitMovesNoShard() {
        commit("{'2': 1, '0': 9}").isRefusal(400, "beyond the tail of shard 0, 8");
        commit("{'2': 1, '4': 0}").isRefusal(400, "no shard 4");
        commit("{'2': 1, 'x': 0}").isRefusal(400, "shard's number");
        commit("{'2': 1, '0': -1}").isRefusal(400, "whole number");
        commit("[1]").isRefusal(400, "'positions'");
        assertThat(audit().positions().values()).containsOnly(0L);
    }

    @Test
    void withNoWriterOnlyWhatTheChainProvesCanBeCommitted() {
        served.change(cluster -> cluster.silent.add("writer-1"));
        assertThat(commit("{'0': 5}").status()).isEqualTo(200);
        commit("{'0': 6}").isRefusal(503, "no reachable writer");
    }

    @Test
    void aDelayedCommitDoesNotMoveALaterRegistration() {
        served.change(cluster -> cluster.beforeCommits.add(() -> {
            cluster.apply(new ConsumerCommand.Unsubscribe(
                    "audit", cluster.state.consumers().get("audit").generation()));
            cluster.apply(new ConsumerCommand.Subscribe("audit"));
        }));
        commit("{'0': 5}").isRefusal(404, "no consumer");
        assertThat(audit().positions().values()).containsOnly(0L);
    }

    @Test
    void indexersAreListedButCannotBeChanged() {
        served.send("PUT", "/_log/consumers/indexer-1", "").isRefusal(400, "is an indexer");
        served.send("DELETE", "/_log/consumers/indexer-1", "").isRefusal(400, "is an indexer");
        served.send("POST", "/_log/consumers/indexer-1/_commit", "{'positions': {'0': 5}}")
                .isRefusal(400, "is an indexer");
        assertThat(served.api.consumers().join().consumers())
                .filteredOn(ConsumerView::indexer)
                .extracting(ConsumerView::lag)
                .containsExactly(10L, 10L);
    }

    @Test
    void limitsNamesAndTheirNumber() {
        served.send("PUT", "/_log/consumers/a%20b", "").isRefusal(400, "invalid consumer name");
        served.change(cluster -> IntStream.range(1, ConsumerEndpoints.MAX_CONSUMERS)
                .forEach(n -> cluster.apply(new ConsumerCommand.Subscribe("c" + n))));
        served.send("PUT", "/_log/consumers/more", "").isRefusal(400, "the limit");
    }
}
