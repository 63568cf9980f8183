package dev.shardlog.query;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.aggregations.AggregationMerger;
import dev.shardlog.query.aggregations.Recount;
import dev.shardlog.query.hits.HitWriter;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.plan.Search;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * The answer to a search, merged from what the indexers found.
 *
 * @param recount null unless more buckets from the indexers could change it
 */
record SearchReply(JsonReply reply, @Nullable Recount recount) {
    /** A guess at the work of merging and wording a hit, besides its source. */
    private static final int BYTES_PER_HIT = 32;

    private static final int BYTES_PER_BUCKET = 3;

    /** @param json what the reply has besides its hits and aggregations */
    static SearchReply of(
            SearchRequest request,
            List<IndexerMessages.Part> parts,
            Scatter.Caller caller,
            ToLongFunction<String> terms,
            ObjectNode json) {
        Search search = request.search();
        HitWriter hits =
                new HitWriter(caller.memory()::add, terms, caller.parameters().totalAsNumber());
        List<Ranking.Ranked> best = Ranking.best(search, parts);
        if (request.rescoring() != null) {
            best = request.rescoring().apply(search, best, caller.memory());
        }
        ObjectNode found = hits(request, parts, best, hits);
        json.set("hits", found);
        AggregationMerger merger = new AggregationMerger(caller.parameters().typedKeys(), hits, caller.memory());
        if (!search.aggregations().isEmpty() && !search.scopes().isEmpty()) {
            merger.write(
                    json.putObject("aggregations"),
                    search.aggregations(),
                    parts.stream().map(IndexerMessages.Part::aggregations).toList());
        }
        if (search.isProfiled()) {
            ArrayNode shards = json.putObject("profile").putArray("shards");
            parts.stream()
                    .map(IndexerMessages.Part::profile)
                    .filter(Objects::nonNull)
                    .forEach(each -> shards.addRawValue(new RawValue(each)));
        }
        request.finish().accept(json, best);
        hits.wordTotal(found);
        return new SearchReply(
                new JsonReply(200, hits.write(json)), merger.recount(search.aggregations(), parts.size()));
    }

    static long total(List<IndexerMessages.Part> parts) {
        return parts.stream().mapToLong(IndexerMessages.Part::total).sum();
    }

    private static ObjectNode hits(
            SearchRequest request, List<IndexerMessages.Part> parts, List<Ranking.Ranked> best, HitWriter writer) {
        Search search = request.search();
        Paging page = search.page();
        ObjectNode hits = Json.object();
        if (page.withTotal()) {
            boolean exact = total(parts) <= page.countUpTo() && parts.stream().allMatch(IndexerMessages.Part::exact);
            hits.putObject("total")
                    .put("value", Math.min(total(parts), page.countUpTo()))
                    .put("relation", exact ? "eq" : "gte");
        }
        boolean knowsBest =
                page.isBestFirst() ? !best.isEmpty() : page.trackScores() && page.top() > 0 && total(parts) > 0;
        float bestScore = request.rescoring() != null && knowsBest
                ? best.getFirst().hit().score()
                : parts.stream().map(IndexerMessages.Part::bestScore).reduce(0f, Math::max);
        hits.put("max_score", knowsBest || search.scopes().isEmpty() ? Float.valueOf(bestScore) : null);
        ArrayNode list = hits.putArray("hits");
        best.stream()
                .skip(page.from())
                .forEach(ranked -> writer.add(
                        list, request.names().get(ranked.part().scope()), ranked.hit(), page, search.fetch()));
        return hits;
    }

    /** Sources are only copied, which is some ten times cheaper than parsing. */
    static long workOf(Search search, List<IndexerMessages.Part> parts) {
        long work = BYTES_PER_BUCKET
                * AggregationMerger.bucketsIn(
                        search.aggregations(),
                        parts.stream().map(IndexerMessages.Part::aggregations).toList());
        for (IndexerMessages.Part part : parts) {
            for (SearchHit hit : part.best()) {
                work += BYTES_PER_HIT
                        + hit.document().source().length / 16
                        + (hit.details() == null ? 0 : hit.details().length());
            }
        }
        return work;
    }
}
