package dev.shardlog.cli;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A class of tests that the {@code lint} profile has compiled. It runs in a JVM of its own. */
record TestClass(Path module, String name, String source) {
    private static final String SOURCES = "src/test/java";
    private static final String BUILD = "target/lint";
    private static final int MODULE_DEPTH = 2;
    private static final int FAILURE_LINES = 60;
    private static final int TIMEOUT_MINUTES = 60;
    private static final Pattern COUNT =
            Pattern.compile("\\[ +([1-9]\\d* tests (successful|failed|aborted|skipped)) +]");

    /** Those of {@code tools} and {@code testing} come first, since they take the longest. */
    static List<TestClass> allIn(Checkout checkout) throws IOException {
        List<TestClass> tests = new ArrayList<>();
        try (Stream<Path> modules = Files.find(
                checkout.root().toAbsolutePath(),
                MODULE_DEPTH,
                (path, file) -> Files.isDirectory(path.resolve(SOURCES)))) {
            for (Path module : modules.sorted().toList().reversed()) {
                Path sources = module.resolve(SOURCES);
                try (Stream<Path> files = Files.walk(sources)) {
                    for (Path file : files.filter(path -> path.toString().endsWith("Test.java"))
                            .sorted()
                            .toList()) {
                        String name = sources.relativize(file)
                                .toString()
                                .replace(".java", "")
                                .replace(File.separatorChar, '.');
                        tests.add(new TestClass(module, name, Files.readString(file)));
                    }
                }
            }
        }
        return tests;
    }

    /** Whether the class, or any of its tests, has the tag. This only orders the classes; JUnit decides what runs. */
    boolean mentions(String tag) {
        return source.contains("@Tag(\"" + tag + "\")");
    }

    Path output() {
        return module.resolve(BUILD).resolve("test-output").resolve(name + ".txt");
    }

    boolean passes(List<String> excludedTags) throws IOException, InterruptedException {
        Path build = module.resolve(BUILD);
        List<String> command = new ArrayList<>();
        // Simulations take every core that they can get, and no real time passes in them. Real clusters go first.
        if (module.endsWith("simulator")) {
            command.add("nice");
        }
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-ea",
                "-Xmx2g",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-Dorg.slf4j.simpleLogger.log.io.microraft=off",
                "org.junit.platform.console.ConsoleLauncher",
                "execute",
                "--disable-banner",
                "--disable-ansi-colors",
                "--select-class=" + name));
        excludedTags.forEach(tag -> command.add("--exclude-tag=" + tag));
        Files.createDirectories(output().getParent());
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(module.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output().toFile());
        builder.environment()
                .put(
                        "CLASSPATH",
                        String.join(
                                File.pathSeparator,
                                build.resolve("test-classes").toString(),
                                build.resolve("classes").toString(),
                                Files.readString(build.resolve("test-classpath"))));
        Process jvm = builder.start();
        try {
            return jvm.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES) && jvm.exitValue() == 0;
        } finally {
            jvm.descendants().forEach(ProcessHandle::destroyForcibly);
            jvm.destroyForcibly();
        }
    }

    /** The start of JUnit's account of the failures, which a JVM that crashed or hung has not given. */
    List<String> failureLines() throws IOException {
        return outputLines()
                .dropWhile(line -> !line.startsWith("Failures ("))
                .limit(FAILURE_LINES)
                .toList();
    }

    /** JUnit's counts, such as "12 tests successful, 1 tests failed". */
    String counts() throws IOException {
        return outputLines()
                .map(COUNT::matcher)
                .filter(Matcher::matches)
                .map(count -> count.group(1))
                .collect(Collectors.joining(", "));
    }

    /** Tests print what they like, so bytes that are not UTF-8 are replaced. */
    private Stream<String> outputLines() throws IOException {
        return new String(Files.readAllBytes(output()), StandardCharsets.UTF_8).lines();
    }
}
