package dev.shardlog.gateway.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.gateway.http.Permission;
import dev.shardlog.query.EndedSearch;
import dev.shardlog.runtime.Principal;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UsageMetricsTest {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final UsageMetrics usage = new UsageMetrics(registry);

    private void search(String index) {
        usage.note(new EndedSearch(List.of(new Mapping(index, 1, Map.of())), "till", new byte[0], 250_000_000, false));
    }

    @Test
    void nothingIsCountedBeforeTheFirstScrape() {
        search("shop");
        assertThat(registry.getMeters()).isEmpty();

        usage.begin();
        search("shop");
        search("shop");
        usage.note(new Principal("feed", List.of()), Permission.WRITE, 429, 1);
        assertThat(registry.scrape())
                .contains("shardlog_index_search_seconds_sum{index=\"shop\",outcome=\"ok\",token=\"till\"} 0.5")
                .contains("shardlog_token_request_seconds_count{outcome=\"error\",right=\"write\",token=\"feed\"} 1");
    }

    @Test
    void indexesPastTheLimitShareOneSeries() {
        usage.begin();
        IntStream.range(0, UsageMetrics.MOST_SERIES + 5).forEach(n -> search("shop-" + n));
        assertThat(registry.getMeters()).hasSize(UsageMetrics.MOST_SERIES + 1);
        assertThat(registry.get("shardlog.index.search")
                        .tag("index", "_other")
                        .timer()
                        .count())
                .isEqualTo(5);
    }
}
