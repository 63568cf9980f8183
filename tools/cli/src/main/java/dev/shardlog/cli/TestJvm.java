package dev.shardlog.cli;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Classes of one module that the {@code tests} profile has compiled, and that run one after another in one JVM. */
record TestJvm(List<TestClass> classes) {
    private static final String BUILD = "target/tests";

    /** Loading and compiling the code is most of a quick class's time, and these share it. */
    private static final int QUICK_CLASSES = 10;

    private static final int CORES_PER_CONCURRENT_TEST = 10;
    private static final int FAILURE_LINES = 60;
    private static final int TIMEOUT_MINUTES = 60;
    private static final Pattern COUNT =
            Pattern.compile("\\[ +([1-9]\\d* tests (successful|failed|aborted|skipped)) +]");

    /** Every class once, in the order in which to start them: the longest, the slow, and then the quick. Simulations
     * come late among the slow, since any number of them may run at once. */
    static List<TestJvm> forAll(List<TestClass> tests) {
        Stream<List<TestClass>> slow = tests.stream()
                .filter(test -> !test.isQuick())
                .sorted(Comparator.comparing((TestClass test) -> !test.isLongest())
                        .thenComparing(TestClass::isSimulated))
                .map(List::of);
        Stream<List<TestClass>> quick = tests.stream()
                .filter(TestClass::isQuick)
                .collect(Collectors.groupingBy(TestClass::module, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(ofModule -> ofModule.stream().gather(Gatherers.windowFixed(QUICK_CLASSES)));
        return Stream.concat(slow, quick).map(TestJvm::new).toList();
    }

    Path module() {
        return classes.getFirst().module();
    }

    /** Linux shares the cores evenly among sessions, so a few detached clusters that start leave all other tests one core together. */
    boolean starves(TestJvm other) {
        return module().equals(other.module())
                && classes.stream().anyMatch(TestClass::detachesNodes)
                && other.classes.stream().anyMatch(TestClass::runsStockClients);
    }

    boolean isSimulated() {
        return classes.getFirst().isSimulated();
    }

    String name() {
        return classes.getFirst().name() + (classes.size() == 1 ? "" : " and " + (classes.size() - 1) + " more");
    }

    Path output() {
        return module().resolve(BUILD)
                .resolve("test-output")
                .resolve(classes.getFirst().name() + ".txt");
    }

    boolean passes(List<String> excludedTags, int cores) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        // Simulations take every core that they can get. They give way even to the nodes of real clusters, which have
        // 10.
        if (isSimulated()) {
            command.addAll(List.of("nice", "-n", "19"));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(tuning());
        command.addAll(List.of(
                "-ea",
                "-Xmx2g",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-Dorg.slf4j.simpleLogger.log.io.microraft=off",
                "org.junit.platform.console.ConsoleLauncher",
                "execute",
                "--disable-banner",
                "--disable-ansi-colors"));
        classes.forEach(test -> command.add("--select-class=" + test.name()));
        if (classes.getFirst().isConcurrent()) {
            String parallel = "--config=junit.jupiter.execution.parallel.";
            int threads = Math.max(1, cores / CORES_PER_CONCURRENT_TEST);
            command.addAll(List.of(
                    parallel + "enabled=true",
                    parallel + "config.strategy=fixed",
                    parallel + "config.fixed.parallelism=" + threads,
                    parallel + "config.fixed.max-pool-size=" + threads));
        }
        excludedTags.forEach(tag -> command.add("--exclude-tag=" + tag));
        Files.createDirectories(output().getParent());
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(module().toFile())
                .redirectErrorStream(true)
                .redirectOutput(output().toFile());
        builder.environment().put("CLASSPATH", classPath());
        Process jvm = builder.start();
        try {
            return jvm.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES) && jvm.exitValue() == 0;
        } finally {
            jvm.descendants().forEach(ProcessHandle::destroyForcibly);
            jvm.destroyForcibly();
        }
    }

    /** The options that change only speed. See journal/test-tiers.md. */
    private List<String> tuning() {
        // With its usual inlining, the compiler takes more time than most tests do.
        List<String> options = new ArrayList<>(List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000"));
        if (isSimulated()) {
            options.addAll(List.of("-XX:+UseParallelGC", "-Xmn700m"));
            options.add("-XX:ParallelGCThreads=" + (classes.getFirst().isLongest() ? 4 : 1));
        }
        String cache = System.getProperty("shardlog.cache");
        if (startsNodes() && cache != null) {
            options.add("-Dshardlog.cache=" + cache);
        }
        return options;
    }

    private boolean startsNodes() {
        return module().endsWith("cli") || module().endsWith("bench");
    }

    /** A node takes its parent's class path, and can use the launcher's class archive only if the launcher's jars come first. */
    private String classPath() throws IOException {
        Path build = module().resolve(BUILD);
        String own = String.join(
                File.pathSeparator,
                build.resolve("test-classes").toString(),
                build.resolve("classes").toString(),
                Files.readString(build.resolve("test-classpath")));
        return startsNodes() ? System.getProperty("java.class.path") + File.pathSeparator + own : own;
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
