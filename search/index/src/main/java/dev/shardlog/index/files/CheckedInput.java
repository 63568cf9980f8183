package dev.shardlog.index.files;

import static dev.shardlog.index.files.PageCache.PAGE_BYTES;
import static dev.shardlog.index.files.PageCache.PAGE_SHIFT;
import static org.apache.lucene.util.BitUtil.VH_LE_INT;
import static org.apache.lucene.util.BitUtil.VH_LE_LONG;
import static org.apache.lucene.util.BitUtil.VH_LE_SHORT;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;
import org.jspecify.annotations.Nullable;

/**
 * One thread's reader of a stretch of a {@link CheckedFile}. Numbers and short strings, of which a search reads
 * millions, bring their page into the cache. Documents and scans go through a {@link ReadWindow}, and so evict nothing.
 */
final class CheckedInput extends IndexInput implements RandomAccessInput {
    /** Lucene's own checksum scans read this much at a time. */
    private static final int SCAN_BYTES = 1024;

    private static final byte[] NOTHING = new byte[0];
    private static final ValueLayout INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final CheckedFile file;
    private final long offset;
    private final long length;
    private final boolean caches;
    private boolean ownsFile;
    private boolean hasReadAtRandom;
    private @Nullable ReadWindow window;

    /** Checked bytes, readable below {@code limit}. The first is at position {@code base}, and the next at {@code at}. */
    private byte[] bytes = NOTHING;

    private long base;
    private int at;
    private int limit;

    /** Reads all of a file, and closes it in the end. */
    CheckedInput(String name, CheckedFile file, boolean caches) {
        this(name, file, 0, file.length(), caches);
        this.ownsFile = true;
    }

    private CheckedInput(String name, CheckedFile file, long offset, long length, boolean caches) {
        super(name);
        this.file = file;
        this.offset = offset;
        this.length = length;
        this.caches = caches;
    }

    @Override
    public byte readByte() throws IOException {
        if (at >= limit) {
            fill(1, caches);
        }
        return bytes[at++];
    }

    @Override
    public short readShort() throws IOException {
        return limit - at < Short.BYTES ? super.readShort() : (short) VH_LE_SHORT.get(bytes, take(Short.BYTES));
    }

    @Override
    public int readInt() throws IOException {
        return limit - at < Integer.BYTES ? super.readInt() : (int) VH_LE_INT.get(bytes, take(Integer.BYTES));
    }

    @Override
    public long readLong() throws IOException {
        return limit - at < Long.BYTES ? super.readLong() : (long) VH_LE_LONG.get(bytes, take(Long.BYTES));
    }

    @Override
    public void readInts(int[] into, int from, int count) throws IOException {
        if ((limit - at) / Integer.BYTES < count) {
            super.readInts(into, from, count);
        } else {
            MemorySegment.copy(MemorySegment.ofArray(bytes), INT, take(count * Integer.BYTES), into, from, count);
        }
    }

    @Override
    public void readLongs(long[] into, int from, int count) throws IOException {
        if ((limit - at) / Long.BYTES < count) {
            super.readLongs(into, from, count);
        } else {
            MemorySegment.copy(MemorySegment.ofArray(bytes), LONG, take(count * Long.BYTES), into, from, count);
        }
    }

    @Override
    public void readBytes(byte[] into, int from, int count) throws IOException {
        copy(into, from, count, caches && count < SCAN_BYTES);
    }

    private void copy(byte[] into, int from, int count, boolean worthCaching) throws IOException {
        for (int done = 0; done < count; ) {
            if (at >= limit) {
                fill(count - done, worthCaching);
            }
            int piece = Math.min(count - done, limit - at);
            System.arraycopy(bytes, take(piece), into, from + done, piece);
            done += piece;
        }
    }

    private int take(int count) {
        int first = at;
        at = first + count;
        return first;
    }

