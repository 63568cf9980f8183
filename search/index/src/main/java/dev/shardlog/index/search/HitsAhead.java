package dev.shardlog.index.search;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.hits.Sorting;
import dev.shardlog.index.hits.TopHits;
import dev.shardlog.index.hits.TopHits.Candidate;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.SortOrder;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The hits that a scroll's next pages will want from some pinned partitions. Finding a page takes a pass over every match, so each
 * pass finds many pages, and more each time. Any thread may call.
 */
public final class HitsAhead {
    private static final int GROWTH = 8;
    private static final int MOST_HITS = 1 << 17;
    private static final int KEPT_BYTES_PER_HIT = 12;

    /** While it is being found, for each level of the sort and one more. */
    private static final int BYTES_PER_KEY = 96;

    /** Finds so many of the hits that follow the page's cursor. */
    interface Pass {
        List<Candidate> find(int hits) throws IOException;
    }

    /**
     * Hits in order, by their segments' places.
     *
     * @param start the page whose cursor they follow
     * @param isLast whether no hit follows them
     */
    private record Run(Paging start, int[] segments, int[] docs, float[] scores, boolean isLast) {
        static Run of(Paging start, List<Candidate> hits, boolean isLast) {
            float[] scores = new float[hits.size()];
            IntStream.range(0, scores.length)
                    .forEach(place -> scores[place] = hits.get(place).score());
            return new Run(
                    start,
                    hits.stream().mapToInt(hit -> hit.segment().place()).toArray(),
                    hits.stream().mapToInt(Candidate::doc).toArray(),
                    scores,
                    isLast);
        }

        int size() {
            return docs.length;
        }
    }

    private final SearchMemory.Reservation memory;
    private final Map<String, Run> byIndex = new HashMap<>();

    /** @param memory counts what it keeps */
    public HitsAhead(SearchMemory.Reservation memory) {
        this.memory = memory;
    }

    /** The hits of a page that resumes a scroll. */
    List<Candidate> next(Sorting sorting, List<SearchedSegment> segments, Paging page, Budget budget, Pass pass)
            throws IOException {
        String index = sorting.index();
        Run run = runOf(index);
        List<Candidate> known = run == null ? null : new Reading(sorting, run, segments, page, budget).page();
        if (known != null) {
            return known;
        }
        long bytesPerHit = BYTES_PER_KEY * (2L + page.sort().size());
        long most = Math.min(MOST_HITS, memory.limit() / 8 / bytesPerHit);
        int wanted = (int) Math.min(most, (long) GROWTH * Math.max(page.top(), run == null ? 0 : run.size()));
        if (wanted > page.top()) {
            try {
                budget.borrow(wanted * bytesPerHit);
                List<Candidate> found = pass.find(wanted);
                keep(index, Run.of(page, found, found.size() < wanted));
                return found.subList(0, Math.min(found.size(), page.top()));
            } catch (Failure refused) {
                if (refused.kind() != Failure.Kind.TOO_LARGE && refused.kind() != Failure.Kind.OVERLOADED) {
                    throw refused;
                }
                // There may still be room for the page alone.
                budget.endIndex();
            }
        }
        return pass.find(page.top());
    }

    private synchronized @Nullable Run runOf(String index) {
        return byIndex.get(index);
    }

    private synchronized void keep(String index, Run run) {
        Run before = byIndex.get(index);
        memory.add((long) KEPT_BYTES_PER_HIT * (run.size() - (before == null ? 0 : before.size())));
        byIndex.put(index, run);
    }

    /** Looks for one page in a run. */
    private static final class Reading {
        private final Sorting sorting;
        private final Run run;
        private final List<SearchedSegment> segments;
        private final Paging page;
        private final Budget budget;

        Reading(Sorting sorting, Run run, List<SearchedSegment> segments, Paging page, Budget budget) {
            this.sorting = sorting;
            this.run = run;
            this.segments = segments;
            this.page = page;
            this.budget = budget;
        }

        /** Null unless the run has all of it. */
        @Nullable
        List<Candidate> page() throws IOException {
            Paging.Resume start = requireNonNull(run.start().resume());
            if (followsCursor(run.start().after(), start.index(), start.id())) {
                return null;
            }
            int first = 0;
            for (int end = run.size(); first < end; ) {
                int middle = (first + end) >>> 1;
                Candidate hit = read(middle, middle + 1).getFirst();
                if (followsCursor(
                        hit.keys(),
                        sorting.index(),
                        hit.segment().leaf().documents().id(hit.doc()))) {
                    end = middle;
                } else {
                    first = middle + 1;
                }
            }
            return first + page.top() <= run.size() || run.isLast()
                    ? read(first, Math.min(run.size(), first + page.top()))
                    : null;
        }

        private boolean followsCursor(List<Key> keys, String itsIndex, String id) {
            List<SortOrder> orders = TopHits.ordersOf(page);
            for (int depth = 0; depth < orders.size(); depth++) {
                int order =
                        orders.get(depth).compare(keys.get(depth), page.after().get(depth));
                if (order != 0) {
                    return order > 0;
                }
            }
            return requireNonNull(page.resume()).precedes(itsIndex, id);
        }

        /** Columns are read a segment at a time, and forward. */
        private List<Candidate> read(int from, int to) throws IOException {
            Candidate[] hits = new Candidate[to - from];
            TopHits keys = new TopHits(sorting, page, budget);
            int entered = -1;
            for (int place : IntStream.range(from, to)
                    .boxed()
                    .sorted(Comparator.comparingLong(
                            place -> ((long) run.segments()[place] << Integer.SIZE) | run.docs()[place]))
                    .toList()) {
                if (run.segments()[place] != entered) {
                    entered = run.segments()[place];
                    keys.enter(segments.get(entered), null);
                }
                hits[place - from] = keys.candidateOf(run.docs()[place], run.scores()[place]);
                budget.borrow(hits[place - from].keys().stream()
                        .mapToLong(Key::termBytes)
                        .sum());
            }
            return Arrays.asList(hits);
        }
    }
}
