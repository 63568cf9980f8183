package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.OrderCommand.Steer;
import dev.shardlog.cluster.Pacing;
import dev.shardlog.cluster.Plan;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Takes plans from wave to wave, and rolls back one whose {@link Guard} trips. It remembers only what it has lately seen of
 * each plan, so a new coordinator merely soaks a wave again. Its commands name the plan's step, so when two
 * coordinators send one, only the first counts.
 */
final class Pacer {
    /** Keeps health steady over the quiet seconds between slow answers. */
    private static final Duration TROUBLE_SHOWN = Duration.ofSeconds(5);

    private final class Watch {
        final Guard guard = new Guard(loop);
        long step = -1;
        long calmSinceNs;
        long troubledNs;
        Optional<String> trouble = Optional.empty();
    }

    private final Loop loop;
    private final LongSupplier clock;
    private final Map<Long, Watch> watches = new TreeMap<>();

    Pacer(Loop loop, LongSupplier clock) {
        this.clock = clock;
        this.loop = loop;
    }

    static boolean isGuarding(ClusterState state) {
        return state.plans().stream().anyMatch(Plan::isGuarding);
    }

    /** A guarded plan goes on only with {@code conditions} at hand. Without them, it does not count as calm. */
    Optional<Command> plan(ClusterState state, Optional<Map<String, Condition>> conditions) {
        watches.keySet()
                .removeIf(order -> state.plan(order).filter(Plan::isActive).isEmpty());
        List<Command> commands = new ArrayList<>();
        for (Plan plan : state.plans()) {
            if (plan.isActive()) {
                judge(plan, state, conditions).ifPresent(commands::add);
            }
        }
        return commands.stream().findFirst();
    }

    /** The guards that see lasting trouble, and have no way back. */
    List<String> problems() {
        return watches.values().stream()
                .flatMap(watch -> watch.trouble.stream())
                .toList();
    }

    /** A rollback to a backend that has lost its servers is refused every time, and must not hold up other plans. */
    private Optional<Command> rollBack(Plan plan, Guard.Finding found, ClusterState state, Watch watch) {
        Command command = signed("guard", new Steer(plan.order(), plan.step(), Steer.Turn.ROLL_BACK, found.trouble()));
        String tripped = "the guard of order " + plan.order() + " tripped, since " + found.trouble();
        try {
            state.apply(command);
        } catch (Failure refused) {
            watch.trouble = Optional.of(tripped + ", and cannot roll back: " + refused.getMessage());
            return Optional.empty();
        }
        if (found.kind() == Guard.Kind.BREACH) {
            return Optional.of(command);
        }
        watch.trouble = Optional.of(tripped + ", and waits, since trial appends to "
                + String.join(" or ", plan.sources()) + " are slow or fail too");
        return Optional.empty();
    }

    private Optional<Command> judge(Plan plan, ClusterState state, Optional<Map<String, Condition>> conditions) {
        Pacing pacing = plan.pacing();
        Watch watch = watches.computeIfAbsent(plan.order(), unseen -> new Watch());
        Guard.Finding found = pacing.isGuarded()
                ? conditions.map(known -> watch.guard.judge(plan, state, known)).orElse(Guard.Finding.UNSETTLED)
                : Guard.Finding.CALM;
        if (!found.trouble().isEmpty()) {
            watch.calmSinceNs = loop.nowNs();
            watch.troubledNs = loop.nowNs();
            return rollBack(plan, found, state, watch);
        }
        boolean calm = plan.phase() == Plan.Phase.RUNNING && found.kind() == Guard.Kind.CALM && plan.hasCaughtUp(state);
        if (found.kind() == Guard.Kind.CALM && loop.hasElapsed(watch.troubledNs, TROUBLE_SHOWN)) {
            watch.trouble = Optional.empty();
        }
        if (!calm || watch.step != plan.step()) {
            watch.step = plan.step();
            watch.calmSinceNs = loop.nowNs();
        }
        boolean nothingFollows = plan.released() == plan.waves().size() && !pacing.isGuarded();
        return calm && (nothingFollows || loop.hasElapsed(watch.calmSinceNs, Duration.ofMillis(pacing.soakMillis())))
                ? Optional.of(signed("coordinator", new Steer(plan.order(), plan.step(), Steer.Turn.ADVANCE, "")))
                : Optional.empty();
    }

    private Command signed(String by, Command command) {
        return new Command.Signed(by, clock.getAsLong(), command);
    }
}
