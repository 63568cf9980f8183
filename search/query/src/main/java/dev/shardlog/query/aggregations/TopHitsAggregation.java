package dev.shardlog.query.aggregations;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.hits.FetchOptions;
import dev.shardlog.query.hits.HitDetails;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.hits.SourceField;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The first hits of a bucket.
 *
 * @param details the place of their {@link dev.shardlog.query.hits.HitDetails} among those of a scope
 */
@WireName("TopHits")
public record TopHitsAggregation(Paging page, FetchOptions fetch, int details) implements Aggregation.Shape {

    private static final String[] KEYS = Stream.of(Paging.KEYS_OF_LIST, FetchOptions.KEYS, HitDetails.KEYS)
            .flatMap(List::stream)
            .toArray(String[]::new);

    private record Found(String index, SearchHit hit) {}

    static TopHitsAggregation parse(AggregationParser parser, JsonNode body) {
        Json.allow("top_hits", body, KEYS);
        Paging page = Paging.parseList("top_hits", parser.mappings(), body);
        if (page.top() == 0) {
            throw Failure.invalid("[top_hits] needs a [size] of at least 1");
        }
        page.nestedSorts().forEach(parser.nestedSorts()::add);
        page.columns().forEach(parser.columns()::add);
        ObjectNode list = Json.object().put(SourceField.LEVEL, parser.level());
        body.forEachEntry(list::set);
        parser.hitLists().add(list);
        return new TopHitsAggregation(
                page, FetchOptions.parse(body, page), parser.hitLists().size());
    }

    /** Whether any of these aggregations needs the scores of the query. */
    public static boolean anyIsScored(List<Aggregation> aggregations) {
        for (Aggregation each : aggregations) {
            if (each.shape() instanceof TopHitsAggregation hits ? hits.page.scored() : anyIsScored(each.children())) {
                return true;
            }
        }
        return false;
    }

    @Override
    public String type() {
        return "top_hits";
    }

    @Override
    public int mostBuckets() {
        return 0;
    }

    /** Its sources may be large, so it is never written on the loop. */
    @Override
    public double bucketsToWrite(List<Partial> parts) {
        return Aggregation.MAX_BUCKETS;
    }

    @Override
    public void merge(AggregationMerger merger, ObjectNode json, List<Aggregation> children, List<Partial> parts) {
        List<BucketHits> all = parts.stream().map(BucketHits.class::cast).toList();
        long total = all.stream().mapToLong(BucketHits::total).sum();
        ObjectNode hits = json.putObject("hits");
        hits.putObject("total").put("value", total).put("relation", "eq");
        merger.hits.wordTotal(hits);
        hits.put(
                "max_score",
                total > 0 && (page.sort().isEmpty() || page.trackScores())
                        ? all.stream().map(BucketHits::bestScore).reduce(0f, Math::max)
                        : null);
        ArrayNode list = hits.putArray("hits");
        merger.countObjects(2);
        all.stream()
                .flatMap(part -> part.best().stream().map(hit -> new Found(part.index(), hit)))
                .sorted(Comparator.comparing(Found::hit, page::compare).thenComparing(Found::index))
                .limit(page.top())
                .skip(page.from())
                .forEach(found -> merger.hits.add(list, Names.nameOf(found.index()), found.hit(), page, fetch));
        if (!page.sort().isEmpty() && !page.trackScores()) {
            // As in OpenSearch, a score that is sorted by shows only among the sort values.
            list.forEach(hit -> ((ObjectNode) hit).putNull("_score"));
        }
    }
}
