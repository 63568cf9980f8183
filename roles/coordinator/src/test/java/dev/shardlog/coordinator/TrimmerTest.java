package dev.shardlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ElapsedTime;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.log.Link;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** One shard with a retention of 48 hours. Its segments' dates are all wrong, by a year either way. */
class TrimmerTest {
    private static final Duration RETENTION = Duration.ofDays(2);

    private ClusterState state = ClusterState.UNCREATED.apply(new Command.Create(
            new Settings("test", 1, 0, RETENTION.toMillis(), new TreeMap<>()),
            List.of(new BackendSpec("brokers", Role.BROKER)),
            "brokers"));

    private List<Trimmer> coordinators = List.of(new Trimmer());
    private long nowNs;
    private int segments;

    TrimmerTest() {
        roll();
    }

    private void roll() {
        Segment last = state.shard(0).chain().open();
        Segment.End end = new Segment.End(2, TimeUnit.DAYS.toMicros(segments % 2 == 0 ? 365 : -365), 1);
        Segment next = Segment.open(new SegmentId(0, 0, segments), "brokers", new Placement(List.of()), segments);
        segments++;
        state = state.apply(new ChainCommand.Extend(
                List.of(new Link(last == null ? null : last.id(), end, next)), List.of(next.id())));
    }

    /** All coordinators plan on the same state, once a minute. */
    private void run(Duration period) {
        for (long minute = 0; minute < period.toMinutes(); minute++) {
            coordinators.forEach(each -> each.observe(state, nowNs));
            nowNs += TimeUnit.MINUTES.toNanos(1);
            ClusterState seen = state;
            for (Trimmer each : coordinators) {
                each.count(seen, nowNs).ifPresent(this::commitUnlessOutrun);
                each.trim(state, nowNs).ifPresent(command -> state = state.apply(command));
            }
        }
    }

    private void commitUnlessOutrun(Command command) {
        try {
            state = state.apply(command);
        } catch (Failure outrun) {
            if (outrun.kind() != Failure.Kind.CONFLICT) {
                throw outrun;
            }
        }
    }

    private long dropped() {
        return state.shard(0).chain().head();
    }

    @Test
    void segmentsOutliveTheRetentionByLittleAndFewSamplesAreKept() {
        for (int rolls = 1; rolls <= 6 * 100; rolls++) {
            roll();
            run(Duration.ofMinutes(10));
            assertThat(dropped()).isBetween(rolls - 6 * 50L, Math.max(0, rolls - 6 * 48L + 1));
            assertThat(state.values()).hasSizeLessThan(200);
        }
    }

    @Test
    void twoCoordinatorsDoNotCountTheTimeTwice() {
        coordinators = List.of(new Trimmer(), new Trimmer());
        run(Duration.ofHours(1));
        assertThat(ElapsedTime.millis(state)).isEqualTo(TimeUnit.HOURS.toMillis(1));
        assertThat(ElapsedTime.hasPassed(state, 0, Duration.ofMinutes(58))).isTrue();
        assertThat(ElapsedTime.hasPassed(state, 0, Duration.ofMinutes(59))).isFalse();
    }

    @Test
    void aRestartKeepsTheAgesAndDowntimeAddsNothing() {
        roll();
        run(RETENTION.minusHours(1));
        nowNs += TimeUnit.DAYS.toNanos(3);
        coordinators = List.of(new Trimmer());
        run(Duration.ofMinutes(59));
        assertThat(dropped()).isZero();
        run(Duration.ofMinutes(2));
        assertThat(dropped()).isOne();
    }

    @Test
    void anIdleClusterCommitsOnceAMinuteEvenWithAShortRetention() {
        state = state.apply(new SettingsCommand.Configure(null, 5000L));
        roll();
        run(Duration.ofMinutes(3));
        assertThat(dropped()).isOne();
        assertThat(state.values()).hasSize(1);
        assertThat(coordinators.getFirst().count(state, nowNs + TimeUnit.SECONDS.toNanos(59)))
                .isEmpty();
    }
}
