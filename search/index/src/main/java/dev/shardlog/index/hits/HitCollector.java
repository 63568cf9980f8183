package dev.shardlog.index.hits;

import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.hits.Paging;
import java.io.IOException;
import java.util.List;

/** Keeps one thread's first hits. */
public interface HitCollector {
    static HitCollector of(Sorting sorting, Paging page, Budget budget) {
        return page.collapse() == null
                ? new TopHits(sorting, page, budget)
                : new CollapsedHits(sorting, page, page.collapse().group(), budget);
    }

    void enter(SearchedSegment next, Matcher itsMatcher) throws IOException;

    /** Removes documents that cannot displace the last hit, without reading them. They need not be matches. */
    void ruleOut(Window window) throws IOException;

    /** Takes some rising matches. */
    void collect(int[] docs, float[] scores, int count) throws IOException;

    /** Takes over what another thread has kept. */
    void absorb(HitCollector other);

    List<TopHits.Candidate> inOrder();
}
