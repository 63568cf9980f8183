package dev.shardlog.bench.metrics;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.Stage;
import dev.shardlog.client.api.Status;
import dev.shardlog.cluster.Role;
import dev.shardlog.runtime.Condition;
import java.util.List;
import java.util.Set;

/** Measures how much of what cleanup is free to delete is still stored, once every consumer has reached the tail. */
public final class Cleanup {
    private static final double GRACE_S = 30;

    private Cleanup() {}

    /**
     * Waits until 30 s after {@code releasedS}, or until nothing is left. Bytes count once however many copies they
     * have. Writes that retention still covers by then are not free, and are left out on both sides.
     */
    public static double uncollectedFraction(Stage stage, long writtenBytes, double retentionS, double releasedS)
            throws InterruptedException {
        double endS = releasedS + GRACE_S;
        double loadS = stage.scenario().durationS();
        List<Waits> waits = stage.history().waits(Set.of());
        double keptFromS = Math.max(endS, stage.clock().nowS()) - retentionS;
        if (keptFromS <= 0) {
            return 0;
        }
        double keptBytes = keptFromS >= loadS
                ? 0
                : (double) writtenBytes
                        * (double) Spread.of(waits, keptFromS, loadS).count()
                        / (double) Spread.of(waits, 0, loadS).count();
        while (true) {
            boolean last = stage.clock().nowS() >= endS;
            Status status = Calls.insist(stage.api()::status);
            double stored = oneCopy(status, Role.BROKER) + oneCopy(status, Role.OBJECT_STORE);
            double fraction = Math.clamp((stored - keptBytes) / ((double) writtenBytes - keptBytes), 0, 1);
            if (last || fraction < 0.0005) {
                return fraction;
            }
            stage.clock().sleepUntil(Math.min(endS, stage.clock().nowS() + 1));
        }
    }

    private static double oneCopy(Status status, Role role) {
        List<Status.NodeView> nodes = status.nodes().stream()
                .filter(node -> node.role().equals(role.label()))
                .toList();
        long bytes =
                Gauges.figures(nodes, Condition.STORED_BYTES).values().stream().reduce(0L, Long::sum);
        return (double) bytes / Math.clamp(nodes.size(), 1, 3);
    }
}
