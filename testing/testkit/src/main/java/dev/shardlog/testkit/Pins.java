package dev.shardlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Levels;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/**
 * The formats that {@code testing/formats/pin} has recorded, in a folder for each level. A test that uses this class has the {@link #TAG},
 * so that the script runs it.
 *
 * @param pinning whether to record the highest level. What is recorded is never replaced
 */
public record Pins(Path folder, Levels levels, boolean pinning) {
    public static final String TAG = "formats";

    public static final Path CHECKOUT = findCheckout();

    public static final Pins OF_CHECKOUT =
            new Pins(CHECKOUT.resolve("testing/formats"), Levels.OWN, Boolean.getBoolean("shardlog.pin"));

    private static final int BYTES_PER_LINE = 32;

    /** Checks a sample of a layout that every level writes alike. */
    public static void assertKept(String name, byte[] sample) {
        OF_CHECKOUT.assertBytes(name, level -> sample);
    }

    /** Checks the sample that this build writes at each pinned level that it runs at. */
    public void assertBytes(String name, IntFunction<byte[]> sampleAt) {
        check(
                name + ".hex",
                level -> HexFormat.of()
                        .formatHex(sampleAt.apply(level))
                        .replaceAll("(.{1," + 2 * BYTES_PER_LINE + "})", "$1\n"),
                (pinned, now) -> assertThat(now).isEqualTo(pinned));
    }

    /** @param compare gets the pinned text and the present one, and throws unless they are the same format */
    public void check(String file, IntFunction<String> textAt, BiConsumer<String, String> compare) {
        try {
            for (int level = levels.least(); level <= levels.highest(); level++) {
                String now = textAt.apply(level);
                Path pin = folder.resolve("level-" + level).resolve(file);
                if (pinning && level == levels.highest() && !Files.exists(pin)) {
                    Files.createDirectories(pin.getParent());
                    Files.writeString(pin, now);
                }
                if (Files.exists(pin)) {
                    compareWith(pin, now, compare);
                }
            }
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    private static void compareWith(Path pin, String now, BiConsumer<String, String> compare) throws IOException {
        try {
            compare.accept(Files.readString(pin), now);
        } catch (AssertionError changed) {
            throw new AssertionError(
                    "a release depends on " + pin
                            + ", so the change must wait for a new level; see docs/internals/levels.md"
                            + changed.getMessage(),
                    changed);
        }
    }

    /** The commit that the level before this release's was pinned at. */
    public String previousRelease() throws IOException {
        return Files.readString(folder.resolve("level-" + levels.least()).resolve("commit"))
                .strip();
    }

    private static Path findCheckout() {
        Path dir = Path.of("").toAbsolutePath();
        while (!Files.exists(dir.resolve("testing/formats"))) {
            dir = Optional.ofNullable(dir.getParent()).orElseThrow();
        }
        return dir;
    }
}
