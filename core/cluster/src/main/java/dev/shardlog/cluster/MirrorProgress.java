package dev.shardlog.cluster;

import static java.util.Objects.requireNonNull;

import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * How far the {@link Mirror} has come.
 *
 * @param claim who may store the next mark
 * @param wholeAsOfMicros every write that was acknowledged before this date is in the mirror; 0 if it is not whole
 * @param hold the log that cleanup leaves for it
 * @param promoted whether a keeper has found the fence of a promotion
 * @param orderMicros the {@linkplain Metadata#orderMicros time that orders writes} at that date, or 0
 */
public record MirrorProgress(
        Claim claim,
        long wholeAsOfMicros,
        Hold hold,
        boolean promoted,
        @Since(value = 5, hint = true) long orderMicros) {
    /** For how long a mirror that does not keep up holds cleanup back. It then goes on from later snapshots. */
    public static final Duration LONGEST_HOLD = Duration.ofMinutes(15);

    /** Clocks differ a little, and the lag must not be too low. */
    public static final long CLOCK_SLACK_MICROS = 100_000;

    static final String KEY = ValueKey.MIRROR_PROGRESS.text();

    /** Only this run ever stores the mark of this number, so its key has one content. */
    public record Claim(int timeline, long number, String node, long run) {}

    /**
     * @param positions by shard, the first that is kept; empty for all
     * @param sinceMillis the {@link ElapsedTime} from which it ages
     */
    public record Hold(List<Long> positions, long sinceMillis) {
        static final Hold NONE = new Hold(List.of(), -1);

        long positionOf(int shard) {
            return sinceMillis < 0 ? Long.MAX_VALUE : positions.isEmpty() ? 0 : positions.get(shard);
        }
    }

    static MirrorProgress first(ClusterState state) {
        return new MirrorProgress(new Claim(0, 0, "", 0), 0, new Hold(List.of(), ElapsedTime.millis(state)), false, 0);
    }

    /** Only once a mirror has been ordered. */
    public static MirrorProgress of(ClusterState state) {
        return Wire.decode(requireNonNull(state.values().get(KEY)).bytes(), MirrorProgress.class);
    }

    public static long versionIn(ClusterState state) {
        return state.versionOf(KEY);
    }

    /** Whether a mirror that is on holds cleanup back. */
    public boolean holdsCleanup(ClusterState state) {
        return !promoted && ElapsedTime.millis(state) - hold.sinceMillis < LONGEST_HOLD.toMillis();
    }

    static Hold holdIn(ClusterState state) {
        return Mirror.of(state)
                .map(on -> of(state))
                .filter(progress -> progress.holdsCleanup(state))
                .map(MirrorProgress::hold)
                .orElse(Hold.NONE);
    }

    /**
     * The age of the last mark. The date can step back, so the time that orders writes counts too, which runs at half speed. Empty if
     * the mirror is not whole, or no running node has seen all of that age pass.
     */
    public OptionalLong lagMicros(ClusterState state, long nowMicros, long nowOrderMicros) {
        long datedMicros = nowMicros - wholeAsOfMicros;
        if (wholeAsOfMicros == 0 || orderMicros == 0) {
            return wholeAsOfMicros == 0 ? OptionalLong.empty() : OptionalLong.of(datedMicros);
        }
        OrderCeiling order = OrderCeiling.of(state);
        return order.isCurrent(orderMicros) && order.isCurrent(nowOrderMicros)
                ? OptionalLong.of(Math.max(datedMicros, 2 * (nowOrderMicros - orderMicros) + CLOCK_SLACK_MICROS))
                : OptionalLong.empty();
    }

    public MirrorProgress claimedBy(Claim next) {
        return new MirrorProgress(next, wholeAsOfMicros, hold, promoted, orderMicros);
    }

    /** The claimed mark is stored, and the same run claims the next. */
    public MirrorProgress marked(long asOfMicros, long asOfOrderMicros, Hold next) {
        return new MirrorProgress(
                new Claim(claim.timeline, claim.number + 1, claim.node, claim.run),
                asOfMicros,
                next,
                promoted,
                asOfOrderMicros);
    }

    public MirrorProgress noLongerWhole() {
        return new MirrorProgress(claim, 0, hold, promoted, 0);
    }

    public MirrorProgress fenced() {
        return new MirrorProgress(claim, wholeAsOfMicros, hold, true, orderMicros);
    }

    /** The command that records this, unless the order or the progress has changed since {@code seen}. */
    public Command replacing(ClusterState seen) {
        return new Command.Put(
                Map.of(Mirror.KEY, seen.versionOf(Mirror.KEY), KEY, seen.versionOf(KEY)),
                Map.of(KEY, Wire.encode(this, seen.format())),
                List.of());
    }
}
