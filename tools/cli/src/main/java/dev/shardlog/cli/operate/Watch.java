package dev.shardlog.cli.operate;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Watches work that the cluster goes on with by itself. */
final class Watch {
    private static final Duration POLL = Duration.ofMillis(500);

    private Watch() {}

    /** Polls until {@code remaining} is empty, and prints it whenever it changes. */
    static <T> void follow(PrintWriter out, Supplier<CompletableFuture<T>> poll, Function<T, String> remaining)
            throws InterruptedException {
        String printed = "";
        while (true) {
            String line = remaining.apply(Patience.patiently(poll, Progress.STANDS));
            if (line.isEmpty()) {
                return;
            }
            if (!line.equals(printed)) {
                out.println(line);
                printed = line;
            }
            Thread.sleep(POLL);
        }
    }
}
