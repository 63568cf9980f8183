package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.matching.SearchedSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A word of a query that many documents have, in any of the fields in which it is sought. Searches for it match much the same
 * documents, so each segment keeps a {@link Tally} of those. The word only chooses the tally, and so cannot make a count wrong.
 *
 * @param share of the documents, about, that have it and match
 */
record CommonWord(TallyKey key, double share) {
    /** With fewer than one document in this many, a tally's bits are as much to read as their rows. */
    static final int COMMON = 128;

    private static final int MOST_WORDS = 8;

    /** Searches that have a tally compare it with a new one once in this many. */
    private static final int USES_PER_REVIEW = 4;

    /** Making a tally costs about as much as reading its rows twice, and this many more. */
    private static final int FIXED_PRICE = 2048;

    /** So many reviews in a row must lack documents of a tally that are still live, before those are taken out of it. */
    private static final int NARROWER_TO_SHRINK = 8;

    /** Chance decides about one document in this many. */
    private static final int NOISE = 32;

    /** @param rows what its tallies are of */
    record TallyKey(TermRows.Recipe rows, List<Term> terms) implements Accountable {
        @Override
        public long ramBytesUsed() {
            return rows.ramBytesUsed()
                    + terms.stream().mapToLong(Term::ramBytesUsed).sum();
        }
    }

    /** One segment's tally. Threads race for its numbers, which only makes them rough. */
    private static final class Place {
        volatile @Nullable Tally tally;

        /** How many rows a new tally would have spared searches so far. */
        long wasted;

        int uses;
        int narrower;
    }

    /** Those among a query's terms, the commonest first, as far as its matches in one segment tell. */
    static List<CommonWord> among(List<Term> sought, TermRows.Recipe rows, Matches.Part matches) throws IOException {
        SearchedSegment sample = matches.segment();
        Map<BytesRef, List<Term>> byText = new LinkedHashMap<>();
        for (Term term : sought) {
            byText.computeIfAbsent(term.bytes(), first -> new ArrayList<>(2)).add(term);
        }
        List<CommonWord> common = new ArrayList<>();
        for (List<Term> terms : byText.values()) {
            int having = 0;
            for (Term term : terms) {
                having = Math.max(having, sample.postings(term).docs().count());
            }
            if (having > sample.maxDoc() / COMMON && isMostOf(matches.count(), having, sample)) {
                double share = (double) Math.min(having, matches.count()) / sample.maxDoc();
                common.add(new CommonWord(new TallyKey(rows, terms), share));
            }
        }
        common.sort((one, other) -> Double.compare(other.share, one.share));
        return common.subList(0, Math.min(MOST_WORDS, common.size()));
    }

    /** A search that needs other words too, or has a narrow filter, has only a part of a word's documents. */
    private static boolean isMostOf(int matches, int having, SearchedSegment segment) {
        return 3.0 * matches * segment.maxDoc() > 2.0 * having * segment.leaf().liveCount();
    }

    /**
     * The segment's tally, if it has one. It is made of the matches that have the word, and made anew, whenever going without has
     * cost as much as that.
     *
     * @param matches none of which has changed its terms
     * @param scratch as long as the matches
     * @param empty gives counts for each facet, of so many documents
     */
    @Nullable
    Tally tallyIn(SearchedSegment segment, TermRows built, long[] matches, long[] scratch, IntFunction<Counts[]> empty)
            throws IOException {
        int maxDoc = segment.maxDoc();
        long likely = (long) (share * maxDoc);
        long price = FIXED_PRICE + 2 * likely;
        Place place = segment.cached(key, Place::new, any -> 0);
        Tally old = place.tally;
        old = old != null && old.isOf(built) ? old : null;
        place.wasted += old == null ? likely - maxDoc / (2 * COMMON) : 0;
        if (old == null ? place.wasted < price : ++place.uses % USES_PER_REVIEW != 0) {
            return old;
        }

        int words = FixedBitSet.bits2words(maxDoc);
        long[] docs = documentsIn(segment, scratch, words);
        int all = countOf(docs, words);
        for (int i = 0; i < words; i++) {
            docs[i] &= matches[i];
        }
        int size = countOf(docs, words);
        if (!isMostOf(size, all, segment)) {
            return old;
        }
        place.wasted += old == null ? 0 : (long) USES_PER_REVIEW * driftOf(old, docs, size, segment, place);
        if (place.wasted < price) {
            return old;
        }
        place.wasted = 0;
        place.narrower = 0;
        Tally fresh = new Tally(built, Arrays.copyOf(docs, words), maxDoc, empty.apply(size));
        place.tally = fresh;
        segment.recount(key, place, fresh.bytes());
        return fresh;
    }

    /**
     * In how many documents a tally differs from a new one. Documents die, and about as many come to pass a filter as cease to. If
     * more are lacking, the search is a narrower one than usual, and says nothing.
     */
    private static int driftOf(Tally old, long[] docs, int size, SearchedSegment segment, Place place) {
        int shared = old.shared(docs);
        int gained = size - shared;
        int lost = old.size() - shared;
        int dead = old.size() - old.shared(segment.leaf().live().getBits());
        place.narrower = lost - dead > gained + size / NOISE ? place.narrower + 1 : 0;
        return place.narrower == 0 || place.narrower >= NARROWER_TO_SHRINK ? gained + lost : 0;
    }

    private long[] documentsIn(SearchedSegment segment, long[] into, int words) throws IOException {
        Arrays.fill(into, 0, words, 0);
        for (Term term : key.terms()) {
            switch (segment.postings(term).docs()) {
                case DocSet.Marked(FixedBitSet bits, int _) -> {
                    long[] own = bits.getBits();
                    for (int i = 0; i < words; i++) {
                        into[i] |= own[i];
                    }
                }
                case DocSet.Listed(int[] docs) -> {
                    for (int doc : docs) {
                        into[doc >> 6] |= 1L << doc;
                    }
                }
            }
        }
        return into;
    }

    private static int countOf(long[] docs, int words) {
        int count = 0;
        for (int i = 0; i < words; i++) {
            count += Long.bitCount(docs[i]);
        }
        return count;
    }
}
