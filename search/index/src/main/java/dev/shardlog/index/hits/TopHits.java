package dev.shardlog.index.hits;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.values.FieldType;
import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.ScoreFilter;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.query.model.SortOrder;
import dev.shardlog.query.model.TieOrder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * One thread's first hits. It narrows each batch of matches by their {@linkplain Level ranks}, a level at a time, and reads
 * the keys only of the few that are left. The last level is the hash of the {@link TieOrder}.
 */
public final class TopHits implements HitCollector {
    private static final SortOrder BEST_FIRST = new SortOrder(
            SortOrder.By.SCORE, new SearchColumn("_score", FieldType.FLOAT, List.of(), List.of()), true, false, 0);

    /** Ranking so few takes less than ruling some out. */
    private static final int FEW = 64;

    /** @param keys one for each level */
    public record Candidate(SearchedSegment segment, int doc, float score, List<Key> keys) {}

    /** Rising documents, and their scores if the search has any. */
    private static final class Batch {
        int[] docs = new int[0];
        float[] scores = new float[0];
        long[] ranks = new long[0];
        int size;

        void add(Batch other, int place) {
            docs = ArrayUtil.grow(docs, size + 1);
            scores = ArrayUtil.grow(scores, size + 1);
            docs[size] = other.docs[place];
            scores[size++] = other.scoreAt(place);
        }

        float scoreAt(int place) {
            return place < scores.length ? scores[place] : Float.NaN;
        }
    }

    private final Sorting sorting;
    private final List<SortOrder> orders;
    private final List<Key> after;
    private final Paging.@Nullable Resume resume;
    private final int wanted;
    private final Budget budget;
    private final PriorityQueue<Candidate> worstFirst;
    private final Batch given = new Batch();
    private final Batch later = new Batch();
    private final Batch[] tied;
    private final @Nullable Level[] levels;
    private long[] cutting = new long[0];
    private @Nullable SearchedSegment segment;
    private @Nullable Matcher matcher;
    private @Nullable ScoreFilter rivals;

    public TopHits(Sorting sorting, Paging page, Budget budget) {
        this.sorting = sorting;
        this.orders = ordersOf(page);
        this.after = page.after();
        this.resume = page.resume();
        this.wanted = page.top();
        this.budget = budget;
        this.worstFirst = new PriorityQueue<>(Collections.reverseOrder(this::compare));
        this.levels = new Level[orders.size() + 1];
        this.tied = new Batch[levels.length];
        Arrays.setAll(tied, depth -> new Batch());
    }

    public static List<SortOrder> ordersOf(Paging page) {
        return page.sort().isEmpty() ? List.of(BEST_FIRST) : page.sort();
    }

    /** @param itsMatcher null if nothing will be ruled out */
    @Override
    public void enter(SearchedSegment next, @Nullable Matcher itsMatcher) {
        segment = next;
        matcher = itsMatcher;
        rivals = null;
        Arrays.fill(levels, null);
    }

    /** A level is opened when it is first needed, which for the later ones may be never. */
    Level level(int depth) throws IOException {
        Level level = levels[depth];
        if (level == null) {
            level = open(depth, requireNonNull(segment));
            levels[depth] = level;
        }
        return level;
    }

    /** Takes a level that was opened on the same segment before. */
    void use(int depth, @Nullable Level opened) {
        levels[depth] = opened;
    }

    boolean isByScore(int depth) {
        return depth < orders.size() && isBestFirst(orders.get(depth));
    }

    private Level open(int depth, SearchedSegment in) throws IOException {
        return depth == orders.size() ? Level.ofTies(in) : Level.of(orders.get(depth), sorting, in, matcher);
    }

    /** Ranks are turned by this, so that the lower always comes first. */
    long flipOf(int depth) {
        return depth < orders.size() && orders.get(depth).descending() ? -1L : 0;
    }

    /** Whether documents with this rank go on to the next level. Equal hashes are left to the ids. */
    private boolean isTie(int depth, long turnedRank) throws IOException {
        return depth < orders.size() && level(depth).isExact(turnedRank ^ flipOf(depth));
    }

    private long rankOf(int depth, List<Key> keys) throws IOException {
        return level(depth).rankOf(keys.get(depth)) ^ flipOf(depth);
    }

    private long[] rank(int depth, Batch batch) throws IOException {
        long[] ranks = ArrayUtil.growNoCopy(batch.ranks, batch.size);
        batch.ranks = ranks;
        level(depth).rank(batch.docs, batch.scores, batch.size, ranks);
        long flip = flipOf(depth);
        for (int i = 0; i < batch.size; i++) {
            ranks[i] ^= flip;
        }
        return ranks;
    }

