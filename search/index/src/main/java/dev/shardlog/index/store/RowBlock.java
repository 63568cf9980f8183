package dev.shardlog.index.store;

import dev.shardlog.index.sources.Row;
import dev.shardlog.index.sources.RowDelta;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Invariants;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The changed rows of some neighbouring documents, with their earlier states. One thread appends while others read. When it is
 * full, that thread goes on with {@linkplain #with another}, and earlier readers keep this one.
 *
 * <p>Each new byte here lives long, so the collector copies it twice with all threads stopped. Therefore a row that changes again
 * is mostly a {@link RowDelta}, and a block grows by <b>pieces</b> that it shares with the one before. Only when nearly half of it
 * is outdated are its rows copied. See journal/merge-bytes.md.
 *
 * <pre>
 * address   | the piece's number: 12 bits | where in it the record starts: 20 |
 * record    | stamp: 8 | the address of the document's record before it, or 0: 4 | the row's length, or 0: 2 | the body's: 2 | body |
 * body      the row, or if it is shorter: | the address of a record with a whole row: 4 | delta |
 * </pre>
 */
final class RowBlock {
    static final int BITS = 7;
    static final int DOCUMENTS = 1 << BITS;
    static final RowBlock EMPTY = new RowBlock(new int[DOCUMENTS], new byte[0][], 0, new byte[0][]);

    /** From this size on, a row is an array of its own. Otherwise copying a block could take long. */
    private static final int LARGE_BYTES = 2048;

    /** A small block gets more than a quarter of its rows' size as room, up to this. */
    private static final int SMALL_ROOM_BYTES = 2048;

    /** The lines of the processor's cache that most records with a whole row lie in. */
    private static final int USUAL_LINES = 5;

    private static final int LINE_BYTES = 64;
    private static final int START_BITS = 20;
    private static final int EARLIER = 8;
    private static final int LENGTHS = 12;
    private static final int HEADER_BYTES = 16;
    private static final int DELTA = HEADER_BYTES + Integer.BYTES;
    private static final int OWN_BYTES = 128 + Integer.BYTES * DOCUMENTS;

    private static final VarHandle ELEMENTS = MethodHandles.arrayElementVarHandle(int[].class);

    /** By place, the address of its newest record, or 0. */
    private final int[] newest;

    /** Only the last, which is {@link #records}, changes. */
    private final byte[][] pieces;

    private final byte[] records;

    /** By place, and never changed. It has no elements if there is no large row. */
    private final byte[] @Nullable [] large;

    private final long otherBytes;
    private final int piecesBytes;
    private int end = 1;

    /** What its present rows would take as whole ones, with their headers. */
    private int liveBytes;

    private int count;

    private RowBlock(int[] newest, byte[][] full, int roomBytes, byte[] @Nullable [] large) {
        this.newest = newest;
        this.records = new byte[end + roomBytes];
        this.pieces = Arrays.copyOf(full, full.length + 1);
        this.pieces[full.length] = records;
        this.large = large;
        int inPieces = 0;
        for (byte[] piece : pieces) {
            inPieces += piece.length;
        }
        this.piecesBytes = inPieces;
        long all = OWN_BYTES + (long) Long.BYTES * large.length;
        for (byte[] row : large) {
            all += row == null ? 0 : HEADER_BYTES + row.length;
            count += row == null ? 0 : 1;
        }
        this.otherBytes = all;
    }

    /** The heap that it takes. Its pieces have at most twice the size of its rows. */
    long bytes() {
        return count == 0 ? 0 : otherBytes + piecesBytes;
    }

    /** What only earlier readers keep once a change of this place has replaced it by the next. */
    long outdatedBy(RowBlock next, int place) {
        if (next.pieces.length > 1) {
            return OWN_BYTES;
        }
        byte[] apart = largeAt(place);
        return count == 0
                ? 0
                : OWN_BYTES + piecesBytes + (long) Long.BYTES * large.length + (apart == null ? 0 : apart.length);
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
        while (at != 0 && Bytes.getLong(pieceOf(at), startOf(at)) > stamp) {
            at = intOf(at, EARLIER);
        }
        int length = rowLengthAt(at);
        if (length == 0) {
            return null;
        }
        byte[] row = new byte[length];
        read(at, row, 0);
        return new Row(row);
    }

    private void read(int at, byte[] into, int from) {
        int base = baseOf(at);
        int body = startOf(at) + HEADER_BYTES;
        if (base == at) {
            System.arraycopy(pieceOf(at), body, into, from, rowLengthAt(at));
        } else {
            RowDelta.read(
                    pieceOf(at),
                    startOf(at) + DELTA,
                    body + (char) intOf(at, LENGTHS),
                    pieceOf(base),
                    startOf(base) + HEADER_BYTES,
                    into,
                    from,
                    from + rowLengthAt(at));
        }
    }

    private byte[] pieceOf(int address) {
        return pieces[address >>> START_BITS];
    }

    private static int startOf(int address) {
        return address & ((1 << START_BITS) - 1);
    }

    private int intOf(int address, int offset) {
        return Bytes.getInt(pieceOf(address), startOf(address) + offset);
    }

    /** The record that has the whole row which this one rests on. It may be the same. */
    private int baseOf(int address) {
        int lengths = intOf(address, LENGTHS);
        return lengths >>> Character.SIZE == (char) lengths ? address : intOf(address, HEADER_BYTES);
    }

    /** See {@link KeyHints#prefetch}. */
    int touch(int place, int depth) {
        if (depth < 2) {
            return depth == 0 ? end : newest[place] + pieces.length + records.length;
        }
        int at = newest[place];
        if (depth == 2) {
            return records[Math.min(end, records.length - 1)] + touchLines(at, 2);
        }
        return at == 0 ? 0 : touchLines(baseOf(at), USUAL_LINES);
    }

    private int touchLines(int address, int lines) {
        int sum = 0;
        for (int line = 0; line < lines && address != 0; line++) {
            byte[] piece = pieceOf(address);
            sum += piece[Math.min(startOf(address) + line * LINE_BYTES, piece.length - 1)];
        }
        return sum;
    }

    /** Like {@link #has}, but reads no record, so it is also true of a row that was removed, and false of a large one. */
    boolean seemsToHave(int place) {
        return newest[place] != 0;
    }

    boolean has(int place) {
        return largeAt(place) != null || rowLengthAt(newest[place]) > 0;
    }

    private byte @Nullable [] largeAt(int place) {
        return large.length == 0 ? null : large[place];
    }

    /** 0 if there is no row. */
    private int rowLengthAt(int address) {
        return address == 0 ? 0 : intOf(address, LENGTHS) >>> Character.SIZE;
    }

    /** What a row counts for among the {@link #liveBytes}. */
    private static int sizeOf(int rowLength) {
        return rowLength == 0 || rowLength >= LARGE_BYTES ? 0 : HEADER_BYTES + rowLength;
    }

    private int liveBytesWith(int place, byte[] row) {
        return liveBytes + sizeOf(row.length) - sizeOf(rowLengthAt(newest[place]));
    }

    /**
     * Sets a row, or removes it if it is empty. Returns false, with nothing changed, if that needs another block.
     *
     * @param stamp no lower than any before
     */
    boolean append(int place, byte[] row, long stamp) {
        int live = liveBytesWith(place, row);
        if (row.length >= LARGE_BYTES || largeAt(place) != null || 2 * live < piecesBytes) {
            return false;
        }
        int earlier = newest[place];
        int earlierLength = rowLengthAt(earlier);
        int body = earlierLength == 0 ? -1 : writeDelta(row, baseOf(earlier));
        if (body < 0) {
            if (end + HEADER_BYTES + row.length > records.length) {
                return false;
            }
            body = row.length;
            System.arraycopy(row, 0, records, end + HEADER_BYTES, body);
        }
        count += Integer.signum(row.length) - Integer.signum(earlierLength);
        liveBytes = live;
        Bytes.putLong(records, end, stamp);
        Bytes.putInt(records, end + EARLIER, earlier);
        ELEMENTS.setRelease(newest, place, finish(row.length, body));
        return true;
    }

    /** Returns the length of the next record's body, or -1 if it has no room, or would save less than half. */
    private int writeDelta(byte[] row, int base) {
        int from = startOf(base) + HEADER_BYTES;
        int limit = Math.min(records.length, end + HEADER_BYTES + row.length / 2);
        int to = RowDelta.write(row, pieceOf(base), from, from + rowLengthAt(base), records, end + DELTA, limit);
        if (to < 0) {
            return -1;
        }
        Bytes.putInt(records, end + HEADER_BYTES, base);
        return to - end - HEADER_BYTES;
    }

    /** Finishes the next record, and returns its address. */
    private int finish(int rowLength, int bodyLength) {
        int address = ((pieces.length - 1) << START_BITS) | end;
        Bytes.putInt(records, end + LENGTHS, (rowLength << Character.SIZE) | bodyLength);
        end += HEADER_BYTES + bodyLength;
        return address;
    }

    /** A block for later readers only, with the present rows, this change, and room for more. */
    RowBlock with(int changed, byte[] row, long stamp) {
        int live = liveBytesWith(changed, row);
        int room = Math.min(live / 2, Math.max(live / 4, SMALL_ROOM_BYTES));
        if (row.length >= LARGE_BYTES
                || largeAt(changed) != null
                || room < HEADER_BYTES + row.length
                || piecesBytes + room > 2 * live - live / 8) {
            return copyWith(changed, row, live, room);
        }
        RowBlock next = new RowBlock(newest.clone(), pieces, room, large);
        next.count = count;
        next.liveBytes = liveBytes;
        Invariants.require(next.append(changed, row, stamp), "a new piece has room for a row");
        return next;
    }

    private RowBlock copyWith(int changed, byte[] row, int live, int room) {
        RowBlock next = new RowBlock(
                new int[DOCUMENTS],
                new byte[0][],
                live + room,
                largeWith(changed, row.length >= LARGE_BYTES ? row : null));
        for (int place = 0; place < DOCUMENTS; place++) {
            int length = place == changed ? row.length : rowLengthAt(newest[place]);
            if (sizeOf(length) == 0) {
                continue;
            }
            if (place == changed) {
                System.arraycopy(row, 0, next.records, next.end + HEADER_BYTES, length);
            } else {
                read(newest[place], next.records, next.end + HEADER_BYTES);
            }
            next.newest[place] = next.finish(length, length);
            next.count++;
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
}
