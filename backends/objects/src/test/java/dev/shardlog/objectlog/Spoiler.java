package dev.shardlog.objectlog;

import static java.util.Objects.requireNonNull;

import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Damages and loses objects at random, so that each block still has a sound copy in the end. */
final class Spoiler {
    private final World world;
    private final SimBucket bucket;
    private final RandomGenerator random;
    private final Set<String> spoiled = new HashSet<>();

    Spoiler(Scene scene) {
        world = scene.world;
        bucket = scene.bucket;
        random = world.random();
    }

    void spoilOne(Duration period) {
        List<String> sound = bucket.keys("log/").stream()
                .filter(key -> !spoiled.contains(key))
                .toList();
        if (sound.isEmpty()) {
            return;
        }
        // The newest objects are those that tails rest on.
        String key = sound.get(sound.size() - 1 - random.nextInt(random.nextInt(sound.size()) + 1));
        byte[] bytes = requireNonNull(bucket.objects().get(key));
        spoiled.add(key);
        boolean spare = Keys.parseDirectory(key).isPresent() || hasOtherCopies(key, sound);
        switch (random.nextInt(3)) {
            case 0 -> bucket.damage(key, random.nextInt(table(key).bytes()));
            case 1 -> wreckFor(period, key, bytes);
            default -> {
                if (spare && random.nextBoolean()) {
                    bucket.lose(key);
                } else if (spare) {
                    bucket.damage(key, random.nextInt(bytes.length));
                }
            }
        }
    }

    private void wreckFor(Duration period, String key, byte[] bytes) {
        bucket.replace(
                key,
                random.nextBoolean() ? new byte[bytes.length] : Arrays.copyOf(bytes, random.nextInt(bytes.length)));
        world.after(period, () -> bucket.objects().replace(key, bytes));
    }

    /** An object with no runs has none to spare: a search may need it as a step. */
    private boolean hasOtherCopies(String key, List<String> sound) {
        List<Table.Run> runs = table(key).runs();
        List<Table.Run> elsewhere = sound.stream()
                .filter(other -> !other.equals(key) && Keys.parseSequence(other).isPresent())
                .flatMap(other -> table(other).runs().stream())
                .toList();
        return Keys.parseSequence(key).isPresent()
                && !runs.isEmpty()
                && runs.stream()
                        .allMatch(run -> elsewhere.stream()
                                .anyMatch(
                                        copy -> copy.segment().equals(run.segment()) && copy.offset() == run.offset()));
    }

    private Table table(String key) {
        return Table.parse(requireNonNull(bucket.objects().get(key)), 0);
    }
}
