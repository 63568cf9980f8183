package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Window;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A segment's matches, told as the documents that were built with one common term, and the few that differ. A category's page and
 * most searches for any of several words have such a term, and its {@link KeptCounts} then spare a facet most of its reading.
 *
 * @param added rising lists of the matches that lack the term
 * @param removed rising lists of the term's documents that are dead, or do not match
 */
record Difference(Term term, FixedBitSet having, List<int[]> added, List<int[]> removed) {
    /** Fewer matches are counted sooner than a term is chosen. */
    private static final int FEW = 1024;

    /** Null unless the documents that differ from one of the terms' are at most half as many as the matches. */
    static @Nullable Difference of(Matches.Part part, List<Term> terms, Budget budget) throws IOException {
        int matches = part.count();
        if (matches < FEW) {
            return null;
        }
        Window window = Window.ofThread();
        Matches.Run sample = Collections.max(part.runs(), Comparator.comparingInt(Matches.Run::size));
        Difference nearest = null;
        int least = sample.size() / 2;
        for (Term term : terms) {
            if (part.segment().postings(term).docs() instanceof DocSet.Marked(FixedBitSet bits, int count)
                    && Math.abs(count - matches) <= matches / 2) {
                sample.into(window).retain(bits);
                int differing = sample.size() + bits.cardinality(sample.base(), sample.end()) - 2 * window.size();
                if (differing <= least) {
                    least = differing;
                    nearest = new Difference(term, bits, new ArrayList<>(), new ArrayList<>());
                }
            }
        }
        return nearest != null && nearest.fill(part, window, budget) ? nearest : null;
    }

    /** Gives up if the sample has misled. */
    private boolean fill(Matches.Part part, Window matches, Budget budget) {
        Window others = matches.spare();
        int room = part.count() / 2;
        int maxDoc = part.segment().maxDoc();
        List<Matches.Run> runs = part.runs();
        for (int base = 0, next = 0; base < maxDoc && room >= 0; base = matches.end()) {
            int nextBase = next < runs.size() ? runs.get(next).base() : maxDoc;
            if (base == nextBase) {
                runs.get(next++).into(matches);
            } else {
                matches.reset(base, Math.min(base + Window.MOST_DOCS, nextBase));
            }
            others.reset(base, matches.end()).add(having);
            long[] mine = matches.words();
            long[] theirs = others.words();
            for (int i = 0, words = matches.wordCount(); i < words; i++) {
                long both = mine[i] & theirs[i];
                mine[i] ^= both;
                theirs[i] ^= both;
            }
            room -= list(matches, added, budget) + list(others, removed, budget);
        }
        return room >= 0;
    }

    private static int list(Window window, List<int[]> into, Budget budget) {
        int[] docs = window.docs();
        if (window.size() > 0) {
            budget.borrow((long) Integer.BYTES * window.size());
            into.add(Arrays.copyOf(docs, window.size()));
        }
        return window.size();
    }

    /** Lists all the documents that were built with the term. */
    void listHaving(Matches.Listed listed) throws IOException {
        Window window = Window.ofThread();
        for (int base = 0; base < having.length(); base = window.end()) {
            window.reset(base, Math.min(base + Window.MOST_DOCS, having.length())).add(having);
            listed.accept(window.docs(), window.size());
        }
    }
}
