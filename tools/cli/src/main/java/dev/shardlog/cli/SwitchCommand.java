package dev.shardlog.cli;

import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.ShardList;
import dev.shardlog.client.api.ShardList.ShardView;
import dev.shardlog.protocol.ShardSet;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The cluster carries out a stored order by itself, so this only orders and then watches. */
@Command(name = "switch", description = "Move shards' logs to a backend. Safe to interrupt and to repeat.")
final class SwitchCommand extends Action {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration PROGRESS_GAP = Duration.ofMillis(250);
    private static final Duration STALL = Duration.ofSeconds(5);
    private static final Duration SILENCE_LIMIT = Duration.ofSeconds(60);

    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Option(names = "--to", required = true, paramLabel = "BACKEND", description = "brokers or objects.")
    private String to = "";

    @Option(names = "--shards", paramLabel = "LIST", description = "Such as 0-7,12 (default: all).")
    private @Nullable String shards;

    @Override
    void run(PrintWriter out) throws IOException, InterruptedException {
        try (HttpApi api = cluster.connect()) {
            ShardList before = patiently(api::chains, "nothing was ordered");
            int count = before.shards().size();
            List<Integer> chosen = ShardSet.parse(shards == null ? "0-" + (count - 1) : shards, count);
            long orderedNs = System.nanoTime();
            // Every resend names the same version, so that none can undo an order that came in between.
            long order = patiently(
                            () -> api.orderSwitch(to, shards, before.orderVersion()), "the order may have been stored")
                    .orderVersion();
            out.printf("Order %d is stored: %d shards to %s.%n", order, chosen.size(), to);
            watch(api, chosen, out);
            out.printf(
                    Locale.ROOT,
                    "Done: %d shards are on %s, after %.2f s.%n",
                    chosen.size(),
                    to,
                    (System.nanoTime() - orderedNs) / 1e9);
        }
    }

    private void watch(HttpApi api, List<Integer> chosen, PrintWriter out) throws InterruptedException {
        int shownLeft = chosen.size();
        long shownNs = System.nanoTime();
        while (true) {
            ShardList now = patiently(api::chains, "the order stands, and the cluster goes on with it");
            List<Integer> replaced =
                    where(now, chosen, shard -> !shard.desired().equals(to));
            if (!replaced.isEmpty()) {
                throw Failure.conflict("a later order has replaced this one, for shards " + ShardSet.format(replaced));
            }
            List<Integer> left = where(now, chosen, shard -> !shard.settled());
            if (left.isEmpty()) {
                return;
            }
            boolean stalled = left.size() == shownLeft;
            if (System.nanoTime() - shownNs > (stalled ? STALL : PROGRESS_GAP).toNanos()) {
                out.printf(
                        "  %d of %d moved%s%n",
                        chosen.size() - left.size(),
                        chosen.size(),
                        stalled ? "; waiting for " + ShardSet.format(left) + obstacles(api) : "");
                shownLeft = left.size();
                shownNs = System.nanoTime();
            }
            Thread.sleep(POLL);
        }
    }

    private static List<Integer> where(ShardList list, List<Integer> chosen, Predicate<ShardView> test) {
        return chosen.stream()
                .filter(shard -> test.test(list.shards().get(shard)))
                .toList();
    }

    private static String obstacles(HttpApi api) {
        List<String> reasons = api.health()
                .handle((health, error) -> error == null ? health.reasons() : List.<String>of())
                .join();
        return reasons.isEmpty() ? "" : " (" + String.join("; ", reasons) + ")";
    }

    /** Rides out an election or a restart. */
    private static <T> T patiently(Supplier<CompletableFuture<T>> call, String consequence)
            throws InterruptedException {
        long beganNs = System.nanoTime();
        while (true) {
            try {
                return HttpApi.await(call.get());
            } catch (Failure failure) {
                if (!failure.isPassing()) {
                    throw failure;
                }
                if (System.nanoTime() - beganNs > SILENCE_LIMIT.toNanos()) {
                    throw Failure.unknown(failure.getMessage() + "; " + consequence);
                }
                Thread.sleep(PROGRESS_GAP);
            }
        }
    }
}
