package dev.shardlog.index.queries;

import dev.shardlog.index.functions.FunctionClause;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.queries.FunctionScore;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.ScoreFunction;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Translates a {@code function_score}. */
final class FunctionTranslator {
    private FunctionTranslator() {}

    static Clause translate(Translator translator, FunctionScore asked, boolean scored) throws IOException {
        if (!scored && asked.minScore() <= 0) {
            return translator.translate(asked.query(), false);
        }
        if (asked.lacksPivot() && asked.functions().getFirst().function() instanceof ScoreFunction.RankCurve curve) {
            Statistics.Size codes = translator
                    .vocabulary()
                    .sumOf(translator.scoped(curve.column().path()));
            return translate(
                    translator, FunctionScore.ofValues(curve.column().path(), curve.withPivotOf(codes)), scored);
        }
        Map<Integer, Clause> filters = new HashMap<>();
        for (int place = 0; place < asked.functions().size(); place++) {
            Query filter = asked.functions().get(place).filter();
            if (filter != null) {
                filters.put(place, translator.unboosted(filter, false));
            }
        }
        translator
                .budget()
                .borrow((long) FunctionClause.BYTES_PER_MATCH
                        * Math.min(Window.MOST_DOCS, translator.largestSegment()));
        Clause query = translator.translate(asked.query(), true);
        return new FunctionClause(translator.index(), asked, query, filters, translator.budget());
    }
}
