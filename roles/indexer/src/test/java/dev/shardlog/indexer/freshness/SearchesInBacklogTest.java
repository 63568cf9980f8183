package dev.shardlog.indexer.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas that are minutes behind one index's feed go on answering searches of another. */
class SearchesInBacklogTest {
    private static final String ALL = "{\"match_all\":{}}";

    private final Rig rig = new Rig(1, 1, 2).apart().startAll();

    @BeforeEach
    void fallBehind() {
        rig.appendAll(List.of(Write.upsert("shop", "a", "{}"), Write.upsert("banners", "a", "{}")));
        rig.refresh("shop,banners");
        rig.appendAll(Collections.nCopies(100_000, Write.upsert("feed", "first", "{}")));
        rig.appendAll(List.of(Write.upsert("feed", "last", "{}")));
        rig.world.runFor(Duration.ofSeconds(6));
        assertThat(rig.count("shop", ALL)).isOne();
    }

    @Test
    void aRefreshOfAThirdIndexFailsNoSearch() {
        rig.gateway.detach(rig.client.refresh("banners", ""));

        assertSearchesAreAnswered();
    }

    @Test
    void searchesAreAnsweredThreeSecondsAfterAnOutageOfTheLog() {
        rig.cutFromLog.addAll(rig.indexers.keySet());
        rig.world.runFor(Duration.ofSeconds(20));
        rig.cutFromLog.clear();
        rig.world.runFor(Duration.ofSeconds(3));

        assertSearchesAreAnswered();
    }

    private void assertSearchesAreAnswered() {
        for (int search = 0; search < 60; search++) {
            assertThat(rig.count("shop", ALL)).isOne();
            rig.world.runFor(Duration.ofMillis(500));
        }
        assertThat(rig.count("feed", ALL)).as("the backlog has lasted").isOne();
    }
}
