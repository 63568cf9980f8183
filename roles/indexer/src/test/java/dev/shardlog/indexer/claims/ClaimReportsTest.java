package dev.shardlog.indexer.claims;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each indexer has one partition of one shard, and that of shard 0 is away while its log grows. */
class ClaimReportsTest {
    private static final int BACKLOG = 2000;

    private static final class Scene {
        final Rig rig;
        final int size;
        final String away;
        int ids;
        long scanned;
        long questions;

        Scene(int size) {
            this.size = size;
            rig = new Rig(1, size, size, 1, size).startAll();
            List.of("shop", "notes").forEach(index -> rig.create(index, "{\"price\":{\"type\":\"long\"}}"));
            away = rig.state.layout().replicasOf(0).getFirst();
            rig.nodes.get(away).kill();
            rig.replayed = read -> read.thenApply(slice -> {
                scanned += slice.records().get().size();
                return slice;
            });
            rig.losesRequest = request -> {
                questions++;
                return false;
            };
        }

        String write(String index, int shard, String doc) {
            do {
                ids++;
            } while (Write.shardOf(index, "d" + ids, size) != shard);
            rig.nowMicros++;
            rig.appendAll(List.of(Write.upsert(index, "d" + ids, doc)));
            return "d" + ids;
        }

        void writeBacklog() {
            IntStream.range(0, BACKLOG).forEach(n -> write("shop", 0, "{\"price\":1}"));
        }

        void writeToTheOthers(String index, String doc) {
            IntStream.range(1, size).forEach(shard -> write(index, shard, doc));
        }

        String typeOf(String index, String field) {
            return rig.await(rig.indexes.mapping(index))
                    .at("/" + index + "/mappings/properties/" + field + "/type")
                    .asString("");
        }

        void awaitField(String index, String field) {
            for (int second = 0; second < 60 && typeOf(index, field).isEmpty(); second++) {
                rig.world.runFor(Duration.ofSeconds(1));
            }
            assertThat(typeOf(index, field)).isNotEmpty();
        }

        void bringBack() {
            rig.restart(away, new MemoryFolders());
            rig.awaitReady();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 18})
    void aBacklogIsReadOnceHoweverManyReplicasMeetANewField(int size) {
        Scene scene = new Scene(size);
        scene.writeBacklog();
        scene.writeToTheOthers("notes", "{\"likes\":1}");
        scene.awaitField("notes", "likes");
        assertThat(scene.scanned).isBetween((long) BACKLOG, BACKLOG * 5L / 4);
    }

    @Test
    void norAgainForAnIndexThatHasNoWriteInIt() {
        Scene scene = new Scene(6);
        scene.writeBacklog();
        for (int n = 0; n < 5; n++) {
            scene.writeToTheOthers("new" + n, "{\"likes\":1}");
            scene.rig.world.runFor(Duration.ofSeconds(1));
            scene.awaitField("new" + n, "likes");
        }
        assertThat(scene.scanned).isLessThan(BACKLOG * 5L / 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 18})
    void aReplicaThatYieldsAsksOnlyAboutTheWriteThatItWaitsFor(int size) {
        Scene scene = new Scene(size);
        scene.write("shop", 0, "{\"size\":\"XL\"}");
        scene.writeToTheOthers("shop", "{\"size\":42}");
        scene.rig.world.runFor(Duration.ofSeconds(5));
        scene.questions = 0;
        scene.rig.world.runFor(Duration.ofSeconds(10));
        assertThat(scene.questions / size).as("requests by each in 10 s").isBetween(1L, 60L);
        assertThat(scene.typeOf("shop", "size")).isEmpty();
        scene.bringBack();
        scene.awaitField("shop", "size");
        assertThat(scene.typeOf("shop", "size")).isEqualTo("text");
    }

    @Test
    void aClaimIsFoundInPagesThatWereReadForAnotherIndex() {
        Scene scene = new Scene(6);
        scene.write("shop", 0, "{\"size\":\"XL\"}");
        scene.writeBacklog();
        scene.writeToTheOthers("notes", "{\"likes\":1}");
        scene.awaitField("notes", "likes");
        assertTheEarlierSizeWins(scene);
    }

    @Test
    void aWriteThatFitsOnlyALaterMappingKeepsItsClaim() {
        Scene scene = new Scene(6);
        scene.write("shop", 0, "{\"code\":[1,\"x\"],\"size\":\"XL\"}");
        scene.write("shop", 1, "{\"code\":\"y\"}");
        scene.awaitField("shop", "code");
        scene.write("shop", 2, "{\"size\":42}");
        scene.rig.world.runFor(Duration.ofSeconds(5));
        assertThat(scene.typeOf("shop", "size")).isEmpty();
    }

    @Test
    void aReportThatIsCutHidesNoClaim() {
        Scene scene = new Scene(6);
        for (int n = 0; n < 6; n++) {
            int first = 500 * n;
            scene.write(
                    "shop",
                    0,
                    IntStream.range(first, first + 500)
                            .mapToObj(field -> "\"f" + field + "\":1")
                            .collect(Collectors.joining(",", "{", "}")));
        }
        scene.write("shop", 0, "{\"size\":\"XL\"}");
        scene.write("notes", 1, "{\"likes\":1}");
        scene.writeToTheOthers("shop", "{\"size\":42}");
        scene.rig.world.runFor(Duration.ofSeconds(5));
        assertThat(scene.typeOf("shop", "size")).isEmpty();
        scene.bringBack();
        scene.awaitField("shop", "size");
        assertThat(scene.typeOf("shop", "size")).isEqualTo("text");
    }

    @Test
    void anotherIndexerReportsIfThePartitionsOwnCannotReadTheLog() {
        Scene scene = new Scene(6);
        scene.bringBack();
        scene.rig.cutFromLog.add(scene.away);
        scene.write("shop", 0, "{\"colour\":\"red\"}");
        scene.writeToTheOthers("shop", "{\"likes\":1}");
        scene.awaitField("shop", "likes");
    }

    @Test
    void anIndexerThatHasNotHeardOfAnIndexDoesNotReportThatItHasNoClaims() {
        Scene scene = new Scene(6);
        scene.bringBack();
        scene.rig.cutFromMetadata.add(scene.away);
        scene.rig.world.runFor(Duration.ofSeconds(1));
        scene.write("late", 0, "{\"size\":\"XL\"}");
        scene.writeToTheOthers("late", "{\"size\":42}");
        scene.rig.world.runFor(Duration.ofSeconds(5));
        assertThat(scene.typeOf("late", "size")).isEmpty();
        scene.rig.cutFromMetadata.clear();
        scene.awaitField("late", "size");
        assertThat(scene.typeOf("late", "size")).isEqualTo("text");
    }

    private static void assertTheEarlierSizeWins(Scene scene) {
        scene.writeToTheOthers("shop", "{\"size\":42}");
        scene.rig.world.runFor(Duration.ofSeconds(10));
        assertThat(scene.typeOf("shop", "size")).isEmpty();
        scene.bringBack();
        scene.awaitField("shop", "size");
        assertThat(scene.typeOf("shop", "size")).isEqualTo("text");
    }
}
