package dev.shardlog.simulator;

import dev.shardlog.indexer.resources.IndexFolders;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimDisk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.lucene.store.BaseDirectory;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.ByteBuffersIndexInput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.store.OutputStreamIndexOutput;

/**
 * Lucene's folders on a {@link SimDisk}, so that an indexer's files are torn, lost and damaged as any others are. A
 * file reaches the disk when it is closed, and a reader keeps the bytes that it found.
 */
final class SimFolders implements IndexFolders {
    private final SimDisk disk;

    SimFolders(SimDisk disk) {
        this.disk = disk;
    }

    @Override
    public Directory open(int partition) {
        return new Folder(partition + "/");
    }

    @Override
    public Set<Integer> list() {
        return disk.list().stream()
                .filter(name -> name.matches("[0-9]+/.*"))
                .map(name -> Integer.valueOf(name.substring(0, name.indexOf('/'))))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private final class Folder extends BaseDirectory {
        private final String path;
        private long temporaries;

        Folder(String path) {
            super(NoLockFactory.INSTANCE);
            this.path = path;
        }

        @Override
        public String[] listAll() {
            return disk.list().stream()
                    .filter(name -> name.startsWith(path))
                    .map(name -> name.substring(path.length()))
                    .toArray(String[]::new);
        }

        private boolean has(String name) {
            return disk.list().contains(path + name);
        }

        private Disk.File existing(String name) throws IOException {
            if (!has(name)) {
                throw new NoSuchFileException(path + name);
            }
            return disk.open(path + name);
        }

        @Override
        public void deleteFile(String name) throws IOException {
            existing(name).close();
            disk.delete(path + name);
        }

        @Override
        public long fileLength(String name) throws IOException {
            return existing(name).size();
        }

        @Override
        public IndexOutput createOutput(String name, IOContext context) throws IOException {
            if (has(name)) {
                throw new FileAlreadyExistsException(path + name);
            }
            Disk.File file = disk.open(path + name);
            ByteArrayOutputStream bytes = new ByteArrayOutputStream() {
                @Override
                public void close() throws IOException {
                    file.write(0, ByteBuffer.wrap(buf, 0, count));
                }
            };
            return new OutputStreamIndexOutput(name, name, bytes, 1024);
        }

        @Override
        public IndexOutput createTempOutput(String prefix, String suffix, IOContext context) throws IOException {
            String name;
            do {
                name = getTempFileName(prefix, suffix, temporaries++);
            } while (has(name));
            return createOutput(name, context);
        }

        @Override
        public void sync(Collection<String> names) throws IOException {
            for (String name : names) {
                existing(name).sync();
            }
        }

        @Override
        public void syncMetaData() {
            disk.syncFolder();
        }

        @Override
        public void rename(String from, String to) throws IOException {
            disk.rename(path + from, path + to);
        }

        @Override
        public IndexInput openInput(String name, IOContext context) throws IOException {
            Disk.File file = existing(name);
            ByteBuffer bytes = ByteBuffer.allocate((int) file.size()).order(ByteOrder.LITTLE_ENDIAN);
            try {
                file.read(0, bytes);
            } catch (Failure unreadable) {
                throw new IOException(unreadable);
            }
            return new ByteBuffersIndexInput(new ByteBuffersDataInput(List.of(bytes.flip())), name);
        }

        @Override
        public Set<String> getPendingDeletions() {
            return Set.of();
        }

        @Override
        public void close() {}
    }
}
