package dev.shardlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.shardlog.client.api.Bill;
import dev.shardlog.client.api.SwitchOrder;
import dev.shardlog.client.api.SwitchOrder.Forecast;
import dev.shardlog.client.api.SwitchOrder.Outlook;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.loglet.PutPace;
import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ForecastTest {
    /** Thirty days of this many bytes a second are 100,000 GiB, which cost $2,000 each time that they cross a zone. */
    private static final long BYTES = (100_000L << 30) / (30 * 86_400);

    /** Of one PUT a second. */
    private static final double DOLLARS_A_MONTH = 12.96;

    @AutoClose
    private final Served served = new Served();

    @BeforeEach
    void keepTheLogForThreeDays() {
        served.change(cluster -> {
            cluster.trialMicros = 80_000;
            cluster.apply(new SettingsCommand.Configure(null, Duration.ofDays(3).toMillis()));
            cluster.state
                    .members(Role.OBJECT_LOG)
                    .forEach(service -> cluster.conditions.put(
                            service.name(), new Condition("", new PutPace(50, 150, 1 << 20, 1 << 30).figures())));
        });
    }

    private void write(String writer, String backend, Traffic traffic) {
        Map<String, Long> figures = new TreeMap<>();
        traffic.report(backend, figures);
        served.change(cluster -> cluster.conditions.put(writer, new Condition("", figures)));
    }

    private Forecast toObjects(String shards) {
        return served.api
                .preview(new SwitchOrder("objects", shards, null, null, false))
                .join()
                .forecast();
    }

    @Test
    void anIdleClusterCostsNothingAndOnlyItsTrialsTellOfWaits() {
        assertThat(toObjects("0-3"))
                .isEqualTo(new Forecast(new Outlook(null, null, Bill.NONE), new Outlook(80_000L, null, Bill.NONE)));
    }

    @Test
    void writesThatAreOnTheTargetAlreadyTellItsWaits() {
        write("writer-1", "brokers", new Traffic(10, 5000, 0, 3000, 9000, 0));
        write("writer-2", "objects", new Traffic(10, 5000, 0, 110_000, 190_000, 0));

        Forecast forecast = toObjects("0-3");

        assertThat(forecast.before())
                .extracting(Outlook::p50Micros, Outlook::p99Micros)
                .containsExactly(3000L, 9000L);
        assertThat(forecast.after())
                .extracting(Outlook::p50Micros, Outlook::p99Micros)
                .containsExactly(110_000L, 190_000L);
        assertThat(forecast.after().monthlyDollars().requests())
                .isCloseTo(2 * 20 * DOLLARS_A_MONTH, withinPercentage(1));
    }

    @Test
    void inOneZoneASwitchTradesDisksForPuts() {
        served.change(cluster -> cluster.apply(SettingsCommand.Configure.archiving(false)));
        write("writer-1", "brokers", new Traffic(80_000, BYTES, 0, 3000, 9000, 0));

        Forecast forecast = toObjects("0-3");

        assertThat(forecast.before().monthlyDollars()).isEqualTo(new Bill(0, 0, 2400));
        Bill after = forecast.after().monthlyDollars();
        assertThat(after.transfer()).isZero();
        assertThat(after.storage()).isEqualTo(Math.rint(230 / 2.1));
        assertThat(after.requests()).isBetween(150 * DOLLARS_A_MONTH, 170 * DOLLARS_A_MONTH);
        assertThat(toObjects("0-1").after().monthlyDollars().storage()).isEqualTo(Math.rint((2400 + 230 / 2.1) / 2));
    }

    @Test
    void betweenZonesASwitchSavesTheCopiesAndCompressionOverHalfOfTheRest() {
        served.change(cluster -> {
            cluster.apply(SettingsCommand.Configure.archiving(false));
            cluster.join("writer-2", Role.WRITER, "y");
        });
        write("writer-1", "brokers", new Traffic(80_000, BYTES, 0, 3000, 9000, 0));
        served.api.set(Map.of("compression", "false", "zone_reads", "writers")).join();
        double withNoServiceInOneZone =
                toObjects("0-3").after().monthlyDollars().transfer();
        served.change(cluster -> cluster.join("object-log-2", Role.OBJECT_LOG, "y"));

        Forecast plain = toObjects("0-3");
        served.api.set(Map.of("compression", "true")).join();

        // Half of each of these leaves its zone: the client's bytes, the indexers' and three brokers'.
        assertThat(plain.before().monthlyDollars().transfer()).isCloseTo(5000, withinPercentage(4));
        assertThat(plain.after().monthlyDollars().transfer()).isCloseTo(2000, withinPercentage(4));
        assertThat(withNoServiceInOneZone).isCloseTo(3000, withinPercentage(4));
        assertThat(toObjects("0-3").after().monthlyDollars().transfer()).isBetween(800.0, 1000.0);

        served.api.set(Map.of("compression", "objects", "zone_reads", "bucket")).join();
        assertThat(toObjects("0-3").before().monthlyDollars().transfer()).isCloseTo(4420, withinPercentage(4));
        assertThat(toObjects("0-3").after().monthlyDollars().transfer()).isCloseTo(450, withinPercentage(4));
    }

    @Test
    void aTargetThatNoWriterCanUseHasNoForecast() {
        served.change(cluster -> cluster.down("object-log-1", "object-log-2", "object-log-3"));

        assertThat(toObjects("0-3")).isNull();
    }
}
