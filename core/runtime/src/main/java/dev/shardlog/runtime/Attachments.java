package dev.shardlog.runtime;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/**
 * Keeps a message's large arrays out of its CBOR, which holds only their places. Jackson reads a long array in growing
 * pieces, so inside it a byte costs more the larger its message is, and messages grow just when a node is overloaded.
 *
 * <p>A place is one number, {@code | offset 4 | length 4 |}. Order alone would mislead an older node, which skips the
 * fields that it does not know.
 */
final class Attachments {
    /** The key of the attribute that holds the arrays: a list to add to, or a buffer to take from. */
    static final Object KEY = Attachments.class;

    private static final int LEAST_BYTES = 4 << 10;

    private Attachments() {}

    /** Without the attribute, as in stored state, arrays stay where they are. */
    static JacksonModule module() {
        return new SimpleModule().addSerializer(byte[].class, new Detach()).addDeserializer(byte[].class, new Attach());
    }

    static final class Outgoing {
        private final List<byte[]> arrays;
        private long bytes;

        Outgoing(List<byte[]> arrays) {
            this.arrays = arrays;
        }
    }

    private static final class Detach extends ValueSerializer<byte[]> {
        @Override
        public void serialize(byte[] array, JsonGenerator out, SerializationContext context) {
            if (array.length >= LEAST_BYTES && context.getAttribute(KEY) instanceof Outgoing outgoing) {
                out.writeNumber(outgoing.bytes << Integer.SIZE | array.length);
                outgoing.arrays.add(array);
                outgoing.bytes += array.length;
            } else {
                out.writeBinary(array);
            }
        }
    }

    private static final class Attach extends ValueDeserializer<byte[]> {
        @Override
        @SuppressWarnings("ByteBufferBackingArray") // Wire wraps a whole array.
        public byte[] deserialize(JsonParser in, DeserializationContext context) {
            if (!in.hasToken(JsonToken.VALUE_NUMBER_INT) || !(context.getAttribute(KEY) instanceof ByteBuffer all)) {
                return in.getBinaryValue();
            }
            long place = in.getLongValue();
            long offset = place >>> Integer.SIZE;
            int length = (int) place;
            // Places must rise, or a small message could ask for the same bytes many times over.
            if (length < 0 || offset < all.position() || offset + length > all.limit()) {
                return context.reportInputMismatch(
                        byte[].class, "an array that lies outside its message, or over another");
            }
            all.position((int) offset + length);
            int from = all.arrayOffset() + (int) offset;
            return Arrays.copyOfRange(all.array(), from, from + length);
        }
    }
}
