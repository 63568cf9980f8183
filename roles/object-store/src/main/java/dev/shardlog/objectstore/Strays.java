package dev.shardlog.objectstore;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that are no key's copy, but are kept while they may have a sound part of an object that needs it. A start
 * finds <b>headless</b> ones, on no list and without a sound header: only their names tell of them.
 * An <b>earlier</b> one holds what a key had before an entry that is still hollow.
 */
final class Strays {
    private final List<HeldFile> headless = new ArrayList<>();
    private final Map<String, List<HeldFile>> earlier = new HashMap<>();

    void addHeadless(String name) {
        headless.add(new HeldFile(name, List.of()));
    }

    void addEarlier(HeldFile file) {
        file.use();
        earlier.computeIfAbsent(file.entries().getFirst().key(), key -> new ArrayList<>())
                .add(file);
    }

    /** One that may hold this entry's contents. */
    @Nullable
    HeldFile find(KeyVersion entry) {
        return Stream.concat(
                        headless.stream().filter(file -> version(file) == entry.version()),
                        earlier.getOrDefault(entry.key(), List.of()).stream()
                                .filter(file -> file.entries().getFirst().resembles(entry)))
                .findFirst()
                .orElse(null);
    }

    /** The names of the headless ones that are above the horizon, and neither of a known entry nor replaced by one. */
    List<String> unexplained(long horizon, Supplier<Stream<KeyVersion>> known) {
        List<HeldFile> files = headlessOtherThan(known);
        Map<String, Long> newestByTag = files.isEmpty()
                ? Map.of()
                : known.get().collect(toMap(entry -> ObjectFile.tag(entry.key()), KeyVersion::version, Math::max));
        return files.stream()
                .filter(file ->
                        version(file) > Math.max(horizon, newestByTag.getOrDefault(ObjectFile.tagOf(file.name()), 0L)))
                .map(HeldFile::name)
                .toList();
    }

    /** Removes and returns those that are of no use to these entries. */
    List<HeldFile> takeAllBut(Supplier<Stream<KeyVersion>> needy) {
        List<HeldFile> needless = new ArrayList<>(headlessOtherThan(needy));
        headless.removeAll(Set.copyOf(needless));
        if (!earlier.isEmpty()) {
            Set<String> keys = needy.get().map(KeyVersion::key).collect(toSet());
            earlier.keySet().stream()
                    .filter(key -> !keys.contains(key))
                    .toList()
                    .forEach(key -> needless.addAll(earlier.remove(key)));
        }
        return needless;
    }

    private List<HeldFile> headlessOtherThan(Supplier<Stream<KeyVersion>> entries) {
        Set<Long> versions = headless.isEmpty()
                ? Set.of()
                : entries.get().map(KeyVersion::version).collect(toSet());
        return headless.stream()
                .filter(file -> !versions.contains(version(file)))
                .toList();
    }

    private static long version(HeldFile file) {
        return ObjectFile.versionOf(file.name());
    }
}
