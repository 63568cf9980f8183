package dev.shardlog.indexer;

import dev.shardlog.index.files.DeferringFolder;
import dev.shardlog.indexer.resources.IndexFolders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.ByteBuffersIndexInput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NoLockFactory;

/** An indexer's disk, in memory. */
public final class MemoryFolders implements IndexFolders {
    public final Map<Integer, Directory> folders = new TreeMap<>();

    /** The bytes last written under each name, which open readers share. */
    public final Map<String, byte[]> contents = new TreeMap<>();

    public long freeBytes = Long.MAX_VALUE;

    /** Whether its folders are stacked as real ones are, and note what is {@link #synced}. */
    public boolean defers;

    public final List<String> synced = new ArrayList<>();

    @Override
    public long freeBytes() {
        return freeBytes;
    }

    @Override
    public Directory open(int partition) {
        Directory disk = folders.computeIfAbsent(
                partition,
                id -> new ByteBuffersDirectory(NoLockFactory.INSTANCE, ByteBuffersDataOutput::new, this::keep));
        return !defers
                ? disk
                : new DeferringFolder(new FilterDirectory(disk) {
                    @Override
                    public void sync(Collection<String> names) {
                        synced.addAll(names);
                    }
                });
    }

    /** A copy in which every file that was not synced is empty. */
    public MemoryFolders afterPowerLoss() {
        MemoryFolders copy = new MemoryFolders();
        folders.forEach((id, folder) -> {
            try {
                for (String name : folder.listAll()) {
                    byte[] bytes = synced.contains(name) ? read(folder, name) : new byte[0];
                    try (IndexOutput out = copy.open(id).createOutput(name, IOContext.DEFAULT)) {
                        out.writeBytes(bytes, bytes.length);
                    }
                }
            } catch (IOException impossible) {
                throw new UncheckedIOException(impossible);
            }
        });
        return copy;
    }

    @Override
    public Set<Integer> list() {
        return Set.copyOf(folders.keySet());
    }

    private IndexInput keep(String name, ByteBuffersDataOutput written) {
        byte[] bytes = written.toArrayCopy();
        contents.put(name, bytes);
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        return new ByteBuffersIndexInput(new ByteBuffersDataInput(List.of(buffer)), name);
    }

    /** A copy in which each file is lost, cut short or has a flipped bit with the given chance. */
    public MemoryFolders copy(RandomGenerator random, double damage) {
        MemoryFolders copy = new MemoryFolders();
        folders.forEach((id, folder) -> {
            try {
                for (String name : folder.listAll()) {
                    byte[] bytes = read(folder, name);
                    int harm = bytes.length > 0 && random.nextDouble() < damage ? random.nextInt(3) : -1;
                    if (harm == 1) {
                        bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length));
                    } else if (harm == 2) {
                        bytes[random.nextInt(bytes.length)] ^= 4;
                    }
                    if (harm != 0) {
                        try (IndexOutput out = copy.open(id).createOutput(name, IOContext.DEFAULT)) {
                            out.writeBytes(bytes, bytes.length);
                        }
                    }
                }
            } catch (IOException impossible) {
                throw new UncheckedIOException(impossible);
            }
        });
        return copy;
    }

    private static byte[] read(Directory folder, String name) throws IOException {
        byte[] bytes = new byte[(int) folder.fileLength(name)];
        if (bytes.length > 0) {
            try (IndexInput in = folder.openInput(name, IOContext.DEFAULT)) {
                in.readBytes(bytes, 0, bytes.length);
            }
        }
        return bytes;
    }
}
