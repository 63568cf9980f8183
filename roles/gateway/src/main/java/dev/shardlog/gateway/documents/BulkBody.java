package dev.shardlog.gateway.documents;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.gateway.http.StrictJson;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The body of {@code _bulk}: for each write a line that names it, and then a line with its document unless it is a delete. */
final class BulkBody {
    private static final List<Action.Verb> VERBS = List.of(Action.Verb.values());
    private static final byte[] DELETE = "{\"delete\"".getBytes(UTF_8);
    private static final List<String> OPTIONS =
            List.of("version", "version_type", "if_seq_no", "if_primary_term", "retry_on_conflict", "op_type");

    private record Head(
            Action.Verb verb,
            @Nullable String name,
            @Nullable String id,
            Map<String, String> options) {}

    private final byte[] body;
    /** If not, each line is checked, since a document that is not UTF-8 fails alone. */
    private final boolean isUtf8;

    private int start;
    private int end = -1;
    private int line;

    private BulkBody(byte[] body) {
        this.body = body;
        this.isUtf8 = encodingFault(body) == null;
    }

    /** @param name the index or alias of the writes that name none */
    static List<Action> parse(byte[] body, @Nullable String name, int mostActions) {
        List<Action> actions = new ArrayList<>();
        forEach(body, name, mostActions, actions::add);
        return actions;
    }

    /** Like {@link #parse}, but it keeps no action. */
    static void forEach(byte[] body, @Nullable String name, int mostActions, Consumer<Action> taker) {
        if (body.length == 0) {
            throw Failure.invalid("request body is required").as("parse_exception");
        }
        if (body[body.length - 1] != '\n') {
            throw Failure.invalid("The bulk request must be terminated by a newline [\\n]");
        }
        int actions = 0;
        BulkBody lines = new BulkBody(body);
        while (lines.next()) {
            if (lines.isBlank()) {
                continue;
            }
            WriteRules.checkRoomForMore(actions++, mostActions);
            try {
                taker.accept(lines.action(name));
            } catch (Failure refused) {
                throw new Failure(refused.kind(), "line " + lines.line + ": " + refused.getMessage())
                        .as(refused.label());
            }
        }
        if (actions == 0) {
            throw Action.invalid("no requests added");
        }
    }

    /** A delete in its usual spelling counts twice, since it takes as much memory as an action of two lines. */
    static int lines(byte[] body) {
        int lines = 0;
        for (int at = 0; at < body.length; at++) {
            if (body[at] == '\n') {
                int end = Math.min(body.length, at + 1 + DELETE.length);
                lines += Arrays.equals(body, at + 1, end, DELETE, 0, DELETE.length) ? 2 : 1;
            }
        }
        return lines;
    }

    private boolean next() {
        start = end + 1;
        if (start == body.length) {
            return false;
        }
        int at = start;
        while (body[at] != '\n') {
            at++;
        }
        end = at;
        line++;
        return true;
    }

    private boolean isBlank() {
        int at = start;
        while (at < end && (body[at] == ' ' || body[at] == '\t' || body[at] == '\r')) {
            at++;
        }
        return at == end;
    }

    private Action action(@Nullable String otherwise) {
        if (!isUtf8) {
            StrictJson.checkUtf8(Arrays.copyOfRange(body, start, end));
        }
        Head head = StrictJson.readUtf8Object(body, start, end - start, BulkBody::head);
        String name = head.name() != null ? head.name() : otherwise;
        if (name == null) {
            throw Action.invalid("index is missing");
        }
        byte[] doc = {};
        if (head.verb() != Action.Verb.DELETE) {
            if (!next()) {
                throw Action.invalid("the line with its document is missing");
            }
            doc = Arrays.copyOfRange(body, start, body[end - 1] == '\r' && end > start ? end - 1 : end);
        }
        Failure garbled = isUtf8 ? null : encodingFault(doc);
        if (garbled != null && head.verb() == Action.Verb.UPDATE) {
            throw garbled;
        }
        Action action = Action.of(head.verb(), name, head.id(), head.options(), doc);
        return garbled == null ? action : action.refusedFor(garbled.as("mapper_parsing_exception"));
    }

    private static @Nullable Failure encodingFault(byte[] bytes) {
        try {
            StrictJson.checkUtf8(bytes);
            return null;
        } catch (Failure fault) {
            return fault;
        }
    }

    private static Head head(JsonParser parser) {
        Action.Verb verb = verb(parser.nextName());
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw Failure.invalid("[" + verb.label + "] must be an object");
        }
        String name = null;
        String id = null;
        Map<String, String> options = new TreeMap<>();
        for (String field = parser.nextName(); field != null; field = parser.nextName()) {
            JsonToken kind = parser.nextToken();
            if (kind == JsonToken.VALUE_NULL) {
                continue;
            }
            if (!kind.isScalarValue() || !(field.equals("_index") || field.equals("_id") || OPTIONS.contains(field))) {
                throw Failure.invalid(
                        "[" + field + "] is not supported here; an action takes a value for each of _index, _id, "
                                + String.join(", ", OPTIONS));
            }
            switch (field) {
                case "_index" -> name = parser.getString();
                case "_id" -> id = parser.getString();
                default -> options.put(field, parser.getString());
            }
        }
        if (parser.nextToken() != JsonToken.END_OBJECT) {
            throw Failure.invalid("a line holds one action");
        }
        return new Head(verb, name, id, options);
    }

    private static Action.Verb verb(@Nullable String label) {
        for (Action.Verb verb : VERBS) {
            if (verb.label.equals(label)) {
                return verb;
            }
        }
        throw Failure.invalid("expected one of [create, delete, index, update] but found [" + label + "]");
    }
}
