package dev.shardlog.query;

import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.TieOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Merges the hits that indexers found. */
final class Ranking {
    /** A hit, and its place from 0 among those of its part. */
    record Ranked(IndexerMessages.Part part, int place) {
        IndexerMessages.Hit hit() {
            return part.best().get(place);
        }
    }

    private Ranking() {}

    /** The search's first hits. One id in several indexes goes by their names. */
    static List<Ranked> best(Search search, List<IndexerMessages.Part> parts) {
        List<Ranked> all = new ArrayList<>();
        for (IndexerMessages.Part part : parts) {
            for (int place = 0; place < part.best().size(); place++) {
                all.add(new Ranked(part, place));
            }
        }
        Comparator<Ranked> order = (one, other) -> compare(search, one.hit(), other.hit());
        all.sort(order.thenComparing(
                ranked -> search.scopes().get(ranked.part().scope()).index()));
        return all.subList(0, Math.min(all.size(), search.top()));
    }

    /**
     * How many hits to ask of each of several indexers. Documents are spread by hash, so the number of the best that one
     * holds is about Poisson, and this is three deviations above its mean.
     */
    static int share(int top, int indexers) {
        double mean = (double) top / indexers;
        return (int) Math.min(top, Math.ceil(mean + 3 * Math.sqrt(mean) + 1));
    }

    private static int compare(Search search, IndexerMessages.Hit one, IndexerMessages.Hit other) {
        int order = search.sort().isEmpty() ? Float.compare(other.score(), one.score()) : 0;
        for (int level = 0; order == 0 && level < search.sort().size(); level++) {
            order = search.sort()
                    .get(level)
                    .compare(one.sort().get(level), other.sort().get(level));
        }
        return order != 0
                ? order
                : TieOrder.compare(one.document().id(), other.document().id());
    }
}
