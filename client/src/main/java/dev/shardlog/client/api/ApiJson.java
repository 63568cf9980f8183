package dev.shardlog.client.api;

import dev.shardlog.runtime.Codecs;
import dev.shardlog.runtime.Failure;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The JSON form of the API's records: snake case, and exact decimals. */
public final class ApiJson {
    /** Ignores fields that it does not know, so that an older client can read a newer server. */
    public static final JsonMapper MAPPER = Codecs.mapper()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    private ApiJson() {}

    public static byte[] encode(Object value) {
        return MAPPER.writeValueAsBytes(value);
    }

    /** What is wrong with some JSON, without the parser's advice to programmers. */
    public static String describe(JacksonException malformed) {
        return malformed instanceof UnexpectedEndOfInputException
                ? "it ends too soon"
                : malformed
                        .getOriginalMessage()
                        .replaceFirst("(?s)( ?\\([^()]*\\[Source|: enable `).*", "")
                        .replaceFirst(", from `[^`]*`", "");
    }

    /** Decodes a server's answer. One that is malformed leaves the outcome unknown. */
    public static <T> T decode(byte[] json, Class<T> type) {
        try {
            return MAPPER.readValue(json, type);
        } catch (JacksonException malformed) {
            throw Failure.unknown(
                    "the answer is not a " + type.getSimpleName() + ": " + malformed.getOriginalMessage());
        }
    }
}