    @Override
    public void ruleOut(Window window) throws IOException {
        if (worstFirst.size() < wanted) {
            return;
        }

        Candidate last = worstFirst.element();
        Matcher scoring = requireNonNull(matcher);
        float best = isBestFirst(orders.getFirst()) ? scoring.bestScore() : last.score();
        if (best < last.score()) {
            window.reset(window.base(), window.end());
        }
        if (!window.hasMoreThan(FEW)) {
            return;
        }
        if (best > last.score()) {
            rivals = rivals != null ? rivals : scoring.rivals();
            rivals.retain(window, last.score());
            return;
        }

        if (window.isMarked() && window.size() > window.wordCount() * level(0).worthBounds()) {
            ruleOutBlocks(window, last.keys());
        }

        int depth = 0;
        while (atBestTies(depth, window, last.keys())) {
            depth++;
        }
        level(depth).narrow(window, rankOf(depth, last.keys()) ^ flipOf(depth), flipOf(depth) != 0);
    }

    /** Whether no document of the segment can do better on a level than to tie with the last hit. */
    private boolean atBestTies(int depth, Window window, List<Key> last) throws IOException {
        long flip = flipOf(depth);
        long limit = rankOf(depth, last);
        return level(depth).isUniform()
                && (level(depth).bound(window.base(), flip != 0) ^ flip) == limit
                && isTie(depth, limit);
    }

    private static boolean isBestFirst(SortOrder order) {
        return order.by() == SortOrder.By.SCORE && order.descending();
    }

    private void ruleOutBlocks(Window window, List<Key> last) throws IOException {
        long[] words = window.words();
        long[] undecided = window.spare().set(window).words();
        boolean goesOn = true;
        for (int depth = 0; goesOn; depth++) {
            Level level = level(depth);
            long flip = flipOf(depth);
            long limit = rankOf(depth, last);
            boolean anyTied = atBestTies(depth, window, last);
            for (int i = 0, count = anyTied ? 0 : window.wordCount(); i < count; i++) {
                if (undecided[i] != 0) {
                    long best = level.bound(window.base() + i * Long.SIZE, flip != 0) ^ flip;
                    words[i] = best > limit ? 0 : words[i];
                    undecided[i] = best == limit ? undecided[i] : 0;
                    anyTied |= best == limit;
                }
            }
            goesOn = anyTied && isTie(depth, limit);
        }
    }

    @Override
    public void collect(int[] docs, float[] scores, int count) throws IOException {
        given.docs = docs;
        given.scores = scores;
        given.size = count;
        Batch batch = after.isEmpty() ? given : thoseAfter(given);
        choose(0, batch, wanted, worstFirst.size() < wanted ? null : worstFirst.element());
    }

    /** It passes over the documents that tie with {@code search_after}. */
    private Batch thoseAfter(Batch all) throws IOException {
        FixedBitSet kept = new FixedBitSet(all.size);
        Batch undecided = all;
        for (int depth = 0; depth < after.size() && undecided.size > 0; depth++) {
            long[] ranks = rank(depth, undecided);
            long limit = rankOf(depth, after);
            boolean exact = isTie(depth, limit);
            Batch equal = tied[depth];
            equal.size = 0;
            for (int i = 0, place = 0; i < undecided.size; i++) {
                int doc = undecided.docs[i];
                int order = ranks[i] != limit || exact
                        ? Long.compare(ranks[i], limit)
                        : orders.get(depth).compare(level(depth).keyOf(doc, undecided.scoreAt(i)), after.get(depth));
                if (order > 0) {
                    place = DocSet.gallop(all.docs, place, all.size, doc);
                    kept.set(place);
                } else if (order == 0) {
                    equal.add(undecided, i);
                }
            }
            undecided = equal;
        }
        if (resume != null && undecided.size > 0) {
            keepLaterTies(resume, undecided, all, kept);
        }
        later.size = 0;
        kept.forEach(0, all.size, 0, place -> later.add(all, place));
        return later;
    }

    /** A scroll goes on in the midst of a tie. */
    private void keepLaterTies(Paging.Resume last, Batch ties, Batch all, FixedBitSet kept) throws IOException {
        long[] hashes = rank(orders.size(), ties);
        int limit = TieOrder.hash(last.id());
        for (int i = 0, place = 0; i < ties.size; i++) {
            int doc = ties.docs[i];
            if (hashes[i] > limit
                    || (hashes[i] == limit
                            && last.precedes(
                                    sorting.index(),
                                    requireNonNull(segment).leaf().documents().id(doc)))) {
                place = DocSet.gallop(all.docs, place, all.size, doc);
                kept.set(place);
            }
        }
    }

