package dev.shardlog.cli.operate;

import dev.shardlog.client.api.Health;
import dev.shardlog.client.api.PlanList;
import dev.shardlog.client.api.PlanList.PlanView;
import dev.shardlog.client.api.SwitchOrder;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The guard of a {@code switch} that was given no pace. See journal/containers.md. */
final class UsualGuard {
    /** The soak covers a write's wait for its refusal, and the second in which its writer reports that. */
    static final SwitchOrder.Pace PACE = new SwitchOrder.Pace(0, 0, false, 3000L, 2000, 1.0);

    private UsualGuard() {}

    /** Why the order should go without it. Going back is no help if the backend that is left may be the one in trouble. */
    static Optional<String> objection(PlanList plans, String to, Supplier<Health.Color> health) {
        List<PlanView> active =
                plans.plans().stream().filter(PlanView::isActive).toList();
        if (active.isEmpty()) {
            return health.get() == Health.Color.GREEN ? Optional.empty() : Optional.of("the cluster is not green");
        }
        return active.size() == 1
                        && active.getFirst().to().equals(to)
                        && active.getFirst().pace().equals(PACE)
                ? Optional.empty()
                : Optional.of("another order is unfinished");
    }
}
