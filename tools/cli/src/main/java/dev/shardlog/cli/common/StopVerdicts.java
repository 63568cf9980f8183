package dev.shardlog.cli.common;

import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.StopVerdict;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** Asks the cluster about a node until it answers as wanted, and throws a {@link Failure} with the reasons after {@code patience}. */
public record StopVerdicts(HttpApi api, PrintWriter out, Duration patience) {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration TELL_GAP = Duration.ofSeconds(10);

    /** Throws if there is no more hope. */
    public interface Check {
        void run() throws IOException, InterruptedException;
    }

    /** Returns once the others would go on without the node. */
    public void awaitDispensable(String node) throws IOException, InterruptedException {
        await(node, node + " cannot stop", StopVerdict::reasons, () -> {});
    }

    /** Returns once the others would go on without the node, or no wait would help, because they are all there. */
    public void awaitLeastNeeded(String node) throws IOException, InterruptedException {
        await(node, node + " cannot stop", now -> now.away().isEmpty() ? List.of() : now.reasons(), () -> {});
    }

    /** Returns once the node has joined and caught up. */
    public void awaitSound(String node, Check check) throws IOException, InterruptedException {
        await(
                node,
                node + " is not back",
                verdict -> verdict.away().contains(node) ? List.of("'shardlog status' says why") : List.of(),
                check);
    }

    private void await(String node, String problem, Function<StopVerdict, List<String>> objections, Check check)
            throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        long toldNs = startNs;
        for (List<String> reasons = ask(node, objections); !reasons.isEmpty(); reasons = ask(node, objections)) {
            check.run();
            String why = problem + ": " + String.join("; ", reasons);
            long nowNs = System.nanoTime();
            if (nowNs - startNs >= patience.toNanos()) {
                throw Failure.conflict(why);
            }
            if (nowNs - toldNs > TELL_GAP.toNanos()) {
                out.println("  " + why);
                toldNs = nowNs;
            }
            Thread.sleep(POLL);
        }
    }

    private List<String> ask(String node, Function<StopVerdict, List<String>> objections) {
        try {
            return objections.apply(HttpApi.await(api.canStop(node)));
        } catch (Failure failure) {
            if (!failure.isTransient()) {
                throw failure;
            }
            return List.of(failure.getMessage());
        }
    }
}
