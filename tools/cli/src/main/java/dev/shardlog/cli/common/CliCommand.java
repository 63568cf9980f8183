package dev.shardlog.cli.common;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.runtime.Printable;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that succeeds unless it throws. */
public abstract class CliCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // picocli sets it.
    protected CommandSpec spec;

    /** For a command whose own report has said what failed. */
    protected int exitStatus;

    protected abstract void run(PrintWriter out) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        run(spec.commandLine().getOut());
        return exitStatus;
    }

    protected static void printJson(Object answer, PrintWriter out) {
        out.println(ApiJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(answer));
    }

    protected final void warn(String message) {
        spec.commandLine().getErr().println("shardlog: " + Printable.line(message));
    }
}
