package dev.shardlog.gateway.documents;

import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.gateway.http.JsonBody;
import dev.shardlog.gateway.http.StrictJson;
import dev.shardlog.gateway.log.AppendRequest;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.runtime.Failure;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;

/**
 * The body of an update.
 *
 * @param flags those of {@link Conditions}
 * @param upsert what an absent document becomes, if that is not {@code doc}
 */
record UpdateBody(byte[] doc, int flags, @Nullable SourceFilter source, byte @Nullable [] upsert) {
    static UpdateBody parse(byte[] body, @Nullable SourceFilter otherwise) {
        try {
            return StrictJson.readUtf8Object(body, 0, body.length, parser -> read(body, parser, otherwise));
        } catch (Failure refused) {
            throw refused.label().isEmpty() ? refused.as("x_content_parse_exception") : refused;
        }
    }

    private static UpdateBody read(byte[] body, JsonParser parser, @Nullable SourceFilter otherwise) {
        byte[] doc = null;
        boolean upsert = false;
        byte[] whole = null;
        boolean detectNoop = true;
        SourceFilter source = otherwise;
        for (String field = parser.nextName(); field != null; field = parser.nextName()) {
            parser.nextToken();
            switch (field) {
                case "doc" -> doc = AppendRequest.doc(body, parser);
                case "upsert" -> whole = AppendRequest.doc(body, parser);
                case "doc_as_upsert" -> upsert = flag(parser);
                case "detect_noop" -> detectNoop = flag(parser);
                case "_source" -> source = SourceFilter.parse(smallTree(body, parser));
                default ->
                    throw Failure.invalid("[" + field + "] is not supported in an update, which takes doc,"
                            + " upsert, doc_as_upsert, detect_noop and _source");
            }
        }
        if (doc == null) {
            throw Action.invalid("doc is missing");
        }
        boolean separate = whole != null && !upsert && !Arrays.equals(whole, doc);
        int flags = (upsert || whole != null ? Conditions.OR_CREATE : 0)
                | (detectNoop ? Conditions.SKIP_NOOP : 0)
                | (source != null ? Conditions.WITH_SOURCE : 0);
        return new UpdateBody(doc, flags, source, separate ? whole : null);
    }

    /** A tree takes many times its text, so it is measured first. */
    private static JsonNode smallTree(byte[] body, JsonParser parser) {
        if (!parser.currentToken().isStructStart()) {
            return parser.readValueAsTree();
        }
        int from = (int) parser.currentTokenLocation().getByteOffset();
        int length = (int) parser.skipChildren().currentLocation().getByteOffset() - from;
        if (length > JsonBody.MAX_BYTES) {
            throw Failure.invalid("[_source] has " + length + " bytes; the limit is " + JsonBody.MAX_BYTES);
        }
        return StrictJson.MAPPER.readTree(body, from, length);
    }

    private static boolean flag(JsonParser parser) {
        return switch (parser.getString()) {
            case "true" -> true;
            case "false" -> false;
            default -> throw Failure.invalid("[" + parser.currentName() + "] must be true or false");
        };
    }

    boolean has(int flag) {
        return (flags & flag) != 0;
    }
}
