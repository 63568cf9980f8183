package dev.shardlog.cli;

import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The sources that this command was built from. */
record Checkout(Path root) {
    private static final int REPORT_DEPTH = 6;
    private static final int REPORT_LINES = 25;

    static Checkout find() {
        Path root = Path.of(System.getProperty("shardlog.root", "."));
        if (!Files.exists(root.resolve("pom.xml"))) {
            throw Failure.invalid("this command needs a checkout of the sources, not a release");
        }
        return new Checkout(root);
    }

    /** Returns whether Maven succeeded. */
    boolean maven(List<String> arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("mvn", "-B", "--no-transfer-progress"));
        command.addAll(arguments);
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(root.toFile()).inheritIO();
        builder.environment().remove("CLASSPATH");
        return builder.start().waitFor() == 0;
    }

    /** The first lines of each report of a test class that has failed. */
    List<String> failedTestsSince(Instant start) throws IOException {
        List<String> lines = new ArrayList<>();
        try (Stream<Path> reports = Files.find(
                root,
                REPORT_DEPTH,
                (path, file) -> path.toString().matches(".*/surefire-reports/[^/]*[.]txt")
                        && file.lastModifiedTime().toInstant().isAfter(start))) {
            for (Path report : reports.toList()) {
                Files.readString(report)
                        .lines()
                        .dropWhile(line -> !line.contains("<<<"))
                        .limit(REPORT_LINES)
                        .forEach(lines::add);
            }
        }
        return lines;
    }
}
