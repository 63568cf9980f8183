package dev.shardlog.index.queries;

import dev.shardlog.index.matching.BoolClause;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.query.queries.Bool;
import dev.shardlog.query.queries.BoolPrefix;
import dev.shardlog.query.queries.Match;
import dev.shardlog.query.queries.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Translates a {@code bool}. */
final class BoolTranslator {
    private BoolTranslator() {}

    static Clause translate(Translator translator, Bool bool, boolean scored) throws IOException {
        boolean onlyExcludes = bool.must().isEmpty()
                && bool.filter().isEmpty()
                && bool.should().isEmpty();
        if (onlyExcludes && bool.mustNot().isEmpty()) {
            return translator.constant(translator.everything(), scored);
        }
        return new BoolClause(
                translator.translate(bool.must(), scored),
                onlyExcludes ? List.of(translator.everything()) : filters(translator, bool),
                optional(translator, bool.should(), scored),
                translator.translate(DroppedBoosts.without(bool.mustNot()), false),
                onlyExcludes ? 0 : bool.minimumShould());
    }

    private static List<Clause> filters(Translator translator, Bool bool) throws IOException {
        return DroppedBoosts.isLoneFilter(bool)
                ? List.of(translator.matching(bool.filter().getFirst()))
                : translator.translate(DroppedBoosts.without(bool.filter()), false);
    }

    private static List<Clause> optional(Translator translator, List<Query> should, boolean scored) throws IOException {
        List<Clause> clauses = new ArrayList<>();
        for (Query query : should) {
            clauses.addAll(
                    switch (query) {
                        case Match match
                        when match.spread() ->
                            MatchTranslator.partsOf(translator, match, null, scored)
                                    .clauses();
                        case BoolPrefix typed
                        when typed.match().spread() ->
                            MatchTranslator.partsOf(translator, typed.match(), typed, scored)
                                    .clauses();
                        default -> List.of(translator.translate(query, scored));
                    });
        }
        return clauses;
    }
}
