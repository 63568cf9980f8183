package dev.shardlog.gateway.documents;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.client.api.ApiJson;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.model.SourceFiltering;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.runtime.Failure;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Words the answers about documents as OpenSearch does. */
final class DocumentJson {
    private static final int ITEM_BYTES = 200;

    /** A document's size is not known before its write is logged. The write stands, so its status must not invite a resend. */
    private static final ApiError.Cause SOURCE_LEFT_OUT = new ApiError.Cause(
            "content_too_long_exception",
            "the update is applied, but its [_source] is left out, since the documents that this request returns, or those of"
                    + " all that are open, pass a limit; get the document");

    /**
     * What all the items of one answer share.
     *
     * @param copies how many replicas a shard has
     * @param forced whether the request had {@code refresh=true}
     */
    record Context(int copies, boolean forced) {}

    private DocumentJson() {}

    static Reply single(Item item, Context context) {
        ApiError error = item.error();
        return error != null
                ? Replies.error(error)
                : reply(status(item), ITEM_BYTES, out -> result(item, context, wrote(item), out));
    }

    static Reply bulk(List<Item> items, Context context, long tookMillis) {
        Set<String> written = items.stream()
                .filter(item -> context.forced() && wrote(item))
                .map(item -> item.index)
                .collect(Collectors.toSet());
        return reply(200, ITEM_BYTES * items.size(), out -> {
            out.writeNumberProperty("took", tookMillis);
            out.writeBooleanProperty("errors", items.stream().anyMatch(item -> item.error() != null));
            out.writeArrayPropertyStart("items");
            for (Item item : items) {
                out.writeStartObject().writeObjectPropertyStart(item.action.verb().label);
                ApiError error = item.error();
                if (error == null) {
                    result(item, context, written.contains(item.index), out);
                    out.writeNumberProperty("status", status(item));
                } else {
                    putError(item.index, item.id, error, out);
                }
                out.writeEndObject().writeEndObject();
            }
            out.writeEndArray();
        });
    }

    /** For a bulk that there is no room to hold: {@code actions} gives them one at a time. */
    static Reply refusedBulk(Consumer<Consumer<Action>> actions, Failure refusal, long tookMillis) {
        ApiError error = ApiError.of(refusal);
        return reply(200, ITEM_BYTES, out -> {
            out.writeNumberProperty("took", tookMillis).writeBooleanProperty("errors", true);
            out.writeArrayPropertyStart("items");
            actions.accept(action -> {
                out.writeStartObject().writeObjectPropertyStart(action.verb().label);
                putError(action.name(), action.id(), error, out);
                out.writeEndObject().writeEndObject();
            });
            out.writeEndArray();
        });
    }

    private static void putError(String index, @Nullable String id, ApiError error, JsonGenerator out) {
        out.writeStringProperty("_index", index).writeStringProperty("_id", id);
        out.writeNumberProperty("status", error.status());
        out.writePOJOProperty("error", error.error().rootCause().getFirst());
    }

    private static int status(Item item) {
        return switch (item.outcome.kind()) {
            case CREATED -> 201;
            case NOT_FOUND -> 404;
            default -> 200;
        };
    }

    private static boolean wrote(Item item) {
        return item.error() == null && item.outcome.kind() != Outcome.Kind.NOOP;
    }

    /** @param written whether the request wrote to the item's index, without which OpenSearch forces no refresh */
    private static void result(Item item, Context context, boolean written, JsonGenerator out) {
        Outcome outcome = item.outcome;
        boolean noop = outcome.kind() == Outcome.Kind.NOOP;
        out.writeStringProperty("_index", item.index).writeStringProperty("_id", item.id);
        out.writeNumberProperty("_version", outcome.version());
        out.writeStringProperty("result", outcome.kind().name().toLowerCase(Locale.ROOT));
        if (context.forced() && written) {
            out.writeBooleanProperty("forced_refresh", true);
        }
        out.writeObjectPropertyStart("_shards")
                .writeNumberProperty("total", noop ? 0 : context.copies())
                .writeNumberProperty("successful", noop ? 0 : 1)
                .writeNumberProperty("failed", 0)
                .writeEndObject();
        putSeqNo(outcome.seqNo(), item.term, out);
        if (item.action.source() != null) {
            out.writeObjectPropertyStart("get");
            putSeqNo(outcome.seqNo(), item.term, out);
            out.writeBooleanProperty("found", true);
            if (outcome.detail().length > 0) {
                putSource(outcome.detail(), out);
            } else {
                out.writePOJOProperty("error", SOURCE_LEFT_OUT);
            }
            out.writeEndObject();
        }
    }

    /** The members of a get's answer. */
    static void got(
            DocumentClient.Got got,
            String id,
            SourceFilter shown,
            @Nullable SourceFilter source,
            SourceFiltering filtering,
            JsonGenerator out) {
        Document document = got.document();
        out.writeStringProperty("_index", got.index()).writeStringProperty("_id", id);
        if (document != null) {
            out.writeNumberProperty("_version", document.version());
            putSeqNo(document.seqNo(), got.term(), out);
        }
        out.writeBooleanProperty("found", document != null);
        if (document != null && source != null) {
            putSource(filtering.apply(shown, source, document.source()), out);
        }
    }

    private static void putSeqNo(long seqNo, long term, JsonGenerator out) {
        out.writeNumberProperty("_seq_no", seqNo).writeNumberProperty("_primary_term", term);
    }

    private static void putSource(byte[] source, JsonGenerator out) {
        out.writeName("_source").writeRawValue(new String(source, UTF_8));
    }

    /** An answer that is one object with these members. */
    static Reply reply(int status, int expectedBytes, Consumer<JsonGenerator> members) {
        ByteArrayOutputStream body = new ByteArrayOutputStream(expectedBytes);
        try (JsonGenerator out = ApiJson.MAPPER.createGenerator(body)) {
            members.accept(out.writeStartObject());
            out.writeEndObject();
        }
        return Replies.json(status, body.toByteArray());
    }
}
