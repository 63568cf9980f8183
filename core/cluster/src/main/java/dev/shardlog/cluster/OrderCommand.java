package dev.shardlog.cluster;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A change to where shards are ordered to be. */
public sealed interface OrderCommand extends Command {
    /** An operator orders shards onto a backend, unless another order has come since {@code ifVersion}. */
    @WireName("Switch")
    record Switch(
            long ifVersion,
            String to,
            List<Integer> shards,
            @Nullable Pacing pacing) implements OrderCommand {
        public Switch(long ifVersion, String to, List<Integer> shards) {
            this(ifVersion, to, shards, null);
        }

        /**
         * The unfinished plan of the same order. Storing that anew would release a second canary, or end a pause. A plain
         * order that runs has neither, and is stored anew so that its writers try the target again.
         */
        public Optional<Plan> underWay(ClusterState state) {
            Pacing pace = requireNonNullElse(pacing, Pacing.AT_ONCE);
            return Plans.keeping(state, to, shards)
                    .filter(plan -> plan.pacing().equals(pace)
                            && (pace.equals(Pacing.AT_ONCE) ? plan.phase() == Plan.Phase.PAUSED : plan.isActive()))
                    .findAny();
        }

        @Override
        public void applyTo(Draft draft) {
            String backend = draft.before.backend(to).name();
            Pacing pace = requireNonNullElse(pacing, Pacing.AT_ONCE);
            if (Plans.repeatsLatest(draft.before, ifVersion, backend, shards, pace)) {
                return;
            }
            if (draft.order.version() != ifVersion) {
                throw Failure.conflict(
                        "the order expects version " + ifVersion + ", but the latest is " + draft.order.version());
            }
            draft.order = new ClusterState.Order(ifVersion + 1);
            Plans.begin(draft, backend, shards, pace);
        }
    }

    /** An operator or the coordinator changes the {@link Plan} of an order, which must still be at {@code step}. */
    @WireName("Steer")
    record Steer(long order, long step, Turn turn, String reason) implements OrderCommand {
        public enum Turn {
            PAUSE,
            RESUME,
            /** The latest wave has soaked. */
            ADVANCE,
            ROLL_BACK,
            /** The order was given again, so its writers try the target again. */
            REPEAT
        }

        @Override
        public void applyTo(Draft draft) {
            Plans.steer(draft, this);
        }
    }

    /** An operator forbids, or allows again, falling back to a backend. */
    @WireName("Exclude")
    record Exclude(String backend, boolean excluded) implements OrderCommand {
        @Override
        public void applyTo(Draft draft) {
            if (draft.before.backend(backend).excluded() != excluded) {
                draft.note(0, (excluded ? "forbade" : "allowed") + " falling back to " + backend);
            }
            BackendSpec spec = draft.before.backend(backend);
            draft.backends().put(backend, spec.with(excluded, spec.drain()));
        }
    }

    /** The coordinator clears shards to move to their desired backends, as of one order, unless a plan holds them. */
    @WireName("Clear")
    record Clear(long orderVersion, List<Integer> shards) implements OrderCommand {
        @Override
        public void applyTo(Draft draft) {
            if (draft.order.version() == orderVersion) {
                Set<Integer> held = draft.before.held();
                shards.stream()
                        .filter(number -> !held.contains(number))
                        .forEach(number -> draft.changeShard(number, Shard::cleared));
            }
        }
    }
}
