package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.OrderCommand.Steer;
import dev.shardlog.cluster.Pacing;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Traffic;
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
 * Takes plans from wave to wave, and rolls back one whose guard trips. It remembers only for how long it has seen each
 * plan calm or slow, so a new coordinator merely soaks a wave again. Its commands name the plan's step, so when two
 * coordinators send one, only the first counts.
 */
final class Pacer {
    /** Longer than two periods of {@link Traffic}, so that one slow second, such as a cut's, trips nothing. */
    private static final Duration SLOW_FOR = Traffic.PERIOD.multipliedBy(5).dividedBy(2);

    /** An order clears the writers' verdicts on its target, but their figures say so only a period later. */
    private static final Duration VERDICTS_LAG = Traffic.PERIOD.multipliedBy(3).dividedBy(2);

    /** A writer reports a wait only when it ends, so between slow answers come seconds with none. */
    private static final Duration SLOW_REMEMBERED = SLOW_FOR.multipliedBy(2);

    /** When a writer first and last reported slow answers, with no fast ones between. */
    private record SlowSpell(long firstNs, long lastNs) {}

    private final class Watch {
        final long firstSeenNs = loop.nowNs();

        /** Of each writer whose latest answers were slow. */
        final Map<String, SlowSpell> spells = new TreeMap<>();

        long step = -1;
        long calmSinceNs;
        long fastUntilNs = firstSeenNs;
        Optional<String> trouble = Optional.empty();

        void measure(Plan plan, ClusterState state, Map<String, Condition> conditions) {
            for (Member writer : state.members(Role.WRITER)) {
                Traffic own = Traffic.blamedOn(conditions.getOrDefault(writer.name(), Condition.STARTING), plan.to());
                if (writer.up() && isSlow(plan, own)) {
                    spells.merge(
                            writer.name(),
                            new SlowSpell(loop.nowNs(), loop.nowNs()),
                            (old, now) -> new SlowSpell(old.firstNs(), now.lastNs()));
                } else if (own.p99Micros() > 0) {
                    spells.remove(writer.name());
                }
            }
            spells.values().removeIf(spell -> loop.hasElapsed(spell.lastNs(), SLOW_REMEMBERED));
            if (!isSlow(plan, Traffic.blamedOn(state, conditions, plan.to()))) {
                fastUntilNs = loop.nowNs();
            }
        }

        /** Either some writer was slow at every look, or one writer in all its answers. */
        boolean hasStayedSlow() {
            return loop.hasElapsed(fastUntilNs, SLOW_FOR)
                    || spells.values().stream()
                            .anyMatch(spell -> spell.lastNs() - spell.firstNs() >= SLOW_FOR.toNanos());
        }
    }

    private final Loop loop;
    private final LongSupplier clock;
    private final Map<Long, Watch> watches = new TreeMap<>();

    Pacer(Loop loop, LongSupplier clock) {
        this.clock = clock;
        this.loop = loop;
    }

    static boolean isGuarding(ClusterState state) {
        return state.plans().stream()
                .anyMatch(plan -> plan.isActive() && plan.pacing().isGuarded());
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

    /** The guards that have tripped in vain. */
    List<String> problems() {
        return watches.values().stream()
                .flatMap(watch -> watch.trouble.stream())
                .toList();
    }

    /** A rollback to a backend that has lost its servers is refused every time, and must not hold up other plans. */
    private Optional<Command> rollBack(Plan plan, String breach, ClusterState state, Watch watch) {
        Command command = signed("guard", new Steer(plan.order(), plan.step(), Steer.Turn.ROLL_BACK, breach));
        try {
            state.apply(command);
            return Optional.of(command);
        } catch (Failure refused) {
            watch.trouble = Optional.of("the guard of order " + plan.order() + " tripped, since " + breach
                    + ", and cannot roll back: " + refused.getMessage());
            return Optional.empty();
        }
    }

    private static boolean isSlow(Plan plan, Traffic traffic) {
        long mostMillis = plan.pacing().maxP99Millis();
        return mostMillis > 0 && traffic.p99Micros() / 1000 > mostMillis;
    }

    private Optional<Command> judge(Plan plan, ClusterState state, Optional<Map<String, Condition>> conditions) {
        Optional<Traffic> traffic = conditions.map(known -> Traffic.blamedOn(state, known, plan.to()));
        Pacing pacing = plan.pacing();
        Watch watch = watches.computeIfAbsent(plan.order(), unseen -> new Watch());
        boolean slow = isSlow(plan, traffic.orElse(Traffic.NONE));
        watch.measure(plan, state, conditions.orElse(Map.of()));
        Optional<String> breach =
                traffic.filter(known -> pacing.isGuarded()).flatMap(known -> breach(plan, known, watch));
        if (breach.isPresent()) {
            watch.calmSinceNs = loop.nowNs();
            return rollBack(plan, breach.get(), state, watch);
        }
        boolean isTrusted = conditions
                .filter(known -> Traffic.of(state, known, plan.to()).distrusted() == 0)
                .isPresent();
        boolean calm = plan.phase() == Plan.Phase.RUNNING
                && !slow
                && (isTrusted || !pacing.isGuarded())
                && plan.hasCaughtUp(state);
        if (!calm || watch.step != plan.step()) {
            watch.step = plan.step();
            watch.calmSinceNs = loop.nowNs();
        }
        boolean nothingFollows = plan.released() == plan.waves().size() && !pacing.isGuarded();
        return calm && (nothingFollows || loop.hasElapsed(watch.calmSinceNs, Duration.ofMillis(pacing.soakMillis())))
                ? Optional.of(signed("coordinator", new Steer(plan.order(), plan.step(), Steer.Turn.ADVANCE, "")))
                : Optional.empty();
    }

    private Optional<String> breach(Plan plan, Traffic traffic, Watch watch) {
        Double maxPercent = plan.pacing().maxRefusedPercent();
        long offered = traffic.writes() + traffic.refused();
        if (maxPercent != null && 100.0 * (double) traffic.refused() > maxPercent * (double) offered) {
            return Optional.of(
                    traffic.refused() + " of " + offered + " writes to " + plan.to() + " were refused in a second");
        }
        if (traffic.distrusted() > 0 && loop.hasElapsed(watch.firstSeenNs, VERDICTS_LAG)) {
            return Optional.of(plan.to() + " stopped answering " + traffic.distrusted() + " of the writers");
        }
        return isSlow(plan, traffic) && watch.hasStayedSlow()
                ? Optional.of("the p99 wait on " + plan.to() + " stayed over "
                        + plan.pacing().maxP99Millis() + " ms, and was " + traffic.p99Micros() / 1000 + " ms")
                : Optional.empty();
    }

    private Command signed(String by, Command command) {
        return new Command.Signed(by, clock.getAsLong(), command);
    }
}
