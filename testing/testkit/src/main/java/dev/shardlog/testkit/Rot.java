package dev.shardlog.testkit;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Disk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Damages the disks of all brokers, but leaves each block one sound copy on a broker whose disk is never lost. */
public final class Rot {
    /** The brokers. */
    public interface Fleet {
        List<String> names();

        SimDisk disk(String name);

        /** Whether nobody will ever read the segment again. */
        boolean isDead(SegmentId segment);

        /** Whether the broker is bound to keep what it has of the segment. */
        boolean keeps(String name, SegmentId segment);

        /** Kills the broker at once. It returns on the same disk. */
        void restart(String name);
    }

    /** A block, and the offsets that it covers. */
    public record Key(SegmentId segment, long offset, int span) {}

    private final Fleet fleet;
    private final String unreliable;
    private final RandomGenerator random;

    /** A broker that has had any copy of a block damaged never counts as its sound holder again. */
    private final Map<String, Set<Key>> spoiled = new HashMap<>();

    private int strikes;

    /** @param unreliable the broker to which anything may happen */
    public Rot(Fleet fleet, String unreliable, RandomGenerator random) {
        this.fleet = fleet;
        this.unreliable = unreliable;
        this.random = random;
    }

    /** How many faults have struck the other brokers. */
    public int strikes() {
        return strikes;
    }

    /** Tries several faults at the same instant, on any mix of brokers, and says what it did. */
    public List<String> strikeSeveral() {
        Map<String, Set<Key>> held = new HashMap<>();
        fleet.names().forEach(name -> held.put(name, soundBlocks(fleet.disk(name))));
        List<String> done = new ArrayList<>();
        for (int left = random.nextInt(1, 8); left > 0; left--) {
            String name = pick(fleet.names());
            done.add(name + ": "
                    + (name.equals(unreliable)
                            ? strikeAnywhere(fleet.disk(name), random)
                            : strikeIfSurvivable(name, held)));
        }
        return done;
    }

    /** Any fault, which may cost all that the disk holds. */
    public static String strikeAnywhere(SimDisk disk, RandomGenerator random) {
        return switch (random.nextInt(8)) {
            case 0 -> {
                disk.loseNextWrite();
                yield "the next write is lost";
            }
            case 1 -> {
                disk.misdirectNextWrite();
                yield "the next write is misdirected";
            }
            default -> StorageFault.draw(random).strike(disk, random);
        };
    }

    private String strikeIfSurvivable(String name, Map<String, Set<Key>> held) {
        SimDisk disk = fleet.disk(name);
        if (disk.filesWithData().isEmpty()) {
            return "spared";
        }
        StorageFault fault = StorageFault.draw(random);
        String file = pick(disk.filesWithData());
        int offset = random.nextInt(disk.peek(file).length);
        int sector = offset - offset % Disk.SECTOR_BYTES;
        Set<Key> hit = switch (fault) {
            case SWAPPED_FILES -> Set.of();
            case MISSING_FILE -> blocksIn(file, disk.peek(file), 0, Integer.MAX_VALUE);
            default -> blocksIn(file, disk.peek(file), sector, sector + Disk.SECTOR_BYTES);
        };
        if ((fault == StorageFault.MISSING_FILE && isAllThatIsOn(disk, file))
                || !hit.stream().allMatch(block -> survivesWithout(name, block, held))) {
            return "spared";
        }
        strikes++;
        spoiledOn(name).addAll(hit);
        // Frame headers lie at the starts of sectors, and would seldom be hit otherwise.
        int at = random.nextBoolean() ? offset : Math.min(offset, sector + random.nextInt(60));
        String done = fault.strike(disk, file, at, pick(disk.filesWithData()), random);
        // A running broker would go on appending to a file that is gone, which is the loss of a second disk.
        if (fault == StorageFault.MISSING_FILE || fault == StorageFault.SWAPPED_FILES) {
            fleet.restart(name);
        }
        return done;
    }

    /** Without that file the disk would be an empty one, and only the unreliable broker's is ever lost. */
    private static boolean isAllThatIsOn(SimDisk disk, String file) {
        return disk.list().stream()
                .filter(other -> !other.equals(file) && !other.startsWith("receipts-log"))
                .allMatch(other -> other.contains(".blocks")
                        && blocksIn(other, disk.peek(other), 0, Integer.MAX_VALUE)
                                .isEmpty());
    }

    private boolean survivesWithout(String struck, Key block, Map<String, Set<Key>> held) {
        return fleet.isDead(block.segment())
                || fleet.names().stream()
                        .filter(name -> !name.equals(struck) && !name.equals(unreliable))
                        .filter(name -> fleet.keeps(name, block.segment()))
                        .anyMatch(name -> held.getOrDefault(name, Set.of()).contains(block)
                                && !spoiledOn(name).contains(block));
    }

    private Set<Key> spoiledOn(String name) {
        return spoiled.computeIfAbsent(name, unharmed -> new HashSet<>());
    }

    /** The blocks that a disk has synced, and that are sound. It trusts no index of the broker's. */
    public static Set<Key> soundBlocks(SimDisk disk) {
        Set<Key> found = new HashSet<>();
        disk.peekSynced().forEach(bytes -> found.addAll(blocksIn("", bytes, 0, Integer.MAX_VALUE)));
        return found;
    }

    /** Flips a bit in each copy that a disk has of the block that covers an offset, whether or not another is left. */
    public static void destroy(SimDisk disk, SegmentId segment, long offset) {
        for (String file : disk.filesWithData()) {
            StoredBlocks.in(file, disk.peek(file)).forEach((at, block) -> {
                if (block.segment().equals(segment)
                        && block.offset() <= offset
                        && offset < block.offset() + block.span()) {
                    disk.flipBit(file, at + block.size() - 1);
                }
            });
        }
    }

    /** The sound blocks that overlap a part of a file. */
    private static Set<Key> blocksIn(String name, byte[] bytes, int from, int to) {
        Set<Key> found = new HashSet<>();
        StoredBlocks.in(name, bytes).forEach((at, block) -> {
            if (at < to && at + block.size() > from) {
                found.add(new Key(block.segment(), block.offset(), block.span()));
            }
        });
        return found;
    }

    private String pick(List<String> names) {
        return names.get(random.nextInt(names.size()));
    }
}
