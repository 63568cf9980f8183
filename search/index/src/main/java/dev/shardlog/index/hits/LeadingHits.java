package dev.shardlog.index.hits;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.values.Values;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.ScoreFilter;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the matches that lead on the first level of a sort as bare ranks, and gives only those that still lead in the end to a
 * {@link TopHits}. Most hits are displaced later, so their other keys are never read. If too many tie, it leaves all the rest to that.
 */
final class LeadingHits implements HitCollector {
    /** Beyond twice as many as are wanted, it holds so many that tie. */
    private static final int MOST_TIES = 128;

    /** Ranking so few takes less than ruling some out. */
    private static final int FEW = 32;

    /** It makes a forecast each time that it has seen this many times as much. */
    private static final double PROGRESS = 1.4;

    private final TopHits top;
    private final int depth;
    private final int wanted;

    /** Ranks are turned by this, so that the lower always comes first. */
    private final long flip;

    /** The best so far, inverted, so that the heap gives the last of them. */
    private final LongHeap best;

    /** No hit has a higher rank, unless the forecast is wrong. */
    private long bar = Long.MAX_VALUE;

    private final @Nullable Forecast forecast;
    private double forecastAt;

    private final List<Run> runs = new ArrayList<>();
    private int[] docs = new int[0];
    private float[] scores = new float[0];
    private long[] ranks = new long[0];
    private int size;

    private long[] batch = new long[0];
    private @Nullable SearchedSegment segment;
    private @Nullable Matcher matcher;
    private @Nullable ScoreFilter rivals;
    private boolean handedOver;

    /** The documents that are held of one segment, up to the next run's. */
    private static final class Run {
        final SearchedSegment segment;

        /** Null if it would keep matchers alive, which may be large. */
        final @Nullable Level level;

        int end;

        Run(SearchedSegment segment, Level level) {
            this.segment = segment;
            this.level = level instanceof NumberLevel || level instanceof SummaryLevel ? level : null;
        }
    }

    /** @param depth of the first level on which hits differ, whose ranks must mean the same in all segments */
    LeadingHits(TopHits top, int depth, int wanted, @Nullable Forecast forecast) {
        this.forecast = forecast;
        this.top = top;
        this.depth = depth;
        this.wanted = wanted;
        this.flip = top.flipOf(depth);
        this.best = new LongHeap(wanted);
    }

    @Override
    public void enter(SearchedSegment next, Matcher itsMatcher) {
        top.enter(next, itsMatcher);
        segment = next;
        matcher = itsMatcher;
        rivals = null;
    }

    @Override
    public void ruleOut(Window window) throws IOException {
        if (handedOver) {
            top.ruleOut(window);
            return;
        }
        if (forecast != null) {
            foretell(forecast, forecast.shareBefore(requireNonNull(segment), window.base()));
        }
        if (bar < Long.MAX_VALUE && top.isByScore(depth)) {
            ruleOutByScore(window, (float) Values.real(bar ^ flip));
        } else if (bar < Long.MAX_VALUE && window.hasMoreThan(FEW)) {
            ruleOutByLevel(window, top.level(depth));
        }
    }

    private void foretell(Forecast own, double share) {
        int place = share > PROGRESS * forecastAt ? Forecast.tooMany(wanted, share) : wanted;
        if (place >= wanted || place > best.size()) {
            return;
        }
        forecastAt = share;
        long[] rising = new long[best.size()];
        for (int i = 0; i < rising.length; i++) {
            rising[i] = ~best.get(i + 1);
        }
        Arrays.sort(rising);
        if (rising[place - 1] < bar) {
            bar = rising[place - 1];
            own.note(bar);
        }
    }

    @Override
    public boolean mayHaveMissed(List<TopHits.Candidate> hits) {
        if (forecast == null || forecast.lowestBar() == Long.MAX_VALUE) {
            return false;
        }
        return hits.size() < wanted || rankOf(hits.getLast()) > forecast.lowestBar();
    }

