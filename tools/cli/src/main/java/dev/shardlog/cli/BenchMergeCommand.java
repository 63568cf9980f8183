package dev.shardlog.cli;

import dev.shardlog.bench.Findings;
import dev.shardlog.bench.Report;
import dev.shardlog.cli.common.CliCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "bench-merge", description = "Make one report from the parts of a run with many generators.")
final class BenchMergeCommand extends CliCommand {
    @Parameters(paramLabel = "FILE", arity = "1..*", description = "What each 'bench --part' wrote.")
    private List<Path> files = new ArrayList<>();

    @Option(names = "--json", paramLabel = "FILE", description = "Also write the report to this file.")
    private @Nullable Path json;

    @Option(names = "--seconds", description = "Also print the waits, the pacing and the CPU of each second.")
    private boolean bySecond;

    @Override
    protected void run(PrintWriter out) throws IOException {
        List<Findings> parts = new ArrayList<>();
        for (Path file : files) {
            parts.add(Findings.read(file));
        }
        Report report = Findings.merge(parts);
        if (json != null) {
            Files.writeString(json, report.json());
        }
        if (bySecond) {
            out.println(report.secondsTable());
        }
        report.print(out);
        exitStatus = report.passed() ? 0 : 1;
    }
}
