package dev.shardlog.simulator.documents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.simulator.jobs.JobScene;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** An index that a job has filled refuses the external versions that its source refused. */
class CarriedVersionsTest {
    private final JobScene scene = new JobScene(1, Duration.ofHours(1));

    CarriedVersionsTest() {
        scene.ask("PUT /v1", "{'aliases':{'shop':{}}}");
        scene.ask("PUT /v2", "");
    }

    private int write(String verb, String name, String id, long version) {
        return scene.tryTo(
                        "%s /%s/_doc/%s?version_type=external&version=%d".formatted(verb, name, id, version),
                        verb.equals("PUT") ? "{'stock':" + version + "}" : "")
                .status();
    }

    /** Leaves each kind of history, at version 100. */
    private void writeAll(String round) {
        write("PUT", "shop", "kept" + round, 100);
        write("PUT", "shop", "deleted" + round, 50);
        write("DELETE", "shop", "deleted" + round, 100);
        write("DELETE", "shop", "absent" + round, 100);
        write("DELETE", "shop", "back" + round, 50);
        write("PUT", "shop", "back" + round, 100);
    }

    private void assertAllAreRemembered(String name, String round) {
        for (String kind : new String[] {"kept", "deleted", "absent", "back"}) {
            String id = kind + round;
            assertThat(scene.tryTo("GET /" + name + "/_doc/" + id, "").status())
                    .as(id)
                    .isEqualTo(kind.equals("kept") || kind.equals("back") ? 200 : 404);
            assertThat(write("PUT", name, id, 100)).as(id).isEqualTo(409);
            assertThat(write("PUT", name, id, 101)).as(id).isBetween(200, 201);
        }
    }

    private Map<String, Long> versions(String index) {
        scene.ask("POST /" + index + "/_refresh", "");
        Map<String, Long> versions = new TreeMap<>();
        scene.ask("GET /" + index + "/_search?size=1000&version=true", "")
                .at("/hits/hits")
                .forEach(hit -> versions.put(
                        hit.get("_id").asString(), hit.get("_version").asLong()));
        return versions;
    }

    @Test
    void aReindexCarriesThoseOfItsFirstCopyAndThoseThatItFollows() {
        scene.feedFor("shop", 20);
        write("PUT", "shop", "zero", 0);
        writeAll("-before");
        scene.ask("PUT /_log/jobs/v2", "{'reindex':'shop'}");
        writeAll("-during");
        assertThat(scene.ask("GET /_alias/shop", "").propertyNames()).containsExactly("v1");
        scene.awaitDone("v2");

        assertThat(versions("v2")).containsEntry("zero", 0L).isEqualTo(versions("v1"));
        assertAllAreRemembered("shop", "-before");
        assertAllAreRemembered("shop", "-during");
    }

    @Test
    void aRestoreCarriesThoseOfItsInstant() {
        scene.feedFor("shop", 20);
        writeAll("");
        Map<String, Long> then = versions("v1");
        String at = scene.now();
        write("PUT", "shop", "kept", 200);
        write("PUT", "shop", "deleted", 200);

        scene.ask("PUT /_log/jobs/copy", JobScene.restoring("v1", at));

        assertThat(scene.awaitDone("copy").get("documents").asInt()).isEqualTo(then.size());
        assertThat(versions("copy")).isEqualTo(then);
        assertAllAreRemembered("copy", "");
    }

    @Test
    void alsoIfTheShardsHaveSinceForgottenThemWhileIdle() {
        writeAll("");
        String at = scene.now();
        scene.world.runFor(Duration.ofMinutes(25));

        scene.ask("PUT /_log/jobs/copy", JobScene.restoring("v1", at));

        scene.awaitDone("copy");
        assertAllAreRemembered("copy", "");
    }

    @Test
    void anExportHasDeletionsOnlyIfItIsAsked() {
        writeAll("");

        assertThat(scene.exported(scene.ask("POST /shop/_export", "")))
                .hasSize(2)
                .allMatch(line -> line.has("_source"));
        assertThat(scene.exported(scene.ask("POST /shop/_export?deletions=true", "")))
                .filteredOn(line -> line.has("_deleted"))
                .map(line -> line.get("_deleted").asString() + " " + line.get("_version"))
                .containsExactlyInAnyOrder("deleted 100", "absent 100", "back 50");
    }
}
