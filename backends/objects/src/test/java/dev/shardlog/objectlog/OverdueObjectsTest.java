package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Erasure;
import dev.shardlog.testkit.TestAppender;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shards 0 and 2 are on {@code log-0}. See security-2002. */
class OverdueObjectsTest {
    private final Scene scene = new Scene(2, Tunings.SMALL);

    private List<String> problems() {
        return scene.registry.condition("log-0").problems();
    }

    @Test
    void healthNamesASegmentThatKeepsSharedObjectsPastTheDeadline() {
        TestAppender idle = scene.open(0);
        TestAppender neighbour = scene.open(2);
        scene.write(2, idle, neighbour);
        scene.end(neighbour);
        scene.pass(Erasure.deadline(Duration.ZERO).minusMinutes(1).toMillis());
        assertThat(problems()).isEmpty();

        scene.pass(Duration.ofMinutes(2).toMillis());
        assertThat(problems()).singleElement().asString().contains("overdue for erasure", "shard 0");

        scene.end(idle);
        scene.until("health forgets it", () -> problems().isEmpty());
    }
}
