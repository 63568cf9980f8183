package dev.shardlog.client.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailoverTest {
    @ParameterizedTest
    @CsvSource({
        "GET, /things/_doc/1, 30, false",
        "GET, /_log/shards/3/changes?from=7&wait=1m, 90, true",
        "GET, /_log/shards/3/records?wait=44.5s&from=7, 75, true",
        "GET, /_cluster/health?wait_for_status=green, 60, true",
        "GET, /_cluster/health?wait_for_status=green&timeout=10m, 630, true",
        "GET, /things/_search?timeout=2m, 150, false",
        "GET, /things/_search?timeout=-1, 30, false",
        "GET, /things/_search?timeout=999999999d, 86430, false",
        "PUT, /things/_doc/1?timeout=60s&refresh=wait_for, 90, false",
        "PUT, /things/_doc/1?wait_for_active_shards=1, 30, false"
    })
    void aCallOutlastsTheWaitThatItAsksFor(String method, String path, long seconds, boolean polls) {
        boolean reads = method.equals("GET");
        Failover.Call call = Failover.Call.of(method, path, new byte[0], reads);
        assertThat(call.timeout()).isEqualTo(Duration.ofSeconds(seconds));
        assertThat(call.polls()).isEqualTo(polls);
        assertThat(call.hedged()).isEqualTo(reads && !polls);
    }
}
