package dev.shardlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs the seeds of {@link SimulationTest} with an {@link Archiving} other than their own. So each also runs at the default
 * settings, where no segment leaves the brokers, and only their repair can give it three copies.
 */
@Tag("slow")
@Tag("longest")
final class OtherArchivingSeedsTest {
    private static List<Simulation.Summary> run(LongStream seeds, Archiving archiving) {
        return seeds.parallel()
                .filter(seed -> Archiving.of(seed) != archiving)
                .mapToObj(seed -> Simulation.run(seed, false, archiving))
                .toList();
    }

    @Test
    void fixedSeedsKeepEveryPromiseAtTheDefaults() {
        assertThat(run(LongStream.range(0, 300), Archiving.DEFAULT))
                .hasSizeGreaterThan(200)
                .filteredOn(Simulation.Summary::waits)
                .hasSizeLessThan(3);
    }

    @Test
    void seedsInWhichAddressesAndMembersChangeKeepEveryPromiseAtTheDefaults() {
        assertThat(run(LongStream.range(0, 40).map(nth -> Simulation.FIRST_WITH_MOVES + 5 * nth), Archiving.DEFAULT))
                .hasSizeGreaterThan(25)
                .filteredOn(Simulation.Summary::waits)
                .hasSizeLessThan(2);
    }

    @ParameterizedTest
    @EnumSource
    void seedsThatDestroyTheMetadataLoseOnlyWhatAnOperatorAccepts(Archiving archiving) {
        assertThat(run(LongStream.range(0, 70).map(nth -> Simulation.FIRST_WITH_DISASTERS + nth), archiving))
                .isNotEmpty()
                .allMatch(run -> run.writes() > 0);
    }
}
