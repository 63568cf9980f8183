package dev.shardlog.cli;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "test", description = "Run the linters and the tests of this checkout.")
final class TestCommand extends CliCommand {
    /** Each module's tests take a JVM with a heap of 2 GB. */
    private static final int MAX_MODULES_AT_ONCE = 6;

    /**
     * Adds the model check and the comparisons with OpenSearch, MinIO, a browser and stock clients. It is off because
     * those programs must be installed first, as {@code .ci/run} does. Turn it on before a release. See
     * journal/bugs/search.md for what the comparison of searches found.
     */
    @Option(names = "--all", description = "Add the tests that need outside programs, and fail if one is missing.")
    private boolean all;

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        int threads = Math.min(MAX_MODULES_AT_ONCE, Runtime.getRuntime().availableProcessors());
        List<String> maven = new ArrayList<>(List.of("--fail-at-end", "-T", String.valueOf(threads), "-Plint"));
        if (all) {
            maven.add("-DexcludedGroups=");
        }
        maven.add("verify");
        Checkout checkout = Checkout.find();
        Instant start = Instant.now();
        if (!checkout.maven(maven)) {
            // Maven's own account of a failure lies far up, among the output of the modules that went on.
            checkout.failedTestsSince(start).forEach(out::println);
            throw Failure.invalid("a linter or a test failed");
        }
        out.println("Every linter and test passed.");
    }
}
