package dev.shardlog.gateway.log;

import dev.shardlog.gateway.http.JsonBody;
import dev.shardlog.gateway.http.StrictJson;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The body of {@code _append}, checked in full before any of it is logged. Each document is the very bytes that the
 * request holds, so its numbers stay exact and a resend encodes to the same entries on any node.
 *
 * @param epoch that of a named producer's holder, or 0
 */
public record AppendRequest(ProducerId producer, long epoch, long sequence, List<Write> writes) {
    static AppendRequest parse(String index, byte[] body) {
        return StrictJson.readObject(body, parser -> read(index, body, parser));
    }

    private static AppendRequest read(String index, byte[] body, JsonParser parser) {
        ProducerId producer = null;
        long epoch = 0;
        Long sequence = null;
        List<Write> writes = null;
        for (String field = parser.nextName(); field != null; field = parser.nextName()) {
            parser.nextToken();
            switch (field) {
                case "producer" -> {
                    String text = text(parser);
                    ProducerEpoch holder = ProducerEpoch.isSpelledBy(text) ? ProducerEpoch.parse(text) : null;
                    producer = holder == null ? ProducerId.parse(text) : holder.producer();
                    epoch = holder == null ? 0 : holder.epoch();
                }
                case "sequence" -> sequence = sequence(parser);
                case "writes" -> writes = writes(index, body, parser);
                default -> throw JsonBody.unknownField(field, "producer", "sequence", "writes");
            }
        }
        if (producer != null && producer.isNamed() && epoch == 0) {
            throw Failure.invalid("that producer has no epoch; get one from PUT /_log/producers/NAME");
        }
        return new AppendRequest(
                present(producer, "producer"), epoch, present(sequence, "sequence"), present(writes, "writes"));
    }

    private static long sequence(JsonParser parser) {
        if (parser.currentToken() != JsonToken.VALUE_NUMBER_INT
                || parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
                || parser.getLongValue() < 1) {
            throw Failure.invalid("'sequence' must be a whole number from 1 up");
        }
        return parser.getLongValue();
    }

    private static List<Write> writes(String index, byte[] body, JsonParser parser) {
        if (parser.currentToken() != JsonToken.START_ARRAY) {
            throw Failure.invalid("'writes' must be an array");
        }
        List<Write> writes = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            WriteRules.checkRoomForMore(writes.size(), Limits.REQUEST_WRITES);
            try {
                writes.add(write(index, body, parser));
            } catch (Failure refused) {
                throw new Failure(refused.kind(), "writes[" + writes.size() + "]: " + refused.getMessage());
            }
        }
        if (writes.isEmpty()) {
            throw Failure.invalid("'writes' is empty");
        }
        return writes;
    }

    private static Write write(String index, byte[] body, JsonParser parser) {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw Failure.invalid("a write must be an object");
        }
        Op op = null;
        String id = null;
        byte[] doc = null;
        for (String field = parser.nextName(); field != null; field = parser.nextName()) {
            parser.nextToken();
            switch (field) {
                case "op" -> op = Op.labelled(text(parser));
                case "id" -> id = text(parser);
                case "doc" -> doc = doc(body, parser);
                default -> throw JsonBody.unknownField(field, "op", "id", "doc");
            }
        }
        return present(op, "op") == Op.DELETE && doc == null
                ? Write.delete(index, present(id, "id"))
                : Write.of(present(op, "op"), index, present(id, "id"), present(doc, "doc"));
    }

    /** Null counts as absent, which is how many serializers write a delete. */
    public static byte @Nullable [] doc(byte[] body, JsonParser parser) {
        if (parser.currentToken() == JsonToken.VALUE_NULL) {
            return null;
        }
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw Failure.invalid("'doc' must be an object");
        }
        int start = (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren();
        return Arrays.copyOfRange(body, start, (int) parser.currentLocation().getByteOffset());
    }

    private static String text(JsonParser parser) {
        if (parser.currentToken() != JsonToken.VALUE_STRING) {
            throw Failure.invalid("'" + parser.currentName() + "' must be a string");
        }
        return parser.getString();
    }

    private static <T> T present(@Nullable T value, String field) {
        if (value == null) {
            throw Failure.invalid("'" + field + "' is missing");
        }
        return value;
    }
}
