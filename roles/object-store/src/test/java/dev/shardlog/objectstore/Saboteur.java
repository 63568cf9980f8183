package dev.shardlog.objectstore;

import dev.shardlog.objectstore.InventoryFiles.Coverage;
import dev.shardlog.objectstore.InventoryFiles.Found;
import dev.shardlog.objectstore.InventoryFiles.Place;
import dev.shardlog.objectstore.InventoryFiles.Reference;
import dev.shardlog.objectstore.InventoryFiles.Root;
import dev.shardlog.objectstore.StoreMessages.Span;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.StorageFault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Damages a store's disks as far as the promise goes: some node keeps a sound copy of each byte of each entry. While an old
 * disk is about, some holder also keeps its inventory, which is the only record of what was deleted.
 */
final class Saboteur {
    private final SimStore store;
    private final RandomGenerator random;
    private final Set<KeyVersion> struck = new HashSet<>();
    private final Map<Integer, Long> highestHorizons = new TreeMap<>();

    Saboteur(SimStore store) {
        this.store = store;
        this.random = store.world.random();
    }

    /** {@code loser} is a node that has not made good the loss of its disk, or -1. */
    void strike(int node, int loser) {
        StorageFault fault = StorageFault.draw(random);
        if (fault == StorageFault.MISSING_FILE
                && store.disk(node).list().stream()
                                .filter(name -> Place.ofMark(name) == null)
                                .count()
                        < 2) {
            return; // To lose its only file, besides its mark, is to lose the disk, which canSpare governs.
        }
        Set<KeyVersion> elsewhere = soundBesides(node);
        Map<String, ObjectFile> sound = soundFiles(node);
        forgetfulBesides(-1); // Notes every horizon before one is lost.
        boolean mayForget = loser < 0 || forgetfulBesides(loser) == 0;
        List<String> names = store.disk(node).filesWithData().stream()
                .filter(name -> name.endsWith(ObjectFile.SUFFIX)
                        ? sound.containsKey(name)
                                && elsewhere.containsAll(
                                        sound.get(name).header().entries())
                        : mayForget && !name.endsWith(ObjectFile.DRAFT))
                .toList();
        List<String> bookkeeping =
                names.stream().filter(name -> !name.endsWith(ObjectFile.SUFFIX)).toList();
        fault.strike(store.disk(node), random.nextInt(5) == 0 ? bookkeeping : names, random);
        sound.keySet().removeAll(soundFiles(node).keySet());
        sound.values().forEach(file -> struck.addAll(file.header().entries()));
    }

    /** Flips another byte in each copy of one of this node's objects, so that it has to be pieced together. */
    void strikeEveryCopy(int node) {
        List<KeyVersion> objects = soundFiles(node).values().stream()
                .map(file -> file.header().entries().getFirst())
                .filter(entry -> entry.size() >= store.nodes.length && !struck.contains(entry))
                .toList();
        if (objects.isEmpty()) {
            return;
        }
        KeyVersion entry = objects.get(random.nextInt(objects.size()));
        List<Runnable> flips = new ArrayList<>();
        for (int each = 0; each < store.nodes.length; each++) {
            SimDisk disk = store.disk(each);
            String current = store.nodes[each].local().fileOf(entry.key());
            int offset = each * (entry.size() / store.nodes.length);
            if (entry.equals(store.nodes[each].local().get(entry.key()))) {
                soundFiles(each).values().stream()
                        .filter(file -> file.name().equals(current)
                                && file.header().entries().contains(entry))
                        .forEach(file -> flips.add(() -> disk.flipBit(file.name(), file.bodyAt() + offset)));
            }
        }
        if (flips.size() > 1) {
            flips.forEach(Runnable::run);
            struck.add(entry);
        }
    }

    /** Whether the others could do without this node's disk. */
    boolean canSpare(int node) {
        Set<KeyVersion> elsewhere = soundBesides(node);
        return IntStream.range(0, store.nodes.length)
                .allMatch(each -> entries(each).stream()
                        .allMatch(entry -> elsewhere.contains(entry) || (each == node && !struck.contains(entry))));
    }

    /** Whether each key has another holder that remembers what was deleted, so that an old disk can be found out. */
    boolean canRollBack(int node) {
        return forgetfulBesides(node) <= 1;
    }

    /** The files of a node that are damaged, or of no use. */
    List<String> unsoundFiles(int node) {
        List<String> names = new ArrayList<>(store.objectFiles(node));
        names.removeAll(soundFiles(node).keySet());
        if (isForgetful(node)) {
            names.add("the inventory");
        }
        return names;
    }

    private List<KeyVersion> entries(int node) {
        return store.nodes[node].local().scan(new Span("", "", Integer.MAX_VALUE));
    }

    private Set<KeyVersion> soundBesides(int node) {
        Set<KeyVersion> sound = new HashSet<>();
        for (int other = 0; other < store.nodes.length; other++) {
            if (other != node) {
                LocalObjects local = store.nodes[other].local();
                soundFiles(other)
                        .forEach((name, file) -> file.header().entries().stream()
                                .filter(entry ->
                                        name.equals(local.fileOf(entry.key())) && entry.equals(local.get(entry.key())))
                                .forEach(sound::add));
            }
        }
        return sound;
    }

    private Map<String, ObjectFile> soundFiles(int node) {
        Map<String, ObjectFile> sound = new TreeMap<>();
        try {
            for (String name : store.objectFiles(node)) {
                ObjectFile file = ObjectFile.open(store.disk(node), name);
                if (file != null
                        && file.isSound(store.disk(node))
                        && file.header().entries().getFirst().version() == ObjectFile.versionOf(name)) {
                    sound.put(name, file);
                }
            }
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return sound;
    }

    private long forgetfulBesides(int node) {
        return IntStream.range(0, store.nodes.length)
                .filter(other -> other != node && isForgetful(other))
                .count();
    }

    private boolean isForgetful(int node) {
        SimDisk disk = store.disk(node);
        try {
            Found<Root> root = disk.list().contains(InventoryFiles.ROOT) ? InventoryFiles.readRoot(disk) : null;
            if (root == null || root.contents().coverage() != Coverage.COMPLETE) {
                return true;
            }
            if (root.contents().horizon()
                    < highestHorizons.merge(node, root.contents().horizon(), Math::max)) {
                return true;
            }
            for (Reference sheet : root.contents().sheets()) {
                if (!disk.list().contains(sheet.sheet())
                        || !InventoryFiles.isSound(disk, sheet.sheet(), sheet.checksum())) {
                    return true;
                }
            }
            return false;
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }
}
