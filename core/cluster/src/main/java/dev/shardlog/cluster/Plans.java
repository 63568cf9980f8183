package dev.shardlog.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The state machine's rules for orders and their plans. */
final class Plans {
    static final int MAX_UNFINISHED = 8;

    private Plans() {}

    /** Keeps the new order's plan, and the earlier ones that still have something to hold back or to guard. */
    static void begin(Draft draft, String to, List<Integer> numbers, Pacing pacing) {
        ClusterState before = draft.before;
        long order = draft.order.version();
        List<List<Integer>> waves = pacing.waves(new TreeSet<>(numbers)
                .stream()
                        .map(before::shard)
                        .filter(shard -> !shard.target().equals(to))
                        .toList());
        // The guard of such a repeat could only undo what has finished. With shards left to move, it is a new order.
        boolean repeatsFinished = !draft.replaysOldLog()
                && waves.isEmpty()
                && keeping(before, to, numbers)
                        .anyMatch(plan -> plan.phase() == Plan.Phase.DONE
                                && !plan.shards(before).isEmpty());
        if (!draft.replaysOldLog() && !repeatsFinished && changesNothing(before, to, numbers)) {
            beginEmpty(draft, to, numbers, pacing);
            return;
        }
        NavigableMap<Integer, String> origins = new TreeMap<>();
        // Only a repeat, which must not make a rollback forget where its shards came from, looks back past an earlier
        // order.
        List<Plan> repeated = before.plans().stream()
                .filter(plan -> draft.replaysOldLog()
                        ? plan.to().equals(to)
                        : plan.moves(numbers, to) && (plan.isActive() || repeatsFinished))
                .toList();
        Map<Long, Map<Integer, String>> inherited =
                repeated.stream().collect(toMap(Plan::order, plan -> wayBack(draft, plan)));
        numbers.forEach(number -> origins.put(number, originOf(before.shard(number), inherited)));
        List<Plan> plans = new ArrayList<>();
        for (Plan plan : before.plans()) {
            if (plan.isActive()
                    && (plan.phase() == Plan.Phase.PAUSED || !plan.pacing().equals(Pacing.AT_ONCE))
                    && !plan.shards(before).stream().allMatch(shard -> origins.containsKey(shard.number()))) {
                plans.add(plan);
            }
        }
        if (plans.size() >= MAX_UNFINISHED && !pacing.equals(Pacing.AT_ONCE)) {
            throw Failure.conflict(plans.size() + " switches are unfinished, which is the limit");
        }
        Plan.Phase phase = repeatsFinished ? Plan.Phase.DONE : Plan.Phase.RUNNING;
        boolean ownOrigins =
                !draft.replaysOldLog() && repeated.stream().noneMatch(plan -> mayBeOldRepeat(before, plan));
        plans.add(new Plan(
                order, to, pacing, origins, waves, Math.min(1, waves.size()), phase, 0, 0, "", false, ownOrigins));
        draft.plans = List.copyOf(plans);
        numbers.forEach(number -> draft.changeShard(number, shard -> shard.ordered(to, order)));
        draft.note(
                order,
                orderLine(origins.size(), to)
                        + (waves.size() > 1 ? " in " + waves.size() + " waves" : "")
                        + (pacing.isGuarded() ? ", guarded" : ""));
    }

    private static boolean changesNothing(ClusterState state, String to, List<Integer> numbers) {
        return numbers.stream()
                .map(state::shard)
                .allMatch(shard -> shard.desired().equals(to)
                        && shard.target().equals(to)
                        && state.plan(shard.order()).filter(Plan::isActive).isEmpty());
    }

    /** Such an order takes no shard from an earlier one, which can therefore still be rolled back. */
    private static void beginEmpty(Draft draft, String to, List<Integer> numbers, Pacing pacing) {
        long order = draft.order.version();
        NavigableMap<Integer, String> origins = new TreeMap<>();
        numbers.forEach(number -> origins.put(number, to));
        Plan empty = new Plan(order, to, pacing, origins, List.of(), 0, Plan.Phase.DONE, 0, 0, "", false, true);
        draft.plans = Stream.concat(
                        draft.plans.stream()
                                .filter(plan -> !plan.shards(draft.before).isEmpty()),
                        Stream.of(empty))
                .toList();
        draft.note(order, orderLine(origins.size(), to) + ", which changes nothing");
    }

    /** Whether an operator has given the latest order again, with the same condition, perhaps through another node. */
    static boolean repeatsLatest(ClusterState state, long ifVersion, String to, List<Integer> numbers, Pacing pacing) {
        return state.order().version() == ifVersion + 1
                && state.plan(ifVersion + 1)
                        .filter(plan -> plan.moves(numbers, to) && plan.pacing().equals(pacing))
                        .isPresent();
    }

    /** The plan, if any, of an earlier order of just these shards to this target, of which no other has sent one elsewhere. */
    static Stream<Plan> keeping(ClusterState state, String to, List<Integer> numbers) {
        return state.plans().stream()
                .filter(plan -> plan.moves(numbers, to)
                        && numbers.stream()
                                .allMatch(
                                        number -> state.shard(number).desired().equals(to)));
    }

    private static String originOf(Shard shard, Map<Long, Map<Integer, String>> inherited) {
        Map<Integer, String> earlier = inherited.get(shard.order());
        return earlier == null ? shard.target() : requireNonNull(earlier.get(shard.number()));
    }

    private static NavigableMap<Integer, String> wayBack(Draft draft, Plan plan) {
        return draft.replaysOldLog() || mayBeOldRepeat(draft.before, plan) ? plan.origins() : plan.wayBack();
    }

