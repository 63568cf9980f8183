package dev.shardlog.indexer.apply;

import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.runtime.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which documents a slice may change, known without applying it. Only the apply worker asks, since that decodes the slice. */
public final class Preview {
    private final LogSource.Slice slice;

    /** For each record up to the slice's end. Empty if it may change any document. */
    private int @Nullable [] idHashes;

    public Preview(LogSource.Slice slice) {
        this.slice = slice;
    }

    LogSource.Slice slice() {
        return slice;
    }

    /** Whether these consecutive slices have every write from {@code from} and below {@code to}, and none can change the document. */
    static boolean leaveAlone(List<Preview> previews, String id, long from, long to) {
        long position = from;
        for (Preview preview : previews) {
            long next = preview.slice.next();
            for (; position < Math.min(to, next); position++) {
                int[] hashes = preview.idHashes();
                long index = hashes.length - (next - position);
                if (index < 0 || hashes[(int) index] == id.hashCode()) {
                    return false;
                }
            }
        }
        return position >= to;
    }

    private int[] idHashes() {
        if (idHashes == null) {
            idHashes = decode();
        }
        return idHashes;
    }

    private int[] decode() {
        List<LogRecord> records;
        try {
            records = slice.records().get();
        } catch (Failure readAgainInItsTurn) {
            return new int[0];
        }
        int[] hashes = new int[records.size()];
        for (int i = 0; i < hashes.length; i++) {
            Op op = records.get(i).write().op();
            if (!op.isForDocument() && op != Op.CLAIM) {
                return new int[0];
            }
            hashes[i] = records.get(i).write().id().hashCode();
        }
        return hashes;
    }
}
