package dev.shardlog.cli;

import dev.shardlog.bench.Findings;
import dev.shardlog.bench.Part;
import dev.shardlog.bench.Report;
import dev.shardlog.bench.ReportPage;
import dev.shardlog.bench.Run;
import dev.shardlog.bench.Site;
import dev.shardlog.bench.load.Catalog;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.scenario.ScenarioFile;
import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "bench", description = "Run a scenario file, check every answer, and report.")
final class BenchCommand extends CliCommand {
    @Parameters(paramLabel = "SCENARIO", description = "The scenario file.")
    private Path file = Path.of("");

    @Option(names = "--json", paramLabel = "FILE", description = "Also write the report to this file.")
    private @Nullable Path json;

    @Option(names = "--html", paramLabel = "FILE", description = "Also write a page that plots the waits over time.")
    private @Nullable Path html;

    @Option(
            names = "--set",
            paramLabel = "PATH=VALUE",
            description = "Override a field, as in duration_s=20, cluster.writers=6 or rate=200000 (the peak).")
    private List<String> overrides = new ArrayList<>();

    @Option(names = "--seconds", description = "Also print the waits, the pacing and the CPU of each second.")
    private boolean bySecond;

    @Option(names = "--scale", paramLabel = "F", description = "Multiply the rates of writes and of queries.")
    private double scale = 1;

    /**
     * Tries orders of faults that no timeline lists: 1,600 to 2,000 faults in an hour. It is off because they spoil a
     * scenario's figures. Turn it on to soak a change to the protocols. See journal/soak.md.
     */
    @Option(names = "--random-faults", description = "Also draw faults and switches from the scenario's seed.")
    private boolean randomFaults;

    /**
     * Saves up to 30 s a run. It is off because the report then lacks what cleanup left. Turn it on for repeated runs
     * that only time writes, as in journal/cost-of-correctness.md.
     */
    @Option(
            names = "--no-cleanup-wait",
            description = "Do not stay up to 30 s to measure uncollected_fraction, unless a check names it.")
    private boolean noCleanupWait;

    @Option(names = "--port", paramLabel = "PORT", description = "The cluster's first port (default: a free range).")
    private @Nullable Integer port;

    @Option(
            names = "--part",
            paramLabel = "RUN:N/COUNT",
            description = "With --url: be one of many generators, and write RUN-N.part for bench-merge.")
    private @Nullable String part;

    @Mixin
    private ClusterAccess access = new ClusterAccess();

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        Scenario scenario = ScenarioFile.read(file, overrides).scaled(scale);
        if (access.hasUrlOption() && randomFaults) {
            throw Failure.invalid("faults hit only a cluster that this command starts, so leave out --url");
        }
        if (part != null) {
            runPart(scenario, Part.parse(part), out);
            return;
        }
        if (json != null) {
            // A report that cannot be written should show now, not after an hour; nor may an old one pass for new.
            Files.writeString(json, "{\"passed\": false, \"promises_kept\": false, \"metrics\": {}, \"checks\": []}\n");
        }
        if (html != null) {
            Files.writeString(html, "The run has not finished.\n");
        }
        Path dir = spec.commandLine().getParseResult().hasMatchedOption("--dir") ? access.dir : null;
        Report report;
        try (Site site = access.hasUrlOption()
                ? Site.running(access.urls(), access.token(), access.trust())
                : Site.start(scenario, dir, port, randomFaults)) {
            Run.Options options = new Run.Options(randomFaults, !noCleanupWait);
            report = Run.execute(scenario, Catalog.of(scenario), site, options, out::println);
        }
        if (json != null) {
            Files.writeString(json, report.json());
        }
        if (html != null) {
            Files.writeString(html, ReportPage.of(report));
        }
        out.println();
        if (bySecond) {
            out.println(report.secondsTable());
        }
        report.print(out);
        exitStatus = report.passed() ? 0 : 1;
    }

    private void runPart(Scenario scenario, Part share, PrintWriter out) throws IOException, InterruptedException {
        if (!access.isRemote() || json != null) {
            throw Failure.invalid("--part needs --url, and leaves --json to bench-merge");
        }
        Path saved = Path.of(share.run() + "-" + share.number() + ".part");
        Files.write(saved, new byte[0]);
        Findings findings;
        try (Site site = Site.running(access.urls(), access.token(), access.trust())) {
            findings = Run.executePart(scenario, share, Catalog.of(scenario), site, out::println);
        }
        findings.write(saved);
        out.println("\nThis part alone; give " + saved + " and the others to bench-merge:");
        Report own = findings.report();
        own.print(out);
        exitStatus = own.promisesKept() ? 0 : 1;
    }
}
