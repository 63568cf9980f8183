package dev.shardlog.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.query.aggregations.DateRounding;
import dev.shardlog.query.model.CalendarUnit;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DateRoundingTest {
    @ParameterizedTest
    @ValueSource(strings = {"+99999999", "+292000000", "-292000000"})
    void aFarDateIsInItsOwnYear(String year) {
        DateRounding years = new DateRounding(CalendarUnit.YEAR, CalendarUnit.YEAR.usualMillis(), 0, "UTC");

        long start = years.starts()
                .applyAsLong(Instant.parse(year + "-06-01T00:00:00Z").toEpochMilli());

        assertThat(Instant.ofEpochMilli(start)).isEqualTo(year + "-01-01T00:00:00Z");
    }
}
