package dev.shardlog.index.files;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.apache.lucene.store.ReadOnceHint;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A folder whose every read is checked. The checksums of a new file come from its bytes on their way to the disk. Those
 * of a file that was there before come from one reading, which must agree with Lucene's checksum in its footer.
 */
public final class CheckedFolder extends FilterDirectory {
    private static final int WRITE_BYTES = 16 << 10;
    private static final int VERIFY_BYTES = 64 << 10;

    private final PageCache cache;
    private final Map<String, BlockSums> known = new ConcurrentHashMap<>();
    private final Set<CheckedFile> open = ConcurrentHashMap.newKeySet();
    private final AtomicReference<@Nullable IOException> damage = new AtomicReference<>();

    public CheckedFolder(Directory disk, PageCache cache) {
        super(disk);
        this.cache = cache;
    }

    /** The first failure of a read for Lucene, which may have wrapped it in anything, and left a reader half moved. */
    public @Nullable IOException damage() {
        return damage.get();
    }

    void noteDamage(IOException found) {
        damage.compareAndSet(null, found);
    }

    void noteClosed(CheckedFile file) {
        open.remove(file);
    }

    /** Reads the whole file from the disk, and throws if it is damaged. Returns the checksum in its footer. */
    public long verify(String name) throws IOException {
        try (IndexInput disk = in.openInput(name, IOContext.READONCE)) {
            long length = disk.length();
            long claimed = CodecUtil.retrieveChecksum(disk);
            BlockSums.Builder sums = new BlockSums.Builder();
            CRC32 whole = new CRC32();
            byte[] piece = new byte[(int) Math.min(VERIFY_BYTES, length)];
            disk.seek(0);
            for (long done = 0; done < length; done += piece.length) {
                int count = (int) Math.min(piece.length, length - done);
                disk.readBytes(piece, 0, count, false);
                sums.add(piece, 0, count);
                // The footer's checksum covers all but itself.
                whole.update(piece, 0, Math.clamp(length - Long.BYTES - done, 0, count));
            }
            if (whole.getValue() != claimed) {
                throw new CorruptIndexException("it fails its checksum", name);
            }
            known.putIfAbsent(name, sums.build());
            return claimed;
        }
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws IOException {
        if (!known.containsKey(name)) {
            verify(name);
        }
        BlockSums sums = known.get(name);
        if (sums == null) {
            throw new NoSuchFileException(name);
        }
        CheckedFile file = new CheckedFile(this, in.openInput(name, IOContext.DEFAULT), sums, cache);
        open.add(file);
        return new CheckedInput(name, file, !context.hints().contains(ReadOnceHint.INSTANCE));
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        return summing(in.createOutput(name, context));
    }

    @Override
    public IndexOutput createTempOutput(String prefix, String suffix, IOContext context) throws IOException {
        return summing(in.createTempOutput(prefix, suffix, context));
    }

    private IndexOutput summing(IndexOutput disk) {
        BlockSums.Builder sums = new BlockSums.Builder();
        OutputStream stream = new PieceStream() {

            @Override
            public void write(byte[] bytes, int offset, int count) throws IOException {
                sums.add(bytes, offset, count);
                disk.writeBytes(bytes, offset, count);
            }

            @Override
            public void close() throws IOException {
                disk.close();
                known.put(disk.getName(), sums.build());
            }
        };
        return new OutputStreamIndexOutput(disk.toString(), disk.getName(), stream, WRITE_BYTES);
    }

    @Override
    public void rename(String source, String target) throws IOException {
        in.rename(source, target);
        BlockSums sums = known.remove(source);
        known.compute(target, (name, replaced) -> sums);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        in.deleteFile(name);
        known.remove(name);
    }

    /** Closes the files that views still hold, whose reads then fail. The disk's folder stays open. */
    @Override
    public void close() {
        IOUtils.closeWhileHandlingException(List.copyOf(open));
    }
}
