package dev.shardlog.indexer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StalenessTest {
    private final Rig rig = new Rig(1, 4, 4).startAll();

    @BeforeEach
    void createIndex() {
        rig.create("shop", "{}");
        rig.world.runFor(Duration.ofSeconds(2));
    }

    @Test
    void anAnswerIsAsOldAsItsOldestPartition() {
        assertThat(rig.world.await(count(Map.of())).lagMillis().orElseThrow()).isLessThan(1500);

        cutOnePairForSixSeconds();

        assertThat(rig.world.await(count(Map.of())).lagMillis().orElseThrow()).isBetween(6000L, 8000L);
    }

    @Test
    void anAnswerThatIsOlderThanItsCallerAllowsIsRefusedAtOnce() {
        cutOnePairForSixSeconds();
        long startNs = rig.world.nowNs();

        assertThatThrownBy(() -> rig.await(count(Map.of("max_staleness", "5s"))))
                .hasMessageContaining("[max_staleness]")
                .isInstanceOfSatisfying(
                        Failure.class, it -> assertThat(it.kind()).isEqualTo(Failure.Kind.RETRYABLE));
        assertThat(Duration.ofNanos(rig.world.nowNs() - startNs)).isLessThan(Duration.ofSeconds(1));
        assertThat(rig.world.await(count(Map.of("max_staleness", "10s"))).status())
                .isEqualTo(200);
    }

    @Test
    void aSearchThatAllowsNoStalenessReflectsEveryEarlierWrite() {
        for (int n = 1; n <= 10; n++) {
            rig.append(Write.upsert("shop", "id-" + n, "{}"));

            assertThat(rig.await(count(Map.of("max_staleness", "0")))
                            .get("count")
                            .intValue())
                    .isEqualTo(n);
        }
    }

    @Test
    void aLimitThatIsNoTimeIsRefusedByName() {
        assertThatThrownBy(() -> rig.await(count(Map.of("max_staleness", "soon"))))
                .hasMessageContaining("[max_staleness] must be a time");
    }

    private void cutOnePairForSixSeconds() {
        rig.cutFromLog.addAll(List.of("indexer-3", "indexer-4"));
        rig.world.runFor(Duration.ofSeconds(6));
    }

    private CompletableFuture<JsonReply> count(Map<String, String> parameters) {
        return rig.client.searching().count("shop", new SearchParameters(parameters), new byte[0]);
    }
}
