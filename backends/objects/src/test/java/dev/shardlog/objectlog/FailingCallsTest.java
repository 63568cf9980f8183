package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Registry;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket.Verb;
import dev.shardlog.testkit.TestAppender;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A store that is well, but fails the calls of one service, or those of one kind. */
class FailingCallsTest {
    private final Scene scene = new Scene(3, Tunings.SMALL);
    private final TestAppender appender = scene.open(0);

    @Test
    @KnownBug(id = "hang-5", failsWith = "a seal by the service that reaches the store")
    void aServiceThatIsCutOffFromTheStoreHoldsUpNoSeal() {
        scene.write(3, appender);
        scene.services.kill("log-0");
        scene.pass(100);
        List<Registry.Server> line = RecoveryOwners.of(
                scene.holder(appender).incarnation(),
                scene.registry.view(scene.otherNode).servers());
        scene.bucket.refuse(call -> call.node().equals(line.getFirst().name()));

        CompletableFuture<Long> tail = scene.persist(scene.loglet(appender)::findTail);
        scene.pass(60_000);
        assertThat(tail).as("a seal by the service that reaches the store").isCompletedWithValue(3L);
    }

    @Test
    @KnownBug(id = "hang-6", failsWith = "the packs of one segment")
    void aPackThatCannotBeListedIsNotStoredAgainAndAgain() {
        scene.write(3, appender);
        scene.bucket.refuse(call -> call.verb() == Verb.LIST && call.key().startsWith(Keys.PACKS));
        scene.end(appender);
        scene.pass(60_000);
        assertThat(scene.bucket.keys(Keys.PACKS)).as("the packs of one segment").hasSizeLessThanOrEqualTo(2);
    }
}
