package dev.shardlog.gateway.operate;

import dev.shardlog.client.api.MirrorView;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.MirrorProgress;
import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** What health says of the {@link Mirror}. */
final class MirrorHealth {
    private static final Duration LEAST_PATIENCE = Duration.ofMinutes(1);
    private static final int PERIODS_OF_PATIENCE = 3;

    private MirrorHealth() {}

    /** Empty while it is off. A mark of level 4 has only its date, which can step back, so the keeper's own count stands if it is higher. */
    static Optional<MirrorView> of(
            ClusterState state, Map<String, Condition> conditions, long nowMicros, long orderMicros) {
        return Mirror.of(state).map(mirror -> {
            MirrorProgress progress = MirrorProgress.of(state);
            OptionalLong ageMicros = progress.lagMicros(state, nowMicros, orderMicros);
            long countedMillis = conditions
                    .getOrDefault(progress.claim().node(), Condition.STARTING)
                    .figures()
                    .getOrDefault(Condition.MIRROR_LAG_MILLIS, -1L);
            long lagMillis = Math.max(Math.ceilDiv(ageMicros.orElse(0), 1000), countedMillis);
            return new MirrorView(
                    mirror.bucket(),
                    mirror.folder(),
                    ageMicros.isEmpty() || lagMillis < 0 ? null : lagMillis,
                    progress.promoted(),
                    progress.holdsCleanup(state));
        });
    }

    /** Why it keeps the cluster from green. */
    static Optional<String> trouble(ClusterState state, MirrorView mirror) {
        String subject = "the mirror in bucket " + mirror.bucket();
        Long lagMillis = mirror.lagMillis();
        if (Mirror.isReplaced(state)) {
            return Optional.of(Mirror.REPLACED_WORDS);
        }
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
                        + (lagMillis == null
                                ? whyNoLag(MirrorProgress.of(state))
                                : " is " + lagMillis / 1000 + " s behind")
                        + (mirror.holdsCleanup()
                                ? ""
                                : ". Cleanup no longer waits for it, so it must start anew from later snapshots, which it does by itself"));
    }

    private static String whyNoLag(MirrorProgress progress) {
        return progress.wholeAsOfMicros() == 0
                ? " is not whole yet"
                : " has the writes from before " + Instant.EPOCH.plus(progress.wholeAsOfMicros(), ChronoUnit.MICROS)
                        + ". After a full stop or a step of the date, its lag is unknown until its next mark";
    }
}
