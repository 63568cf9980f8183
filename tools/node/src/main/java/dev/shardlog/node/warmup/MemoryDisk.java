package dev.shardlog.node.warmup;

import dev.shardlog.runtime.Disk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The files of the warm-up's store, which must leave nothing on the node's disk. */
final class MemoryDisk implements Disk {
    private final Map<String, Contents> files = new TreeMap<>();

    private static final class Contents implements File {
        private byte[] bytes = new byte[0];

        @Override
        public synchronized long size() {
            return bytes.length;
        }

        @Override
        public synchronized void read(long offset, ByteBuffer into) {
            int from = (int) Math.min(offset, bytes.length);
            into.put(bytes, from, Math.min(into.remaining(), bytes.length - from));
        }

        @Override
        public synchronized void write(long offset, ByteBuffer from) {
            if (offset + from.remaining() > bytes.length) {
                truncate(offset + from.remaining());
            }
            from.get(bytes, (int) offset, from.remaining());
        }

        @Override
        public synchronized void truncate(long size) {
            bytes = Arrays.copyOf(bytes, (int) size);
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }

    @Override
    public synchronized @Nullable Status status(String name) {
        Contents file = files.get(name);
        return file == null ? null : new Status(file, file.size());
    }

    @Override
    public synchronized List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public synchronized File open(String name) {
        return files.computeIfAbsent(name, absent -> new Contents());
    }

    @Override
    public synchronized void rename(String from, String to) {
        files.put(to, files.remove(from));
    }

    @Override
    public synchronized void delete(String name) {
        files.remove(name);
    }

    @Override
    public void syncFolder() {}

    /** The script bounds what is stored. */
    @Override
    public long freeBytes() {
        return 1L << 40;
    }
}
