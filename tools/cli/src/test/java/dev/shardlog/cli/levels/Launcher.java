package dev.shardlog.cli.levels;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cli.Shardlog;
import dev.shardlog.testkit.Pins;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The command {@code shardlog} of one release. */
record Launcher(Path file, String classpath) {
    static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");

    /** This build, as the tests have compiled it. */
    static Launcher ofThisBuild(Path dir) throws IOException {
        Path file = Files.createDirectories(dir).resolve("shardlog");
        String classpath = System.getProperty("java.class.path");
        Files.writeString(
                file,
                "#!/bin/sh\nCLASSPATH='%s' exec '%s' --enable-native-access=ALL-UNNAMED -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmx256m %s \"$@\"\n"
                        .formatted(classpath, JAVA, Shardlog.class.getName()));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
        return new Launcher(file, classpath);
    }

    /** A commit of this repository. It is unpacked once, and its launcher builds it. */
    static Launcher ofCommit(String commit) throws IOException, InterruptedException {
        Path tree = Path.of("target", "previous-release", commit).toAbsolutePath();
        if (!Files.exists(tree)) {
            Path draft = Files.createTempDirectory(Files.createDirectories(tree.getParent()), "draft");
            Path archive = draft.resolve("sources.tar");
            run(List.of("git", "-C", Pins.CHECKOUT.toString(), "archive", "-o", archive.toString(), commit));
            run(List.of("tar", "-xf", archive.toString(), "-C", draft.toString()));
            Files.delete(archive);
            Files.move(draft, tree);
        }
        Path file = tree.resolve("shardlog");
        run(List.of(file.toString(), "--version"));
        try (Stream<Path> builds = Files.list(tree.resolve("target/builds"))) {
            Path build = builds.filter(each -> Files.exists(each.resolve("ready")))
                    .findAny()
                    .orElseThrow();
            return new Launcher(file, build.resolve("lib") + File.separator + "*");
        }
    }

    /** Whether this checkout is a copy of the files alone, or a shallow clone that ends after the commit. A whole history must have it. */
    static boolean historyEndsBefore(String commit) throws IOException, InterruptedException {
        if (!Files.exists(Pins.CHECKOUT.resolve(".git"))) {
            return true;
        }
        String checkout = Pins.CHECKOUT.toString();
        return run(List.of("git", "-C", checkout, "rev-parse", "--is-shallow-repository"))
                        .startsWith("true")
                && run(List.of("git", "-C", checkout, "rev-list", "--all"))
                        .lines()
                        .noneMatch(commit::equals);
    }

    /** Returns what it printed. */
    String succeeds(String line, Path cluster) throws IOException, InterruptedException {
        return run(command(line, cluster));
    }

    String fails(String line, Path cluster) throws IOException, InterruptedException {
        return run(command(line, cluster), false);
    }

    private List<String> command(String line, Path cluster) {
        List<String> command = new ArrayList<>(List.of(file.toString()));
        command.addAll(List.of(line.split(" ")));
        command.addAll(List.of("--dir", cluster.toString()));
        return command;
    }

    private static String run(List<String> command) throws IOException, InterruptedException {
        return run(command, true);
    }

    private static String run(List<String> command, boolean succeeds) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().remove("CLASSPATH");
        builder.environment().put("SHARDLOG_NO_CACHE", "1");
        Process process = builder.start();
        String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor() == 0).as("%s: %s", command, printed).isEqualTo(succeeds);
        return printed;
    }
}
