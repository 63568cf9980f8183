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
 * Keeps a message's large arrays out of its CBOR, which holds only their lengths. Jackson reads a long array in growing
 * pieces, so inside it a byte costs more the larger its message is, and messages grow just when a node is overloaded.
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

    record Outgoing(List<byte[]> arrays) {}

    private static final class Detach extends ValueSerializer<byte[]> {
        @Override
        public void serialize(byte[] array, JsonGenerator out, SerializationContext context) {
            if (array.length >= LEAST_BYTES && context.getAttribute(KEY) instanceof Outgoing(List<byte[]> arrays)) {
                arrays.add(array);
                out.writeNumber(array.length);
            } else {
                out.writeBinary(array);
            }
        }
    }

    private static final class Attach extends ValueDeserializer<byte[]> {
        @Override
        @SuppressWarnings("ByteBufferBackingArray") // Wire wraps a whole array.
        public byte[] deserialize(JsonParser in, DeserializationContext context) {
            if (!in.hasToken(JsonToken.VALUE_NUMBER_INT) || !(context.getAttribute(KEY) instanceof ByteBuffer rest)) {
                return in.getBinaryValue();
            }
            int length = in.getIntValue();
            if (length < 0 || length > rest.remaining()) {
                return context.reportInputMismatch(byte[].class, "an array that is longer than its message");
            }
            int from = rest.position();
            rest.position(from + length);
            return Arrays.copyOfRange(rest.array(), from, from + length);
        }
    }
}
