package dev.shardlog.simulator.documents;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.jobs.Job;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.jobs.JobScene;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A word is planted in a hidden field, and sought wherever a token without {@code write} can look. See security-2000 and security-2001. */
class HiddenWordTest {
    private static final String WORD = "zanzibar";
    private static final String SECRET = "{'type':'keyword','index':false,'doc_values':false}";
    private static final String SEARCH =
            "{'fields':['*'],'stored_fields':['*'],'_source':true,'aggs':{'all':{'terms':{'field':'supplier'}}}}";

    /** By name, the mappings of empty indexes in which the word would show. */
    private static final Map<String, String> OPEN = Map.of(
            "plain",
            "{}",
            "stored",
            hiding("{'type':'keyword','index':false,'doc_values':false,'store':true}"),
            "counted",
            hiding("{'type':'keyword'}"),
            "dynamic",
            "{'_source':{'excludes':['supplier']}}");

    private final JobScene scene = new JobScene(
            new SimCluster(new World(1), new SimCluster.Shape(1, 3, 1, 2, 3, 1, 1, Duration.ofDays(1)), "brokers"));

    HiddenWordTest() {
        scene.ask("PUT /_log/settings", "{'changes':'true'}");
        scene.ask("PUT /shop-1", "{'aliases':{'shop':{}},'mappings':" + hiding(SECRET) + "}");
        scene.ask("PUT /shop/_doc/1?refresh", "{'title':'kettle','supplier':'" + WORD + "'}");
    }

    private static String hiding(String field) {
        return "{'_source':{'excludes':['supplier']},'properties':{'supplier':" + field + "}}";
    }

    private String token(String rights) {
        String token = scene.ask("PUT /_tokens/limited", "{'rights':[" + rights + "]}")
                .get("token")
                .asString();
        scene.world.runFor(Duration.ofMillis(500));
        return token;
    }

    private Http.Answer ask(String token, String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        scene.http.deliver(
                "writer-1",
                route,
                body.replace('\'', '"'),
                Map.of("Authorization", "Bearer " + token),
                answer::complete);
        return scene.world.await(answer);
    }

    /** Returns what a token with every right is told. */
    private String failAReindex() {
        scene.ask("PUT /misfit", "{'mappings':" + hiding("{'type':'long'}") + "}");
        scene.ask("PUT /_log/jobs/misfit", "{'reindex':'shop'}");
        return scene.awaitEnd("misfit").toString();
    }

    @ParameterizedTest
    @ValueSource(strings = {"'read'", "'operate'", "'read','operate','metrics'"})
    void noRouteShowsIt(String rights) {
        String token = token(rights);
        assertThat(failAReindex()).contains("rejects the document [1]", WORD);
        String part = scene.ask("POST /shop/_export", "").at("/parts/0").asString();
        OPEN.forEach((index, mappings) -> {
            scene.ask("PUT /" + index, "{'mappings':" + mappings + "}");
            assertThat(ask(token, "PUT /_log/jobs/" + index, "{'reindex':'shop'}")
                            .status())
                    .as(index)
                    .isEqualTo(403);
        });
        if (ask(token, "PUT /_log/jobs/restored", JobScene.restoring("shop-1", scene.now()))
                .isOk()) {
            scene.awaitDone("restored");
        }

        Predicate<String> deletes = route -> route.startsWith("DELETE");
        callAll(token, part, deletes.negate());
        callAll(token, part, deletes);
        callAll(token, part, route -> route.startsWith("GET"));
    }

    private void callAll(String token, String part, Predicate<String> chosen) {
        scene.cluster.gateway("writer-1").routes().stream()
                .filter(chosen)
                .flatMap(route -> List.of("shop", "shop-1", "misfit", "restored").stream()
                        .map(index -> route.replace("{index}", index)
                                .replace("{shard}", "0")
                                .replace("{part}", part)
                                .replaceAll("\\{[a-z_]+}", "1")))
                .distinct()
                .forEach(route -> {
                    for (String body : List.of("", SEARCH, "{'ids':['1']}")) {
                        assertThat(ask(token, route, body).json().toString())
                                .as("%s %s", route, body)
                                .doesNotContain(WORD);
                    }
                });
    }

    @Test
    void anOperatorMayStillReindexIfItStaysSecret() {
        String token = token("'operate','read'");
        scene.ask(
                "PUT /shop-2", "{'mappings':" + hiding(SECRET + ",'title':{'type':'text','analyzer':'english'}") + "}");

        assertThat(ask(token, "PUT /_log/jobs/shop-2", "{'reindex':'shop'}").status())
                .isEqualTo(200);
        scene.awaitDone("shop-2");
    }

    @Test
    void aStoredFailureLacksIt() {
        failAReindex();

        assertMetadataLacksIt();
    }

    @Test
    void aFailureThatAnEarlierReleaseStoredLosesIt() {
        failAReindex();
        Job old = Objects.requireNonNull(Job.of(scene.cluster.state(), "misfit"))
                .failed("[misfit] rejects the document [1]: [supplier] cannot be " + WORD);
        scene.world.await(
                scene.cluster.attach("earlier-release").metadata().commit(old.replacing(scene.cluster.state())));

        assertThat(scene.ask("GET /_log/jobs", "").toString())
                .contains("failed")
                .doesNotContain(WORD);
        scene.world.runFor(Duration.ofSeconds(5));
        assertMetadataLacksIt();
    }

    private void assertMetadataLacksIt() {
        assertThat(scene.cluster.state().values().values())
                .noneMatch(stored -> new String(stored.bytes(), ISO_8859_1).contains(WORD));
    }
}
