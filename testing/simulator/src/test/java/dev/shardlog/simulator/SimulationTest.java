package dev.shardlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
@Tag("longest")
class SimulationTest {
    private static final int SEEDS = 300;

    @Test
    void fixedSeedsKeepEveryPromise() {
        List<Simulation.Summary> runs =
                LongStream.range(0, SEEDS).parallel().mapToObj(Simulation::run).toList();
        assertThat(runs.stream().mapToInt(Simulation.Summary::writes).sum()).isGreaterThan(100 * SEEDS);
        assertThat(runs.stream().mapToInt(Simulation.Summary::faults).sum()).isGreaterThan(5 * SEEDS);
        assertThat(runs).filteredOn(Simulation.Summary::waits).hasSizeLessThan(SEEDS / 100);
    }

    /** None has indexers, which would take several times as long. */
    @Test
    void seedsInWhichAddressesAndMembersChangeKeepEveryPromise() {
        assertThat(LongStream.range(0, 40)
                        .parallel()
                        .mapToObj(nth -> Simulation.run(Simulation.FIRST_WITH_MOVES + 5 * nth)))
                .filteredOn(Simulation.Summary::waits)
                .hasSizeLessThan(2);
    }

    @Test
    void seedsInWhichMembersAreAddedAndRemovedKeepEveryPromise() {
        assertThat(LongStream.range(0, 30)
                        .parallel()
                        .mapToObj(nth -> Simulation.run(Simulation.FIRST_WITH_SEATS + 5 * nth)))
                .filteredOn(Simulation.Summary::waits)
                .hasSizeLessThan(2);
    }

    @Test
    void seedsThatRaiseTheLevelKeepEveryPromise() {
        assertThat(LongStream.range(0, 15)
                        .parallel()
                        .mapToObj(nth -> Simulation.run(Simulation.FIRST_WITH_UPGRADES + nth)))
                .filteredOn(Simulation.Summary::waits)
                .hasSizeLessThan(2);
    }

    @Test
    void seedsThatDestroyTheMetadataLoseOnlyWhatAnOperatorAccepts() {
        assertThat(LongStream.range(0, 70)
                        .parallel()
                        .mapToObj(nth -> Simulation.run(Simulation.FIRST_WITH_DISASTERS + nth)))
                .allMatch(run -> run.writes() > 0);
    }

    @Test
    void aPromotedMirrorHasAllThatItsLagHasPromised() {
        assertThat(LongStream.range(0, 20)
                        .parallel()
                        .mapToObj(nth -> Simulation.run(Simulation.FIRST_WITH_MIRRORS + nth)))
                .allMatch(run -> run.writes() > 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {3, 16, 41, Simulation.FIRST_WITH_MOVES, Simulation.FIRST_WITH_DISASTERS})
    void aSeedReplays(long seed) {
        assertThat(Simulation.run(seed)).isEqualTo(Simulation.run(seed));
    }
}
