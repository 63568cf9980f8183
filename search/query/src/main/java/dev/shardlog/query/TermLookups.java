package dev.shardlog.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.SourceFiltering;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Offload;
import dev.shardlog.runtime.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Replaces each look-up in a {@code terms} query by the values that its document has now, before a search is parsed. It reads only
 * what the token could search, and nothing that a mapping hides. It lives on a loop.
 */
public final class TermLookups {
    private static final int MOST = 16;

    /** @param terms the body of the query, in which {@code field} stands for the look-up */
    private record Lookup(ObjectNode terms, String field, String index, String id, String path) {}

    private record Parsed(JsonNode search, List<Lookup> lookups) {}

    private final DocumentClient documents;
    private final Offload workers;

    TermLookups(DocumentClient documents) {
        this.documents = documents;
        this.workers = new Offload(documents.access.loop);
    }

    /** Gives a search its body. If that has no look-up, it does so at once. */
    public <T> CompletableFuture<T> before(
            Principal caller, byte[] body, Function<byte[], CompletableFuture<T>> search) {
        if (!mayBeIn(body)) {
            return search.apply(body);
        }
        Offload offload = workers.of(caller.name()).refusable();
        return documents
                .memory()
                .during(memory -> offload.run(body.length, () -> parse(caller, body, memory))
                        .thenCompose(parsed ->
                                parsed.lookups.isEmpty() ? completedFuture(body) : resolve(parsed, offload, memory))
                        .thenCompose(search));
    }

    private static boolean mayBeIn(byte[] body) {
        String text = body.length > SearchRequest.MAX_BYTES ? "" : new String(body, ISO_8859_1);
        return text.contains("\"index\"") && text.contains("\"path\"");
    }

    private static Parsed parse(Principal caller, byte[] body, SearchMemory.Reservation memory) {
        memory.add(SearchMemory.parsedBytes(body));
        Parsed parsed = new Parsed(Json.read(body), new ArrayList<>());
        gather(parsed.search, parsed.lookups);
        parsed.lookups.forEach(lookup -> caller.allowed(lookup.index));
        return parsed;
    }

    private static void gather(JsonNode json, List<Lookup> into) {
        if (json.size() == 1 && json.get("terms") instanceof ObjectNode terms) {
            terms.forEachEntry((field, options) -> {
                if (Stream.of("index", "id", "path").allMatch(options::has)) {
                    Json.allow("terms", options, "index", "id", "path", "store");
                    Unsupported.unlessDefault(options, "store", "false");
                    into.add(new Lookup(
                            terms,
                            field,
                            Json.scalar("index", options.get("index")),
                            Json.scalar("id", options.get("id")),
                            Json.scalar("path", options.get("path"))));
                }
            });
        }
        if (into.size() > MOST) {
            throw Failure.invalid("a search may look up [terms] in at most " + MOST + " documents");
        }
        json.forEach(inner -> gather(inner, into));
    }

    private CompletableFuture<byte[]> resolve(Parsed parsed, Offload offload, SearchMemory.Reservation memory) {
        return documents
                .read(reader -> Futures.all(parsed.lookups.stream()
                        .map(lookup -> reader.get(lookup.index, lookup.id))
                        .toList()))
                .thenCompose(found -> offload.run(() -> {
                    SourceFiltering filtering = new SourceFiltering();
                    for (int i = 0; i < found.size(); i++) {
                        Lookup lookup = parsed.lookups.get(i);
                        ArrayNode values = lookup.terms.putArray(lookup.field);
                        Document document = found.get(i).document();
                        if (document != null) {
                            memory.add(SearchMemory.parsedBytes(document.source()));
                            addValues(
                                    Json.read(filtering.apply(found.get(i).shown(), document.source())),
                                    lookup.path,
                                    values);
                        }
                    }
                    return Json.writeAsSpelled(parsed.search);
                }));
    }

    /** @param rest of the path, from this value on. A member's name may have several of its parts */
    private static void addValues(JsonNode json, String rest, ArrayNode into) {
        if (json.isArray()) {
            json.forEach(element -> addValues(element, rest, into));
        } else if (!rest.isEmpty()) {
            json.forEachEntry((name, member) -> {
                if (rest.equals(name) || rest.startsWith(name + ".")) {
                    addValues(member, rest.substring(Math.min(rest.length(), name.length() + 1)), into);
                }
            });
        } else if (json.isValueNode() && !json.isNull()) {
            into.add(json);
        }
    }
}
