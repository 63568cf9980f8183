package dev.shardlog.query;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.Aggregation;
import dev.shardlog.query.model.AggregationParser;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.Plan;
import dev.shardlog.query.model.QueryParser;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.SortOrder;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A parsed {@code _search}, which also merges the indexers' answers into its reply.
 *
 * @param names of the indexes, in the order of the search's scopes
 */
record SearchRequest(
        Search search, List<String> names, int from, boolean withTotal, boolean withVersion, boolean withSeqNo) {
    static final int MAX_BYTES = 4 << 20;

    private static final int MAX_WINDOW = 10_000;
    private static final int DEFAULT_COUNT_UP_TO = 10_000;
    private static final long CLAUSE_BYTES = 256;

    static SearchRequest parse(List<Mapping> mappings, JsonNode json, SearchMemory.Reservation memory) {
        Json.allow(
                "search",
                json,
                "query",
                "post_filter",
                "from",
                "size",
                "sort",
                "search_after",
                "_source",
                "track_total_hits",
                "track_scores",
                "version",
                "seq_no_primary_term",
                "aggs",
                "aggregations");
        int from = Json.count(json, "from", 0);
        int size = Json.count(json, "size", 10);
        if ((long) from + size > MAX_WINDOW) {
            throw Failure.invalid("[from] + [size] is " + ((long) from + size) + "; the limit is " + MAX_WINDOW);
        }
        JsonNode track = json.path("track_total_hits");
        track = track.isValueNode() && track.asString("").equals("-1") ? BooleanNode.FALSE : track;
        int countUpTo = track.isBoolean()
                ? (track.booleanValue() ? Integer.MAX_VALUE : 0)
                : Json.count(json, "track_total_hits", DEFAULT_COUNT_UP_TO);
        List<SortOrder> sort = SortOrder.parse(mappings, json.path("sort"));
        AggregationParser parser = new AggregationParser(mappings);
        List<Aggregation> aggregations = parser.parse(json);
        JsonNode queries = Plan.queriesOf(json, parser.filters());
        List<String> columns = Stream.concat(
                        parser.columns().stream(),
                        sort.stream().map(level -> level.column().path()))
                .toList();
        Search search = new Search(
                scopes(mappings, queries, memory),
                sort,
                json.has("search_after") ? after(sort, json.get("search_after"), from) : List.of(),
                size == 0 ? 0 : from + size,
                countUpTo,
                Json.flag(json, "track_scores", false),
                SourceFilter.parse(json.path("_source")),
                aggregations,
                false);
        return new SearchRequest(
                search.withTop(search.top(), Math.min(from, search.top()), search.top())
                        .from(Plan.of(mappings, queries, columns)),
                mappings.stream().map(Mapping::name).toList(),
                from,
                !track.isBoolean() || track.booleanValue(),
                Json.flag(json, "version", false),
                Json.flag(json, "seq_no_primary_term", false));
    }

    static Search parseCount(List<Mapping> mappings, JsonNode json, SearchMemory.Reservation memory) {
        Json.allow("count", json, "query");
        JsonNode queries = Plan.queriesOf(json, List.of());
        return Search.counting(scopes(mappings, queries, memory)).from(Plan.of(mappings, queries, List.of()));
    }

    private static List<Search.Scope> scopes(
            List<Mapping> mappings, JsonNode queries, SearchMemory.Reservation memory) {
        return mappings.stream()
                .map(mapping -> {
                    QueryParser parser = new QueryParser(mapping);
                    Search.Scope scope = Plan.scopeOf(parser, mapping.index(), queries);
                    // A pattern of fields makes many clauses of a few bytes.
                    memory.add(CLAUSE_BYTES * parser.clauses());
                    return scope;
                })
                .toList();
    }

    private static List<Key> after(List<SortOrder> sort, JsonNode values, int from) {
        if (sort.isEmpty() || !values.isArray() || values.size() != sort.size() || from > 0) {
            throw Failure.invalid(
                    "[search_after] needs a [sort] by more than the score, a value for each of its levels, and no [from]");
        }
        return IntStream.range(0, sort.size())
                .mapToObj(level -> sort.get(level).parseAfter(values.get(level)))
                .toList();
    }

    static long total(List<IndexerMessages.Part> parts) {
        return parts.stream().mapToLong(IndexerMessages.Part::total).sum();
    }

    /** The {@code hits} of the reply. */
    ObjectNode hits(List<IndexerMessages.Part> parts, SearchReply reply) {
        ObjectNode hits = Json.object();
        if (withTotal) {
            boolean exact = total(parts) <= search.countUpTo() && parts.stream().allMatch(IndexerMessages.Part::exact);
            hits.putObject("total")
                    .put("value", Math.min(total(parts), search.countUpTo()))
                    .put("relation", exact ? "eq" : "gte");
        }
        List<Ranking.Ranked> best = Ranking.best(search, parts);
        boolean knowsBest =
                search.isBestFirst() ? !best.isEmpty() : search.trackScores() && search.top() > 0 && total(parts) > 0;
        hits.put(
                "max_score",
                knowsBest ? parts.stream().map(IndexerMessages.Part::bestScore).reduce(0f, Math::max) : null);
        ArrayNode page = hits.putArray("hits");
        best.stream()
                .skip(from)
                .forEach(ranked -> write(
                        page.addObject().put("_index", names.get(ranked.part().scope())), ranked.hit(), reply));
        return hits;
    }

    private void write(ObjectNode json, IndexerMessages.Hit hit, SearchReply reply) {
        reply.count(hit);
        Document document = hit.document();
        json.put("_id", document.id());
        if (withVersion) {
            json.put("_version", document.version());
        }
        if (withSeqNo) {
            json.put("_seq_no", document.seqNo()).put("_primary_term", Conditions.PRIMARY_TERM);
        }
        json.put("_score", search.scored() ? Float.valueOf(hit.score()) : null);
        if (search.source() != null) {
            reply.putSource(json, document.source());
        }
        for (int level = 0; level < search.sort().size(); level++) {
            json.withArrayProperty("sort")
                    .add(search.sort().get(level).render(hit.sort().get(level)));
        }
    }
}
