package dev.shardlog.cli.load;

import java.io.Reader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes documents of a file's JSON values, whose shape the first one tells. */
final class JsonShapes {
    private static final Set<String> ACTIONS = Set.of("index", "create", "update", "delete");
    private static final Set<String> ACTION_FIELDS = Set.of("_id", "_index", "_type", "routing", "_routing");
    private static final Set<String> ORIGIN_FIELDS = Set.of("_index", "_type");
    private static final String SOURCE = "_source";

    /** What a hit may have beside the names that start with an underscore. */
    private static final Set<String> HIT_FIELDS =
            Set.of("sort", "fields", "highlight", "matched_queries", "inner_hits", "found");

    /** What an API puts beside the list on each page. */
    private static final Pattern PAGING =
            Pattern.compile("(?i)_?((current|next|prev(ious)?|last|per|has|total|num)_?){0,2}"
                    + "(pages?|page_?(size|info|token|count|number)|paging|pagination|count|total|items_?count|limit|offset|skip|cursor|next|prev(ious)?|more|links|meta|success|ok|pageable)"
                    + "|(total|num|number_?of)_?(results|elements|items|records|hits|entries)|results?_?count");

    /** An order has a status and a list too, and a product a size, so these count only beside a {@code page}, or one of {@link #RESULTS}. */
    private static final Pattern OUTCOME =
            Pattern.compile("(?i)status|message|errors?|request_?id|size|number|first|last|sort|empty");

    private static final Set<String> RESULTS = Set.of("data", "result", "results", "records", "rows");

    enum Shape {
        /** Each value is a document. */
        PLAIN,
        /** The body of {@code _bulk}: an action, and then its document. */
        BULK,
        /** Search hits, as elasticdump saves them: the document is in {@code _source}. */
        HITS
    }

    /** An action whose document comes next. */
    private record Action(
            long line,
            boolean creates,
            @Nullable String id,
            @Nullable String routing,
            @Nullable String problem) {}

    private final DocumentFile file;
    private final Shape shape;
    private final RowBuilder documents;
    /** The {@code _index} and the {@code _type} of the first rows that had them. */
    private final Map<String, String> origin = new HashMap<>();

    private @Nullable Action action;
    private @Nullable JsonNode actionJustRead;
    private boolean isStrayAction;

    JsonShapes(DocumentFile file, Shape shape, RowBuilder documents) {
        this.file = file;
        this.shape = shape;
        this.documents = documents;
    }

    /** Reads the first value, and refuses a file that is one object around all its documents. */
    static Shape shapeOf(Reader text, RowBuilder documents) {
        try (JsonParser parser = JsonRows.JSON.createParser(text)) {
            boolean inArray = parser.nextToken() == JsonToken.START_ARRAY;
            if ((inArray ? parser.nextToken() : parser.currentToken()) != JsonToken.START_OBJECT) {
                return Shape.PLAIN;
            }
            int members = 0;
            int objects = 0;
            int lists = 0;
            boolean isAction = false;
            boolean hasId = false;
            boolean hasList = false;
            for (; parser.nextToken() == JsonToken.PROPERTY_NAME; members++) {
                String name = parser.currentName();
                boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
                if (isObject && name.equals(SOURCE)) {
                    return Shape.HITS;
                }
                objects += isObject ? 1 : 0;
                lists += parser.hasToken(JsonToken.START_ARRAY) ? 1 : 0;
                isAction = isObject && ACTIONS.contains(name);
                hasId |= documents.holdsId(name);
                hasList |= skipFindingListOfRows(parser);
            }
            if (members == 1 && isAction) {
                return Shape.BULK;
            }
            boolean wraps = hasList || objects + lists == members || 2 * lists > members;
            if (!inArray && !hasId && wraps && parser.nextToken() == null) {
                throw new Unreadable(
                        "it is one object, which seems to wrap the documents; load them as a JSON array or one to a line. If it is a document itself, give it an id");
            }
        } catch (StreamReadException | StreamConstraintsException malformed) {
            // The reading proper names the line.
        }
        return Shape.PLAIN;
    }

    private static boolean skipFindingListOfRows(JsonParser parser) {
        boolean found = false;
        int keyedRows = 0;
        for (int depth = parser.currentToken().isStructStart() ? 1 : 0; depth > 0; ) {
            JsonToken previous = parser.currentToken();
            JsonToken token = parser.nextToken();
            found |= previous == JsonToken.START_ARRAY && token.isStructStart();
            keyedRows += depth == 1 && token == JsonToken.START_OBJECT ? 1 : 0;
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        }
        return found || keyedRows > 1;
    }

