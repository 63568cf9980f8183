package dev.shardlog.cli;

import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The sources that this command was built from. */
record Checkout(Path root) {
    static Checkout find() {
        Path root = Path.of(System.getProperty("shardlog.root", "."));
        if (!Files.exists(root.resolve("pom.xml"))) {
            throw Failure.invalid("this command needs a checkout of the sources, not a release");
        }
        return new Checkout(root);
    }

    /** Returns whether Maven succeeded. */
    boolean maven(List<String> arguments) throws IOException, InterruptedException {
        return startMaven(arguments).waitFor() == 0;
    }

    Process startMaven(List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of("mvn", "-B", "--no-transfer-progress"));
        command.addAll(arguments);
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(root.toFile()).inheritIO();
        builder.environment().remove("CLASSPATH");
        return builder.start();
    }
}
