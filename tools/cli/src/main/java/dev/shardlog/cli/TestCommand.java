package dev.shardlog.cli;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "test", description = "Run the linters and the tests of this checkout.")
final class TestCommand extends CliCommand {
    private static final int MAX_MODULES_AT_ONCE = 8;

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
        Checkout checkout = Checkout.find();
        if (!checkout.maven(compiling("tests", cores))) {
            throw Failure.invalid("the compiler failed");
        }
        List<String> excludedTags = all ? List.of() : quick ? List.of("outside", "slow") : List.of("outside");
        Process linters = checkout.startMaven(compiling("lint", cores));
        try {
            report(
                    new TestRun(cores, excludedTags, out).failuresOf(TestJvm.forAll(TestClass.allIn(checkout))),
                    linters.waitFor() == 0,
                    out);
        } finally {
            linters.destroy();
        }
    }

    private static List<String> compiling(String profile, int cores) {
        return List.of(
                "-q", "--fail-at-end", "-T" + Math.min(MAX_MODULES_AT_ONCE, cores), "-P" + profile, "test-compile");
    }

    private static void report(List<TestJvm> failed, boolean isLintClean, PrintWriter out) throws IOException {
        for (TestJvm test : failed) {
            out.println("FAILED " + test.name() + "; all its output is in " + test.output());
            test.failureLines().forEach(out::println);
        }
        if (!failed.isEmpty()) {
            throw Failure.invalid("tests failed: "
                    + failed.stream().map(TestJvm::name).toList() + (isLintClean ? "" : ", and so did a linter"));
        }
        if (!isLintClean) {
            throw Failure.invalid("a linter failed; its message is above");
        }
        out.println("Every linter and test passed.");
    }
}
