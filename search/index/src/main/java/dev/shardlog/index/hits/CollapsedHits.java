package dev.shardlog.index.hits;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.ScoreFilter;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SortOrder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.LongObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One thread's first hits, of which no two are in one group. It compares each match's {@linkplain Level ranks} with those of the
 * last hit and of the best of its group so far, and reads the keys only of a match that may beat both. A hit's last key is its group.
 */
final class CollapsedHits implements HitCollector {
    /** Ranks are read for this many matches at a time, and the bar is raised between. */
    private static final int BATCH = 512;

    private static final int MOST_REMEMBERED_GROUPS = 1 << 14;

    private final Sorting sorting;
    private final List<SortOrder> orders;
    private final Paging page;
    private final SortOrder grouping;
    private final Budget budget;
    private final NavigableSet<TopHits.Candidate> kept;
    private final Map<Key, TopHits.Candidate> byGroup = new HashMap<>();

    /** Those of the sort, then of ties, and then of groups. */
    private final List<Level> levels = new ArrayList<>();

    /** By a group's rank in this segment, the ranks of its best match there. */
    private final LongObjectHashMap<long[]> leaders = new LongObjectHashMap<>();

    private final long[][] ranks;
    private @Nullable SearchedSegment segment;
    private @Nullable ScoreFilter rivals;

    CollapsedHits(Sorting sorting, Paging page, SortOrder grouping, Budget budget) {
        this.sorting = sorting;
        this.orders = TopHits.ordersOf(page);
        this.page = page;
        this.grouping = grouping;
        this.budget = budget;
        this.kept = new TreeSet<>((one, other) -> TopHits.compare(orders, one, other));
        this.ranks = new long[orders.size() + 2][BATCH];
    }

    @Override
    public void enter(SearchedSegment next, Matcher itsMatcher) throws IOException {
        segment = next;
        rivals = page.top() > 0 && page.isBestFirst() ? itsMatcher.rivals() : null;
        leaders.clear();
        levels.clear();
        for (SortOrder order : orders) {
            levels.add(Level.of(order, sorting, next, itsMatcher));
        }
        levels.add(Level.ofTies(next));
        Level groups = Level.of(grouping, sorting, next, itsMatcher);
        if (!grouping.column().hasTerms()) {
            SortOrder present = new SortOrder(grouping.by(), grouping.column(), false, false, 0);
            groups = new NumberGroups(groups, Level.of(present, sorting, next, itsMatcher));
        }
        levels.add(groups);
    }

    @Override
    public void ruleOut(Window window) throws IOException {
        if (rivals != null && kept.size() == page.top()) {
            rivals.retain(window, kept.getLast().score());
        }
    }

    @Override
    public void collect(int[] docs, float[] scores, int count) throws IOException {
        for (int from = 0; from < count; from += BATCH) {
            int to = Math.min(count, from + BATCH);
            choose(
                    Arrays.copyOfRange(docs, from, to),
                    page.scored() ? Arrays.copyOfRange(scores, from, to) : new float[to - from]);
        }
    }

    private void choose(int[] docs, float[] scores) throws IOException {
        long[] bar = kept.size() < page.top() ? null : ranksOf(kept.getLast());
        int count = docs.length;
        for (int depth = 0; depth < levels.size() && count > 0; depth++) {
            levels.get(depth).rank(docs, scores, count, ranks[depth]);
            count = bar != null && depth < bar.length ? dropThoseBehind(bar, depth + 1, docs, scores, count) : count;
        }
        for (int i = 0; i < count; i++) {
            long group = ranks[levels.size() - 1][i];
            boolean isExact = levels.getLast().isExact(group);
            long[] leader = isExact ? leaders.get(group) : null;
            if (leader != null && isBehind(i, leader, leader.length)) {
                continue;
            }
            if (isExact && leaders.size() < MOST_REMEMBERED_GROUPS) {
                int place = i;
                leaders.put(
                        group,
                        IntStream.rangeClosed(0, orders.size())
                                .mapToLong(depth -> ranks[depth][place])
                                .toArray());
            }
            offer(docs[i], scores[i]);
        }
    }

    private int dropThoseBehind(long[] bar, int depths, int[] docs, float[] scores, int count) {
        int left = 0;
        for (int i = 0; i < count; i++) {
            if (!isBehind(i, bar, depths)) {
                for (int depth = 0; depth < depths; depth++) {
                    ranks[depth][left] = ranks[depth][i];
                }
                docs[left] = docs[i];
                scores[left++] = scores[i];
            }
        }
        return left;
    }

    /** Whether its first ranks prove that a match of the batch comes after the hit with these. */
    private boolean isBehind(int place, long[] others, int depths) {
        for (int depth = 0; depth < depths; depth++) {
            long rank = ranks[depth][place];
            if (rank != others[depth]) {
                return (rank > others[depth])
                        != (depth < orders.size() && orders.get(depth).descending());
            }
            if (!levels.get(depth).isExact(rank)) {
                return false;
            }
        }
        return false;
    }

    private long[] ranksOf(TopHits.Candidate hit) throws IOException {
        long[] found = new long[orders.size() + 1];
        for (int depth = 0; depth < found.length; depth++) {
            found[depth] = levels.get(depth).rankOf(hit.keys().get(depth));
        }
        return found;
    }

    private void offer(int doc, float score) throws IOException {
        List<Key> keys = new ArrayList<>(levels.size());
        for (Level level : levels.subList(0, levels.size() - 1)) {
            keys.add(level.keyOf(doc, score));
        }
        TopHits.Candidate hit = new TopHits.Candidate(requireNonNull(segment), doc, score, keys);
        if ((kept.size() < page.top() || TopHits.compare(orders, hit, kept.getLast()) < 0)
                && (page.after().isEmpty()
                        || orders.getFirst()
                                        .compare(keys.getFirst(), page.after().getFirst())
                                > 0)) {
            keys.add(levels.getLast().keyOf(doc, score));
            budget.borrow(TopHits.termBytesOf(orders, hit));
            keep(hit);
        }
    }

    private void keep(TopHits.Candidate hit) {
        TopHits.Candidate rival = byGroup.get(hit.keys().getLast());
        rival = rival == null && kept.size() == page.top() ? kept.getLast() : rival;
        if (rival != null) {
            boolean loses = TopHits.compare(orders, hit, rival) > 0;
            budget.borrow(-TopHits.termBytesOf(orders, loses ? hit : rival));
            if (loses) {
                return;
            }
            kept.remove(rival);
            byGroup.remove(rival.keys().getLast());
        }
        kept.add(hit);
        byGroup.put(hit.keys().getLast(), hit);
    }

    @Override
    public void absorb(HitCollector other) throws IOException {
        other.inOrder().forEach(this::keep);
    }

    @Override
    public List<TopHits.Candidate> inOrder() {
        return List.copyOf(kept);
    }
}
