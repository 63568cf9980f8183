package dev.shardlog.writer.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RollAgeTest {
    @ParameterizedTest
    @CsvSource({"0, true, 0", "4, true, 30", "48, true, 60", "2400, true, 60", "48, false, 360"})
    void aLaggingConsumerKeepsNoSegmentOnBrokersOpenForOverAnHour(
            int overdueHours, boolean leavesBrokers, int minutes) {
        assertThat(RollAge.heldBackMillis(0, Duration.ofHours(overdueHours).toMillis(), leavesBrokers))
                .isEqualTo(Duration.ofMinutes(minutes).toMillis());
    }
}
