package dev.shardlog.objectstore;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that a start found on no list and without a sound header. Only their names tell of them, by a version. They
 * are kept while they may have a sound part of an object that needs it.
 */
final class Strays {
    private final List<HeldFile> files = new ArrayList<>();

    void add(String name) {
        files.add(new HeldFile(name, List.of()));
    }

    /** One that may hold this entry. */
    @Nullable
    HeldFile find(KeyVersion entry) {
        return files.stream()
                .filter(file -> version(file) == entry.version())
                .findFirst()
                .orElse(null);
    }

    /** The names of those that are above the horizon, and of no known entry. */
    List<String> unexplained(long horizon, Supplier<Stream<KeyVersion>> known) {
        return otherThan(known).stream()
                .filter(file -> version(file) > horizon)
                .map(HeldFile::name)
                .toList();
    }

    /** Removes and returns those that hold none of these entries. */
    List<HeldFile> takeAllBut(Supplier<Stream<KeyVersion>> needy) {
        List<HeldFile> needless = otherThan(needy);
        files.removeAll(Set.copyOf(needless));
        return needless;
    }

    private List<HeldFile> otherThan(Supplier<Stream<KeyVersion>> entries) {
        Set<Long> versions = files.isEmpty()
                ? Set.of()
                : entries.get().map(KeyVersion::version).collect(toSet());
        return files.stream().filter(file -> !versions.contains(version(file))).toList();
    }

    private static long version(HeldFile file) {
        return ObjectFile.versionOf(file.name());
    }
}
