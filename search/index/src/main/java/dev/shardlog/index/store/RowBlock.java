package dev.shardlog.index.store;

import dev.shardlog.index.sources.Row;
import dev.shardlog.runtime.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The changed rows of some neighbouring documents, with their earlier states. One thread appends while others read. When it is
 * full, that thread goes on with a {@linkplain #with copy} of the present rows, and earlier readers keep this one.
 *
 * <pre>
 * record    | stamp: 8 | where the document's record before it starts, or 0: 4 | the row's length, or 0: 4 | row |
 * </pre>
 */
final class RowBlock {
    static final int BITS = 7;
    static final int DOCUMENTS = 1 << BITS;
    static final RowBlock EMPTY = new RowBlock(0, new byte[0][]);

    /** From this size on, a row is an array of its own. Otherwise copying a block could take long. */
    private static final int LARGE_BYTES = 2048;

    /** The lines of the processor's cache that most records lie in. */
    private static final int USUAL_LINES = 5;

    private static final int LINE_BYTES = 64;
    private static final int EARLIER = 8;
    private static final int LENGTH = 12;
    private static final int HEADER_BYTES = 16;
    private static final int OWN_BYTES = 128 + Integer.BYTES * DOCUMENTS;

    private static final VarHandle ELEMENTS = MethodHandles.arrayElementVarHandle(int[].class);

    /** By place, where its newest record starts, or 0. */
    private final int[] newest = new int[DOCUMENTS];

    private final byte[] records;

    /** By place, and never changed. It has no elements if there is no large row. */
    private final byte[] @Nullable [] large;

    private final long otherBytes;
    private int end = 1;
    private int liveBytes;
    private int count;

    private RowBlock(int roomBytes, byte[] @Nullable [] large) {
        this.records = new byte[end + roomBytes];
        this.large = large;
        long all = OWN_BYTES + (long) Long.BYTES * large.length;
        for (byte[] row : large) {
            all += row == null ? 0 : HEADER_BYTES + row.length;
            count += row == null ? 0 : 1;
        }
        this.otherBytes = all;
    }

    /** The heap that its rows take, with their share of the room. Removing rows leaves up to a third more for a while. */
    long bytes() {
        return count == 0 ? 0 : otherBytes + liveBytes + liveBytes / 2;
    }

    /** What only earlier readers keep once a change of this place has replaced it. */
    long outdatedBy(int place) {
        byte[] apart = largeAt(place);
        return count == 0
                ? 0
                : OWN_BYTES + records.length + (long) Long.BYTES * large.length + (apart == null ? 0 : apart.length);
    }

    int count() {
        return count;
    }

    /** As the changes with stamps up to this one have left it. Any thread may call. */
    @Nullable
    Row get(int place, long stamp) {
        byte[] apart = largeAt(place);
        if (apart != null) {
            return new Row(apart);
        }
        int at = (int) ELEMENTS.getAcquire(newest, place);
        while (at != 0 && Bytes.getLong(records, at) > stamp) {
            at = Bytes.getInt(records, at + EARLIER);
        }
        int size = sizeAt(at);
        return size == 0 ? null : new Row(Arrays.copyOfRange(records, at + HEADER_BYTES, at + size));
    }

    /** See {@link KeyHints#prefetch}. */
    int touch(int place, int depth) {
        if (depth < 2) {
            return depth == 0 ? end : newest[place] + records.length;
        }
        int last = records.length - 1;
        int sum = records[Math.min(end, last)];
        for (int line = 0; line < USUAL_LINES && seemsToHave(place); line++) {
            sum += records[Math.min(newest[place] + line * LINE_BYTES, last)];
        }
        return sum;
    }

    /** Like {@link #has}, but reads no record, so it is also true of a row that was removed, and false of a large one. */
    boolean seemsToHave(int place) {
        return newest[place] != 0;
    }

    boolean has(int place) {
        return largeAt(place) != null || sizeAt(newest[place]) > 0;
    }

    private byte @Nullable [] largeAt(int place) {
        return large.length == 0 ? null : large[place];
    }

    /** That of a record with its header; 0 if it has no row. */
    private int sizeAt(int at) {
        int length = at == 0 ? 0 : Bytes.getInt(records, at + LENGTH);
        return length == 0 ? 0 : HEADER_BYTES + length;
    }

    /**
     * Sets a row, or removes it if it is empty. Returns false, with nothing changed, if that needs another block.
     *
     * @param stamp no lower than any before
     */
    boolean append(int place, byte[] row, long stamp) {
        int earlier = newest[place];
        int size = row.length == 0 ? 0 : HEADER_BYTES + row.length;
        int live = liveBytes + size - sizeAt(earlier);
        if (row.length >= LARGE_BYTES
                || largeAt(place) != null
                || end + HEADER_BYTES + row.length > records.length
                || 2 * live < records.length) {
            return false;
        }
        count += Integer.signum(size) - Integer.signum(sizeAt(earlier));
        liveBytes = live;
        Bytes.putLong(records, end, stamp);
        Bytes.putInt(records, end + EARLIER, earlier);
        ELEMENTS.setRelease(newest, place, put(row, 0, row.length));
        return true;
    }

    /** A block for later readers only, with the present rows, this change, and room for half as much again. */
    RowBlock with(int changed, byte[] row) {
        boolean inline = row.length > 0 && row.length < LARGE_BYTES;
        int live = liveBytes - sizeAt(newest[changed]) + (inline ? HEADER_BYTES + row.length : 0);
        RowBlock next = new RowBlock(live + live / 2, largeWith(changed, row.length >= LARGE_BYTES ? row : null));
        for (int place = 0; place < DOCUMENTS; place++) {
            int at = newest[place];
            if (place != changed && sizeAt(at) > 0) {
                next.newest[place] = next.put(records, at + HEADER_BYTES, sizeAt(at) - HEADER_BYTES);
                next.count++;
            } else if (place == changed && inline) {
                next.newest[place] = next.put(row, 0, row.length);
                next.count++;
            }
        }
        next.liveBytes = live;
        return next.count == 0 ? EMPTY : next;
    }

    private byte[] @Nullable [] largeWith(int place, byte @Nullable [] row) {
        if (row == null && largeAt(place) == null) {
            return large;
        }
        byte[] @Nullable [] copy = Arrays.copyOf(large, DOCUMENTS);
        copy[place] = row;
        return copy;
    }

    /** Finishes the next record, and returns where it starts. */
    private int put(byte[] from, int start, int length) {
        int at = end;
        Bytes.putInt(records, at + LENGTH, length);
        System.arraycopy(from, start, records, at + HEADER_BYTES, length);
        end += HEADER_BYTES + length;
        return at;
    }
}
