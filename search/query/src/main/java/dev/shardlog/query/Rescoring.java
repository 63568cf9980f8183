package dev.shardlog.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.TopHitsAggregation;
import dev.shardlog.query.hits.HitDetails;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.Search;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A search's {@code rescore}: it orders the first hits again, by further queries. Indexers give each hit its {@link HitDetails#rescores}
 * from the view that found it, and the windows are cut here, so the partitions change nothing.
 *
 * @param top how many of the first hits the request wants
 */
record Rescoring(List<Stage> stages, int top) {
    private static final int MAX_STAGES = 8;
    private static final int USUAL_WINDOW = 10;
    private static final int CANDIDATE_BYTES = 1024;

    enum Mode {
        TOTAL,
        MULTIPLY,
        AVG,
        MAX,
        MIN
    }

    record Stage(int window, float oldWeight, float ownWeight, Mode mode) {
        static Stage parse(JsonNode json) {
            Json.allow("rescore", json, "window_size", "query");
            JsonNode options = json.path("query");
            Json.allow("rescore", options, "rescore_query", "query_weight", "rescore_query_weight", "score_mode");
            int window = Json.count(json, "window_size", USUAL_WINDOW);
            if (window > Paging.MAX_WINDOW) {
                throw Failure.invalid("[window_size] is " + window + "; the limit is " + Paging.MAX_WINDOW);
            }
            return new Stage(
                    window,
                    (float) Json.number(options, "query_weight", 1),
                    (float) Json.number(options, "rescore_query_weight", 1),
                    Json.choice(options, "score_mode", Mode.TOTAL));
        }

        /** @param own the score of this stage's query; a JSON null if that does not match */
        float scoreOf(int rank, float old, JsonNode own) {
            float score = rank < window && !own.isNull()
                    ? combine(old * oldWeight, Float.parseFloat(own.asString()) * ownWeight)
                    : old * oldWeight;
            if (!Float.isFinite(score)) {
                throw Failure.invalid("[rescore] gives a score that is too large");
            }
            return score;
        }

        private float combine(float old, float own) {
            return switch (mode) {
                case TOTAL -> old + own;
                case MULTIPLY -> old * own;
                case AVG -> (old + own) / 2;
                case MAX -> Math.max(old, own);
                case MIN -> Math.min(old, own);
            };
        }
    }

    /** @param scores one for each stage */
    private record Candidate(Ranking.Ranked ranked, JsonNode scores) {
        static Candidate of(Ranking.Ranked ranked) {
            SearchHit hit = ranked.hit();
            ObjectNode details =
                    (ObjectNode) Json.read(requireNonNull(hit.details()).getBytes(UTF_8));
            JsonNode scores = details.remove(HitDetails.RESCORE);
            String rest = new String(Json.write(details), UTF_8);
            return new Candidate(ranked.with(new SearchHit(hit.score(), hit.sort(), hit.document(), rest)), scores);
        }

        Candidate withScore(float score) {
            return new Candidate(ranked.with(ranked.hit().withScore(score)), scores);
        }
    }

    /** Null if the search has no {@code rescore}, or wants no hits. */
    static @Nullable Rescoring parse(JsonNode search, Paging page, List<Aggregation> aggregations) {
        List<JsonNode> listed = Json.elements(search.path(HitDetails.RESCORE));
        if (listed.isEmpty()) {
            return null;
        }
        if (listed.size() > MAX_STAGES) {
            throw Failure.invalid("[rescore] may have at most " + MAX_STAGES + " queries");
        }
        if (!page.sort().isEmpty()
                || page.collapse() != null
                || Json.flag(search, "explain", false)
                || TopHitsAggregation.anyIsScored(aggregations)) {
            Unsupported.refuse(
                    "[rescore] is not supported with [sort], [collapse], [explain] or a [top_hits] with scores");
        }
        List<Stage> stages = listed.stream().map(Stage::parse).toList();
        return page.top() == 0 ? null : new Rescoring(stages, page.top());
    }

    /** The search for every hit that may end up on the page. */
    Search widen(Search search) {
        int widest = stages.stream().mapToInt(Stage::window).reduce(top, Math::max);
        return search.withTop(widest, 0, widest);
    }

    List<Ranking.Ranked> apply(Search search, List<Ranking.Ranked> found, SearchMemory.Reservation memory) {
        List<Candidate> candidates = new ArrayList<>();
        for (Ranking.Ranked ranked : found) {
            memory.add(CANDIDATE_BYTES
                    + 2L * requireNonNull(ranked.hit().details()).length());
            candidates.add(Candidate.of(ranked));
        }
        for (int stage = 0; stage < stages.size(); stage++) {
            for (int rank = 0; rank < candidates.size(); rank++) {
                Candidate each = candidates.get(rank);
                float score = stages.get(stage)
                        .scoreOf(
                                rank, each.ranked().hit().score(), each.scores().get(stage));
                candidates.set(rank, each.withScore(score));
            }
            candidates.sort(Comparator.comparing(Candidate::ranked, Ranking.order(search)));
        }
        return candidates.stream().limit(top).map(Candidate::ranked).toList();
    }
}
