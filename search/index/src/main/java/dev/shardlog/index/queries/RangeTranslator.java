package dev.shardlog.index.queries;

import dev.shardlog.index.columns.Ranges;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Wanted;
import dev.shardlog.query.queries.NumberRange;
import dev.shardlog.query.queries.PatternMatch;
import dev.shardlog.query.queries.TermPrefix;
import dev.shardlog.query.queries.TermRange;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.util.BytesRef;

/** Translates the queries for a stretch of terms or numbers. */
final class RangeTranslator {
    private RangeTranslator() {}

    static Clause translate(Translator translator, TermRange range) {
        BytesRef from = range.from() == null ? null : new BytesRef(range.from());
        BytesRef to = range.to() == null ? null : new BytesRef(range.to());
        return translator.values(
                range.path(),
                range.access(),
                Wanted.between(from, range.includeFrom(), to, range.includeTo()),
                () -> translator.spanning(new TermRangeQuery(
                        translator.scoped(range.path()), from, to, range.includeFrom(), range.includeTo())));
    }

    static Clause translate(Translator translator, NumberRange range) {
        return translator.numbers(
                range.path(),
                range.access(),
                Ranges.between(range.from(), range.to()),
                () -> LongPoint.newRangeQuery(translator.scoped(range.path()), range.from(), range.to()));
    }

    static Clause translate(Translator translator, PatternMatch asked) {
        AutomatonQuery query = Patterns.queryOf(translator.scoped(asked.path()), asked.pattern(), translator.budget());
        return translator.values(
                asked.path(),
                asked.access(),
                Wanted.accepted(Patterns.acceptorOf(query)),
                () -> translator.spanning(query));
    }

    static Clause translate(Translator translator, TermPrefix asked) {
        Term prefix = new Term(translator.scoped(asked.path()), asked.prefix());
        return translator.values(
                asked.path(),
                asked.access(),
                Wanted.prefix(prefix.bytes()),
                () -> translator.spanning(new PrefixQuery(prefix)));
    }
}
