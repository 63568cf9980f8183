package dev.shardlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Holds the README's known issues equal to the tests that are expected to fail. */
class KnownIssuesTest {
    private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
    private static final Pattern ID = Pattern.compile("\\b(?:loss|security|wrong|crash|hang)-[0-9]+");
    private static final Pattern MARK = Pattern.compile("(?m)^ {4}@KnownBug\\(\\s*id = \"(" + ID + ")\"");

    @Test
    void theReadmeNamesExactlyTheBugsWhoseTestsAreExpectedToFail() throws IOException {
        String readme = Files.readString(ROOT.resolve("README.md"));
        int start = readme.indexOf("\n## Known issues");
        String section = readme.substring(start, readme.indexOf("\n## ", start + 1));

        assertThat(ID.matcher(section).results().map(MatchResult::group)).hasSameElementsAs(markedBugs());
    }

    @Test
    void everyOpenBugHasItsFileInTheJournal() throws IOException {
        assertThat(markedBugs())
                .allSatisfy(id ->
                        assertThat(ROOT.resolve("journal/bugs/" + id + ".md")).isRegularFile());
    }

    private static Set<String> markedBugs() throws IOException {
        Set<String> ids = new TreeSet<>();
        Files.walkFileTree(ROOT, new SimpleFileVisitor<>() {
            // Builds and local clusters change their folders meanwhile.
            @Override
            public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
                return folder.getFileName().toString().matches("target|\\.\\w.*")
                        ? FileVisitResult.SKIP_SUBTREE
                        : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (file.toString().endsWith(".java")) {
                    MARK.matcher(Files.readString(file)).results().forEach(mark -> ids.add(mark.group(1)));
                }
                return FileVisitResult.CONTINUE;
            }
        });
        return ids;
    }
}
