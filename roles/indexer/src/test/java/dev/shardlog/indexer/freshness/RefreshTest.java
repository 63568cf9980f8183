package dev.shardlog.indexer.freshness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.routing.Refresher;
import dev.shardlog.query.routing.Refreshes;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RefreshTest {
    private static final String ALL = "{\"match_all\":{}}";

    private final Rig rig = new Rig(1, 4, 2).apart().startAll();

    @BeforeEach
    void writeToTwoIndexes() {
        rig.appendAll(List.of(Write.upsert("shop", "a", "{}"), Write.upsert("banners", "a", "{}")));
        rig.refresh("shop,banners");
        rig.world.runFor(Duration.ofSeconds(1));
    }

    @Test
    void onlyItsCallerWaitsForARefreshThatNoReplicaHasReached() {
        rig.cutFromLog.addAll(List.of("indexer-1", "indexer-2"));
        List<Ack> acks = rig.appendAll(List.of(Write.upsert("shop", "b", "{}")));
        List<CompletableFuture<?>> refreshes = List.of(
                rig.client.refresh("shop", ""),
                rig.client.documents().reveal(List.of("shop"), acks, Duration.ofSeconds(8)));
        rig.world.runFor(Duration.ofSeconds(4));

        assertThat(rig.count("shop", ALL)).isOne();
        assertThat(rig.count("banners", ALL)).isOne();
        assertThat(refreshes).noneMatch(CompletableFuture::isDone);

        rig.cutFromLog.clear();
        refreshes.forEach(rig.world::await);
        assertThat(rig.count("shop", ALL)).isEqualTo(2);
    }

    @Test
    void aReplicaThatLacksARefreshStillAnswersForOtherIndexes() {
        rig.cutFromLog.add("indexer-2");
        rig.appendAll(List.of(Write.upsert("banners", "b", "{}")));
        rig.refresh("banners");
        rig.nodes.get("indexer-1").kill();

        assertThat(rig.count("shop", ALL)).isOne();
        assertThatThrownBy(() -> rig.count("shop,banners", ALL)).hasMessageContaining("indexer-2");
    }

    @Test
    void aPausedReplicaDoesNotHoldUpARefresh() {
        rig.nodes.get("indexer-2").pause();
        rig.appendAll(List.of(Write.upsert("shop", "b", "{}")));
        CompletableFuture<?> refresh = rig.client.refresh("shop", "");

        rig.world.runFor(Duration.ofSeconds(1));

        assertThat(refresh).isCompleted();
    }

    @Test
    void theMetadataKeepsFewFloorsAndLowersNoneHoweverManyIndexesAreRefreshed() {
        for (int n = 0; n < 40; n++) {
            rig.appendAll(List.of(Write.upsert("tenant-" + n, "a", "{}")));
            rig.refresh("tenant-" + n);
        }

        assertThat(rig.state.values("refreshed")).hasSizeLessThanOrEqualTo(33);
        for (int n = 0; n < 40; n++) {
            assertThat(writesBelowFloors("tenant-" + n)).isGreaterThanOrEqualTo(n + 3);
        }
        rig.refresh("tenant-*");
        assertThat(writesBelowFloors("tenant-0")).isEqualTo(42);
    }

    @Test
    void refreshesThatShareACommitKeepTheirOwnTails() {
        Refresher refresher = rig.client.documents().refresher;
        var _ = refresher.bind(List.of("one"), Map.of(0, 1L));
        var _ = rig.world.await(refresher.bind(List.of("other"), Map.of(0, 500L)));

        assertThat(writesBelowFloors("one")).isBetween(1L, 499L);
        assertThat(writesBelowFloors("other")).isGreaterThanOrEqualTo(500);
    }

    private long writesBelowFloors(String index) {
        return Arrays.stream(Refreshes.floors(rig.state, List.of(index))).sum();
    }
}
