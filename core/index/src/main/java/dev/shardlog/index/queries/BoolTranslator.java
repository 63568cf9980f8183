package dev.shardlog.index.queries;

import dev.shardlog.index.matching.BoolClause;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.query.queries.Bool;
import java.io.IOException;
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
                onlyExcludes ? List.of(translator.everything()) : translator.translate(bool.filter(), false),
                translator.translate(bool.should(), scored),
                translator.translate(bool.mustNot(), false),
                onlyExcludes ? 0 : bool.minimumShould());
    }
}
