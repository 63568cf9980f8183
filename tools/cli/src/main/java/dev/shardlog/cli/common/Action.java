package dev.shardlog.cli.common;

import dev.shardlog.client.api.ApiJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.HexFormat;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that succeeds unless it throws. */
public abstract class Action implements Callable<Integer> {
    private static final Pattern UNPRINTABLE =
            Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E\\u2066-\\u2069&&[^\\t]]");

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
        spec.commandLine().getErr().println("shardlog: " + visible(message));
    }

    /** Messages quote users' data, in which a control character could steer the terminal or forge a line. */
    public static String visible(String line) {
        return UNPRINTABLE
                .matcher(line)
                .replaceAll(found ->
                        "\\\\u" + HexFormat.of().toHexDigits(found.group().charAt(0)));
    }
}
