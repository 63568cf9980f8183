package dev.shardlog.query;

import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.plan.Search;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;

/** Merges the hits that indexers found. */
final class Ranking {
    /** A hit, and its place from 0 among those of its part. */
    record Ranked(IndexerMessages.Part part, int place) {
        SearchHit hit() {
            return part.best().get(place);
        }

        /** Another hit of the same index. */
        Ranked with(SearchHit other) {
            return new Ranked(part.withHits(List.of(other)), 0);
        }
    }

    private Ranking() {}

    /** One id in several indexes goes by their names. */
    static Comparator<Ranked> order(Search search) {
        Comparator<Ranked> byHit = (one, other) -> search.page().compare(one.hit(), other.hit());
        return byHit.thenComparing(
                ranked -> search.scopes().get(ranked.part().scope()).index());
    }

    /** The search's first hits. */
    static List<Ranked> best(Search search, List<IndexerMessages.Part> parts) {
        // Each part is in order already, so only their next hits compete.
        PriorityQueue<Ranked> heads = new PriorityQueue<>(order(search));
        for (IndexerMessages.Part part : parts) {
            if (!part.best().isEmpty()) {
                heads.add(new Ranked(part, 0));
            }
        }
        List<Ranked> best = new ArrayList<>();
        Set<Key> groups = search.page().collapse() == null ? null : new HashSet<>();
        while (best.size() < search.page().top() && !heads.isEmpty()) {
            Ranked next = heads.remove();
            if (groups == null || groups.add(next.hit().sort().getLast())) {
                best.add(next);
            }
            if (next.place() + 1 < next.part().best().size()) {
                heads.add(new Ranked(next.part(), next.place() + 1));
            }
        }
        return best;
    }

    /** The score that a match must reach to be among the {@link #best}. */
    static double cut(Search search, List<Ranked> best) {
        return best.size() < search.page().top()
                ? Double.NEGATIVE_INFINITY
                : best.getLast().hit().score();
    }

    /**
     * How many of the first hits one of several groups is unlikely to exceed. Documents are spread by hash, so its number
     * is binomial, and this is so many deviations above the mean.
     */
    static int share(int top, int groups, double deviations) {
        double mean = (double) top / groups;
        return (int) Math.min(top, Math.ceil(mean + deviations * Math.sqrt(mean * (groups - 1) / groups)));
    }
}
