package dev.shardlog.index.sources;

import dev.shardlog.documents.writes.Notes;
import java.util.zip.CRC32C;

/**
 * Tells a {@link Row} from every other in 16 bytes, so that a document can change segments without being read. A shard's position
 * names one write, and so one document. The checksum is for copies that made different rows of it. It is stored in files.
 *
 * <pre>
 * write    | seq_no + 1: 48 | shard: 16 |
 * sums     | the first bits of the key's hash: 32 | the row's CRC-32C: 32 |
 * </pre>
 */
public record RowMark(long write, long sums) {
    static final int BYTES = 2 * Long.BYTES;

    /** That of a note, whose {@code seq_no} is no position, and of any row in a file that has no marks. It matches none. */
    static final RowMark NONE = new RowMark(0, 0);

    private static final long MOST_POSITION = (1L << 47) - 1;

    /** @param keyHash its first 32 bits are enough */
    static RowMark of(Row row, long keyHash) {
        if (row.seqNo() < 0 || row.seqNo() > MOST_POSITION || row.isIn(Notes.INDEX)) {
            return NONE;
        }
        CRC32C sum = new CRC32C();
        sum.update(row.bytes());
        return new RowMark(writeOf(row), (keyHash & (-1L << Integer.SIZE)) | sum.getValue());
    }

    private static long writeOf(Row row) {
        return ((row.seqNo() + 1) << Short.SIZE) | row.shard();
    }

    public boolean isOf(Row row) {
        return write == writeOf(row) && matches(of(row, keyHash()));
    }

    /** Only its first 32 bits are right. */
    public long keyHash() {
        return sums;
    }

    public boolean matches(RowMark other) {
        return write != 0 && write == other.write && sums == other.sums;
    }
}
