package dev.shardlog.index.hits;

import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.model.SortOrder;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps one thread's first hits. */
public interface HitCollector {
    /** @param sameScores whether all matches are known to score alike */
    static HitCollector of(
            Sorting sorting, Paging page, boolean sameScores, @Nullable Forecast forecast, Budget budget) {
        if (page.collapse() != null) {
            return new CollapsedHits(sorting, page, page.collapse().group(), budget);
        }
        TopHits top = new TopHits(sorting, page, budget);
        List<SortOrder> orders = TopHits.ordersOf(page);
        int depth = sameScores && orders.getFirst().by() == SortOrder.By.SCORE ? 1 : 0;
        boolean ranksAlike = depth == orders.size()
                || top.isByScore(depth)
                || (orders.get(depth).by() == SortOrder.By.COLUMN
                        && !orders.get(depth).column().hasTerms());
        return ranksAlike && page.after().isEmpty() && page.top() > 0
                ? new LeadingHits(top, depth, page.top(), forecast)
                : top;
    }

    void enter(SearchedSegment next, Matcher itsMatcher) throws IOException;

    /** Removes documents that cannot displace the last hit, without reading them. They need not be matches. */
    void ruleOut(Window window) throws IOException;

    /** Takes some rising matches. */
    void collect(int[] docs, float[] scores, int count) throws IOException;

    /** Takes over what another thread has kept. */
    void absorb(HitCollector other) throws IOException;

    List<TopHits.Candidate> inOrder() throws IOException;

    /** Whether its {@link Forecast} may have cost these, its first hits, a better one. */
    default boolean mayHaveMissed(List<TopHits.Candidate> hits) {
        return false;
    }
}
