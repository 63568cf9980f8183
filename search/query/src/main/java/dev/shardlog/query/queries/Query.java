package dev.shardlog.query.queries;

/** A query that has been checked against its index's mapping, so an indexer can run it without one. */
public sealed interface Query
        permits Bool,
                BoolPrefix,
                FunctionScore,
                PatternMatch,
                PhrasePrefix,
                QueryString,
                Boost,
                Boosting,
                ConstantScore,
                DisMax,
                Enclosed,
                Exists,
                Fuzzy,
                GeoBox,
                GeoDistance,
                Ids,
                Match,
                MatchAll,
                MatchNone,
                MatchPhrase,
                Nested,
                NumberRange,
                Numbers,
                TermPrefix,
                ScoredTerm,
                Slice,
                SynonymTerms,
                TermRange,
                Terms {
    /** The most clauses of one query, counting each word and each spelling that fuzziness finds. */
    int MAX_CLAUSES = 1024;

    /** Where the values of a field can be looked up. */
    enum Access {
        INDEX,
        COLUMN,
        BOTH
    }

    /** Whether its hits, or their scores if those are wanted, depend on the rest of the index. */
    default boolean needsStatistics(boolean scored) {
        return false;
    }
}
