package dev.shardlog.cli.levels;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.runtime.Levels;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A {@link CheckedLoad} in a process of its own, on the Java client of another release. Each line of input gets one of output. */
final class LoadProcess implements AutoCloseable {
    private static final String PROGRESS = "progress";
    private static final String FINISH = "finish";

    private final Process process;
    private final BufferedReader answers;
    private final PrintStream orders;
    private final Path log;

    LoadProcess(Launcher release, Path cluster, Path log) throws IOException {
        this.log = log;
        process = new ProcessBuilder(
                        Launcher.JAVA.toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:+UseSerialGC",
                        "-Xmx256m",
                        "-cp",
                        release.classpath() + File.pathSeparator + System.getProperty("java.class.path"),
                        LoadProcess.class.getName(),
                        cluster.toString())
                .redirectError(log.toFile())
                .start();
        answers = process.inputReader(UTF_8);
        orders = new PrintStream(process.getOutputStream(), true, UTF_8);
    }

    public static void main(String[] words) throws Exception {
        BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace(System.err);
            Runtime.getRuntime().halt(1);
        });
        try (CheckedLoad load = new CheckedLoad(ClusterFile.read(Path.of(words[0])), "by-old-client")) {
            for (String order = orders.readLine(); order != null; order = orders.readLine()) {
                if (order.equals(FINISH)) {
                    load.finish();
                } else {
                    load.awaitProgress();
                }
                System.out.println(Levels.OWN.highest());
            }
        }
    }

    /** Gives the level of the client that it runs on. */
    int awaitProgress() throws IOException {
        return ask(PROGRESS);
    }

    void finish() throws IOException {
        ask(FINISH);
    }

    private int ask(String order) throws IOException {
        orders.println(order);
        String answer = answers.readLine();
        assertThat(answer).as(Files.readString(log)).isNotNull();
        return Integer.parseInt(answer);
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }
}
