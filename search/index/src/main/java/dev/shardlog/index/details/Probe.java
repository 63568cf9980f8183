package dev.shardlog.index.details;

import dev.shardlog.index.hits.TopHits;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.index.queries.Translator;
import dev.shardlog.query.queries.Query;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Asks a query about a few given documents. */
final class Probe {
    static final int STEPS_TO_OPEN = 100;
    private static final int STEPS_TO_TRANSLATE = 2000;
    private static final int STEPS_TO_ASK = 10;

    private final Clause clause;
    private final int weight;
    private final boolean scored;
    private final Budget budget;

    Probe(Translator translator, Query query, boolean scored, Budget budget) throws IOException {
        Translator own = translator.fresh();
        this.clause = own.translate(query, scored);
        this.weight = own.weight();
        this.scored = scored;
        this.budget = budget;
        budget.spendOnDetails((long) STEPS_TO_TRANSLATE * weight);
    }

    /** NaN for those that it does not match. */
    float[] scores(List<TopHits.Candidate> hits) throws IOException {
        float[] scores = new float[hits.size()];
        Arrays.fill(scores, Float.NaN);
        Map<SearchedSegment, SortedMap<Integer, Integer>> places = new LinkedHashMap<>();
        for (int i = 0; i < scores.length; i++) {
            places.computeIfAbsent(hits.get(i).segment(), first -> new TreeMap<>())
                    .put(hits.get(i).doc(), i);
        }
        budget.spendOnDetails(weight * ((long) STEPS_TO_OPEN * places.size() + (long) STEPS_TO_ASK * hits.size()));
        Window window = new Window();
        float[] one = new float[1];
        for (Map.Entry<SearchedSegment, SortedMap<Integer, Integer>> within : places.entrySet()) {
            Matcher matcher = clause.open(within.getKey());
            if (matcher == null) {
                continue;
            }
            for (Map.Entry<Integer, Integer> hit : within.getValue().entrySet()) {
                matcher.retain(window.only(hit.getKey(), within.getKey().maxDoc()));
                if (!window.isEmpty()) {
                    if (scored) {
                        matcher.score(window, one);
                    }
                    scores[hit.getValue()] = one[0];
                }
            }
        }
        return scores;
    }
}
