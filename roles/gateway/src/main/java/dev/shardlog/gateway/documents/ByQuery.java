package dev.shardlog.gateway.documents;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.query.hits.HitDetails;
import dev.shardlog.query.model.HiddenCopy;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.model.TimeSpan;
import dev.shardlog.runtime.Failure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A {@code _delete_by_query}, an {@code _update_by_query} or a {@code _reindex}, checked.
 *
 * @param search the body of its scroll
 * @param destination null to write each hit where it is, on condition that it has not changed since it was found
 * @param writeOptions those of each write to the destination
 * @param proceeds whether it goes on after a conflict
 */
record ByQuery(
        Action.Verb verb,
        String indexes,
        ObjectNode search,
        @Nullable String destination,
        Map<String, String> writeOptions,
        long mostDocuments,
        boolean proceeds) {
    private static final int USUAL_BATCH = 1000;

    private enum Conflicts {
        ABORT,
        PROCEED
    }

    /** What it needs of one hit. */
    record Hit(Map<String, String> fields, byte[] source) {
        String field(String name) {
            return requireNonNull(fields.get(name));
        }
    }

    static ByQuery inPlace(Action.Verb verb, ApiCall call) {
        ObjectNode body = bodyOf(call, "query", "max_docs", "conflicts", "slice", "sort", "size", "_source");
        if (verb == Action.Verb.DELETE && !body.has("query") && !call.query().containsKey("q")) {
            throw Action.invalid("query is missing");
        }
        // OpenSearch's high-level Java client always sends its batch size, beside [_source: false].
        // Only its default is surely no limit, since Spring Data puts a query's limit there.
        boolean isBatchSize = body.has("max_docs")
                || (body.path("_source").equals(BooleanNode.FALSE) && Json.count(body, "size", 0) == USUAL_BATCH);
        if (verb == Action.Verb.DELETE && body.has("size") && !isBatchSize) {
            // Whoever means it as a limit would lose every match.
            throw Failure.invalid(
                    "[size] is not supported without [max_docs]; use [max_docs] to limit a deletion, or [scroll_size] for its batches");
        }
        long most = Json.count(body, "max_docs", Integer.MAX_VALUE);
        // As in OpenSearch, [size] is that of a batch, and an update writes back only what [_source] keeps.
        ObjectNode search = body.deepCopy()
                .retain("query", "slice", "sort", "_source")
                .put("size", Math.min(most, call.number("scroll_size", 1, Json.count(body, "size", USUAL_BATCH))))
                .put("seq_no_primary_term", true)
                .put(HitDetails.WHOLE_SOURCE, true);
        if (verb == Action.Verb.DELETE) {
            search.put("_source", false);
        }
        checkSearch(verb, search, call);
        return new ByQuery(verb, call.indexes(), search, null, Map.of(), unbounded(most), proceeds(body));
    }

    static ByQuery reindex(ApiCall call) {
        ObjectNode body = bodyOf(call, "source", "dest", "max_docs", "conflicts");
        JsonNode source = body.path("source");
        JsonNode dest = body.path("dest");
        Json.allow("source", source, "index", "query", "_source", "size", "slice", "sort", HitDetails.WHOLE_SOURCE);
        Json.allow("dest", dest, "index", "op_type", "version_type");
        String destination = Json.scalar("index", dest.path("index"));
        WriteRules.checkIndex(destination);
        Map<String, String> options = new TreeMap<>();
        dest.forEachEntry((name, value) -> options.put(name, Json.scalar(name, value)));
        long most = Json.count(body, "max_docs", Integer.MAX_VALUE);
        ObjectNode search = ((ObjectNode) source.deepCopy())
                .without("index")
                .put("size", Math.min(most, Json.count(source, "size", USUAL_BATCH)))
                .put("version", true);
        checkSearch(Action.Verb.INDEX, search, call);
        return new ByQuery(
                Action.Verb.INDEX,
                String.join(",", Json.scalars("index", source.path("index"))),
                search,
                destination,
                options,
                unbounded(most),
                proceeds(body));
    }

    private static void checkSearch(Action.Verb verb, ObjectNode search, ApiCall call) {
        if (verb != Action.Verb.DELETE && SourceFilter.parse(search.path("_source")) == null) {
            throw Action.invalid("_source:false is not supported in this context");
        }
        String slices = call.query().getOrDefault("slices", "1");
        if ((slices.equals("auto") || call.number("slices", 1, 1) > 1) && search.has("slice")) {
            throw Action.invalid("[slice] cannot be used with [slices]");
        }
        if (call.query().containsKey("scroll")) {
            var _ = TimeSpan.millis("scroll", call.query().get("scroll"));
        }
    }

    /**
     * The same request, once it is settled whether it copies what its indexes hide. Unasked, it neither loses those fields nor puts
     * them where they show.
     *
     * @param target null if the destination has no index yet
     */
    ByQuery copying(List<Mapping> sources, @Nullable Mapping target) {
        if (search.has(HitDetails.WHOLE_SOURCE)) {
            return this;
        }
        for (Mapping source : sources) {
            if (new HiddenCopy(source, target).shows()) {
                throw Action.invalid(
                        "the [_source] of [" + source.name() + "] hides fields that [" + destination
                                + "] would show; set [whole_source] in [source] to true to copy them, or to false to leave them out");
            }
        }
        ObjectNode whole = search.deepCopy().put(HitDetails.WHOLE_SOURCE, true);
        return new ByQuery(verb, indexes, whole, destination, writeOptions, mostDocuments, proceeds);
    }

    private static long unbounded(long most) {
        return most == Integer.MAX_VALUE ? Long.MAX_VALUE : most;
    }

    /** With the parameters that stand for its members. */
    private static ObjectNode bodyOf(ApiCall call, String... members) {
        JsonNode body = Json.read(call.body());
        Json.allow("request", body, members);
        if (body.has("max_docs")
                && call.number("max_docs", 0, body.get("max_docs").asLong(0))
                        != body.get("max_docs").asLong(0)) {
            throw Failure.invalid("[max_docs] has one value in the URL and another in the body");
        }
        Stream.of("max_docs", "conflicts")
                .filter(call.query()::containsKey)
                .forEach(name -> ((ObjectNode) body).put(name, call.query().get(name)));
        return (ObjectNode) body;
    }

    private static boolean proceeds(JsonNode body) {
        return Json.choice(body, "conflicts", Conflicts.ABORT) == Conflicts.PROCEED;
    }

    byte[] firstSearch() {
        return Json.write(search.has("sort") ? search : search.deepCopy().put("sort", "_doc"));
    }

    /** Each write is for the index that its name stood for at the start, and neither changes nor creates another. */
    Action actionFor(Hit hit, ClusterState atStart) {
        Map<String, String> options = new HashMap<>(writeOptions);
        if (destination == null) {
            options.put("if_seq_no", hit.field("_seq_no"));
            options.put("if_primary_term", hit.field("_primary_term"));
        } else if (!options.getOrDefault("version_type", "internal").equals("internal")) {
            options.put("version", hit.field("_version"));
        }
        String name = requireNonNullElse(destination, hit.field("_index"));
        String index = destination == null
                ? name
                : requireNonNullElse(
                        Names.writeIndex(name, Names.of(atStart, name).targets()), name);
        Action action = Action.of(verb, name, hit.field("_id"), options, hit.source())
                .onlyIn(Names.presentScope(atStart, index));
        return destination != null || keepsWholeDocuments() ? action.derived() : action;
    }

    private boolean keepsWholeDocuments() {
        return verb != Action.Verb.DELETE && SourceFilter.ALL.equals(SourceFilter.parse(search.path("_source")));
    }
}
