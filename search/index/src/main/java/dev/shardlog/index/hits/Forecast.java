package dev.shardlog.index.hits;

import dev.shardlog.index.matching.SearchedSegment;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * Lets one search foretell its last hit from its first matches. If the best hits are spread evenly, few of them lie in the documents
 * seen so far. So the third or fourth best of those is a bar that all are likely to pass, and far fewer matches need a score. If the
 * last hit does not pass it after all, the search ranks again with no forecast. Any thread may call. See journal/forecast-bar.md.
 */
public final class Forecast {
    /** With this many, about one forecast in a hundred is wrong. */
    private static final double DEVIATIONS = 2.5;

    /** For each segment and one more, the live documents before it. */
    private final long[] starts;

    private final LongAccumulator lowestBar = new LongAccumulator(Math::min, Long.MAX_VALUE);

    public Forecast(List<SearchedSegment> segments) {
        this.starts = new long[segments.size() + 1];
        for (SearchedSegment segment : segments) {
            starts[segment.place() + 1] =
                    starts[segment.place()] + segment.leaf().liveCount();
        }
    }

    /** The share of all documents that come before one. */
    double shareBefore(SearchedSegment segment, int doc) {
        return (starts[segment.place()] + (double) segment.leaf().liveCount() * doc / segment.maxDoc())
                / starts[starts.length - 1];
    }

    /** A share of the documents is unlikely to have this many of the first hits. */
    static int tooMany(int hits, double share) {
        return (int) Math.ceil(hits * share + DEVIATIONS * Math.sqrt(hits * share * (1 - share))) + 1;
    }

    /** Matches with higher ranks may be lost from now on. */
    void note(long bar) {
        lowestBar.accumulate(bar);
    }

    long lowestBar() {
        return lowestBar.get();
    }
}
