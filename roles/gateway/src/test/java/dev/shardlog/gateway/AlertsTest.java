package dev.shardlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Mirror;
import dev.shardlog.runtime.Condition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AlertsTest {
    private static final Path MANUAL = Path.of("../../docs/operating");
    private static final Pattern SERIES = Pattern.compile("shardlog_[a-z0-9_]+(\\{[a-z]+=\"[a-z_]+\"})?");
    private static final Pattern GROUPED = Pattern.compile("by \\(([a-z]+)\\) \\(.*?(shardlog_[a-z0-9_]+)");

    @AutoClose
    private final Served served = new Served();

    @Test
    void theSampleRulesNameOnlySeriesAndLabelsThatExist() throws IOException {
        served.change(cluster -> cluster.conditions.put(
                "broker-1",
                new Condition(
                        "",
                        Map.of(
                                "free_bytes",
                                1L,
                                "certificate_expires_s",
                                1L,
                                "failed_writes",
                                0L,
                                "lag_millis",
                                0L,
                                "recoverable_age_millis",
                                0L,
                                "log_archive_lag_millis",
                                0L,
                                "archive_lag_millis",
                                0L,
                                "compaction_backlog_bytes",
                                0L))));
        served.change(cluster -> cluster.apply(Mirror.turnOn(
                cluster.state, new Mirror.Tried(new Mirror("folder", "standby", List.of()), new byte[1]))));
        served.get("/products/_search");
        List<String> scraped = served.get("/metrics").text().lines().toList();
        String rules = Files.readString(MANUAL.resolve("alerts.yaml"));

        assertThat(SERIES.matcher(rules).results().map(MatchResult::group))
                .hasSizeGreaterThan(10)
                .allSatisfy(series -> assertThat(scraped)
                        .anyMatch(line -> line.startsWith(series + " ") || line.startsWith(series + "{")));
        assertThat(GROUPED.matcher(rules).results())
                .isNotEmpty()
                .allSatisfy(by -> assertThat(scraped)
                        .anyMatch(line -> line.startsWith(by.group(2) + "{") && line.contains(by.group(1) + "=")));
    }
}
