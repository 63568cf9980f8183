package dev.shardlog.index.aggregations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.values.FieldType;
import dev.shardlog.query.aggregations.DateRounding;
import dev.shardlog.query.model.CalendarUnit;
import dev.shardlog.query.model.SearchColumn;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DateClassesTest {
    private static final long HALF_MINUTE = 30_000;

    @ParameterizedTest
    @CsvSource({
        "America/Goose_Bay, 2010-11-07T03:01:00Z",
        "America/St_Johns, 2006-04-02T03:31:00Z",
        "America/Havana, 2022-11-06T05:00:00Z",
        "Australia/Lord_Howe, 2021-04-03T15:00:00Z",
        "Pacific/Apia, 2011-12-30T10:00:00Z"
    })
    void aroundAChangeOfClocksAClassLiesInOneBucketAndKeysNeverFall(String zone, Instant change) {
        List<DateRounding> roundings = new ArrayList<>();
        for (long offset : new long[] {0, -20 * 60_000}) {
            for (CalendarUnit unit : CalendarUnit.values()) {
                roundings.add(new DateRounding(unit, unit.usualMillis(), offset, zone));
            }
            for (long minutes : new long[] {20, 90, 420, 1440}) {
                roundings.add(new DateRounding(null, minutes * 60_000, offset, zone));
            }
        }
        long span = Duration.ofHours(4).toMillis();
        for (DateRounding rounding : roundings) {
            LongUnaryOperator starts = rounding.starts();
            LongUnaryOperator keys =
                    new Classing.Dates(rounding).keys(new Edges(new SearchColumn("at", FieldType.DATE), "shop"));
            for (long date = change.toEpochMilli() - span; date < change.toEpochMilli() + span; date += HALF_MINUTE) {
                long key = keys.applyAsLong(date);
                assertThat(key).as("%s", rounding).isBetween(keys.applyAsLong(date - HALF_MINUTE), date);
                assertThat(starts.applyAsLong(key)).as("%s", rounding).isEqualTo(starts.applyAsLong(date));
            }
        }
    }
}
