package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.protocol.Op;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What a write did, which only applying it can tell. Its kind is the same on every replica.
 *
 * <pre>
 * | kind: 1 | version: 8 | seq_no: 8 | detail size: 4 | detail |
 * </pre>
 *
 * @param seqNo negative if it is that of a delete which {@linkplain #absentFrom names a generation}
 * @param detail in UTF-8: the reason of a refusal, or the source if the write's conditions asked for it
 */
public record Outcome(Kind kind, long version, long seqNo, byte[] detail) {
    /** The order is stored. */
    public enum Kind {
        CREATED,
        UPDATED,
        DELETED,
        NOOP,
        /** There was no document to change or delete. */
        NOT_FOUND,
        /** Its conditions did not hold. */
        CONFLICT,
        /** It does not fit the mapping or a limit. */
        REJECTED,
        NO_INDEX,
        /** It had no conditions and was not refused, so no more was kept. */
        ACCEPTED,
        /** It was applied, but the replica no longer knows to what effect. */
        FORGOTTEN
    }

    public static final byte[] NO_DETAIL = {};
    public static final Outcome ACCEPTED = new Outcome(Kind.ACCEPTED, 0, 0, NO_DETAIL);
    public static final Outcome FORGOTTEN = new Outcome(Kind.FORGOTTEN, 0, 0, NO_DETAIL);

    private static final List<Kind> KINDS = List.of(Kind.values());
    private static final int HEADER_BYTES = 21;
    private static final int MAX_REASON_CHARS = 1024;

    public static Outcome refused(Kind kind, String reason) {
        return new Outcome(
                kind,
                0,
                0,
                reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS)).getBytes(UTF_8));
    }

    /**
     * That of a delete which found nothing, and leaves a missing index so. Replicas hear of an index at different times, so none
     * says whether there was one. But all know the generation of the name that the delete reached. That takes the place of the
     * seq_no, which is the write's position.
     */
    static Outcome absentFrom(int generation, long version) {
        return new Outcome(Kind.NOT_FOUND, version, ~generation, NO_DETAIL);
    }

    /** See {@link #absentFrom}. -1 for any other outcome. */
    public int generation() {
        return seqNo < 0 ? (int) ~seqNo : -1;
    }

    /** The same with its seq_no in place of a generation, given its write's position. */
    public Outcome at(long position) {
        return seqNo < 0 ? new Outcome(kind, version, position, detail) : this;
    }

    public boolean isKnown() {
        return kind != Kind.FORGOTTEN;
    }

    public boolean isRefusal() {
        return kind == Kind.CONFLICT || kind == Kind.REJECTED || kind == Kind.NO_INDEX;
    }

    /** Whether a write with conditions was answered with an error. A delete that found nothing was not. */
    public boolean declines(Op op) {
        return isRefusal() || (kind == Kind.NOT_FOUND && op != Op.DELETE);
    }

    public String reason() {
        return detail.length > 0
                ? new String(detail, UTF_8)
                : "the reason is left out, since this request has too many";
    }

    @SuppressWarnings("EnumOrdinal") // Kinds are only ever added at the end.
    public static byte[] encode(List<Outcome> outcomes) {
        ByteBuffer out = ByteBuffer.allocate(outcomes.stream()
                .mapToInt(outcome -> HEADER_BYTES + outcome.detail.length)
                .sum());
        for (Outcome outcome : outcomes) {
            out.put((byte) outcome.kind.ordinal()).putLong(outcome.version).putLong(outcome.seqNo);
            out.putInt(outcome.detail.length).put(outcome.detail);
        }
        return out.array();
    }

    public static List<Outcome> decode(byte[] bytes) {
        List<Outcome> outcomes = new ArrayList<>(bytes.length / HEADER_BYTES);
        for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
            Kind kind = KINDS.get(in.get());
            long version = in.getLong();
            long seqNo = in.getLong();
            int size = in.getInt();
            byte[] detail = size == 0 ? NO_DETAIL : new byte[size];
            in.get(detail);
            outcomes.add(new Outcome(kind, version, seqNo, detail));
        }
        return outcomes;
    }
}
