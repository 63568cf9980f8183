package dev.shardlog.cli.operate;

import static dev.shardlog.cli.operate.Patience.patiently;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.PlanList;
import dev.shardlog.client.api.PlanList.PlanView;
import dev.shardlog.protocol.ShardSet;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that change a switch which is under way. */
public abstract class SteerCommand extends CliCommand {
    /** Orders count from 1. */
    private static final long NO_ORDER = 0;

    private static final String UNSURE = "it may have taken effect; see 'shardlog status'";

    @Command(name = "pause", description = "Stop a switch from moving more shards. Its guard goes on watching.")
    public static final class Pause extends SteerCommand {
        @Override
        void steer(HttpApi api, PlanView plan, Progress progress) throws InterruptedException {
            tell(patiently(() -> api.pause(plan.order()), UNSURE), "paused", progress);
        }
    }

    @Command(name = "resume", description = "Let a paused switch go on, and watch it.")
    public static final class Resume extends SteerCommand {
        @Override
        void steer(HttpApi api, PlanView plan, Progress progress) throws InterruptedException {
            int count = patiently(api::routes, "nothing was changed").owners().length;
            tell(patiently(() -> api.resume(plan.order(), plan.step()), UNSURE), "resumed", progress);
            progress.followWaves(plan.to(), shardsOf(plan, count));
        }

        private static List<Integer> shardsOf(PlanView plan, int count) {
            Set<Integer> shards = new TreeSet<>(plan.named(count));
            if (!plan.replaced().isEmpty()) {
                ShardSet.parse(plan.replaced(), count).forEach(shards::remove);
            }
            return List.copyOf(shards);
        }
    }

    @Command(name = "rollback", description = "Return a switch's shards to where it found them, all at once.")
    public static final class Rollback extends SteerCommand {
        @Override
        void steer(HttpApi api, PlanView plan, Progress progress) throws InterruptedException {
            PlanView undone = patiently(() -> api.rollBack(plan.order()), UNSURE);
            progress.begin(
                    plan.order(),
                    undone.shards(),
                    undone.arrived(),
                    "rolling_back",
                    "Order " + plan.order() + " is being rolled back.");
            if (undone.shards() == 0) {
                progress.say(
                        "rolled_back", "It moves no shard. To roll back an earlier order, name that with --order.");
            } else {
                progress.followRollback(undone);
            }
        }

        /** After a rollback this may be its repeat, which must not go on to another order. */
        @Override
        PlanView byDefault(PlanList list) {
            // A recovery raises the order's version too.
            if (list.find(list.orderVersion()).isPresent()
                    || list.plans().stream().noneMatch(plan -> plan.state().equals("rolled_back"))) {
                return super.byDefault(list);
            }
            List<Long> active = list.plans().stream()
                    .filter(PlanView::isActive)
                    .map(PlanView::order)
                    .toList();
            if (!active.isEmpty()) {
                throw Failure.invalid("the latest order was a rollback; to roll back one of " + active
                        + " too, name it with --order");
            }
            return list.plans().stream()
                    .filter(plan -> plan.state().equals("rolled_back"))
                    .toList()
                    .getLast();
        }
    }

    @Option(
            names = "--order",
            paramLabel = "N",
            description = "Which order (default: the unfinished one, or else the latest).")
    private @Nullable Long order;

    @Option(names = "--json", description = "Print one JSON object per line.")
    private boolean json;

    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    abstract void steer(HttpApi api, PlanView plan, Progress progress) throws InterruptedException;

    @Override
    protected final void run(PrintWriter out) throws IOException, InterruptedException {
        try (HttpApi api = cluster.connect()) {
            steer(api, choose(plans(api)), new Progress(api, out, json));
        }
    }

    /** With nothing to steer, it still stops a switch that got no answer and is on its way. */
    private PlanList plans(HttpApi api) throws InterruptedException {
        PlanList list = patiently(api::plans, "nothing was changed");
        if (order == null ? !list.plans().isEmpty() : list.find(order).isPresent()) {
            return list;
        }
        try {
            patiently(() -> api.pause(NO_ORDER), "nothing was changed");
        } catch (Failure refused) {
            if (refused.kind() != Failure.Kind.NOT_FOUND) {
                throw refused;
            }
        }
        return patiently(api::plans, "nothing was changed");
    }

    private static void tell(PlanView plan, String event, Progress progress) {
        progress.begin(
                plan.order(),
                plan.shards(),
                plan.arrived(),
                event,
                "Order " + plan.order() + " is " + Progress.describe(plan) + ".");
    }

    private PlanView choose(PlanList list) {
        if (order != null) {
            return list.find(order)
                    .orElseThrow(() -> Failure.invalid("order " + order + " is neither the latest nor unfinished"));
        }
        if (list.plans().isEmpty()) {
            throw Failure.invalid("no switch has been ordered");
        }
        return byDefault(list);
    }

    PlanView byDefault(PlanList list) {
        List<PlanView> active = list.plans().stream().filter(PlanView::isActive).toList();
        if (active.size() > 1) {
            throw Failure.invalid("orders "
                    + active.stream().map(PlanView::order).toList() + " are unfinished; name one with --order");
        }
        return active.isEmpty() ? list.plans().getLast() : active.getFirst();
    }
}
