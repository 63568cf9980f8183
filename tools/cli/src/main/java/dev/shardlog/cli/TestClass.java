package dev.shardlog.cli;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A class of tests in the checkout. */
record TestClass(Path module, String name, String source) {
    private static final String SOURCES = "src/test/java";
    private static final int MODULE_DEPTH = 2;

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

    boolean isLongest() {
        return mentions("longest");
    }

    boolean isQuick() {
        return !mentions("slow") && !mentions("outside");
    }

    /** Simulations start no process, and no real time passes in them. */
    boolean isSimulated() {
        return module.endsWith("simulator") && !mentions("outside");
    }

    /** Whether it starts nodes as {@code up} does, each in a session of its own. */
    boolean detachesNodes() {
        return source.contains("\"up ") || source.contains("\"up\"") || source.contains("RecoverFixture");
    }

    /** Whether it runs stock clients, which fail if a whole cluster stands still for seconds. */
    boolean runsStockClients() {
        return source.contains("ClientsUnderSwitch");
    }

    /** Whether it lets its tests run side by side. */
    boolean isConcurrent() {
        return source.contains("@Execution(");
    }

    /** Whether the class, or any of its tests, has the tag. This only orders and groups the classes; JUnit decides what runs. */
    private boolean mentions(String tag) {
        return source.contains("@Tag(\"" + tag + "\")");
    }
}
