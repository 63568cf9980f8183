package dev.shardlog.cli;

import dev.shardlog.bench.Training;
import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.node.local.Profiles;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;

@Command(name = "train", description = "Record which code is hot, so that nodes started later compile it early.")
final class TrainCommand extends CliCommand {
    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        Profiles profiles = Profiles.ofThisBuild()
                .orElseThrow(
                        () -> Failure.invalid("training needs a writable cache folder, and SHARDLOG_NO_CACHE unset"));
        Training.run(profiles, out::println);
        out.println("The profiles are in " + profiles.folder() + ".");
    }
}
