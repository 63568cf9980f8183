package dev.shardlog.index.search;

import dev.shardlog.index.aggregations.Matches;
import dev.shardlog.index.hits.Forecast;
import dev.shardlog.index.hits.HitCollector;
import dev.shardlog.index.hits.Sorting;
import dev.shardlog.index.hits.TopHits;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.plan.Search;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** One thread's pass through segments, which counts the matches of a query, keeps the first, and notes them for aggregations. */
final class Sweep {
    /** The first windows are short, since nothing can be ruled out until there are hits to beat. */
    private static final int FIRST_WINDOW = 1 << 10;

    /** Each is this many times as long as the one before, up to the longest. */
    private static final int GROWTH = 8;

    /** With more than one document in this many to visit, it pays to rule documents out before matching them. */
    private static final int BROAD = 32;

    private final Search search;
    private final Clause query;
    private final @Nullable Clause postFilter;
    private final HitCollector top;
    private final Matches matches;
    private final Budget budget;
    private final Window window = Window.ofThread();
    private final boolean scored;
    private final boolean scoresAll;
    private float[] scores = new float[0];
    private int span = FIRST_WINDOW;
    private long total;
    private boolean exact = true;
    private float bestScore;
    private @Nullable List<TopHits.Candidate> hits;

    Sweep(
            Sorting sorting,
            Search search,
            Clause query,
            boolean sameScores,
            @Nullable Clause postFilter,
            @Nullable Forecast forecast,
            Budget budget) {
        this.search = search;
        this.query = query;
        this.postFilter = postFilter;
        this.budget = budget;
        this.top = HitCollector.of(sorting, search.page(), sameScores, forecast, budget);
        this.matches = new Matches(budget::borrow);
        this.scored = search.page().scored();
        this.scoresAll = scored && search.page().trackScores() && !search.page().isBestFirst();
    }

    void run(SearchedSegment segment) throws IOException {
        try {
            pass(segment);
        } finally {
            window.shrink();
        }
    }

    private void pass(SearchedSegment segment) throws IOException {
        Matcher matcher = budget.isOutOfTime() ? null : query.open(segment);
        if (matcher == null) {
            return;
        }
        Matcher passes = postFilter == null ? null : postFilter.open(segment);
        int maxDoc = segment.maxDoc();
        top.enter(segment, matcher);
        for (int doc = matcher.next(0);
                doc < maxDoc && !budget.isOutOfTime();
                doc = window.end() < maxDoc ? matcher.next(window.end()) : maxDoc) {
            int base = doc & -Long.SIZE;
            window.reset(base, (int) Math.min((long) base + span, maxDoc));
            span = Math.min(GROWTH * span, Window.MOST_DOCS);
            boolean counts =
                    total <= Math.max(search.page().countUpTo(), search.page().top());
            boolean findsAll = counts || scoresAll || !search.aggregations().isEmpty();
            exact &= findsAll;
            if (!findsAll && search.page().top() == 0) {
                return;
            }
            boolean rulesOutFirst = !findsAll && matcher.cost(maxDoc) > maxDoc / BROAD;
            if (rulesOutFirst) {
                top.ruleOut(window.fill());
                if (window.isEmpty()) {
                    continue;
                }
                matcher.retain(window);
            } else {
                matcher.addTo(window);
            }
            window.retain(segment.leaf().live());
            if (!search.aggregations().isEmpty()) {
                matches.add(segment, window);
            }
            if (passes != null) {
                passes.retain(window);
            } else if (postFilter != null) {
                continue;
            }
            total += window.size();
            if (search.page().top() > 0) {
                collect(matcher, !rulesOutFirst && !scoresAll);
            }
        }
    }

    private void collect(Matcher matcher, boolean rulesOut) throws IOException {
        if (rulesOut) {
            top.ruleOut(window);
        }
        int[] docs = window.docs();
        int size = window.size();
        if (size == 0) {
            return;
        }
        if (scored) {
            scores = ArrayUtil.grow(scores, size);
            matcher.score(window, scores);
            for (int i = 0; scoresAll && i < size; i++) {
                bestScore = Math.max(bestScore, scores[i]);
            }
        }
        top.collect(docs, scores, size);
    }

    /** Takes over what another thread has found. */
    void absorb(Sweep other) throws IOException {
        total += other.total;
        exact &= other.exact;
        bestScore = Math.max(bestScore, other.bestScore);
        top.absorb(other.top);
        matches.absorb(other.matches);
    }

    /** A lower bound, unless it {@link #isExact}. */
    long total() {
        return total;
    }

    boolean isExact() {
        return exact;
    }

    float bestScore() {
        return bestScore;
    }

    List<TopHits.Candidate> hits() throws IOException {
        if (hits == null) {
            hits = top.inOrder();
        }
        return hits;
    }

    boolean mayHaveMissedHits() throws IOException {
        return top.mayHaveMissed(hits());
    }

    /** Takes those of another pass in place of its own. */
    void takeHitsOf(Sweep other) throws IOException {
        hits = other.hits();
    }

    Matches matches() {
        return matches;
    }
}
