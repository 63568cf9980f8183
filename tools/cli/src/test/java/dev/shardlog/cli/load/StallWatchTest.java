package dev.shardlog.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** Time here is virtual. */
class StallWatchTest {
    private long seconds;
    private final StallWatch watch = new StallWatch(Duration.ofSeconds(60), () -> TimeUnit.SECONDS.toNanos(seconds));

    /** Other writes are acknowledged each second until {@code busyUntil}, and the batch after 200 s. */
    private CompletableFuture<String> batch(long busyUntil) {
        return new CompletableFuture<>() {
            @Override
            public String get(long timeout, TimeUnit unit) throws TimeoutException {
                for (long end = seconds + unit.toSeconds(timeout); seconds < end; ) {
                    if (++seconds == 200) {
                        return "done";
                    }
                    if (seconds <= busyUntil) {
                        watch.noteProgress();
                    }
                }
                throw new TimeoutException();
            }
        };
    }

    @Test
    void aBatchMayTakeLongWhileOtherWritesGetThrough() {
        assertThat(watch.await(batch(190))).isEqualTo("done");
    }

    @Test
    void aLoadGivesUpAMinuteAfterItsLastAcknowledgement() {
        assertThatThrownBy(() -> watch.await(batch(25))).hasMessageContaining("no writes for 60 s");
        assertThat(seconds).isEqualTo(85);
    }
}
