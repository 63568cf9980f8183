package dev.shardlog.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.OptionalInt;
import java.util.Properties;

/**
 * The format levels that a release runs at: its own and the one before. A level fixes every message, stored record and verdict, and
 * {@link Since} marks what it adds.
 *
 * @param release the release's name, such as 0.7.0
 */
public record Levels(String release, int least, int highest) {
    /** That of 0.7.0, which runs beside no earlier release. */
    public static final int FIRST_SHARED = 4;

    /** This release's, from {@code release.properties}. */
    public static final Levels OWN = read();

    public static Levels of(String release, int level) {
        return new Levels(release, below(level), level);
    }

    /** The least level that a release with this one runs at. */
    public static int below(int level) {
        return Math.max(FIRST_SHARED, level - 1);
    }

    /** The level that two processes talk at, which is the highest that both know. */
    public OptionalInt sharedWith(Levels other) {
        int level = Math.min(highest, other.highest);
        return level >= Math.max(least, other.least) ? OptionalInt.of(level) : OptionalInt.empty();
    }

    private static Levels read() {
        try (InputStream in = requireNonNull(Levels.class.getResourceAsStream("release.properties"))) {
            Properties release = new Properties();
            release.load(in);
            return of(release.getProperty("name"), Integer.parseInt(release.getProperty("level")));
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }
}
