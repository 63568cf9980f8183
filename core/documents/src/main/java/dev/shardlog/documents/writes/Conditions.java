package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.PrimaryTerms;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What OpenSearch's document API asks of a write, beyond its {@link Op}. It travels as {@link Write#conditions}. A write
 * that has conditions, even ones that always hold, follows OpenSearch's rules for versions and has its whole
 * {@link Outcome} kept.
 *
 * <pre>
 * | check: 1 | flags: 1 | number: 8 | term: 8 |      the last two only if the check compares them
 * | check: 1 | flags: 1 | upsert |                   with {@link #WITH_UPSERT}
 * </pre>
 *
 * @param number the version or the seq_no that the check compares
 * @param flags a sum of {@link #OR_CREATE} and the flags after it
 * @param upsert the document that a set creates, if that is not its own
 */
public record Conditions(Check check, long number, long term, int flags, byte @Nullable [] upsert) {
    /** A set on an absent document creates it. */
    public static final int OR_CREATE = 1;
    /** A set that would change no value leaves the version too. */
    public static final int SKIP_NOOP = 2;
    /** The outcome includes the document. */
    public static final int WITH_SOURCE = 4;
    /** The request has an idempotency key, so the outcome must last as long as that. */
    public static final int KEYED = 8;
    /** A delete that does not create its index, as every other write does. */
    public static final int KEEP_ABSENT = 16;

    /** A document follows the flags. */
    public static final int WITH_UPSERT = 32;

    /** The log gives conditions 65,535 bytes. */
    public static final int MAX_UPSERT_BYTES = 65_000;

    /** What must hold of the document. The order is stored. */
    public enum Check {
        NONE,
        ABSENT,
        SEQ_NO,
        EXTERNAL,
        EXTERNAL_GTE
    }

    private static final List<Check> CHECKS = List.of(Check.values());
    private static final int SHORT_BYTES = 2;
    private static final int LONG_BYTES = 18;

    public Conditions(Check check, long number, long term, int flags) {
        this(check, number, term, flags, null);
    }

    /** What a write makes of an absent document. */
    public static byte[] wholeDocument(Write write, @Nullable Conditions conditions) {
        return conditions == null || conditions.upsert == null ? write.doc() : conditions.upsert;
    }

    /** Only for a check that compares nothing. */
    public Conditions orCreating(byte[] document) {
        return new Conditions(check, number, term, flags | OR_CREATE | WITH_UPSERT, document);
    }

    public boolean has(int flag) {
        return (flags & flag) != 0;
    }

    public Conditions with(int flag) {
        return new Conditions(check, number, term, flags | flag, upsert);
    }

    public boolean isExternal() {
        return check == Check.EXTERNAL || check == Check.EXTERNAL_GTE;
    }

    public byte[] encode() {
        boolean compares = check == Check.SEQ_NO || isExternal();
        ByteBuffer out =
                ByteBuffer.allocate(compares ? LONG_BYTES : SHORT_BYTES + (upsert == null ? 0 : upsert.length));
        out.put((byte) CHECKS.indexOf(check)).put((byte) flags);
        return (compares ? out.putLong(number).putLong(term) : upsert == null ? out : out.put(upsert)).array();
    }

    /** Null for a write that has none. It throws the reason if no write with these can apply. */
    public static @Nullable Conditions of(Write write) {
        byte[] bytes = write.conditions();
        if (bytes.length == 0) {
            return null;
        }
        if (write.isOrphaned()) {
            throw Failure.invalid("the index was deleted while the write was on its way to it");
        }
        if (bytes.length > SHORT_BYTES && bytes[0] == 0 && (bytes[1] & WITH_UPSERT) != 0) {
            return new Conditions(Check.NONE, 0, 0, bytes[1], Arrays.copyOfRange(bytes, SHORT_BYTES, bytes.length));
        }
        boolean compares = bytes.length == LONG_BYTES;
        if ((!compares && bytes.length != SHORT_BYTES) || bytes[0] < 0 || bytes[0] >= CHECKS.size()) {
            throw Failure.invalid("malformed conditions");
        }
        return new Conditions(
                CHECKS.get(bytes[0]),
                compares ? Bytes.getLong(bytes, 2) : 0,
                compares ? Bytes.getLong(bytes, 10) : 0,
                bytes[1]);
    }

    /**
     * Why the write must not apply, or null if it may.
     *
     * @param version the document's, or that of its recent deletion, or else -1
     */
    public @Nullable String conflict(String index, @Nullable StoredDocument document, long version) {
        return switch (check) {
            case NONE -> null;
            case ABSENT -> document == null ? null : "document already exists (current version [" + version + "])";
            case SEQ_NO ->
                document != null && document.seqNo() == number && PrimaryTerms.accepts(index, term)
                        ? null
                        : "required seqNo [" + number + "], primary term [" + term + "]. "
                                + (document == null
                                        ? "but no document was found"
                                        : "current document has seqNo [" + document.seqNo() + "] and primary term ["
                                                + PrimaryTerms.toCompare(index, term) + "]");
            case EXTERNAL ->
                version < number
                        ? null
                        : "current version [" + version + "] is higher or equal to the one provided [" + number + "]";
            case EXTERNAL_GTE ->
                version <= number
                        ? null
                        : "current version [" + version + "] is higher than the one provided [" + number + "]";
        };
    }
}
