package dev.shardlog.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.bench.metrics.Spread;
import dev.shardlog.bench.timeline.Hit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReportPageTest {
    private static Spread second(long writes, double waitMs) {
        return new Spread(new TreeMap<>(Map.of((long) Math.min(waitMs * 1e3, 1e15), writes)));
    }

    @Test
    void plotsGapsAndEndlessWaitsAndKeepsNamesAsText() {
        List<Spread> seconds =
                List.of(second(5, 1), second(5, 100), second(0, Double.NaN), second(5, Double.POSITIVE_INFINITY));
        List<Hit> hits = List.of(new Hit("<script>", "kill broker-1", 1, 2, 0, Set.of()));
        String page =
                ReportPage.of(new Report("a <b>", List.of(), List.of(), Map.of(), seconds, Map.of(), List.of(), hits));

        assertThat(page)
                .contains("<path class='p99' d='M193.5 336.0L452.5 186.0M970.5 36.0'/>")
                .contains(
                        "<rect class='fault' x='323.0' y='0' width='259.0'",
                        "&lt;script>: kill broker-1",
                        "a &lt;b> passed")
                .doesNotContain("<script", "NaN", "http:", "https:");
    }
}