    /** Makes at least the next byte readable. */
    private void fill(int wanted, boolean worthCaching) throws IOException {
        long position = getFilePointer();
        requireWithin(position, 1);
        letGo(position);
        long inFile = offset + position;
        int index = (int) (inFile >>> PAGE_SHIFT);
        byte[] page = file.cachedPage(index);
        if (page == null && worthCaching && !PageCache.isPassingThrough()) {
            page = file.page(index);
        }
        if (page != null) {
            hold(page, (long) index << PAGE_SHIFT, page.length);
        } else {
            window = window != null ? window : new ReadWindow();
            window.cover(file, inFile, wanted);
            hold(window.bytes(), window.start(), window.count());
        }
    }

    private void hold(byte[] checked, long startInFile, int count) {
        long position = getFilePointer();
        bytes = checked;
        base = startInFile - offset;
        at = (int) (position - base);
        limit = (int) Math.min(count, length - base);
    }

    private void letGo(long position) {
        base = position;
        at = 0;
        limit = 0;
    }

    @Override
    public long getFilePointer() {
        return base + at;
    }

    @Override
    public void seek(long position) throws IOException {
        requireWithin(position, 0);
        if (position >= base && position < base + limit) {
            at = (int) (position - base);
        } else {
            letGo(position);
        }
    }

    @Override
    public byte readByte(long position) throws IOException {
        return pageOf(position, 1)[placeOf(position)];
    }

    @Override
    public short readShort(long position) throws IOException {
        int place = placeOf(position);
        return place > PAGE_BYTES - Short.BYTES
                ? (short) straddling(position, Short.BYTES)
                : (short) VH_LE_SHORT.get(pageOf(position, Short.BYTES), place);
    }

    @Override
    public int readInt(long position) throws IOException {
        int place = placeOf(position);
        return place > PAGE_BYTES - Integer.BYTES
                ? (int) straddling(position, Integer.BYTES)
                : (int) VH_LE_INT.get(pageOf(position, Integer.BYTES), place);
    }

    @Override
    public long readLong(long position) throws IOException {
        int place = placeOf(position);
        return place > PAGE_BYTES - Long.BYTES
                ? straddling(position, Long.BYTES)
                : (long) VH_LE_LONG.get(pageOf(position, Long.BYTES), place);
    }

    /** This is how Lucene reads a binary doc value, which is a document. */
    @Override
    public void readBytes(long position, byte[] into, int from, int count) throws IOException {
        boolean first = !hasReadAtRandom;
        hasReadAtRandom = true;
        requireWithin(position, count);
        if (first && count > 0 && file.cachedPage((int) ((offset + position) >>> PAGE_SHIFT)) == null) {
            ReadWindow.readOnce(file, offset + position, into, from, count);
            return;
        }
        long resumeAt = getFilePointer();
        seek(position);
        copy(into, from, count, false);
        seek(resumeAt);
    }

    private long straddling(long position, int count) throws IOException {
        long value = 0;
        for (int i = 0; i < count; i++) {
            value |= (readByte(position + i) & 0xffL) << (Byte.SIZE * i);
        }
        return value;
    }

    private byte[] pageOf(long position, int count) throws IOException {
        requireWithin(position, count);
        return file.page((int) ((offset + position) >>> PAGE_SHIFT));
    }

    private int placeOf(long position) {
        return (int) (offset + position) & (PAGE_BYTES - 1);
    }

    private void requireWithin(long position, long count) throws EOFException {
        if (position < 0 || position > length - count) {
            throw outside(position, count);
        }
    }

    private EOFException outside(long position, long count) {
        return new EOFException(count + " bytes at " + position + " are not within the " + length + " of " + this);
    }

    @Override
    public long length() {
        return length;
    }

    @Override
    public CheckedInput slice(String description, long start, long count) throws IOException {
        if (start < 0 || count < 0 || start > length - count) {
            throw new IllegalArgumentException(outside(start, count).getMessage());
        }
        return new CheckedInput(description, file, offset + start, count, caches);
    }

    @Override
    public CheckedInput clone() {
        CheckedInput copy = new CheckedInput(toString(), file, offset, length, caches);
        copy.letGo(getFilePointer());
        return copy;
    }

    @Override
    public void close() throws IOException {
        if (ownsFile) {
            ownsFile = false;
            file.close();
        }
    }
}