    /**
     * Offers the first few of some documents that tie on all earlier levels.
     *
     * @param last the last hit, if it ties with them too
     */
    private void choose(int depth, Batch batch, int few, @Nullable Candidate last) throws IOException {
        if (batch.size == 0) {
            return;
        }
        long[] ranks = rank(depth, batch);
        long limit = last == null ? Long.MAX_VALUE : rankOf(depth, last.keys());
        long cut = cut(ranks, batch.size, few, limit);
        boolean goesOn = isTie(depth, cut);
        Batch equal = tied[depth];
        equal.size = 0;
        int offered = 0;
        for (int i = 0; i < batch.size; i++) {
            if (ranks[i] > cut) {
                continue;
            }
            if (ranks[i] == cut && goesOn) {
                equal.add(batch, i);
            } else {
                offer(batch.docs[i], batch.scoreAt(i));
                offered++;
            }
        }
        choose(depth + 1, equal, few - offered, cut == limit ? last : null);
    }

    /** The rank of the last of the first few, or the limit if that is lower. */
    private long cut(long[] ranks, int count, int few, long limit) {
        if (count < few) {
            return limit;
        }
        cutting = ArrayUtil.growNoCopy(cutting, 2 * few);
        long cut = limit;
        int size = 0;
        // From the end, since later documents are newer, and newest first is a common order.
        for (int i = count - 1; i >= 0; i--) {
            if (ranks[i] < cut) {
                cutting[size++] = ranks[i];
                if (size == 2 * few) {
                    Arrays.sort(cutting, 0, size);
                    size = few;
                    cut = cutting[few - 1];
                }
            }
        }
        Arrays.sort(cutting, 0, size);
        return size < few ? cut : cutting[few - 1];
    }

    /** A document of the segment that it has entered, with its keys. */
    public Candidate candidateOf(int doc, float score) throws IOException {
        Key[] keys = new Key[levels.length];
        DocLevel deferred = null;
        for (int depth = 0; depth < keys.length; depth++) {
            if (level(depth) instanceof DocLevel byDoc) {
                deferred = byDoc;
            } else {
                keys[depth] = level(depth).keyOf(doc, score);
            }
        }
        return new Candidate(
                requireNonNull(segment),
                doc,
                score,
                deferred == null ? Arrays.asList(keys) : new LazyKeys(keys, deferred, doc));
    }

    private void offer(int doc, float score) throws IOException {
        Candidate hit = candidateOf(doc, score);
        long bytes = termBytesOf(orders, hit) - keep(hit);
        if (bytes != 0) {
            budget.borrow(bytes);
        }
    }

    /** Returns the bytes of the terms of whichever hit it has no room for. */
    private long keep(Candidate hit) {
        if (worstFirst.size() == wanted && compare(hit, worstFirst.element()) > 0) {
            return termBytesOf(orders, hit);
        }
        worstFirst.add(hit);
        return worstFirst.size() > wanted ? termBytesOf(orders, worstFirst.remove()) : 0;
    }

    static long termBytesOf(List<SortOrder> orders, Candidate hit) {
        long bytes = 0;
        for (int depth = 0; depth < hit.keys().size(); depth++) {
            bytes += isByDoc(orders, depth) ? 0 : hit.keys().get(depth).termBytes();
        }
        return bytes;
    }

    private static boolean isByDoc(List<SortOrder> orders, int depth) {
        return depth < orders.size() && orders.get(depth).by() == SortOrder.By.DOC;
    }

    private int compare(Candidate one, Candidate other) {
        return compare(orders, one, other);
    }

    static int compare(List<SortOrder> orders, Candidate one, Candidate other) {
        for (int depth = 0; depth <= orders.size(); depth++) {
            // The key of _doc rises with the hash, which is at hand.
            int deciding = isByDoc(orders, depth)
                            && !one.keys()
                                    .get(orders.size())
                                    .equals(other.keys().get(orders.size()))
                    ? orders.size()
                    : depth;
            Key mine = one.keys().get(deciding);
            Key theirs = other.keys().get(deciding);
            int order = depth < orders.size() ? orders.get(depth).compare(mine, theirs) : mine.compareTo(theirs);
            if (order != 0) {
                return order;
            }
        }
        // The nested objects of one document go by their place in it.
        int order = TieOrder.compare(idOf(one), idOf(other));
        return order != 0 ? order : Integer.compare(one.doc(), other.doc());
    }

    private static String idOf(Candidate hit) {
        try {
            return hit.segment().leaf().documents().id(hit.doc());
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    @Override
    public void absorb(HitCollector other) throws IOException {
        other.inOrder().forEach(this::keep);
    }

    @Override
    public List<Candidate> inOrder() {
        List<Candidate> hits = new ArrayList<>(worstFirst);
        hits.sort(this::compare);
        return hits;
    }
}
