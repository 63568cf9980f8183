package dev.shardlog.cli;

import dev.shardlog.client.api.ApiJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that succeeds unless it throws. */
abstract class Action implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // picocli sets it.
    CommandSpec spec;

    /** For a command whose own report has said what failed. */
    int exitStatus;

    abstract void run(PrintWriter out) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        run(spec.commandLine().getOut());
        return exitStatus;
    }

    static void printJson(Object answer, PrintWriter out) {
        out.println(ApiJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(answer));
    }

    final void warn(String message) {
        spec.commandLine().getErr().println("shardlog: " + message);
    }
}