    /** Reads the value that starts at the parser's token, and leaves the parser on its last token. */
    void read(JsonParser parser) {
        isStrayAction = false;
        try (JsonGenerator out = documents.begin()) {
            if (parser.currentToken() != JsonToken.START_OBJECT) {
                documents.spoil("it is not a JSON object");
                parser.skipChildren();
            } else if (shape == Shape.BULK && action == null) {
                actionJustRead = spelled(parser);
            } else if (shape == Shape.HITS) {
                copyHit(parser, out);
            } else {
                Optional.ofNullable(action).ifPresent(this::heed);
                copyDocument(parser, out);
            }
        }
    }

    /** As in {@code _bulk}, a number keeps its spelling, so the ids 1.1 and 1.10 differ. */
    private static JsonNode spelled(JsonParser parser) {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            return parser.currentToken().isNumeric()
                    ? JsonRows.JSON.stringNode(parser.getString())
                    : parser.readValueAsTree();
        }
        ObjectNode object = JsonRows.JSON.createObjectNode();
        while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
            String name = parser.currentName();
            parser.nextToken();
            object.set(name, spelled(parser));
        }
        return object;
    }

    private void heed(Action heeded) {
        Optional.ofNullable(heeded.problem()).ifPresent(documents::spoil);
        Optional.ofNullable(heeded.id()).ifPresent(this::offerId);
        documents.route(heeded.routing());
        if (heeded.creates()) {
            documents.onlyCreate();
        }
    }

    void spoil(String reason) {
        documents.spoil(reason);
    }

    /** Ends the value that was just read. */
    void finish(long line) {
        if (isStrayAction) {
            throw new Unreadable("line " + line + " is an action of _bulk, but the file does not start with one,"
                    + " so documents would lose their ids; mend its start, or remove that line");
        }
        JsonNode read = actionJustRead;
        actionJustRead = null;
        action = null;
        if (read == null || documents.isSpoiled()) {
            documents.finish(line);
        } else {
            takeAction(line, read);
        }
    }

    void reject(long line, String reason) {
        actionJustRead = null;
        action = null;
        documents.reject(line, reason);
    }

    void end() {
        if (action != null) {
            reject(action.line(), "the file ends before this action's document");
        }
    }

    private void takeAction(long line, JsonNode read) {
        String verb = read.size() == 1 ? read.propertyNames().iterator().next() : "";
        JsonNode target = read.path(verb);
        if (!ACTIONS.contains(verb) || !target.isObject()) {
            documents.reject(line, "the file is in the format of _bulk, and this is no action");
            return;
        }
        String problem = null;
        for (Map.Entry<String, JsonNode> option : target.properties()) {
            String name = option.getKey();
            if (option.getValue().isNull()) {
                continue;
            }
            String own = !ACTION_FIELDS.contains(name) || !option.getValue().isValueNode()
                    ? "load does not take its action's '" + name + "'"
                    : ORIGIN_FIELDS.contains(name)
                            ? otherOrigin(name, option.getValue().asString())
                            : null;
            problem = own == null ? problem : own;
        }
        String notWhole = "load only upserts, so send a file with '" + verb + "' actions to /_bulk";
        if (verb.equals("delete")) {
            documents.reject(line, notWhole);
        } else {
            action = new Action(
                    line,
                    verb.equals("create"),
                    textOf(target, "_id"),
                    textOf(target, target.has("routing") ? "routing" : "_routing"),
                    verb.equals("update") ? notWhole : problem);
        }
    }

    private static @Nullable String textOf(JsonNode object, String name) {
        return object.hasNonNull(name) ? object.get(name).asString("") : null;
    }

    /** Documents of two indexes or types could have the same ids, and would replace each other. */
    private @Nullable String otherOrigin(String field, String value) {
        String first = origin.computeIfAbsent(field, absent -> value);
        return value.equals(first)
                ? null
                : "it is for the " + field.substring(1) + " '" + value + "', and the rows above for '" + first
                        + "'; split the file";
    }

    private void offerId(String id) {
        if (documents.holdsId(RowBuilder.RESERVED_ID)) {
            documents.offerId(RowBuilder.RESERVED_ID, id);
        }
    }

    private void copyHit(JsonParser parser, JsonGenerator out) {
        int sources = 0;
        while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
            String name = parser.currentName();
            JsonToken value = parser.nextToken();
            if (name.equals(SOURCE) && value == JsonToken.START_OBJECT && sources++ == 0) {
                copyDocument(parser, out);
            } else if (!name.startsWith("_") && !HIT_FIELDS.contains(name)) {
                documents.spoil("the file holds search hits, whose '_source' is loaded, so '" + name
                        + "' beside it would be lost");
                parser.skipChildren();
            } else if (!value.isScalarValue() || value == JsonToken.VALUE_NULL) {
                parser.skipChildren();
            } else if (name.equals(RowBuilder.RESERVED_ID)) {
                offerId(parser.getString());
            } else if (ORIGIN_FIELDS.contains(name)) {
                Optional.ofNullable(otherOrigin(name, parser.getString())).ifPresent(documents::spoil);
            } else if (name.equals("_routing")) {
                documents.route(parser.getString());
            }
        }
        if (sources != 1) {
            documents.spoil("the file holds search hits, and this one does not have one '_source'");
        }
    }

    private void copyDocument(JsonParser parser, JsonGenerator out) {
        out.writeStartObject();
        Set<String> names = new HashSet<>();
        Map<String, String> wrappers = new HashMap<>();
        boolean isAction = false;
        while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
            String name = parser.currentName();
            JsonToken value = parser.nextToken();
            if (documents.overflows()) {
                parser.skipChildren();
                continue;
            }
            if (!names.add(name)) {
                documents.spoil("the field '" + name + "' appears twice");
            }
            if (name.equals(SOURCE)) {
                documents.spoil("it is a search hit, unlike the first row");
            }
            if (documents.holdsId(name) && value != JsonToken.VALUE_NULL) {
                if (value == JsonToken.VALUE_STRING || value.isNumeric()) {
                    documents.offerId(name, parser.getString());
                } else {
                    documents.offerUnfitId(name);
                }
            }
            boolean mayBeAction = shape != Shape.HITS && value == JsonToken.START_OBJECT && ACTIONS.contains(name);
            if (name.equals(RowBuilder.RESERVED_ID)) {
                parser.skipChildren();
            } else if (copyField(name, parser, out)) {
                wrappers.put(name, "it only wraps a list, '" + name + "'; load the list itself, as a JSON array");
            } else if (mayBeAction) {
                wrappers.put(
                        name,
                        "it is an action of _bulk, "
                                + (shape == Shape.BULK ? "where a document should be" : "unlike the first row"));
                isAction = true;
            }
        }
        isStrayAction = isAction && shape == Shape.PLAIN && names.size() == 1;
        if (wrappers.size() > 1) {
            wrappers.keySet().removeIf(name -> PAGING.matcher(name).matches());
        }
        if (wrappers.size() == 1
                && ((isAction && shape == Shape.BULK) || !documents.hasId())
                && isEnvelope(names, wrappers.keySet())) {
            wrappers.values().forEach(documents::spoil);
        }
        out.writeEndObject();
    }

    private static boolean isEnvelope(Set<String> names, Set<String> wrappers) {
        boolean isAnswer = RESULTS.containsAll(wrappers) || names.contains("page") || names.contains("totalPages");
        return names.stream()
                .allMatch(name -> wrappers.contains(name)
                        || PAGING.matcher(name).matches()
                        || (isAnswer && OUTCOME.matcher(name).matches()));
    }

    /** Copies numbers as text, which keeps them exact. Returns whether the value is a list that holds objects. */
    private boolean copyField(String name, JsonParser parser, JsonGenerator out) {
        out.writeName(name);
        boolean list = parser.currentToken() == JsonToken.START_ARRAY;
        boolean objects = false;
        int depth = 0;
        for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
            objects |= token == JsonToken.START_OBJECT;
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            if (!documents.overflows()) {
                if (file.hasMappedFields() && (token.isNumeric() || token == JsonToken.VALUE_STRING)) {
                    checkReading(pathOf(name, parser.streamReadContext(), depth), parser);
                }
                if (token.isNumeric()) {
                    out.writeNumber(parser.getString());
                } else {
                    out.copyCurrentEvent(parser);
                }
            }
            if (depth == 0) {
                return list && objects;
            }
        }
    }

    /** The path of a value that lies this deep in the field. */
    private static String pathOf(String field, TokenStreamContext context, int depth) {
        if (depth == 0) {
            return field;
        }
        String parent = pathOf(field, context.getParent(), depth - 1);
        return context.inObject() ? parent + "." + context.currentName() : parent;
    }

    private void checkReading(String path, JsonParser parser) {
        String misread = parser.currentToken().isNumeric()
                ? Misreadings.ofNumber(path, file.fieldOf(path), parser.getString())
                : Misreadings.ofText(path, file.fieldOf(path), parser.getString());
        Optional.ofNullable(misread).ifPresent(documents::spoil);
    }
}
