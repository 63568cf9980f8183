package dev.shardlog.testkit;

import dev.shardlog.runtime.Disk;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The ways in which a disk damages what it had synced, after TigerBeetle's model. Each strikes at once, at a random
 * place. It is for the test to leave one sound copy of each block.
 */
public enum StorageFault {
    FLIPPED_BIT,
    UNREADABLE_SECTOR,
    /** A sector holds zeros, as if its write had never reached the disk. */
    LOST_WRITE,
    /** A sector holds the sound contents of another, of any file. */
    MISDIRECTED_WRITE,
    MISSING_FILE,
    SWAPPED_FILES;

    public static StorageFault draw(RandomGenerator random) {
        return values()[random.nextInt(values().length)];
    }

    /** Strikes any file that is not empty, and says what it did. */
    public String strike(SimDisk disk, RandomGenerator random) {
        return strike(disk, disk.filesWithData(), random);
    }

    /** Strikes among these files, none of which may be empty, and says what it did. */
    public String strike(SimDisk disk, List<String> names, RandomGenerator random) {
        if (names.isEmpty()) {
            return "no file to damage";
        }
        String name = names.get(random.nextInt(names.size()));
        String other = names.get(random.nextInt(names.size()));
        return strike(disk, name, random.nextInt(disk.peek(name).length), other, random);
    }

    /** Strikes one place. A misdirected write comes from {@code other}, and a swap is with it. */
    public String strike(SimDisk disk, String name, int offset, String other, RandomGenerator random) {
        switch (this) {
            case FLIPPED_BIT -> disk.flipBit(name, offset);
            case UNREADABLE_SECTOR -> disk.makeUnreadable(name, offset);
            case LOST_WRITE -> disk.overwrite(name, sectorStart(offset), new byte[Disk.SECTOR_BYTES]);
            case MISDIRECTED_WRITE -> {
                byte[] source = disk.peek(other);
                int from = sectorStart(random.nextInt(source.length));
                disk.overwrite(name, sectorStart(offset), Arrays.copyOfRange(source, from, from + Disk.SECTOR_BYTES));
            }
            case MISSING_FILE -> disk.loseFile(name);
            case SWAPPED_FILES -> {
                if (!name.equals(other)) {
                    disk.swapFiles(name, other);
                }
            }
        }
        return this + " in " + name + (this == SWAPPED_FILES ? " and " + other : " at " + offset);
    }

    private static int sectorStart(int offset) {
        return offset - offset % Disk.SECTOR_BYTES;
    }
}
