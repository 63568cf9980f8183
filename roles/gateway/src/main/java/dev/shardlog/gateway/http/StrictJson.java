package dev.shardlog.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.runtime.Codecs;
import dev.shardlog.runtime.Failure;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** JSON as the API takes it: well-formed UTF-8, one value, and no name twice in an object. */
public final class StrictJson {
    public static final JsonMapper MAPPER =
            Codecs.mapper(Codecs.strictJson(Codecs.DEPTH)).build();

    private static final JsonMapper TREES =
            Codecs.mapper(Codecs.strictJsonForTrees(Codecs.DEPTH)).build();

    private StrictJson() {}

    /** Runs {@code reader} with the parser on the start of the object, which it must read to its end. */
    public static <T> T readObject(byte[] json, Function<JsonParser, T> reader) {
        checkUtf8(json);
        return readUtf8Object(json, 0, json.length, reader);
    }

    /** The whole of one object. */
    public static JsonNode readTree(byte[] json) {
        checkUtf8(json);
        return read(TREES, json, 0, json.length, JsonParser::readValueAsTree);
    }

    /** Like {@link #readObject}, for part of some bytes that have passed {@link #checkUtf8}. */
    public static <T> T readUtf8Object(byte[] json, int offset, int length, Function<JsonParser, T> reader) {
        return read(MAPPER, json, offset, length, reader);
    }

    private static <T> T read(JsonMapper mapper, byte[] json, int offset, int length, Function<JsonParser, T> reader) {
        try (JsonParser parser = mapper.createParser(json, offset, length)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw Failure.invalid("the body must be a JSON object");
            }
            T value = reader.apply(parser);
            if (parser.nextToken() != null) {
                throw Failure.invalid("more follows the end of the body's object");
            }
            return value;
        } catch (JacksonException malformed) {
            TokenStreamLocation at = malformed.getLocation();
            throw Failure.invalid("malformed JSON"
                    + (at == null || at.getLineNr() < 1
                            ? ""
                            : " at line " + at.getLineNr() + ", column " + at.getColumnNr())
                    + ": " + ApiJson.describe(malformed));
        }
    }

    public static boolean isObject(byte[] json) {
        try {
            readObject(json, JsonParser::skipChildren);
            return true;
        } catch (Failure malformed) {
            return false;
        }
    }

    /** The parser alone would let overlong forms and encoded surrogates through. */
    public static void checkUtf8(byte[] bytes) {
        CharsetDecoder decoder = UTF_8.newDecoder();
        ByteBuffer in = ByteBuffer.wrap(bytes);
        CharBuffer scratch = CharBuffer.allocate(Math.min(bytes.length, 4096));
        CoderResult result;
        do {
            result = decoder.decode(in, scratch.clear(), true);
        } while (result.isOverflow());
        if (result.isError()) {
            throw Failure.invalid("the body is not UTF-8 at byte " + in.position());
        }
    }
}
