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
    private static final int MAX_MODULES_AT_ONCE = 6;

    /** A module's test classes run side by side, in one JVM for this many cores. Each has a heap of 2 GB. */
    private static final int CORES_PER_JVM = 8;

    private static final int MAX_JVMS_PER_MODULE = 4;

    /**
     * Leaves out about five sixths of the tests' time. It is off because those tests hold the random faults and the real
     * processes. Turn it on between edits. See journal/test-tiers.md.
     */
    @Option(names = "--quick", description = "Leave out the slow tests: long simulations and real clusters.")
    private boolean quick;

    /**
     * Adds the model check and the comparisons with OpenSearch, MinIO, a browser and stock clients. It is off because
     * those programs must be installed first, as {@code .ci/run} does. Turn it on before a release. See
     * journal/bugs/search.md for what the comparison of searches found.
     */
    @Option(names = "--all", description = "Add the tests that need outside programs, and fail if one is missing.")
    private boolean all;

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        if (all && quick) {
            throw Failure.invalid("give either --all or --quick");
        }
        int cores = Runtime.getRuntime().availableProcessors();
        List<String> maven = new ArrayList<>(List.of(
                "--fail-at-end",
                "-T" + Math.min(MAX_MODULES_AT_ONCE, cores),
                "-DforkCount=" + Math.clamp(cores / CORES_PER_JVM, 1, MAX_JVMS_PER_MODULE),
                "-Plint"));
        if (all || quick) {
            maven.add("-DexcludedGroups=" + (quick ? "outside,slow" : ""));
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
