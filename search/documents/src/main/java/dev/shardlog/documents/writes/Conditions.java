package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.mapping.PrimaryTerms;
import dev.shardlog.protocol.LogRecord;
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
 * that has conditions, even ones that always hold, has its whole {@link Outcome} kept.
 *
 * <pre>
 * | check: 1 | flags: 1 | number: 8 | term: 8 |      the last two only if the check compares them
 * | check: 1 | flags: 1 | upsert |                   with {@link #WITH_UPSERT}
 * | check: 1 | flags: 1 | number: 8 | term: 8 | scope |      with {@link #WITH_SCOPE}
 * </pre>
 *
 * @param number the version or the seq_no that the check compares
 * @param flags a sum of {@link #OR_CREATE} and the flags after it
 * @param upsert the document that a set creates, if that is not its own
 * @param scope the only generation of an index that the write may change or create, or {@link #anyIndexBut}
 */
public record Conditions(
        Check check,
        long number,
        long term,
        int flags,
        byte @Nullable [] upsert,
        @Nullable String scope) {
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

    /**
     * The cluster made the write from a document as it found it, or from a logged write; see {@link Provenance}. No delete is marked,
     * so it shares that flag's bit, which earlier releases ignore in any other write.
     */
    public static final int DERIVED = KEEP_ABSENT;

    /** A document follows the flags. */
    public static final int WITH_UPSERT = 32;

    /** A scope follows the term. */
    private static final int WITH_SCOPE = 64;

    /** The write's name has stood for another index, so only a term that tells them apart will do. */
    private static final int OWN_TERM = 128;

    /** The log gives conditions 65,535 bytes. */
    public static final int MAX_UPSERT_BYTES = 65_000;

    /** What must hold of the document. The order is stored. */
    public enum Check {
        NONE,
        ABSENT,
        SEQ_NO,
        EXTERNAL,
        EXTERNAL_GTE,
        /** It always holds, and the document or its deletion gets the version that it has in another index. */
        COPIED,
        /** The same, but no version falls, and a delete only leaves its version where there is no document. */
        MERGED,
        /** There is only a scope. Within it, the write is one that has no conditions. */
        PLAIN
    }

    private static final List<Check> CHECKS = List.of(Check.values());
    private static final String MALFORMED = "malformed conditions";

    /** No index's name has it. */
    private static final String ANY_BUT = "*";

    /** A carried write compares no term. This one says that its index analyses it otherwise than the one that it comes from. */
    private static final long OTHER_ANALYSIS = 1;

    private static final int SHORT_BYTES = 2;
    private static final int LONG_BYTES = 18;

    public Conditions(Check check, long number, long term, int flags) {
        this(check, number, term, flags, null, null);
    }

    /** The same write, with a version from another index. The check is {@link Check#COPIED} or {@link Check#MERGED}. */
    public static Write carrying(Write write, Check check, long version) {
        return new Conditions(check, version, 0, 0).on(write);
    }

    /** The same for a job's copy of a document. */
    public static Write copying(Write write, long version, boolean analysedAlike) {
        Write copy = carrying(write, Check.COPIED, version);
        return analysedAlike ? copy : analysedAnew(copy);
    }

    /** The same write, for an index that may analyse its document otherwise than the one that it comes from. */
    public static Write analysedAnew(Write write) {
        Conditions own = decode(write);
        return own == null || !own.isCarried()
                ? write
                : new Conditions(own.check, own.number, OTHER_ANALYSIS, own.flags, null, own.scope).on(write);
    }

    /** Whether a logged write has sound conditions, which let it reach this generation of its index. */
    public static boolean canApplyIn(LogRecord record, String scope) {
        try {
            var _ = of(record);
            return !isForAnotherThan(record.write(), scope);
        } catch (Failure unsound) {
            return false;
        }
    }

    /** A client's logged write as it is once its conditions are known to have held. It keeps an external version, and names no index. */
    public static Write granted(LogRecord record) {
        Write write = record.write();
        Write bare = Write.of(write.op(), write.index(), write.id(), write.doc());
        Conditions own = of(record);
        if (own == null) {
            return bare;
        }
        int flags = (own.flags & (OR_CREATE | SKIP_NOOP | WITH_UPSERT)) | (write.op() == Op.DELETE ? 0 : DERIVED);
        return own.isExternal()
                ? copying(bare, own.number, false)
                : new Conditions(Check.NONE, 0, 0, flags, own.upsert, null).on(bare);
    }

    /** Whether an index like this one has held the write's document. */
    boolean wasHeld() {
        return isCarried() && term != OTHER_ANALYSIS;
    }

    /** What a write becomes if its name has stood for several indexes. The term that they all share then matches in none. */
    public static Write afterMove(Write write) {
        Conditions conditions = of(write);
        return conditions != null && conditions.needsPlainTerm()
                ? conditions.with(OWN_TERM).on(write)
                : write;
    }

    public boolean needsPlainTerm() {
        return check == Check.SEQ_NO && term == PrimaryTerms.PLAIN;
    }

    private Write on(Write write) {
        return new Write(write.op(), write.index(), write.id(), write.doc(), encode());
    }

    /** Only for conditions without an upsert. */
    public Conditions onlyIn(String only) {
        return new Conditions(check, number, term, flags | WITH_SCOPE, null, only);
    }

    /** The same write, with a scope. It must have no upsert. */
    public static Write confine(Write write, String scope) {
        Conditions own = decode(write);
        return (own == null ? new Conditions(Check.PLAIN, 0, 0, 0) : own)
                .onlyIn(scope)
                .on(write);
    }

    /** Whether it has a scope, as only the writes of {@code load} and those by query do. */
    public static boolean isConfined(Write write) {
        Conditions own = decode(write);
        return own != null && own.scope != null;
    }

    /** The scope of a write that follows an alias, and must not make an index of its name once it is gone. */
    public static String anyIndexBut(String name) {
        return ANY_BUT + name;
    }

    public static boolean isForAnotherThan(Write write, String reached) {
        Conditions conditions = decode(write);
        String scope = conditions == null ? null : conditions.scope;
        return scope != null
                && (scope.startsWith(ANY_BUT)
                        ? scope.equals(anyIndexBut(Names.nameOf(reached)))
                        : !scope.equals(reached));
    }

    /** What a write makes of an absent document. */
    public static byte[] wholeDocument(Write write, @Nullable Conditions conditions) {
        return conditions == null || conditions.upsert == null ? write.doc() : conditions.upsert;
    }

    /** Only for a check that compares nothing. */
    public Conditions orCreating(byte[] document) {
        return new Conditions(check, number, term, flags | OR_CREATE | WITH_UPSERT, document, null);
    }

    public boolean has(int flag) {
        return (flags & flag) != 0;
    }

    public Conditions with(int flag) {
        return new Conditions(check, number, term, flags | flag, upsert, scope);
    }

    public boolean isExternal() {
        return check == Check.EXTERNAL || check == Check.EXTERNAL_GTE;
    }

    /** Whether it asks nothing, and only brings a version. Nobody need wait for such a write's outcome. */
    public boolean isCarried() {
        return check == Check.COPIED || check == Check.MERGED;
    }

    /** Whether a write has no conditions, or ones that are {@linkplain #isCarried carried}. They need not be sound. */
    public static boolean asksNothing(Write write) {
        byte[] bytes = write.conditions();
        return bytes.length == 0
                || bytes[0] == CHECKS.indexOf(Check.PLAIN)
                || bytes[0] == CHECKS.indexOf(Check.COPIED)
                || bytes[0] == CHECKS.indexOf(Check.MERGED);
    }

    /** @param before the version of the document or of its recent deletion, or else -1 */
    public long versionAfter(long before) {
        return switch (check) {
            case NONE, PLAIN, ABSENT, SEQ_NO -> nextVersion(before);
            case EXTERNAL, EXTERNAL_GTE, COPIED -> number;
            case MERGED -> before <= number ? number : nextVersion(before);
        };
    }

    /** The greatest version stays, since a negative one would stand for no document, and let any older one follow. */
    static long nextVersion(long before) {
        return Math.clamp(before, 0, Long.MAX_VALUE - 1) + 1;
    }

    public byte[] encode() {
        boolean isLong = check == Check.SEQ_NO || isExternal() || isCarried() || scope != null;
        byte[] rest = scope != null ? scope.getBytes(UTF_8) : upsert == null ? new byte[0] : upsert;
        ByteBuffer out = ByteBuffer.allocate((isLong ? LONG_BYTES : SHORT_BYTES) + rest.length);
        out.put((byte) CHECKS.indexOf(check)).put((byte) flags);
        return (isLong ? out.putLong(number).putLong(term) : out).put(rest).array();
    }

    /** As the record's rules read them. Before 0.6.0, no write had a scope, asked for an own term or carried a version. */
    public static @Nullable Conditions of(LogRecord record) {
        if (record.rules() >= LogRecord.SCOPED_WRITES_RULES) {
            return of(record.write());
        }
        Conditions read = decode(record.write());
        if (read == null) {
            return null;
        }
        if (read.scope != null || read.isCarried() || read.check == Check.PLAIN) {
            throw Failure.invalid(MALFORMED);
        }
        return new Conditions(read.check, read.number, read.term, read.flags & ~OWN_TERM, read.upsert, null);
    }

    /** Null for a write that has none, or only a scope. It throws the reason if no write with these can apply. */
    public static @Nullable Conditions of(Write write) {
        Conditions read = decode(write);
        return read == null || read.check == Check.PLAIN ? null : read;
    }

    private static @Nullable Conditions decode(Write write) {
        byte[] bytes = write.conditions();
        if (bytes.length == 0) {
            return null;
        }
        if (write.isOrphaned()) {
            throw Failure.invalid("the index was deleted while the write was on its way to it");
        }
        if (bytes.length > SHORT_BYTES && bytes[0] == 0 && (bytes[1] & WITH_UPSERT) != 0) {
            return new Conditions(
                    Check.NONE, 0, 0, bytes[1], Arrays.copyOfRange(bytes, SHORT_BYTES, bytes.length), null);
        }
        boolean scoped = bytes.length > LONG_BYTES && (bytes[1] & WITH_SCOPE) != 0;
        boolean compares = scoped || bytes.length == LONG_BYTES;
        if ((!compares && bytes.length != SHORT_BYTES) || bytes[0] < 0 || bytes[0] >= CHECKS.size()) {
            throw Failure.invalid(MALFORMED);
        }
        return new Conditions(
                CHECKS.get(bytes[0]),
                compares ? Bytes.getLong(bytes, 2) : 0,
                compares ? Bytes.getLong(bytes, 10) : 0,
                bytes[1],
                null,
                scoped ? new String(bytes, LONG_BYTES, bytes.length - LONG_BYTES, UTF_8) : null);
    }

    /**
     * Why the write must not apply, or null if it may.
     *
     * @param version the document's, or that of its recent deletion, or else -1
     */
    public @Nullable String conflict(String index, @Nullable StoredDocument document, long version) {
        return switch (check) {
            case NONE, PLAIN, COPIED, MERGED -> null;
            case ABSENT -> document == null ? null : "document already exists (current version [" + version + "])";
            case SEQ_NO ->
                document != null && document.seqNo() == number && term == termOf(index)
                        ? null
                        : "required seqNo [" + number + "], primary term [" + term + "]. "
                                + (document == null
                                        ? "but no document was found"
                                        : "current document has seqNo [" + document.seqNo() + "] and primary term ["
                                                + termOf(index) + "]");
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

    private long termOf(String index) {
        return has(OWN_TERM) ? PrimaryTerms.own(index) : PrimaryTerms.toCompare(index, term);
    }
}
