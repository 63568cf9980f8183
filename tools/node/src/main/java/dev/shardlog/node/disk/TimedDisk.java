package dev.shardlog.node.disk;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Tells a {@link DiskMonitor} when each call begins and ends. Listings are left out: a large folder makes them long. */
final class TimedDisk implements Disk {
    private interface Query<T> {
        T run() throws IOException;
    }

    private interface Action {
        void run() throws IOException;
    }

    private final Disk disk;
    private final DiskMonitor monitor;

    TimedDisk(Disk disk, DiskMonitor monitor) {
        this.disk = disk;
        this.monitor = monitor;
    }

    @Override
    public List<String> list() throws IOException {
        return disk.list();
    }

    @Override
    public List<String> names() throws IOException {
        return disk.names();
    }

    @Override
    public @Nullable Status status(String name) throws IOException {
        return ask("a look at a file", 0, () -> Optional.ofNullable(disk.status(name)))
                .orElse(null);
    }

    @Override
    public File open(String name) throws IOException {
        return new TimedFile(ask("an open", 0, () -> disk.open(name)));
    }

    @Override
    public File openDirect(String name) throws IOException {
        return new TimedFile(ask("an open", 0, () -> disk.openDirect(name)));
    }

    @Override
    public void rename(String from, String to) throws IOException {
        run("a rename", 0, () -> disk.rename(from, to));
    }

    @Override
    public void delete(String name) throws IOException {
        run("a delete", 0, () -> disk.delete(name));
    }

    @Override
    public void syncFolder() throws IOException {
        run("a sync of the folder", 0, disk::syncFolder);
    }

    @Override
    public long freeBytes() throws IOException {
        return ask("a count of free space", 0, disk::freeBytes);
    }

    private void run(String name, long bytes, Action action) throws IOException {
        ask(name, bytes, () -> {
            action.run();
            return Done.DONE;
        });
    }

    private <T> T ask(String name, long bytes, Query<T> query) throws IOException {
        DiskMonitor.Call call = monitor.begin(name, bytes);
        try {
            return query.run();
        } finally {
            call.end();
        }
    }

    private final class TimedFile implements File {
        private final File file;
        private final AtomicLong unsyncedBytes = new AtomicLong();

        TimedFile(File file) {
            this.file = file;
        }

        @Override
        public long size() throws IOException {
            return file.size();
        }

        @Override
        public void read(long offset, ByteBuffer into) throws IOException {
            run("a read", into.remaining(), () -> file.read(offset, into));
        }

        @Override
        public void write(long offset, ByteBuffer from) throws IOException {
            unsyncedBytes.addAndGet(from.remaining());
            run("a write", from.remaining(), () -> file.write(offset, from));
        }

        @Override
        public void truncate(long size) throws IOException {
            run("a truncation", 0, () -> file.truncate(size));
        }

        @Override
        public void sync() throws IOException {
            run("a sync", unsyncedBytes.getAndSet(0), file::sync);
        }

        @Override
        public void close() throws IOException {
            run("a close", 0, file::close);
        }
    }
}
