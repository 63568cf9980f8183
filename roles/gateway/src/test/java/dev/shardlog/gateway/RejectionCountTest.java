package dev.shardlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.query.RejectionMessages;
import dev.shardlog.runtime.Condition;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RejectionCountTest {
    @AutoClose
    private final Served served = new Served();

    @Test
    void theStatusAndTheMetricsAddUpWhatTheNodesReport() {
        served.change(cluster -> {
            cluster.conditions.put("broker-1", new Condition("", Map.of(RejectionMessages.FIGURE, 3L)));
            cluster.conditions.put("broker-2", new Condition("", Map.of(RejectionMessages.FIGURE, 4L)));
        });

        assertThat(served.get("/_cluster/status").json().get("rejected_writes").longValue())
                .isEqualTo(7);
        assertThat(served.get("/metrics").text().lines()).contains("shardlog_rejected_writes 7.0");
    }
}
