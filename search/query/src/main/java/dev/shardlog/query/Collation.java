package dev.shardlog.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.suggest.Collate;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Offload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds which corrections have hits, and leaves out or marks the others. One search counts the {@link Collate} queries of many. Each
 * query has a search's limits to itself, so those that pass them together are asked in halves.
 */
final class Collation {
    private static final int MOST_SEARCHES = 256;

    /** @param correction its place among those of all the suggestions */
    private record Check(int correction, JsonNode query) {}

    private final JsonNode reply;
    private final Map<String, Collate> collates;
    private final List<String> nestedPaths;
    private final SearchMemory.Reservation memory;
    private final List<Check> checks = new ArrayList<>();
    private final BitSet found = new BitSet();
    private int searches;

    /** @param collates by the names that their suggestions have in the reply */
    Collation(JsonReply first, Map<String, Collate> collates, List<Mapping> indexes, SearchMemory.Reservation memory) {
        memory.add(SearchMemory.parsedBytes(first.json()));
        this.reply = Json.read(first.json());
        this.collates = collates;
        this.memory = memory;
        this.nestedPaths = indexes.stream()
                .filter(index -> index.definition().nests())
                .flatMap(index -> index.fields().keySet().stream().filter(index::isNested))
                .distinct()
                .sorted()
                .toList();
        collates.forEach((name, collate) -> optionsOf(name)
                .forEach(option -> checks.add(new Check(
                        checks.size(), collate.queryFor(option.get("text").asString(), memory)))));
    }

    /** A phrase has one entry, unless no index was searched. */
    private JsonNode optionsOf(String name) {
        return reply.path("suggest").path(name).path(0).path("options");
    }

    /** Runs its searches in turn, and returns the first reply with what they have shown. */
    CompletableFuture<JsonReply> run(Offload offload, Function<byte[], CompletableFuture<JsonReply>> search) {
        return ask(checks, offload, search)
                .thenCompose(asked -> ask(onNestedObjects(), offload, search))
                .thenCompose(asked -> offload.run(this::collated));
    }

    /** As in OpenSearch, a query is also tried on each nested object, unless it goes to such objects by itself. */
    private List<Check> onNestedObjects() {
        List<Check> more = new ArrayList<>();
        for (Check check : checks) {
            if (!nestedPaths.isEmpty() && !found.get(check.correction()) && !hasNested(check.query())) {
                for (String path : nestedPaths) {
                    memory.add(SearchMemory.parsedBytes(path.getBytes(UTF_8)));
                    ObjectNode query = Json.object();
                    query.putObject("nested")
                            .put("path", path)
                            .put("ignore_unmapped", true)
                            .set("query", check.query());
                    more.add(new Check(check.correction(), query));
                }
            }
        }
        return more;
    }

    private static boolean hasNested(JsonNode query) {
        return query.findValues("nested").stream().anyMatch(clause -> clause.has("path"));
    }

    private CompletableFuture<Done> ask(
            List<Check> some, Offload offload, Function<byte[], CompletableFuture<JsonReply>> search) {
        if (some.isEmpty()) {
            return Done.now();
        }
        if (++searches > MOST_SEARCHES) {
            throw Failure.invalid("[collate] would need over " + MOST_SEARCHES
                    + " searches; ask for fewer corrections, or simplify its query");
        }
        return offload.run(() -> counting(some))
                .thenCompose(search)
                .thenCompose(counts -> offload.run(() -> note(some, counts)))
                .exceptionallyCompose(error -> {
                    Failure failure = Failure.of(error);
                    if (some.size() == 1 || !Searching.isPastALimit(failure)) {
                        throw failure;
                    }
                    int half = some.size() / 2;
                    return ask(some.subList(0, half), offload, search)
                            .thenCompose(asked -> ask(some.subList(half, some.size()), offload, search));
                });
    }

    /** One alone is the search's own query, so that nothing is counted beside it. */
    private static byte[] counting(List<Check> some) {
        ObjectNode search = Json.object().put("size", 0);
        if (some.size() == 1) {
            return Json.writeAsSpelled(search.put("track_total_hits", 1)
                    .set("query", some.getFirst().query()));
        }
        ObjectNode filters = search.put("track_total_hits", false).withObject("/aggs/found/filters/filters");
        some.forEach(check -> filters.set(String.valueOf(filters.size()), check.query()));
        return Json.writeAsSpelled(search);
    }

    private Done note(List<Check> some, JsonReply counts) {
        JsonNode json = Json.read(counts.json());
        JsonNode total = json.at("/hits/total");
        for (int place = 0; place < some.size(); place++) {
            JsonNode count = some.size() > 1
                    ? json.at("/aggregations/found/buckets/" + place + "/doc_count")
                    : total.isObject() ? total.path("value") : total;
            if (count.asLong(0) > 0) {
                found.set(some.get(place).correction());
            }
        }
        return Done.DONE;
    }

    private JsonReply collated() {
        int place = 0;
        for (Map.Entry<String, Collate> named : collates.entrySet()) {
            Collate collate = named.getValue();
            if (optionsOf(named.getKey()) instanceof ArrayNode options) {
                List<JsonNode> kept = new ArrayList<>();
                for (JsonNode option : options) {
                    boolean hasHits = found.get(place++);
                    if (kept.size() < collate.size() && (hasHits || collate.prunes())) {
                        kept.add(collate.prunes() ? ((ObjectNode) option).put("collate_match", hasHits) : option);
                    }
                }
                options.removeAll().addAll(kept);
            }
        }
        return new JsonReply(200, Json.writeAsSpelled(reply));
    }
}
