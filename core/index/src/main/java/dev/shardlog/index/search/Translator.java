package dev.shardlog.index.search;

import dev.shardlog.index.store.Analyzers;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.Fuzziness;
import dev.shardlog.query.model.Query.Access;
import dev.shardlog.query.model.Query.All;
import dev.shardlog.query.model.Query.Best;
import dev.shardlog.query.model.Query.Bool;
import dev.shardlog.query.model.Query.Boost;
import dev.shardlog.query.model.Query.Constant;
import dev.shardlog.query.model.Query.Exact;
import dev.shardlog.query.model.Query.Exists;
import dev.shardlog.query.model.Query.Fuzzy;
import dev.shardlog.query.model.Query.Ids;
import dev.shardlog.query.model.Query.None;
import dev.shardlog.query.model.Query.NumberRange;
import dev.shardlog.query.model.Query.Numbers;
import dev.shardlog.query.model.Query.Phrase;
import dev.shardlog.query.model.Query.Prefix;
import dev.shardlog.query.model.Query.TermRange;
import dev.shardlog.query.model.Query.Terms;
import dev.shardlog.query.model.Query.Weighted;
import dev.shardlog.query.model.Query.Words;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;

/** Turns the queries for one index into Lucene's. Fields are scoped to their index, so they find nothing of another. */
public final class Translator {
    private static final int MAX_CLAUSES = dev.shardlog.query.model.Query.MAX_CLAUSES;

    /** Finding a word's spellings takes milliseconds. */
    private static final int MAX_FUZZY_WORDS = 128;

    /** Lucene multiplies and adds boosts as floats, and must not overflow. */
    private static final double MAX_BOOST = 1e30;

    private final String index;
    private final Vocabulary vocabulary;
    private final Budget budget;
    private final int largestSegment;
    private double boost = 1;
    private int words;
    private int fuzzyWords;

    Translator(String index, Vocabulary vocabulary, Budget budget, int largestSegment) {
        this.budget = budget;
        this.largestSegment = largestSegment;
        this.index = index;
        this.vocabulary = vocabulary;
    }

    public static Failure tooManyClauses() {
        return Failure.invalid("a query may have at most " + MAX_CLAUSES
                + " clauses, counting each word in each field, and each spelling of a fuzzy word");
    }

    Query translate(dev.shardlog.query.model.Query query, boolean scored) throws IOException {
        Query translated = build(query, scored);
        boolean spansValues = query instanceof Prefix
                || query instanceof TermRange
                || (query instanceof NumberRange range && range.access() == Access.INDEX && range.from() < range.to());
        // Such a clause may gather a bit for every document of a segment, and one of terms has an automaton.
        if (spansValues) {
            budget.borrow(
                    largestSegment / Byte.SIZE + (translated instanceof Accountable sized ? sized.ramBytesUsed() : 0));
        }
        return translated;
    }

    private Query build(dev.shardlog.query.model.Query query, boolean scored) throws IOException {
        return switch (query) {
            case All() -> new ConstantScoreQuery(new TermQuery(new Term(Schema.INDEX, index)));
            case None() -> new BooleanQuery.Builder().build();
            case Words match -> words(match, scored);
            case Phrase phrase -> phrase(phrase, scored);
            case Exact(String path, String term) -> new TermQuery(term(path, term, scored));
            case Fuzzy(String path, String term, Fuzziness fuzziness) -> fuzzy(path, term, fuzziness);
            case Ids(List<String> ids) ->
                terms(Schema.KEY, Access.INDEX, ids.stream().map(this::scoped).toList());
            case Terms(String path, Access access, List<String> terms) -> terms(scoped(path), access, terms);
            case Prefix(String path, Access access, String prefix) ->
                new PrefixQuery(new Term(scoped(path), prefix), rewriteFor(access));
            case TermRange range ->
                TermRangeQuery.newStringRange(
                        scoped(range.path()),
                        range.from(),
                        range.to(),
                        range.includeFrom(),
                        range.includeTo(),
                        rewriteFor(range.access()));
            case Numbers(String path, Access access, long[] values) ->
                access == Access.COLUMN
                        ? SortedNumericDocValuesField.newSlowSetQuery(scoped(path), values.clone())
                        : LongPoint.newSetQuery(scoped(path), values);
            case NumberRange(String path, Access access, long from, long to) ->
                switch (access) {
                    case INDEX -> LongPoint.newRangeQuery(scoped(path), from, to);
                    case COLUMN -> SortedNumericDocValuesField.newSlowRangeQuery(scoped(path), from, to);
                    case BOTH ->
                        new IndexOrDocValuesQuery(
                                translate(new NumberRange(path, Access.INDEX, from, to), false),
                                translate(new NumberRange(path, Access.COLUMN, from, to), false));
                };
            case Exists(String path) -> new FieldExistsQuery(scoped(path));
            case Bool bool -> bool(bool, scored);
            case Best best -> new DisjunctionMaxQuery(translate(best.queries(), scored), best.tieBreaker());
            case Constant constant -> new ConstantScoreQuery(translate(constant.query(), false));
            case Boost boosted -> boosted(boosted, scored);
        };
    }

    private Query boosted(Boost boosted, boolean scored) throws IOException {
        double outer = boost;
        boost = within(boosted.factor());
        Query query = new BoostQuery(translate(boosted.query(), scored), boosted.factor());
        boost = outer;
        return query;
    }

    private double within(float factor) {
        double product = boost * Math.max(1, factor);
        if (product > MAX_BOOST) {
            throw Failure.invalid("the boosts around a clause may multiply to at most " + MAX_BOOST);
        }
        return product;
    }

