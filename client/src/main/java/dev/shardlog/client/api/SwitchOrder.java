package dev.shardlog.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /_log/switch}.
 *
 * @param shards such as {@code 0-7,12}; null for all
 * @param ifVersion the order applies only while this is the latest {@link ShardList#orderVersion}
 * @param pace null to move every shard at once, unguarded
 * @param force lets the order through if any one writer can use the target, as a back-out always is
 */
public record SwitchOrder(
        String to,
        @Nullable String shards,
        @Nullable Long ifVersion,
        @Nullable Pace pace,
        boolean force) {
    /**
     * Waves, and the guard that rolls them back.
     *
     * @param canary how many shards go first; 0 for no canary
     * @param wave how many go in each later wave; 0 for all that are left
     * @param hold whether to pause once the first wave has soaked
     * @param soakMillis how long to watch each wave; null for the default
     * @param maxP99Millis 0 for no limit
     * @param maxRefusedPercent null for no limit
     */
    public record Pace(
            int canary,
            int wave,
            boolean hold,
            @Nullable Long soakMillis,
            long maxP99Millis,
            @Nullable Double maxRefusedPercent) {}

    /** The order is stored as {@code orderVersion}, and covers this many {@code shards}. */
    public record Accepted(
            long orderVersion,
            String to,
            int shards,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<String> warnings) {}

    /** The answer with {@code ?dry_run}: the plan that the order would have, the state of its target, and a forecast if that was tried. */
    public record Preview(
            PlanList.PlanView plan,
            Check preflight,
            @Nullable Forecast forecast) {}

    /** An estimate, at the last second's rate of writes. */
    public record Forecast(Outlook before, Outlook after) {}

    /**
     * The waits of the order's shards at their writers, which are null where nothing has measured them, and the whole log's bill.
     * On a target that has no writes, the median is that of the trials.
     */
    public record Outlook(
            @Nullable Long p50Micros, @Nullable Long p99Micros, Bill monthlyDollars) {}

    /**
     * What a preflight found.
     *
     * @param obstacle why the order is refused; null if it may go ahead
     * @param freeBytes about how much more log the target can hold; null if it does not say
     */
    public record Check(
            @Nullable String obstacle,
            List<String> warnings,
            @Nullable Long freeBytes,
            List<Trial> writers) {}

    /**
     * One writer's append and read on the target.
     *
     * @param outcome {@code passed}, {@code failed}, {@code unreachable}, or {@code running} if it was not waited for
     * @param appendMicros how long the append took, if it passed
     * @param reason why it failed; otherwise empty
     */
    public record Trial(String writer, String outcome, long appendMicros, String reason) {}
}
