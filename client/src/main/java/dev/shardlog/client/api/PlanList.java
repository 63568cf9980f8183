package dev.shardlog.client.api;

import dev.shardlog.protocol.ShardSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The answer of {@code GET /_log/switch}: the unfinished switches and the latest one, oldest first. */
public record PlanList(long orderVersion, List<PlanView> plans) {
    /**
     * One order on its way. Sets of shards are written like {@code 0-7,12}.
     *
     * @param state {@code running}, {@code paused}, {@code done} or {@code rolled_back}
     * @param step counts its changes; a resume passes it as {@code if_step}
     * @param reason why it paused or rolled back by itself; otherwise empty
     * @param from the shards that a rollback returns to each backend
     * @param released how many of the {@code waves} may move
     * @param shards how many shards it still has
     * @param arrived how many of those are on the target or, after a rollback, back again
     * @param moving those that are on their way
     * @param replaced those that a later order has sent to another backend
     */
    public record PlanView(
            long order,
            String to,
            String state,
            long step,
            String reason,
            SwitchOrder.Pace pace,
            Map<String, String> from,
            List<String> waves,
            int released,
            int shards,
            int arrived,
            String moving,
            String replaced) {
        public boolean isActive() {
            return state.equals("running") || state.equals("paused");
        }

        /** Every shard that its order named, in a cluster of {@code count}. */
        public List<Integer> named(int count) {
            return ShardSet.parse(String.join(",", from.values()), count);
        }
    }

    /** The body of {@code POST /_log/switch/_pause}, {@code _resume} and {@code _rollback}. */
    public record Steer(long order, @Nullable Long ifStep) {}

    public Optional<PlanView> find(long order) {
        return plans.stream().filter(plan -> plan.order() == order).findFirst();
    }
}
