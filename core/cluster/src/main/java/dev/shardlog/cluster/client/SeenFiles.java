package dev.shardlog.cluster.client;

import dev.shardlog.cluster.FileKind;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The bytes of {@link SeenVersion} and {@link SeenEnds}: a checksum of their {@link FileKind}, and then numbers of 8 bytes.
 *
 * <p>Releases up to 0.5.0 wrote plain checksums. Such a file is known by its numbers, and if those fit both kinds, by the other file.
 * One that is still in doubt counts as damaged, since either may say too little.
 */
final class SeenFiles {
    private static final int MAX_BYTES = 1 << 20;
    private static final List<Long> NO_VERSION = List.of(0L, 0L, 0L, 0L);
    private static final int VERSION_FIELDS = NO_VERSION.size();
    private static final int VERSION_FIELDS_BEFORE_ERAS = 2;
    /** Positions and versions stay below it for a thousand recoveries. A random era, CBOR and a magic number lie outside. */
    private static final long MAX_COUNT = 1L << 50;

    private SeenFiles() {}

    /** The four fields of {@link SeenVersion}, which are 0 if its file is missing or damaged. */
    static List<Long> version(Disk disk) {
        byte[] bytes = read(disk, SeenVersion.FILE);
        if (isOf(FileKind.SEEN_VERSION, bytes)) {
            return numbers(bytes, bytes.length);
        }
        List<Long> plain = plainNumbers(bytes);
        byte[] other = read(disk, SeenEnds.FILE);
        List<Long> ends = plainNumbers(other);
        if (!mayBeVersion(plain)) {
            return NO_VERSION;
        }
        List<Long> fields = plain.size() == VERSION_FIELDS ? plain : List.of(plain.getFirst(), 0L, 0L, 0L);
        // Releases without eras kept no ends.
        boolean areEndsElsewhere = other.length == 0 ? fields.get(1) == 0 : mayBeEnds(ends) && !mayBeVersion(ends);
        return !mayBeEnds(plain) || areEndsElsewhere ? fields : NO_VERSION;
    }

    /** The positions of {@link SeenEnds}, or none if its file is missing or damaged. */
    static List<Long> ends(Disk disk) {
        byte[] bytes = read(disk, SeenEnds.FILE);
        if (isOf(FileKind.SEEN_ENDS, bytes)) {
            return numbers(bytes, bytes.length);
        }
        List<Long> plain = plainNumbers(bytes);
        boolean isInDoubt = mayBeVersion(plain) && mayBeEnds(plainNumbers(read(disk, SeenVersion.FILE)));
        return mayBeEnds(plain) && !isInDoubt ? plain : List.of();
    }

    private static boolean mayBeVersion(List<Long> numbers) {
        return (numbers.size() == VERSION_FIELDS || numbers.size() == VERSION_FIELDS_BEFORE_ERAS)
                && isCount(numbers.getFirst());
    }

    private static boolean mayBeEnds(List<Long> numbers) {
        return !numbers.isEmpty() && numbers.stream().allMatch(SeenFiles::isCount);
    }

    private static boolean isCount(long number) {
        return number >= 0 && number < MAX_COUNT;
    }

    private static boolean isOf(FileKind kind, byte[] bytes) {
        return bytes.length > Bytes.CRC_BYTES && kind.isIntact(bytes, bytes.length);
    }

    /** Earlier releases wrote a version over the start of whatever file had its name. */
    private static List<Long> plainNumbers(byte[] bytes) {
        return IntStream.of(bytes.length, sizeOf(VERSION_FIELDS), sizeOf(VERSION_FIELDS_BEFORE_ERAS))
                .filter(size -> size <= bytes.length && size % Long.BYTES == Bytes.CRC_BYTES)
                .filter(size -> Bytes.isIntact(bytes, 0, size))
                .mapToObj(size -> numbers(bytes, size))
                .findFirst()
                .orElse(List.of());
    }

    private static List<Long> numbers(byte[] bytes, int size) {
        return IntStream.range(0, size / Long.BYTES)
                .mapToObj(before -> Bytes.getLong(bytes, sizeOf(before)))
                .toList();
    }

    private static int sizeOf(int numbers) {
        return Bytes.CRC_BYTES + numbers * Long.BYTES;
    }

    /** It is empty only if the file is missing. */
    private static byte[] read(Disk disk, String name) {
        try {
            if (!disk.names().contains(name)) {
                return new byte[0];
            }
            try (Disk.File file = disk.open(name)) {
                byte[] bytes = new byte[Math.clamp(file.size(), Bytes.CRC_BYTES, MAX_BYTES)];
                file.salvage(0, ByteBuffer.wrap(bytes));
                return bytes;
            }
        } catch (IOException fatal) {
            throw new UncheckedIOException(fatal);
        }
    }

    /** @param isNew whether the file was missing or damaged. It is then made anew */
    static Done write(Disk disk, String name, FileKind kind, List<Long> numbers, boolean isNew) throws IOException {
        ByteBuffer out = ByteBuffer.allocate(sizeOf(numbers.size())).putInt(0);
        numbers.forEach(out::putLong);
        byte[] bytes = kind.stamp(out.array());
        if (!isNew) {
            try (Disk.File file = disk.open(name)) {
                if (file.size() == bytes.length) {
                    file.write(0, ByteBuffer.wrap(bytes));
                    file.sync();
                    return Done.DONE;
                }
            }
        }
        disk.replace(name, bytes);
        return Done.DONE;
    }
}
