package dev.shardlog.index.queries;

import dev.shardlog.index.columns.Ranges;
import dev.shardlog.index.matching.BoolClause;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.TermClause;
import dev.shardlog.index.matching.Wanted;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.queries.Ids;
import dev.shardlog.query.queries.Numbers;
import dev.shardlog.query.queries.Query.Access;
import dev.shardlog.query.queries.Terms;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.util.BytesRef;

/** Translates the queries for a set of terms, numbers or ids. */
final class TermsTranslator {
    /** Up to this many terms of a set are looked up one by one, and their postings kept. */
    private static final int FEW_TERMS = 16;

    private TermsTranslator() {}

    static Clause translate(Translator translator, Terms asked) {
        String field = translator.scoped(asked.path());
        List<BytesRef> terms = bytesOf(asked.terms(), term -> term);
        if (asked.access() == Access.COLUMN || terms.size() > FEW_TERMS) {
            return translator.values(
                    asked.path(),
                    asked.access(),
                    Wanted.terms(terms),
                    () -> translator.lucene(new TermInSetQuery(field, terms)));
        }
        List<Clause> any = terms.stream()
                .<Clause>map(term -> new TermClause(new Term(field, term), null))
                .toList();
        return any.size() == 1 ? any.getFirst() : BoolClause.anyOf(any, 1);
    }

    static Clause translate(Translator translator, Numbers asked) {
        return translator.numbers(
                asked.path(),
                asked.access(),
                Ranges.of(asked.values()),
                () -> LongPoint.newSetQuery(translator.scoped(asked.path()), asked.values()));
    }

    static Clause translate(Translator translator, Ids asked) {
        return translator.lucene(new TermInSetQuery(Schema.KEY, bytesOf(asked.ids(), translator::scoped)));
    }

    private static List<BytesRef> bytesOf(List<String> texts, Function<String, String> name) {
        return texts.stream().map(name).map(BytesRef::new).toList();
    }
}
