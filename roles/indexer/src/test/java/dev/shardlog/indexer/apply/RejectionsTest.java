package dev.shardlog.indexer.apply;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.reads.RejectionFinder.Cursor;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class RejectionsTest {
    @Test
    void aWriteThatWasNotAppliedStaysOnRecordAcrossRestartsAndRebuilds() {
        Rig rig = new Rig(1, 1, 2).startAll();
        rig.append(Write.upsert("shop", "a", "{\"stock\":1}"));
        rig.append(Write.upsert("shop", "b", "{\"stock\":\"many\"}"));
        rig.append(Write.add("shop", "absent", "{\"stock\":1}"));
        rig.append(Write.delete("shop", "absent"));
        rig.append(Write.set("other", "absent", "{}"));
        JsonNode expected = Rig.JSON.readTree("""
                {"total": 2, "rejections": [
                  {"shard": 0, "position": 1, "index": "shop", "id": "b", "reason": "[stock] needs a number, not [many]"},
                  {"shard": 0, "position": 2, "index": "shop", "id": "absent",
                   "reason": "there is no document with this id to change"}]}""");
        assertThat(page(rig, "shop", Cursor.FIRST)).isEqualTo(expected);

        rig.awaitCleanup();
        rig.restart("indexer-1", rig.disks.get("indexer-1"));
        rig.restart("indexer-2", new MemoryFolders());
        rig.awaitReady();
        rig.world.runFor(Duration.ofSeconds(3));

        assertThat(rig.conditions.values())
                .isNotEmpty()
                .allSatisfy(condition -> assertThat(condition.copies().stream()
                                .mapToLong(Condition.Copy::rejections)
                                .sum())
                        .isEqualTo(3));
        assertThat(page(rig, "shop", Cursor.FIRST)).isEqualTo(expected);
        rig.nodes.get("indexer-1").kill();
        assertThat(page(rig, "sh*", Cursor.FIRST)).isEqualTo(expected);

        rig.await(rig.indexes.delete("shop", false));
        assertThat(page(rig, "*", Cursor.FIRST).get("total").intValue()).isOne();
    }

    @Test
    void aDeletionForgetsOrphanedAndFlawedWritesUnderANameThatWasDeletedBefore() {
        Rig rig = new Rig(1, 1, 1).startAll();
        // With no snapshot the log is not cleaned up.
        rig.bucket.refuse(call -> true);
        for (int generation = 0; generation < 3; generation++) {
            rig.append(Write.upsert("shop", "a", "{}"));
            rig.append(Write.upsert("shop", "b", "{}").orphaned());
            rig.append(Write.upsert("shop", "c".repeat(513), "{}"));
            assertThat(page(rig, "shop", Cursor.FIRST).get("total").intValue()).isEqualTo(2);

            rig.await(rig.indexes.delete("shop", false));
            assertThat(page(rig, "*", Cursor.FIRST).get("total").intValue())
                    .as("what is left of generation %d", generation)
                    .isZero();
        }
    }

    @Test
    void pagesGiveEveryRejectionOnceWithItsId() {
        Rig rig = new Rig(1, 3, 1).startAll();
        // With no snapshot the log is not cleaned up.
        rig.bucket.refuse(call -> true);
        rig.create("shop", "{\"n\":{\"type\":\"long\"}}");
        List<String> bad = IntStream.range(0, 1500).mapToObj(n -> "bad-" + n).toList();
        bad.forEach(id -> rig.appendAll(
                List.of(Write.upsert("shop", id, "{\"n\":\"" + id + "\"}"), Write.upsert("shop", "good", "{}"))));

        List<String> listed = new ArrayList<>();
        for (Cursor from = Cursor.FIRST; from != null; ) {
            JsonNode page = page(rig, "shop", from);
            assertThat(page.get("total").intValue()).isEqualTo(bad.size());
            for (JsonNode rejection : page.get("rejections")) {
                listed.add(rejection.get("id").asString());
                assertThat(rejection.get("reason").asString()).startsWith("[n] needs a number");
            }
            String[] next = page.path("next").asString("").split(":", -1);
            from = next.length < 2 ? null : new Cursor(Integer.parseInt(next[0]), Long.parseLong(next[1]));
        }
        assertThat(listed).containsExactlyInAnyOrderElementsOf(bad);
    }

    private static JsonNode page(Rig rig, String indexes, Cursor from) {
        return rig.await(rig.client.rejections().page(indexes, from, 200, Principal.CLUSTER));
    }
}
