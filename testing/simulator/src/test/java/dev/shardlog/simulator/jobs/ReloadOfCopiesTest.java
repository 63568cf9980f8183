package dev.shardlog.simulator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the cluster has written from old documents never takes the place of a reload's file. See loss-2000. */
class ReloadOfCopiesTest {
    private static final String JOB = "PUT /_log/jobs/night";

    private final JobScene scene = new JobScene(2, Duration.ofHours(1));
    private String since;

    ReloadOfCopiesTest() {
        scene.ask("PUT /v1", "{'aliases':{'shop':{}}}");
        List.of("a", "b", "dropped").forEach(id -> scene.ask("PUT /shop/_doc/" + id + "?refresh", "{'stock':1,'x':1}"));
        List.of("a", "new").forEach(id -> scene.ask("PUT /other/_doc/" + id + "?refresh", "{'stock':2}"));
        since = scene.now();
    }

    private String order(String alias, boolean loaded) {
        return "{'reload':'%s','since':'%s','loader':'a','loaded':%b}".formatted(alias, since, loaded);
    }

    private String reload(String alias, String target) {
        scene.ask("PUT /_log/jobs/" + target, order(alias, false));
        List.of("a", "b", "new").forEach(id -> scene.ask("PUT /" + target + "/_doc/" + id, "{'stock':9}"));
        scene.ask("PUT /_log/jobs/" + target, order(alias, true));
        return scene.awaitEnd(target).toString();
    }

    @Test
    void anUpdateByQueryIsLeftOutAndADeleteByQueryIsRepeated() {
        scene.ask("POST /shop/_update/a?refresh", "{'doc':{'stock':5}}");
        scene.ask("POST /shop/_update_by_query?refresh", "");
        scene.ask("POST /shop/_delete_by_query", "{'query':{'ids':{'values':['b']}}}");

        assertThat(reload("shop", "night")).contains("done");
        assertThat(scene.found("shop")).isEqualTo(Map.of("a", 5L, "new", 9L));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/shop/_update_by_query {'_source':['stock']}",
                "/_reindex {'source':{'index':'other'},'dest':{'index':'shop'}}",
                "/_reindex {'source':{'index':'other'},'dest':{'index':'shop','version_type':'external_gte'}}",
                "/_reindex {'source':{'index':'other'},'dest':{'index':'shop','op_type':'create'},'conflicts':'proceed'}"
            })
    void aCopyOfUnknownAgeFailsItUntilTheFileIsLater(String request) {
        String[] words = request.split(" ", 2);
        scene.ask("POST " + words[0], words[1]);

        assertThat(reload("shop", "night")).contains("failed", "documents were copied into [v1]");
        assertThat(scene.ask("GET /_alias/shop", "").propertyNames()).containsExactly("v1");

        since = scene.now();
        assertThat(reload("shop", "morning")).contains("done");
    }

    @Test
    void aCopyThatWasDeclinedFailsNothing() {
        scene.ask(
                "POST /_reindex",
                "{'source':{'index':'other','query':{'ids':{'values':['a']}}},'dest':{'index':'shop','op_type':'create'},'conflicts':'proceed'}");

        assertThat(reload("shop", "night")).contains("done");
    }

    /** See loss-2543. */
    @ParameterizedTest
    @ValueSource(strings = {"", ",{'add':{'index':'other','alias':'shop'}}"})
    void alsoOnceThatJobIsForgottenAndItsAliasHasLeft(String nextIndex) {
        assertThat(reload("shop", "v2")).contains("done");
        scene.ask("PUT /v2/_alias/catalog", "");
        scene.ask("POST /_aliases", "{'actions':[{'remove':{'index':'v2','alias':'shop'}}" + nextIndex + "]}");
        String early = order("catalog", false);
        since = scene.now();
        for (int job = 0; job < 34; job++) {
            scene.ask("PUT /_log/jobs/x" + job, order("catalog", false));
            scene.ask("DELETE /_log/jobs/x" + job, "");
        }
        assertThat(scene.ask("GET /_log/jobs", "").toString()).doesNotContain("\"index\":\"v2\"");

        assertThat(scene.tryTo(JOB, early).toString()).contains("status=400", "a job has filled [v2]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"reindex", "restore", "reload"})
    void anIndexThatAJobHasFilledSinceIsRefusedUnderAnyAlias(String kind) {
        switch (kind) {
            case "reindex" -> {
                scene.ask("PUT /v2", "");
                scene.ask("PUT /_log/jobs/v2", "{'reindex':'shop'}");
            }
            case "restore" -> scene.ask("PUT /_log/jobs/v2", JobScene.restoring("v1", scene.now()));
            default -> reload("shop", "v2");
        }
        scene.awaitDone("v2");
        scene.ask("PUT /v2/_alias/catalog", "");

        assertThat(scene.tryTo(JOB, order("catalog", false)).toString())
                .contains("status=400", "a job has filled [v2]");

        since = scene.now();
        assertThat(reload("catalog", "night")).contains("done");
        assertThat(scene.found("catalog")).isEqualTo(Map.of("a", 9L, "b", 9L, "new", 9L));
    }
}
