package dev.shardlog.index.files;

import static dev.shardlog.index.files.PageCache.PAGE_BYTES;

import java.io.Closeable;
import java.io.IOException;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.IndexInput;
import org.jspecify.annotations.Nullable;

/** An open file, which hands out only checked bytes. Any thread may use it. */
final class CheckedFile implements Closeable {
    private final CheckedFolder folder;
    private final IndexInput disk;
    private final BlockSums sums;
    private final PageCache.Pages pages;

    CheckedFile(CheckedFolder folder, IndexInput disk, BlockSums sums, PageCache cache) {
        this.folder = folder;
        this.disk = disk;
        this.sums = sums;
        this.pages = cache.open(sums.length());
    }

    long length() {
        return sums.length();
    }

    byte @Nullable [] cachedPage(int index) {
        return pages.get(index);
    }

    byte[] page(int index) throws IOException {
        byte[] page = pages.get(index);
        return page != null ? page : load(index);
    }

    private byte[] load(int index) throws IOException {
        long position = (long) index * PAGE_BYTES;
        byte[] page = new byte[(int) Math.min(PAGE_BYTES, length() - position)];
        readBlocks(position, page, page.length);
        pages.keep(index, page);
        return page;
    }

    /** Reads whole blocks from the disk. */
    void readBlocks(long position, byte[] into, int count) throws IOException {
        try {
            IndexInput in = disk.clone();
            in.seek(position);
            in.readBytes(into, 0, count, false);
            if (!sums.match(position, into, count)) {
                throw new CorruptIndexException("a block from byte " + position + " fails its checksum", disk);
            }
        } catch (IOException damage) {
            folder.noteDamage(damage);
            throw damage;
        }
    }

    @Override
    public void close() throws IOException {
        folder.noteClosed(this);
        pages.close();
        disk.close();
    }
}
