package dev.shardlog.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One flat folder of files. Calls block, so they belong on a {@link Worker}, or in start-up.
 *
 * <p>Only what was synced survives a power loss: other writes may be lost or torn in any order, and so may creates,
 * renames and deletes until {@link #syncFolder}. A write to a full disk throws a {@link Failure} of kind
 * {@code OVERLOADED}, and may be partly done. An {@link IOException} is fatal.
 *
 * <p>What was synced can still be damaged: bytes flip, sectors become unreadable, writes are lost or land in the wrong
 * place, and files vanish or swap names. So check whatever is read, and never take damage for absence.
 */
public interface Disk {
    /** What the offsets, lengths and buffer addresses of {@link #openDirect} files are multiples of. */
    int DIRECT_ALIGNMENT = 4096;

    /** The unit in which a disk becomes unreadable. */
    int SECTOR_BYTES = DIRECT_ALIGNMENT;

    /** An open file. Different workers may read and write it at once. */
    interface File extends AutoCloseable {
        long size() throws IOException;

        /**
         * Reads until the buffer is full or the file ends. A sector that cannot be read is damage, like a bad checksum:
         * it throws a {@link Failure} of kind {@code UNKNOWN}, and the buffer may be partly filled.
         */
        void read(long offset, ByteBuffer into) throws IOException;

        /**
         * As {@link #read}, but gives zeros for each sector that cannot be read, so that checksums can tell which parts
         * are sound. Returns false if there was one: the zeros are then not what the file holds.
         */
        default boolean salvage(long offset, ByteBuffer into) throws IOException {
            int start = into.position();
            try {
                read(offset, into);
                return true;
            } catch (Failure unreadable) {
                into.position(start);
            }
            boolean isWhole = true;
            for (long at = offset, end = size(); into.hasRemaining() && at < end; ) {
                int length = (int) Math.min(into.remaining(), SECTOR_BYTES - at % SECTOR_BYTES);
                int inFile = (int) Math.min(length, end - at);
                try {
                    read(at, into.slice(into.position(), length));
                    into.position(into.position() + inFile);
                } catch (Failure unreadable) {
                    into.put(new byte[inFile]);
                    isWhole = false;
                }
                at += length;
            }
            return isWhole;
        }

        /** Whether these four bytes can be read, and are this number, which is not 0. */
        default boolean hasIntAt(long offset, int number) throws IOException {
            ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES);
            return salvage(offset, bytes) && bytes.getInt(0) == number;
        }

        /** Writes all that remains in the buffer. */
        void write(long offset, ByteBuffer from) throws IOException;

        void truncate(long size) throws IOException;

        /** Makes the contents and the size durable. */
        void sync() throws IOException;

        @Override
        void close() throws IOException;
    }

    /** @param identity stays the same under another name, and is no other file's while this one is open */
    record Status(Object identity, long size) {}

    /** Null if the file is absent, or the file system cannot tell files apart. */
    @Nullable
    Status status(String name) throws IOException;

    /** The names of all files, sorted. */
    List<String> list() throws IOException;

    /** As {@link #list}, but in any order and perhaps with subfolders, which is far quicker among a million files. */
    default List<String> names() throws IOException {
        return list();
    }

    /** Opens a file, creating it if it is absent. */
    File open(String name) throws IOException;

    /**
     * As {@link #open}, but past the page cache where the file system allows that. Every read and write must be aligned
     * to {@link #DIRECT_ALIGNMENT}. Writes still need a sync.
     */
    default File openDirect(String name) throws IOException {
        return open(name);
    }

    /** Atomically replaces {@code to}. */
    void rename(String from, String to) throws IOException;

    /** Does nothing if the file is absent. */
    void delete(String name) throws IOException;

    void syncFolder() throws IOException;

    long freeBytes() throws IOException;

    /** Durably replaces a file, so that a crash leaves all of the old contents or all of the new. */
    default void replace(String name, byte[] contents) throws IOException {
        String draft = name + ".draft";
        try (File file = open(draft)) {
            file.truncate(0);
            file.write(0, ByteBuffer.wrap(contents));
            file.sync();
        }
        rename(draft, name);
        syncFolder();
    }
}
