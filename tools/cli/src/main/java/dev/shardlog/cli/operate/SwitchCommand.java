package dev.shardlog.cli.operate;

import static dev.shardlog.cli.operate.Patience.patiently;
import static java.util.Objects.requireNonNullElse;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.cli.common.TextTable;
import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.Bill;
import dev.shardlog.client.api.Health;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.PlanList;
import dev.shardlog.client.api.PlanList.PlanView;
import dev.shardlog.client.api.Sizes;
import dev.shardlog.client.api.SwitchOrder;
import dev.shardlog.protocol.ShardSet;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The cluster carries out a stored order by itself, so this only orders and then watches. */
@Command(name = "switch", description = "Move shards' logs to a backend. Safe to interrupt and to repeat.")
public final class SwitchCommand extends CliCommand {
    @Option(names = "--to", required = true, paramLabel = "BACKEND", description = "Such as brokers or objects.")
    private String to = "";

    @Option(names = "--shards", paramLabel = "LIST", description = "Such as 0-7,12 (default: all).")
    private @Nullable String shards;

    @Mixin
    private PaceOptions pacing = new PaceOptions();

    @Option(names = "--dry-run", description = "Check the target and print the plan, but order nothing.")
    private boolean dryRun;

    /**
     * Gets shards off a backend when the target is slow, or some writers cannot reach it. It is off because those
     * writers' shards may then wait; the check that it relaxes costs about 0.1 s. Pass it when staying is worse. See
     * journal/switch-plans.md.
     */
    @Option(names = "--force", description = "Go ahead even if only some writers can use the target, or it is slow.")
    private boolean force;

    /** Saves the guard's soak of 3 s. It is off because a bad target then keeps the shards. Pass it in tests. See journal/containers.md. */
    @Option(
            names = "--no-guard",
            description = "Do not go back if the target refuses writes, and return as soon as all have moved.")
    private boolean unguarded;

