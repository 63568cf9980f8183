package dev.shardlog.index.details;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.mapping.PrimaryTerms;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.NestedObjects;
import dev.shardlog.index.hits.HitFetcher;
import dev.shardlog.index.hits.Sorting;
import dev.shardlog.index.hits.TopHits;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Join;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.Passes;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Stretches;
import dev.shardlog.index.matching.Window;
import dev.shardlog.index.queries.Translator;
import dev.shardlog.query.hits.HitWriter;
import dev.shardlog.query.hits.NestedHits;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.plan.Search;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Finds one list of {@code inner_hits}: the nested objects of each hit that a query matches. */
final class NestedHitFinder implements Detail {
    private static final int LIST_BYTES = 256;
    private static final int STEPS_PER_CHILD = 10;
    /** Reading a source costs about as much as visiting this many documents. */
    private static final int STEPS_PER_HIT = 1000;

    private final String index;
    private final NestedHits asked;
    private final Budget budget;
    private final Clause clause;
    private final int weight;
    private final Sorting sorting;
    private final Search.Scope scope;
    private final HitDetailer detailer;
    private final Window window = new Window();

    /** Of the hit in hand. */
    private long total;

    private float bestScore;

    NestedHitFinder(String index, NestedHits asked, Translator translator, Budget budget) throws IOException {
        Translator own = translator.fresh();
        this.index = index;
        this.asked = asked;
        this.budget = budget;
        this.clause = own.translate(asked.query(), asked.page().scored());
        this.weight = own.weight();
        this.sorting = translator.sorting(asked.sortFilters());
        this.scope = new Search.Scope(index, asked.query(), null, List.of(), List.of(asked.details()), Map.of());
        this.detailer = new HitDetailer(scope, translator, budget);
    }

    @Override
    public void add(List<TopHits.Candidate> hits, List<ObjectNode> into) throws IOException {
        Join join = null;
        Passes passes = null;
        SearchedSegment segment = null;
        for (int place : IntStream.range(0, hits.size())
                .boxed()
                .sorted(Comparator.comparingInt(
                                (Integer each) -> hits.get(each).segment().place())
                        .thenComparingInt(each -> hits.get(each).doc()))
                .toList()) {
            TopHits.Candidate hit = hits.get(place);
            if (!NestedObjects.liesWithin(asked.path(), hit.segment().path())) {
                return;
            }
            if (segment == null || segment.place() != hit.segment().place()) {
                segment = hit.segment();
                budget.spendOnDetails((long) Probe.STEPS_TO_OPEN * weight);
                join = Join.of(segment, index, asked.path());
                passes = join == null ? null : Passes.of(clause, join.children());
            }
            total = 0;
            bestScore = 0;
            List<TopHits.Candidate> chosen =
                    join == null || passes == null ? List.of() : choose(join, passes, hit.doc());
            into.get(place).withObjectProperty("inner_hits").putRawValue(asked.name(), write(chosen));
        }
    }

    private List<TopHits.Candidate> choose(Join join, Passes passes, int parent) throws IOException {
        Paging page = asked.page();
        budget.spendOnDetails(
                (long) STEPS_PER_CHILD * (weight + page.sort().size()) * (join.endOf(parent) - join.startOf(parent)));
        TopHits top = new TopHits(sorting, page, budget);
        top.enter(join.children(), null);
        new Stretches(window, join.children().maxDoc(), children -> {
                    Matcher matcher = passes.at(children);
                    matcher.retain(children);
                    int[] docs = children.docs();
                    float[] scores = new float[children.size()];
                    total += scores.length;
                    if (page.scored() && scores.length > 0) {
                        matcher.score(children, scores);
                    }
                    for (float score : scores) {
                        bestScore = Math.max(bestScore, score);
                    }
                    if (page.top() > 0) {
                        top.collect(docs, scores, scores.length);
                    }
                })
                .addAcross(join, true, new int[] {parent}, 1)
                .flush();
        return top.inOrder().stream().skip(page.from()).toList();
    }

    private RawValue write(List<TopHits.Candidate> chosen) throws IOException {
        Paging page = asked.page();
        budget.spendOnDetails((long) STEPS_PER_HIT * chosen.size());
        List<SearchHit> hits =
                detailer.add(0, chosen, new HitFetcher(scope, page, asked.fetch(), budget).fetch(chosen));
        ObjectNode json = Json.object();
        ObjectNode list = json.putObject("hits");
        list.putObject("total").put("value", total).put("relation", "eq");
        list.put(
                "max_score",
                total > 0 && page.top() > 0 && (page.sort().isEmpty() || page.trackScores())
                        ? Float.valueOf(bestScore)
                        : null);
        ArrayNode listed = list.putArray("hits");
        // The fetcher has counted these hits. Aliases are not known here, and an index always accepts its own term.
        HitWriter writer = new HitWriter(bytes -> {}, PrimaryTerms::own, false);
        hits.forEach(hit -> writer.add(listed, Names.nameOf(index), hit, page, asked.fetch()));
        if (!page.sort().isEmpty()) {
            // As in OpenSearch, a score then shows only among the sort values.
            listed.forEach(hit -> ((ObjectNode) hit).putNull("_score"));
        }
        budget.keep(LIST_BYTES + 2L * asked.name().length() + 2L * index.length() * hits.size());
        return new RawValue(new String(writer.write(json), UTF_8));
    }
}
