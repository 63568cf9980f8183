package dev.shardlog.index.files;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.ByteBuffersIndexInput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Keeps small files in memory until a commit syncs them. A refresh makes dozens, most of which are gone by then, and
 * creating a file costs far more than filling it. Lucene's {@code NRTCachingDirectory} needs sizes in advance.
 *
 * <p>A sync only hands files to the system, so they outlive the process. What must outlive the power is synced in the folder below.
 */
public final class DeferringFolder extends FilterDirectory {
    static final int SMALL_BYTES = 128 << 10;
    private static final long USUAL_MAX_BYTES = 8 << 20;
    private static final int WRITE_BYTES = 1 << 10;

    private final long maxBytes;
    private final Map<String, byte[]> deferred = new ConcurrentHashMap<>();
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicLong temporaries = new AtomicLong();

    public DeferringFolder(Directory disk) {
        this(disk, USUAL_MAX_BYTES);
    }

    DeferringFolder(Directory disk, long maxBytes) {
        super(disk);
        this.maxBytes = maxBytes;
    }

    /** The folder whose syncs reach the disk, through any that lie over it. */
    public static Directory below(Directory folder) {
        for (Directory layer = folder; layer instanceof FilterDirectory filter; layer = filter.getDelegate()) {
            if (filter instanceof DeferringFolder) {
                return filter.getDelegate();
            }
        }
        return folder;
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) {
        return new OutputStreamIndexOutput(name, name, new Spilling(name, context), WRITE_BYTES);
    }

    @Override
    public IndexOutput createTempOutput(String prefix, String suffix, IOContext context) {
        return createOutput(getTempFileName(prefix, suffix, temporaries.getAndIncrement()), context);
    }

    /** Goes to the disk only when it turns out large, or the memory is used up. */
    private final class Spilling extends PieceStream {
        private final String name;
        private final IOContext context;
        private final ByteArrayOutputStream held = new ByteArrayOutputStream();
        private @Nullable IndexOutput disk;

        Spilling(String name, IOContext context) {
            this.name = name;
            this.context = context;
        }

        @Override
        public void write(byte[] piece, int offset, int count) throws IOException {
            if (disk == null && (held.size() + count > SMALL_BYTES || bytes.get() > maxBytes)) {
                disk = in.createOutput(name, context);
                disk.writeBytes(held.toByteArray(), held.size());
            }
            if (disk == null) {
                held.write(piece, offset, count);
            } else {
                disk.writeBytes(piece, offset, count);
            }
        }

        @Override
        public void close() throws IOException {
            if (disk != null) {
                disk.close();
            } else {
                deferred.put(name, held.toByteArray());
                bytes.addAndGet(held.size());
            }
        }
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws IOException {
        byte[] file = deferred.get(name);
        if (file == null) {
            return in.openInput(name, context);
        }
        ByteBuffer buffer = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
        return new ByteBuffersIndexInput(new ByteBuffersDataInput(List.of(buffer)), name);
    }

    @Override
    public long fileLength(String name) throws IOException {
        byte[] file = deferred.get(name);
        return file == null ? in.fileLength(name) : file.length;
    }

    @Override
    public String[] listAll() throws IOException {
        // In this order, a file that moves to the disk meanwhile is not missed.
        Set<String> names = new TreeSet<>(deferred.keySet());
        names.addAll(List.of(in.listAll()));
        return names.toArray(String[]::new);
    }

    @Override
    public void sync(Collection<String> names) throws IOException {
        for (String name : names) {
            writeOut(name);
        }
    }

    @Override
    public void syncMetaData() {}

    @Override
    public void rename(String source, String target) throws IOException {
        writeOut(source);
        in.rename(source, target);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        if (!forget(name)) {
            in.deleteFile(name);
        }
    }

    private void writeOut(String name) throws IOException {
        byte[] file = deferred.get(name);
        if (file == null) {
            return;
        }
        try (IndexOutput out = in.createOutput(name, IOContext.DEFAULT)) {
            out.writeBytes(file, file.length);
        } catch (IOException failed) {
            // A part of it would stand in the way of the next attempt.
            IOUtils.deleteFilesIgnoringExceptions(in, name);
            throw failed;
        }
        forget(name);
    }

    /** Returns whether it was in memory. */
    private boolean forget(String name) {
        byte[] file = deferred.remove(name);
        bytes.addAndGet(file == null ? 0 : -file.length);
        return file != null;
    }
}