    private long rankOf(TopHits.Candidate hit) {
        return flip
                ^ (top.isByScore(depth)
                        ? Values.ordered(hit.score())
                        : hit.keys().get(depth).number());
    }

    private void ruleOutByScore(Window window, float least) throws IOException {
        Matcher scoring = requireNonNull(matcher);
        if (scoring.bestScore() < least) {
            window.reset(window.base(), window.end());
        } else if (window.hasMoreThan(FEW)) {
            rivals = rivals != null ? rivals : scoring.rivals();
            rivals.retain(window, least);
        }
    }

    private void ruleOutByLevel(Window window, Level level) throws IOException {
        if (window.isMarked() && window.size() > window.wordCount() * level.worthBounds()) {
            long[] words = window.words();
            for (int i = 0, count = window.wordCount(); i < count; i++) {
                if (words[i] != 0 && (level.bound(window.base() + i * Long.SIZE, flip != 0) ^ flip) > bar) {
                    words[i] = 0;
                }
            }
        }
        level.narrow(window, bar ^ flip, flip != 0);
    }

    @Override
    public void collect(int[] some, float[] theirScores, int count) throws IOException {
        if (handedOver) {
            top.collect(some, theirScores, count);
            return;
        }
        Level level = top.level(depth);
        batch = ArrayUtil.growNoCopy(batch, count);
        level.rank(some, theirScores, count, batch);
        // From the end, since later documents are newer, and newest first is a common order.
        for (int i = count - 1; i >= 0; i--) {
            batch[i] ^= flip;
            if (batch[i] < bar || (batch[i] == bar && best.size() < wanted)) {
                best.insertWithOverflow(~batch[i]);
                bar = best.size() < wanted ? bar : Math.min(bar, ~best.top());
            }
        }
        int leading = 0;
        for (int i = 0; i < count; i++) {
            leading += batch[i] <= bar ? 1 : 0;
        }
        if (leading == 0) {
            return;
        }
        if (size + leading > 2 * wanted + MOST_TIES) {
            dropDisplaced();
        }
        if (size + leading > 2 * wanted + MOST_TIES) {
            handOver();
            top.enter(requireNonNull(segment), matcher);
            top.collect(some, theirScores, count);
        } else {
            hold(level, some, theirScores, count, leading);
        }
    }

    private void hold(Level level, int[] some, float[] theirScores, int count, int leading) {
        docs = ArrayUtil.grow(docs, size + leading);
        scores = ArrayUtil.grow(scores, size + leading);
        ranks = ArrayUtil.grow(ranks, size + leading);
        for (int i = 0; i < count; i++) {
            if (batch[i] <= bar) {
                docs[size] = some[i];
                scores[size] = i < theirScores.length ? theirScores[i] : Float.NaN;
                ranks[size++] = batch[i];
            }
        }
        if (runs.isEmpty() || !runs.getLast().segment.equals(segment)) {
            runs.add(new Run(requireNonNull(segment), level));
        }
        runs.getLast().end = size;
    }

    private void dropDisplaced() {
        int next = 0;
        size = 0;
        for (Run run : runs) {
            for (; next < run.end; next++) {
                docs[size] = docs[next];
                scores[size] = scores[next];
                ranks[size] = ranks[next];
                size += ranks[next] <= bar ? 1 : 0;
            }
            run.end = size;
        }
    }

    private void handOver() throws IOException {
        handedOver = true;
        dropDisplaced();
        int from = 0;
        for (Run run : runs) {
            if (run.end > from) {
                top.enter(run.segment, null);
                top.use(depth, run.level);
                top.collect(
                        Arrays.copyOfRange(docs, from, run.end),
                        Arrays.copyOfRange(scores, from, run.end),
                        run.end - from);
            }
            from = run.end;
        }
        runs.clear();
    }

    @Override
    public void absorb(HitCollector other) throws IOException {
        handOver();
        top.absorb(other);
    }

    @Override
    public List<TopHits.Candidate> inOrder() throws IOException {
        handOver();
        return top.inOrder();
    }
}
