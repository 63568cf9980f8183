package dev.shardlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.log.Chain;
import dev.shardlog.log.Link;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Chains whose ends a wrong clock dated. Times are in hours, and the retention is 48. */
class TrimmerTest {
    private final Trimmer trimmer = new Trimmer();

    private static Chain endedAt(long... hours) {
        Chain chain = Chain.EMPTY.nextEpoch();
        for (int number = 0; number <= hours.length; number++) {
            Segment last = chain.open();
            Segment.End end = new Segment.End(2, last == null ? 0 : TimeUnit.HOURS.toMicros(hours[number - 1]), 1);
            Segment next = Segment.open(new SegmentId(0, 1, number), "brokers", new Placement(List.of()), number);
            chain = chain.link(new Link(last == null ? null : last.id(), end, next));
        }
        return chain;
    }

    private int expired(Chain chain, long hour) {
        List<SegmentId> kept =
                trimmer.firstKept(List.of(chain), TimeUnit.HOURS.toMicros(hour - 48), TimeUnit.HOURS.toMicros(hour));
        return kept.isEmpty() ? 0 : kept.getFirst().number();
    }

    @Test
    void anEndDatedAheadExpiresWithTheNextOne() {
        Chain chain = endedAt(100, 9000, 102, 103);
        assertThat(expired(chain, 149)).isEqualTo(1);
        assertThat(expired(chain, 150)).isEqualTo(3);
    }

    @Test
    void inAnIdleShardItExpiresARetentionAfterItWasFirstSeen() {
        Chain chain = endedAt(9000);
        assertThat(expired(chain, 100)).isZero();
        assertThat(expired(chain, 147)).isZero();
        assertThat(expired(chain, 148)).isEqualTo(1);
    }

    @Test
    void anEndDatedBehindIsKeptUntilTheNextOneExpires() {
        Chain chain = endedAt(100, 20, 110);
        assertThat(expired(chain, 157)).isZero();
        assertThat(expired(chain, 158)).isEqualTo(3);
    }
}
