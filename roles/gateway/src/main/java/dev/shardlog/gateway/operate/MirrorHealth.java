package dev.shardlog.gateway.operate;

import dev.shardlog.client.api.MirrorView;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.MirrorProgress;
import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** What health says of the {@link Mirror}. */
final class MirrorHealth {
    private static final Duration LEAST_PATIENCE = Duration.ofMinutes(1);
    private static final int PERIODS_OF_PATIENCE = 3;

    private MirrorHealth() {}

    /** Empty while it is off. The cluster's time can step back, so the keeper's own count stands if it is higher. */
    static Optional<MirrorView> of(ClusterState state, Map<String, Condition> conditions, long nowMicros) {
        return Mirror.of(state).map(mirror -> {
            MirrorProgress progress = MirrorProgress.of(state);
            long datedMillis = Math.ceilDiv(nowMicros - progress.wholeAsOfMicros(), 1000);
            long countedMillis = conditions
                    .getOrDefault(progress.claim().node(), Condition.STARTING)
                    .figures()
                    .getOrDefault(Condition.MIRROR_LAG_MILLIS, -1L);
            long lagMillis = Math.max(datedMillis, countedMillis);
            return new MirrorView(
                    mirror.bucket(),
                    mirror.folder(),
                    progress.wholeAsOfMicros() == 0 || lagMillis < 0 ? null : lagMillis,
                    progress.promoted(),
                    progress.holdsCleanup(state));
        });
    }

    /** Why it keeps the cluster from green. */
    static Optional<String> trouble(ClusterState state, MirrorView mirror) {
        String subject = "the mirror in bucket " + mirror.bucket();
        Long lagMillis = mirror.lagMillis();
        if (mirror.promoted()) {
            return Optional.of(subject + " has been promoted, and gets none of this cluster's writes any more."
                    + " Stop this cluster, or run 'mirror --to' or 'mirror --off'");
        }
        long patienceMillis = Math.max(
                LEAST_PATIENCE.toMillis(),
                PERIODS_OF_PATIENCE * Mirror.period(state).toMillis());
        if (lagMillis != null && lagMillis < patienceMillis) {
            return Optional.empty();
        }
        return Optional.of(
                subject
                        + (lagMillis == null ? " is not whole yet" : " is " + lagMillis / 1000 + " s behind")
                        + (mirror.holdsCleanup()
                                ? ""
                                : ". Cleanup no longer waits for it, so it must start anew from later snapshots, which it does by itself"));
    }
}
