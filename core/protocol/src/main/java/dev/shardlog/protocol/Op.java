package dev.shardlog.protocol;

import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Locale;

/** What a write does to its document. */
public enum Op {
    /** Replaces the document, or creates it. */
    UPSERT(1),
    /** Merges fields into the document, if it exists. */
    SET(2),
    /** Adds to numbers in the document, if it exists. */
    ADD(3),
    DELETE(4),
    /** Deletes what the shard holds of an index. Deleting the index logs one in every shard. */
    DROP(5),
    /** Binds an idempotency key to one request. It changes no document. */
    CLAIM(6),
    /** A {@link #SET} of one nested object, which it names by a key. See {@link Write#setNested}. */
    SET_NESTED(7),
    /** Likewise an {@link #ADD}. */
    ADD_NESTED(8);

    private static final List<Op> ALL = List.of(values());

    private final byte code;

    Op(int code) {
        this.code = (byte) code;
    }

    /** Whether it is about one document, as all that a producer sends are. */
    public boolean isForDocument() {
        return this != DROP && this != CLAIM;
    }

    public boolean adds() {
        return this == ADD || this == ADD_NESTED;
    }

    public boolean isNested() {
        return this == SET_NESTED || this == ADD_NESTED;
    }

    /** The name that the HTTP API uses. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static Op labelled(String label) {
        for (Op op : ALL) {
            if (op.isForDocument() && op.label().equals(label)) {
                return op;
            }
        }
        throw Failure.invalid("unknown op '" + label + "'; use upsert, set, add, set_nested, add_nested or delete");
    }

    public byte code() {
        return code;
    }

    public static Op coded(byte code) {
        if (code < 1 || code > ALL.size()) {
            throw Failure.invalid("unknown op code " + code);
        }
        return ALL.get(code - 1);
    }
}
