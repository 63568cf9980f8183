package dev.shardlog.simulator.resends;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.feed.MetadataProtocol.CommitCommand;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.jobs.JobScene;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request's command lands, and the metadata's answers are lost for a while. The client is never told that it was refused. */
final class LostCommitAnswerTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            DELETE /_index_template/old | ""
            PUT /_index_template/new?create=true | {'index_patterns':['new-*']}
            PUT /shop/_mapping | {'properties':{'size':{'type':'long'}}}
            PUT /other | {}
            DELETE /shop | ""
            DELETE /shop/_alias/front | ""
            DELETE /_log/consumers/mirror | ""
            """)
    void itSucceedsOrItsOutcomeIsUnknown(String route, String body) {
        JobScene scene = new JobScene(1, Duration.ofHours(1));
        scene.ask("PUT /shop", "{'aliases':{'front':{}}}");
        scene.ask("PUT /_index_template/old", "{'index_patterns':['old-*']}");
        scene.ask("PUT /_log/consumers/mirror", "");
        Wires.Rule lost = scene.world
                .wires()
                .drop(message -> message.answer()
                        && message.request() instanceof CommitCommand commit
                        && commit.command() instanceof Command.Ordered);
        scene.world.after(Duration.ofSeconds(3), lost::lift);
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        scene.http.sendTo("writer-1", route, body.replace('\'', '"'), null, answer::complete);
        Http.Answer given = scene.world.await(answer);

        assertThat(given.status()).as("%s", given.json()).isIn(200, 503);
        assertThat(given.json().toString()).doesNotContain("nothing was");
    }
}