    private List<Query> translate(List<dev.shardlog.query.model.Query> queries, boolean scored) throws IOException {
        List<Query> translated = new ArrayList<>();
        for (dev.shardlog.query.model.Query query : queries) {
            translated.add(translate(query, scored));
        }
        return translated;
    }

    private Query bool(Bool bool, boolean scored) throws IOException {
        BooleanQuery.Builder builder = new BooleanQuery.Builder().setMinimumNumberShouldMatch(bool.minimumShould());
        translate(bool.must(), scored).forEach(clause -> builder.add(clause, Occur.MUST));
        translate(bool.filter(), false).forEach(clause -> builder.add(clause, Occur.FILTER));
        translate(bool.should(), scored).forEach(clause -> builder.add(clause, Occur.SHOULD));
        translate(bool.mustNot(), false).forEach(clause -> builder.add(clause, Occur.MUST_NOT));
        if (bool.must().isEmpty() && bool.filter().isEmpty() && bool.should().isEmpty()) {
            if (bool.mustNot().isEmpty()) {
                return translate(new All(), false);
            }
            builder.add(translate(new All(), false), Occur.FILTER);
        }
        return builder.build();
    }

    private Query words(Words match, boolean scored) throws IOException {
        List<Query> clauses = new ArrayList<>();
        for (Analyzers.Word word : Analyzers.words(match.analysis(), match.text(), MAX_CLAUSES + 1)) {
            clauses.add(
                    match.fuzziness() != null
                            ? fuzzy(match.fields().getFirst().path(), word.text(), match.fuzziness())
                            : inAnyField(match, word.text(), scored));
        }
        if (clauses.size() <= 1) {
            return clauses.isEmpty() ? translate(match.wordless(), scored) : clauses.getFirst();
        }
        BooleanQuery.Builder builder = new BooleanQuery.Builder();
        clauses.forEach(clause -> builder.add(clause, match.all() ? Occur.MUST : Occur.SHOULD));
        return builder.setMinimumNumberShouldMatch(match.minimum().of(match.all() ? 0 : clauses.size()))
                .build();
    }

    /**
     * A word counts as common in every field if it is common in one, or a brand's name would score highest in the
     * titles that mention it in passing. Each field where it is less frequent counts it as slightly commoner still.
     */
    private Query inAnyField(Words match, String word, boolean scored) throws IOException {
        List<Term> terms = new ArrayList<>();
        NavigableSet<Long> frequencies = new TreeSet<>();
        for (Weighted field : match.fields()) {
            within(field.boost());
            terms.add(term(field.path(), word, scored));
            frequencies.add(scored ? vocabulary.frequency(terms.getLast()) : 0);
        }
        List<Query> any = new ArrayList<>();
        for (int i = 0; i < terms.size(); i++) {
            Term term = terms.get(i);
            float factor = scored
                    ? vocabulary.reweigh(
                            term,
                            frequencies.last()
                                    + frequencies
                                            .tailSet(vocabulary.frequency(term), false)
                                            .size())
                    : 1;
            any.add(new BoostQuery(new TermQuery(term), match.fields().get(i).boost() * factor));
        }
        return any.size() == 1 ? any.getFirst() : new DisjunctionMaxQuery(any, match.tieBreaker());
    }

    /** Every spelling counts as common as the commonest, or a rare misspelling would outscore the word itself. */
    private Query fuzzy(String path, String word, Fuzziness fuzziness) throws IOException {
        if (++fuzzyWords > MAX_FUZZY_WORDS) {
            throw Failure.invalid("a query may have at most " + MAX_FUZZY_WORDS + " fuzzy words, counting each field");
        }
        List<Statistics.Spelling> spellings = vocabulary.spellings(new Term(scoped(path), word), fuzziness);
        long commonest = 0;
        for (Statistics.Spelling spelling : spellings) {
            commonest = Math.max(commonest, vocabulary.frequency(term(path, spelling.term(), false)));
        }
        BooleanQuery.Builder builder = new BooleanQuery.Builder();
        for (Statistics.Spelling spelling : spellings) {
            Term term = new Term(scoped(path), spelling.term());
            float factor = Math.max(0, spelling.likeness()) * vocabulary.reweigh(term, commonest);
            builder.add(new BoostQuery(new TermQuery(term), factor), Occur.SHOULD);
        }
        return builder.build();
    }

    private Query phrase(Phrase phrase, boolean scored) throws IOException {
        List<Analyzers.Word> found = Analyzers.words(phrase.analysis(), phrase.text(), MAX_CLAUSES + 1);
        PhraseQuery.Builder builder = new PhraseQuery.Builder().setSlop(phrase.slop());
        for (Analyzers.Word word : found) {
            builder.add(term(phrase.path(), word.text(), scored), word.position());
        }
        return found.isEmpty() ? translate(phrase.wordless(), scored) : builder.build();
    }

    private Term term(String path, String text, boolean scored) throws IOException {
        if (++words > MAX_CLAUSES) {
            throw tooManyClauses();
        }
        Term term = new Term(scoped(path), text);
        if (scored) {
            vocabulary.frequency(term);
        }
        return term;
    }

    private static Query terms(String field, Access access, List<String> terms) {
        return terms.size() == 1 && access != Access.COLUMN
                ? new ConstantScoreQuery(new TermQuery(new Term(field, terms.getFirst())))
                : new TermInSetQuery(
                        rewriteFor(access),
                        field,
                        terms.stream().map(BytesRef::new).toList());
    }

    private static MultiTermQuery.RewriteMethod rewriteFor(Access access) {
        return access == Access.COLUMN
                ? MultiTermQuery.DOC_VALUES_REWRITE
                : MultiTermQuery.CONSTANT_SCORE_BLENDED_REWRITE;
    }

    private String scoped(String name) {
        return Schema.scoped(index, name);
    }
}
