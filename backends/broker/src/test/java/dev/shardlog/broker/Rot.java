package dev.shardlog.broker;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Disk;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.StorageFault;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Damages the disks of all brokers, but leaves each block one sound copy on a broker whose disk is never lost. */
final class Rot {
    private record Key(SegmentId segment, long offset) {}

    private final Scene scene;
    private final String unreliable;
    private final RandomGenerator random;

    /** A broker that has had any copy of a block damaged never counts as its sound holder again. */
    private final Map<String, Set<Key>> spoiled = new HashMap<>();

    private int strikes;

    /** @param unreliable the broker to which anything may happen */
    Rot(Scene scene, String unreliable) {
        this.scene = scene;
        this.unreliable = unreliable;
        this.random = scene.world.random();
        scene.brokers.names().forEach(name -> spoiled.put(name, new HashSet<>()));
    }

    /** How many faults have struck the other brokers. */
    int strikes() {
        return strikes;
    }

    /** Tries several faults at the same instant, on any mix of brokers. */
    void strikeSeveral() {
        Map<String, Set<Key>> held = new HashMap<>();
        for (String name : scene.brokers.names()) {
            SimDisk disk = scene.brokers.disk(name);
            held.put(name, new HashSet<>());
            disk.filesWithData().forEach(file -> held.get(name).addAll(blocksIn(disk, file, 0, Integer.MAX_VALUE)));
        }
        for (int left = random.nextInt(1, 8); left > 0; left--) {
            String name = pick(scene.brokers.names());
            if (name.equals(unreliable)) {
                strikeAnywhere(scene.brokers.disk(name));
            } else {
                strikeIfSurvivable(name, held);
            }
        }
    }

    private void strikeAnywhere(SimDisk disk) {
        switch (random.nextInt(8)) {
            case 0 -> disk.loseNextWrite();
            case 1 -> disk.misdirectNextWrite();
            default -> StorageFault.draw(random).strike(disk, random);
        }
    }

    private void strikeIfSurvivable(String name, Map<String, Set<Key>> held) {
        SimDisk disk = scene.brokers.disk(name);
        if (disk.filesWithData().isEmpty()) {
            return;
        }
        StorageFault fault = StorageFault.draw(random);
        String file = pick(disk.filesWithData());
        int offset = random.nextInt(disk.peek(file).length);
        int sector = offset - offset % Disk.SECTOR_BYTES;
        Set<Key> hit = switch (fault) {
            case SWAPPED_FILES -> Set.of();
            case MISSING_FILE -> blocksIn(disk, file, 0, Integer.MAX_VALUE);
            default -> blocksIn(disk, file, sector, sector + Disk.SECTOR_BYTES);
        };
        if (hit.stream().allMatch(block -> survivesWithout(name, block, held))) {
            strikes++;
            spoiled.get(name).addAll(hit);
            // Frame headers lie at the starts of sectors, and would seldom be hit otherwise.
            int at = random.nextBoolean() ? offset : Math.min(offset, sector + random.nextInt(60));
            fault.strike(disk, file, at, pick(disk.filesWithData()), random);
            // A running broker would go on appending to a file that is gone, which is the loss of a second disk.
            if (fault == StorageFault.MISSING_FILE || fault == StorageFault.SWAPPED_FILES) {
                scene.brokers.restart(name, disk);
            }
        }
    }

    private boolean survivesWithout(String struck, Key block, Map<String, Set<Key>> held) {
        return scene.registry.placementOf(block.segment()).holders().isEmpty()
                || scene.brokers.names().stream()
                        .filter(name -> !name.equals(struck) && !name.equals(unreliable))
                        .filter(scene.registry.placementOf(block.segment())::names)
                        .anyMatch(name -> held.get(name).contains(block)
                                && !spoiled.get(name).contains(block));
    }

    /** The sound blocks that overlap a part of a file. */
    private static Set<Key> blocksIn(SimDisk disk, String file, int from, int to) {
        Set<Key> found = new HashSet<>();
        byte[] bytes = disk.peek(file);
        for (int at = 0; at < Math.min(to, bytes.length); ) {
            Block block = Block.parse(bytes, at, bytes.length);
            at += block == null ? 1 : block.size();
            if (block != null && at > from) {
                found.add(new Key(block.segment(), block.offset()));
            }
        }
        return found;
    }

    private String pick(List<String> names) {
        return names.get(random.nextInt(names.size()));
    }
}
