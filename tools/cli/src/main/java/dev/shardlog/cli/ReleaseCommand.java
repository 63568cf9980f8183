package dev.shardlog.cli;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Levels;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;

@Command(name = "release", description = "Build this checkout's release archive, which needs only a JRE.")
final class ReleaseCommand extends CliCommand {
    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        Checkout checkout = Checkout.find();
        if (!checkout.maven(List.of("-q", "-Prelease", "-pl", "tools/cli", "-am", "clean", "deploy"))) {
            throw Failure.invalid("the build failed");
        }
        out.println(checkout.root().resolve("target/release/shardlog-" + Levels.OWN.release() + ".tar.gz"));
    }
}