    @Option(names = "--json", description = "Print one JSON object per line.")
    private boolean json;

    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        SwitchOrder.Pace asked = pacing.pace();
        try (HttpApi api = cluster.connect()) {
            int count = patiently(api::routes, "nothing was ordered").owners().length;
            List<Integer> chosen = ShardSet.parse(shards == null ? "0-" + (count - 1) : shards, count);
            PlanList before = patiently(api::plans, "nothing was ordered");
            boolean bare = asked == null && !force && !unguarded;
            Optional<String> objection = bare ? UsualGuard.objection(before, to, () -> health(api)) : Optional.empty();
            SwitchOrder.Pace pace = bare && objection.isEmpty() ? UsualGuard.PACE : asked;
            if (dryRun) {
                preview(
                        patiently(
                                () -> api.preview(new SwitchOrder(to, shards, null, pace, force)),
                                "nothing was ordered"),
                        before,
                        out);
                return;
            }
            Progress progress = new Progress(api, out, json);
            // Every resend names the same version, so that none can undo an order that came in between.
            SwitchOrder order = new SwitchOrder(to, shards, before.orderVersion(), pace, force);
            SwitchOrder.Accepted accepted = patiently(() -> api.orderSwitch(order), "the order may have been stored");
            Optional<PlanView> same = before.find(accepted.orderVersion());
            if (same.isPresent()) {
                progress.begin(same.get().order(), chosen.size(), same.get().arrived(), "found", underWay(same.get()));
            } else {
                progress.begin(
                        accepted.orderVersion(),
                        chosen.size(),
                        0,
                        "stored",
                        "Order " + accepted.orderVersion() + " is stored: " + chosen.size() + " shards to " + to + ".");
                objection.ifPresent(why -> progress.say("warning", "Warning: it has no guard, since " + why + "."));
                accepted.warnings().forEach(warning -> progress.say("warning", "Warning: " + warning + "."));
            }
            if (pace == null && same.isEmpty()) {
                progress.followShards(to, chosen);
            } else {
                progress.followWaves(to, chosen);
            }
        }
    }

    /** A slow answer is a sign of trouble, and must not hold up a back-out. */
    private static Health.Color health(HttpApi api) {
        return HttpApi.await(
                api.healthOrRed().thenApply(Health::status).completeOnTimeout(Health.Color.RED, 1, TimeUnit.SECONDS));
    }

    private static String underWay(PlanView plan) {
        return "Order " + plan.order() + " is this switch, and is under way.";
    }

    private void preview(SwitchOrder.Preview preview, PlanList before, PrintWriter out) {
        if (json) {
            out.println(ApiJson.MAPPER.writeValueAsString(preview));
        } else if (before.find(preview.plan().order()).isPresent()) {
            out.println(underWay(preview.plan()) + " It is " + Progress.describe(preview.plan()) + ".");
            out.println("The command would only watch it. Nothing was ordered.");
        } else {
            printPlan(preview.plan(), out);
            out.println();
            printCheck(preview.preflight(), preview.forecast(), out);
        }
        if (preview.preflight().obstacle() != null) {
            throw Failure.conflict(
                    "the order would be refused: " + preview.preflight().obstacle());
        }
    }

    private static void printPlan(PlanView plan, PrintWriter out) {
        SwitchOrder.Pace pace = plan.pace();
        if (plan.shards() == 0) {
            out.println("Plan: no shard would move, since all were sent to " + plan.to() + " already.");
            return;
        }
        out.println(
                "Plan: " + plan.shards() + " shards to " + plan.to() + ", of which " + plan.arrived() + " are there.");
        for (int wave = 0; wave < plan.waves().size(); wave++) {
            out.println("  wave " + (wave + 1) + ": " + plan.waves().get(wave)
                    + (wave == 0 && pace.hold() && plan.waves().size() > 1 ? ", then hold" : ""));
        }
        if (requireNonNullElse(pace.soakMillis(), 0L) > 0) {
            out.printf(Locale.ROOT, "  each wave soaks for %,d ms%n", pace.soakMillis());
        }
        if (pace.maxP99Millis() > 0) {
            out.printf(Locale.ROOT, "  rolls back if the p99 wait stays over %,d ms%n", pace.maxP99Millis());
        }
        if (pace.maxRefusedPercent() != null) {
            out.println(
                    "  rolls back if over " + pace.maxRefusedPercent() + "% of the writes keep being refused or late");
        }
        plan.from().forEach((origin, list) -> out.println("  a rollback returns " + list + " to " + origin));
    }

    private static void printForecast(SwitchOrder.Forecast forecast, PrintWriter out) {
        TextTable table =
                new TextTable("ESTIMATE", "WAIT P50", "WAIT P99", "TRANSFER", "REQUESTS", "STORAGE", "A MONTH");
        addOutlook(table, "before", forecast.before());
        addOutlook(table, "after", forecast.after());
        table.print(out);
        out.println(
                "The bill is the whole log's, at the last second's rate and AWS's list prices, without machines or queries.");
    }

    private static void addOutlook(TextTable table, String when, SwitchOrder.Outlook outlook) {
        Bill bill = outlook.monthlyDollars();
        table.add(
                when,
                waitOf(outlook.p50Micros()),
                waitOf(outlook.p99Micros()),
                dollars(bill.transfer()),
                dollars(bill.requests()),
                dollars(bill.storage()),
                dollars(bill.total()));
    }

    private static String waitOf(@Nullable Long micros) {
        return micros == null ? "unknown" : Sizes.ofWait(micros);
    }

    private static String dollars(double amount) {
        return String.format(Locale.ROOT, "$%,.0f", amount);
    }

    private void printCheck(SwitchOrder.Check check, SwitchOrder.@Nullable Forecast forecast, PrintWriter out) {
        TextTable trials = new TextTable("WRITER", "TRIAL", "APPEND", "");
        check.writers()
                .forEach(trial -> trials.add(
                        trial.writer(),
                        trial.outcome(),
                        trial.appendMicros() == 0 ? "" : Sizes.ofWait(trial.appendMicros()),
                        trial.reason()));
        if (!check.writers().isEmpty()) {
            trials.print(out);
            out.println();
        }
        if (forecast != null) {
            printForecast(forecast, out);
            out.println();
        }
        if (check.freeBytes() != null) {
            out.println(to + " has room for about " + Sizes.of(check.freeBytes()) + ".");
        }
        check.warnings().forEach(warning -> out.println("Warning: " + warning + "."));
        out.println("Nothing was ordered.");
    }
}
