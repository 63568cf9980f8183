package dev.shardlog.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BacklogCeilingTest {
    private static final int CEILING = 256 << 20;
    private static final int ANSWER = 1 << 20;

    @Test
    void hundredsOfStalledCallersStayBelowTheCeilingAndOneThatReadsIsServed() {
        Backlog backlog = new Backlog(CEILING);
        long[] held = new long[500];
        List<Backlog.Share> stalled = IntStream.range(0, held.length)
                .mapToObj(caller -> backlog.share(() -> held[caller] = 0))
                .toList();
        Backlog.Share reading = backlog.share(() -> {
            throw new AssertionError("a caller that reads was disconnected");
        });
        for (int round = 0; round < 10; round++) {
            for (int caller = 0; caller < held.length; caller++) {
                if (stalled.get(caller).admit(ANSWER)) {
                    held[caller] += ANSWER;
                }
                assertThat(reading.admit(ANSWER)).isTrue();
                reading.remove(ANSWER);
                assertThat(Arrays.stream(held).sum()).isLessThanOrEqualTo(CEILING);
            }
        }
    }
}
