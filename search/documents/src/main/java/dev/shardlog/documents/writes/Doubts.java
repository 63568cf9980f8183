package dev.shardlog.documents.writes;

import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The writes that release 0.2.0 logged, and whose conditions fail here. It could skip a sound write, which a replay applies, so
 * such a condition may have held there. A later one that names the write's position as its {@code seq_no} shows that it did.
 *
 * <pre>
 * | op: 1 | document |
 * </pre>
 */
record Doubts(Notes notes) {
    void remember(String scope, LogRecord record) throws IOException {
        Write write = record.write();
        if (record.rules() != LogRecord.FIRST_RULES) {
            return;
        }
        var _ = notes.doubts().add(record.position(), scope, write.id(), DoubtLog.Cause.CONDITION_FAILED);
        // No later condition can name a deletion.
        if (write.op() != Op.DELETE) {
            notes.keep(
                    idOf(scope, write.id(), record.position()),
                    ByteBuffer.allocate(1 + write.doc().length)
                            .put(write.op().code())
                            .put(write.doc())
                            .array());
        }
    }

    /** The write that this one proves to have been applied, without its condition. Null if there is none. */
    @Nullable
    LogRecord provedBy(String scope, LogRecord record, @Nullable Conditions conditions, @Nullable StoredDocument old)
            throws IOException {
        if (record.rules() != LogRecord.FIRST_RULES
                || conditions == null
                || conditions.check() != Conditions.Check.SEQ_NO
                || old == null
                || old.seqNo() >= conditions.number()) {
            return null;
        }
        Write write = record.write();
        byte[] note = notes.read(idOf(scope, write.id(), conditions.number()));
        if (note == null) {
            return null;
        }
        byte[] document = Arrays.copyOfRange(note, 1, note.length);
        return new LogRecord(
                conditions.number(),
                record.timestamp(),
                new Write(Op.coded(note[0]), write.index(), write.id(), document, new byte[0]),
                record.rules(),
                record.skippedMicros());
    }

    private static String idOf(String scope, String id, long position) {
        return "doubted/" + position + "/" + scope + "/" + id;
    }
}