    /**
     * Whether a plan of an earlier release has origins that a repeat would have rightly inherited, and another order wrongly.
     * One that had shards to move can repeat only an unfinished order of its size, which the history would show.
     */
    private static boolean mayBeOldRepeat(ClusterState state, Plan plan) {
        if (plan.wayBack().equals(plan.origins())) {
            return false;
        }
        String line = orderLine(plan.origins().size(), plan.to());
        Set<Long> unfinished = new HashSet<>();
        for (HistoryEvent event : state.history()) {
            if (event.order() < plan.order() && event.what().startsWith(line)) {
                unfinished.add(event.order());
            } else if (event.what().equals("finished") || event.what().startsWith("rolled back")) {
                unfinished.remove(event.order());
            }
        }
        return plan.waves().isEmpty() || !unfinished.isEmpty();
    }

    private static String orderLine(int shards, String to) {
        return "ordered " + shards + (shards == 1 ? " shard to " : " shards to ") + to;
    }

    static void steer(Draft draft, OrderCommand.Steer command) {
        Plan plan = draft.before
                .plan(command.order())
                .orElseThrow(() -> Failure.conflict("a later order has replaced order " + command.order()));
        boolean isSoAlready = switch (command.turn()) {
            case PAUSE -> plan.phase() == Plan.Phase.PAUSED;
            case RESUME -> plan.phase() == Plan.Phase.RUNNING;
            case ROLL_BACK -> plan.phase() == Plan.Phase.ROLLED_BACK;
            case ADVANCE, REPEAT -> false;
        };
        if (isSoAlready) {
            return;
        }
        if (!plan.isActive() && command.turn() != OrderCommand.Steer.Turn.ROLL_BACK) {
            throw Failure.conflict(
                    "order " + plan.order() + (plan.phase() == Plan.Phase.DONE ? " is done" : " was rolled back"));
        }
        if (plan.step() != command.step()) {
            throw Failure.conflict("order " + plan.order() + " has gone on to step " + plan.step() + " meanwhile");
        }
        Plan next = switch (command.turn()) {
            case PAUSE -> noted(draft, plan.next(plan.released(), Plan.Phase.PAUSED, ""), "paused");
            case RESUME -> resume(draft, plan);
            case ADVANCE -> advance(draft, plan);
            case ROLL_BACK -> rollBack(draft, plan, command.reason());
            case REPEAT -> plan.next(plan.released(), plan.phase(), plan.reason());
        };
        draft.plans = draft.plans.stream()
                .map(each -> each.order() == plan.order() ? next : each)
                .toList();
    }

    /** A plan that holds has soaked already, so its next wave goes at once, unless the first has fallen back since. */
    private static Plan resume(Draft draft, Plan plan) {
        Plan running = plan.next(plan.released(), Plan.Phase.RUNNING, "");
        if (plan.isHolding()) {
            running = draft.replaysOldLog() || plan.hasCaughtUp(draft.before)
                    ? plan.next(plan.released() + 1, Plan.Phase.RUNNING, "")
                    : running.withoutHold();
        }
        return noted(draft, running, "resumed");
    }

    private static Plan advance(Draft draft, Plan plan) {
        if (plan.phase() == Plan.Phase.PAUSED) {
            return plan;
        }
        if (plan.released() == plan.waves().size()) {
            return noted(draft, plan.next(plan.released(), Plan.Phase.DONE, ""), "finished");
        }
        if (plan.released() == 1 && plan.pacing().hold() && !plan.holdLifted()) {
            return noted(
                    draft,
                    plan.next(1, Plan.Phase.PAUSED, "it holds after its first wave"),
                    "paused after the first wave");
        }
        return plan.next(plan.released() + 1, Plan.Phase.RUNNING, "");
    }

    /** It counts as an order, which a delayed one cannot undo. It clears its shards itself, so it needs no coordinator. */
    private static Plan rollBack(Draft draft, Plan plan, String reason) {
        NavigableMap<Integer, String> wayBack = wayBack(draft, plan);
        if (mayBeOldRepeat(draft.before, plan) && !draft.replaysOldLog()) {
            throw Failure.conflict("order " + plan.order() + " found shards on '" + plan.to()
                    + "', and an earlier release did not record whether it repeated the order that moved them;"
                    + " use 'switch' to send them back");
        }
        long order = draft.order.version() + 1;
        draft.order = new ClusterState.Order(order);
        for (Shard shard : plan.shards(draft.before)) {
            String origin = requireNonNull(wayBack.get(shard.number()));
            if (!draft.replaysOldLog() && !origin.equals(shard.target()) && isDismantled(draft.before, origin)) {
                throw Failure.conflict("backend '" + origin + "' has lost its servers; add some, or switch to another");
            }
            draft.changeShard(
                    shard.number(), same -> same.ordered(origin, order).cleared());
        }
        return noted(
                draft, plan.undone(order, wayBack, reason), "rolled back" + (reason.isEmpty() ? "" : ": " + reason));
    }

    /** Whether removals have left it too few servers to take a write. Those that are down count, since they may return. */
    private static boolean isDismantled(ClusterState state, String backend) {
        List<Member> servers = state.members().values().stream()
                .filter(member -> member.backend().equals(backend))
                .toList();
        long staying = servers.stream()
                .filter(member -> state.settings().expected().containsKey(member.name()))
                .count();
        return staying < servers.size() && staying < (state.backend(backend).servedBy() == Role.BROKER ? 2 : 1);
    }

    private static Plan noted(Draft draft, Plan plan, String what) {
        draft.note(plan.order(), what);
        return plan;
    }
}
