package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.matching.SearchedSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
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
 * @param rows what its tallies are of
 */
record CommonWord(TermRows.Recipe rows, List<Term> terms) implements Accountable {
    /** With fewer than one document in this many, a tally's bits are as much to read as their rows. */
    static final int COMMON = 128;

    private static final int MOST_WORDS = 8;

    /** Searches that have a tally compare it with a new one once in this many. */
    private static final int USES_PER_REVIEW = 4;

    /** A tally is out of date once it differs from a new one by one document in this many. */
    private static final int DRIFT = 16;

    private static final int VOTES = 2;
    private static final int VOTES_TO_SHRINK = 6;

    /** One segment's tally. Threads race for its numbers, which only makes them rough. */
    private static final class Place {
        volatile @Nullable Tally tally;
        int uses;

        /** How many reviews in a row have wanted a new tally. One odd search should not replace it. */
        int votes;
    }

    /** Those among a query's terms, the commonest first, as far as one segment tells. The matches could be most of their documents. */
    static List<CommonWord> among(List<Term> sought, TermRows.Recipe rows, Matches.Part matches) throws IOException {
        SearchedSegment sample = matches.segment();
        Map<BytesRef, List<Term>> byText = new LinkedHashMap<>();
        sought.forEach(term -> byText.computeIfAbsent(term.bytes(), first -> new ArrayList<>(2))
                .add(term));
        record Counted(List<Term> terms, int documents) {}
        List<Counted> common = new ArrayList<>();
        for (List<Term> terms : byText.values()) {
            int documents = 0;
            for (Term term : terms) {
                documents = Math.max(documents, sample.postings(term).docs().count());
            }
            if (documents > sample.maxDoc() / COMMON && isMostOf(matches.count(), documents, sample)) {
                common.add(new Counted(terms, documents));
            }
        }
        common.sort(Comparator.comparingInt(word -> -word.documents()));
        return common.subList(0, Math.min(MOST_WORDS, common.size())).stream()
                .map(word -> new CommonWord(rows, word.terms()))
                .toList();
    }

    /** A search that needs other words too, or has a narrow filter, has only a part of a word's documents. */
    private static boolean isMostOf(int matches, int having, SearchedSegment segment) {
        return 3.0 * matches * segment.maxDoc() > 2.0 * having * segment.leaf().liveCount();
    }

    @Override
    public long ramBytesUsed() {
        return rows.ramBytesUsed()
                + terms.stream().mapToLong(Term::ramBytesUsed).sum();
    }

    /**
     * The segment's tally, if it has one. It is made of the matches that have the word, once searches have wanted that.
     *
     * @param matches none of which has changed its terms
     * @param empty gives counts for each facet, of so many documents
     */
    @Nullable
    Tally tallyIn(SearchedSegment segment, TermRows built, long[] matches, IntFunction<Counts[]> empty)
            throws IOException {
        Place place = segment.cached(this, Place::new, any -> 0);
        Tally old = place.tally;
        old = old != null && old.isOf(built) ? old : null;
        if (place.uses++ % USES_PER_REVIEW != 0 && place.votes == 0 && old != null) {
            return old;
        }

        FixedBitSet having = documentsIn(segment);
        int all = having.cardinality();
        long[] docs = having.getBits();
        for (int i = 0; i < docs.length; i++) {
            docs[i] &= matches[i];
        }
        int size = having.cardinality();
        if (!isMostOf(size, all, segment)) {
            return old;
        }
        boolean outdated = old == null || size + old.size() - 2 * old.shared(docs) > size / DRIFT;
        place.votes = outdated ? place.votes + 1 : 0;
        // Far fewer documents than the tally has more likely mean a narrower search than that the others have gone.
        if (place.votes < (old != null && size < old.size() - old.size() / 8 ? VOTES_TO_SHRINK : VOTES)) {
            return old;
        }
        place.votes = 0;
        Tally fresh = new Tally(built, docs, segment.maxDoc(), empty.apply(size));
        place.tally = fresh;
        segment.recount(this, place, fresh.bytes());
        return fresh;
    }

    private FixedBitSet documentsIn(SearchedSegment segment) throws IOException {
        FixedBitSet having = new FixedBitSet(segment.maxDoc());
        for (Term term : terms) {
            switch (segment.postings(term).docs()) {
                case DocSet.Marked(FixedBitSet bits, int _) -> having.or(bits);
                case DocSet.Listed(int[] docs) -> {
                    for (int doc : docs) {
                        having.set(doc);
                    }
                }
            }
        }
        return having;
    }
}
