package dev.shardlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.LayoutView.PartitionView;
import dev.shardlog.client.api.Status;
import dev.shardlog.runtime.Condition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RejectionCountTest {
    @AutoClose
    private final Served served = new Served();

    private void report(String indexer, boolean caughtUp, long documents, long rejections) {
        served.change(cluster -> {
            List<Condition.Copy> copies = cluster.state
                    .layout()
                    .all()
                    .map(partition ->
                            new Condition.Copy(partition.id(), caughtUp, caughtUp, documents, 0, 0, rejections))
                    .toList();
            cluster.conditions.put(indexer, new Condition("", Map.of(), List.of(), List.of(), copies));
        });
    }

    @Test
    void theStatusAndTheMetricsCountEachPartitionOnce() {
        report("indexer-1", true, 0, 7);
        report("indexer-2", true, 0, 7);
        Status status = served.api.status().join();
        long all = 7L * status.layout().partitions().size();

        assertThat(status.rejectedWrites()).isPositive().isEqualTo(all);
        assertThat(served.get("/metrics").text().lines()).contains("shardlog_rejected_writes " + all + ".0");
    }

    @Test
    void theFiguresOfACopyThatIsOpeningOrReplayingCountForNothing() {
        report("indexer-1", false, 0, 0);
        report("indexer-2", false, 60_000, 90);
        assertThat(served.api.status().join().layout().partitions()).allMatch(PartitionView::unreported);

        report("indexer-2", true, 5, 7);
        report("indexer-1", false, 60_000, 90);
        Status status = served.api.status().join();
        assertThat(status.layout().partitions()).allMatch(each -> !each.unreported() && each.documents() == 5);
        assertThat(status.rejectedWrites())
                .isEqualTo(7L * status.layout().partitions().size());
    }
}
