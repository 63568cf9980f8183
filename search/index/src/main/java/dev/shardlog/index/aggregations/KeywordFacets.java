package dev.shardlog.index.aggregations;

import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.store.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Some {@code terms} of keywords that count the same documents, and do so in one pass.
 *
 * <p>Keywords that seldom change share rows of the terms that each segment was built with, and the few documents that have changed
 * are read from the columns. Such rows can have tallies. A <b>restless</b> keyword is counted alone, by rows that follow it.
 */
final class KeywordFacets {
    static final int MOST = 8;

    /** A keyword is restless once it has changed in one document in this many. */
    private static final int RESTLESS = 32;

    /** See {@link TermRows.Recipe#patience}. */
    private static final int PATIENCE = 2;

    /** For rows of one keyword among several, which serve searches that seldom repeat their set of facets. */
    private static final int PATIENCE_FOR_A_PART = 6;

    /** Fewer matches in a segment are counted sooner than a tally is found. */
    private static final int LEAST_TALLIED = 256;

    final Aggregator aggregator;
    final List<Bucketing> sources;
    final TermRows.Recipe recipe;
    final List<String> fields;

    KeywordFacets(List<Bucketing> sources, boolean restless) {
        this(sources, restless, PATIENCE);
    }

    private KeywordFacets(List<Bucketing> sources, boolean restless, int patience) {
        this.aggregator = sources.getFirst().aggregator();
        this.sources = sources;
        List<TermRows.Facet> facets = new ArrayList<>(sources.size());
        this.fields = new ArrayList<>(sources.size());
        for (Bucketing source : sources) {
            long dictionary = ((TermGrouping) source.grouping()).dictionary().serial();
            facets.add(new TermRows.Facet(source.column().path(), source.missing(), dictionary));
            fields.add(fieldOf(source));
        }
        this.recipe =
                new TermRows.Recipe(aggregator.dictionaries, aggregator.scope.index(), facets, restless, patience);
    }

    private static String fieldOf(Bucketing source) {
        return Schema.scoped(source.aggregator().scope.index(), source.column().path());
    }

    /** It judges by all segments, so that searches agree whatever they match. */
    static boolean isRestless(Bucketing source) {
        String field = fieldOf(source);
        long changed = 0;
        long all = 0;
        for (SearchedSegment segment : source.aggregator().segmentsAtPath()) {
            changed += segment.changed(field).count();
            all += segment.maxDoc();
        }
        return changed > all / RESTLESS;
    }

    KeywordFacets only(int facet) {
        return new KeywordFacets(List.of(sources.get(facet)), recipe.live(), PATIENCE_FOR_A_PART);
    }

    static boolean isWorthTallies(Matches.Part part) {
        return part.count() >= Math.max(LEAST_TALLIED, part.segment().maxDoc() / CommonWord.COMMON);
    }

    Counts[] newCounts(long documents) {
        Counts[] counts = new Counts[sources.size()];
        for (int facet = 0; facet < counts.length; facet++) {
            counts[facet] = sources.get(facet).newCounts(documents);
        }
        return counts;
    }

    /** For each facet. */
    Counts[] count(Matches docs) throws IOException {
        List<CommonWord> words = recipe.live()
                        || docs.parts().isEmpty()
                        || !isWorthTallies(docs.parts().getFirst())
                ? List.of()
                : CommonWord.among(
                        aggregator.termsLike(docs), recipe, docs.parts().getFirst());
        List<KeywordCounter> shares = aggregator.workers.run(
                docs.parts(),
                docs.count(),
                () -> new KeywordCounter(this, words, newCounts(docs.count())),
                (part, share) -> share.count(part));
        Counts[] all = shares.getFirst().counts;
        for (KeywordCounter other : shares.subList(1, shares.size())) {
            for (int facet = 0; facet < all.length; facet++) {
                all[facet].absorb(other.counts[facet]);
            }
        }
        return all;
    }
}
