package dev.shardlog.index.queries;

import dev.shardlog.index.columns.Ranges;
import dev.shardlog.index.geo.Area;
import dev.shardlog.index.geo.AreaClause;
import dev.shardlog.index.hits.Sorting;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.ConstantClause;
import dev.shardlog.index.matching.DisMaxClause;
import dev.shardlog.index.matching.EnclosedClause;
import dev.shardlog.index.matching.LuceneClause;
import dev.shardlog.index.matching.NestedClause;
import dev.shardlog.index.matching.TermClause;
import dev.shardlog.index.matching.ValueClause;
import dev.shardlog.index.matching.Wanted;
import dev.shardlog.index.matching.Window;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.queries.Bool;
import dev.shardlog.query.queries.BoolPrefix;
import dev.shardlog.query.queries.Boost;
import dev.shardlog.query.queries.Boosting;
import dev.shardlog.query.queries.ConstantScore;
import dev.shardlog.query.queries.DisMax;
import dev.shardlog.query.queries.Enclosed;
import dev.shardlog.query.queries.Exists;
import dev.shardlog.query.queries.FunctionScore;
import dev.shardlog.query.queries.Fuzzy;
import dev.shardlog.query.queries.GeoBox;
import dev.shardlog.query.queries.GeoDistance;
import dev.shardlog.query.queries.Ids;
import dev.shardlog.query.queries.Match;
import dev.shardlog.query.queries.MatchAll;
import dev.shardlog.query.queries.MatchNone;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.Nested;
import dev.shardlog.query.queries.NumberRange;
import dev.shardlog.query.queries.Numbers;
import dev.shardlog.query.queries.PatternMatch;
import dev.shardlog.query.queries.PhrasePrefix;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.Query.Access;
import dev.shardlog.query.queries.QueryString;
import dev.shardlog.query.queries.ScoredTerm;
import dev.shardlog.query.queries.Slice;
import dev.shardlog.query.queries.SynonymTerms;
import dev.shardlog.query.queries.TermPrefix;
import dev.shardlog.query.queries.TermRange;
import dev.shardlog.query.queries.Terms;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Turns the queries for one index into clauses. Fields are scoped to their index, so they find nothing of another. */
public final class Translator {
    private static final int MAX_CLAUSES = Query.MAX_CLAUSES;

    /** Finding a word's spellings takes milliseconds. */
    private static final int MAX_FUZZY_WORDS = 128;

    /** Boosts are multiplied and added as floats, and must not overflow. */
    private static final double MAX_BOOST = 1e30;

    private static final int MOST_NOTED_TERMS = 64;

    private final List<Term> firstTerms = new ArrayList<>();
    private final String index;
    private final Vocabulary vocabulary;
    private final Budget budget;
    private final int largestSegment;

    /** The product of the boosts around the clause in hand, and of those of them that are above 1. */
    private float boost = 1;

    private double growth = 1;
    private int words;
    private int fuzzyWords;
    private @Nullable Profile profile;

    public Translator(String index, Vocabulary vocabulary, Budget budget, int largestSegment) {
        this.budget = budget;
        this.largestSegment = largestSegment;
        this.index = index;
        this.vocabulary = vocabulary;
    }

    public static Failure tooManyClauses() {
        return Failure.invalid("a query may have at most " + MAX_CLAUSES
                + " clauses, counting each word in each field, and each spelling of a fuzzy word");
    }

    public Clause everything() {
        return new TermClause(new Term(Schema.INDEX, index), null);
    }

    /** Has it time what it translates from now on. */
    public void profileInto(Profile timings) {
        profile = timings;
    }

    public Clause translate(Query query, boolean scored) throws IOException {
        return profile == null ? clauseOf(query, scored) : profile.timing(query, () -> clauseOf(query, scored));
    }

    private Clause clauseOf(Query query, boolean scored) throws IOException {
        return switch (query) {
            case Bool bool -> BoolTranslator.translate(this, bool, scored);
            // Lucene takes this for a constant_score, so the 0 does not count toward a min_score within.
            case Boost(Query inner, float factor)
            when factor == 0 -> boosted(0, () -> constant(matching(inner), scored));
            case Boost boosted -> boosted(boosted.factor(), () -> translate(boosted.query(), scored));
            case Boosting boosting -> unboosted(boosting.withBoost(boost), scored);
            case ConstantScore constant -> constant(matching(constant.query()), scored);
            case DisMax any -> new DisMaxClause(translate(any.queries(), scored), any.tieBreaker());
            case Exists(String path) -> constant(ExistsTranslator.translate(this, scoped(path)), scored);
            case Fuzzy fuzzy -> FuzzyTranslator.translate(this, fuzzy.path(), fuzzy.term(), fuzzy.fuzziness(), scored);
            case GeoBox box ->
                constant(new AreaClause(scoped(box.path()), Area.box(box.southWest(), box.northEast())), scored);
            case GeoDistance circle ->
                constant(new AreaClause(scoped(circle.path()), Area.circle(circle.center(), circle.meters())), scored);
            case Ids ids -> constant(new EnclosedClause(index, "", TermsTranslator.translate(this, ids)), scored);
            case Nested nested -> nested(nested, scored ? nested.scoring() : Nested.Scoring.NONE);
            case Enclosed(String path, Query outer) -> new EnclosedClause(index, path, translate(outer, scored));
            case Match match -> MatchTranslator.translate(this, match, null, scored);
            case BoolPrefix typed -> MatchTranslator.translate(this, typed.match(), typed, scored);
            case FunctionScore functions -> FunctionTranslator.translate(this, functions, scored);
            case PatternMatch pattern -> constant(RangeTranslator.translate(this, pattern), scored);
            case PhrasePrefix phrase ->
                budget.analysing(phrase.phrase().text(), () -> PhrasePrefixTranslator.translate(this, phrase, scored));
            // It stays unread only where the index is not known yet, and so has no documents.
            case QueryString() -> Clause.NOTHING;
            case MatchAll() -> constant(everything(), scored);
            case MatchNone() -> Clause.NOTHING;
            case MatchPhrase phrase ->
                budget.analysing(phrase.text(), () -> PhraseTranslator.translate(this, phrase, scored));
            case NumberRange range -> constant(RangeTranslator.translate(this, range), scored);
            case Numbers numbers -> constant(TermsTranslator.translate(this, numbers), scored);
            case TermPrefix prefix -> constant(RangeTranslator.translate(this, prefix), scored);
            case ScoredTerm(String path, String term) -> termClause(term(path, term, scored), 1, scored);
            case Slice slice ->
                new ValueClause(
                        Schema.TIE, Wanted.numbers(Ranges.between(slice.leastHash(), slice.greatestHash())), null);
            case SynonymTerms(String path, List<String> terms) ->
                new GraphTranslator(this, scored).synonyms(path, terms);
            case TermRange range -> constant(RangeTranslator.translate(this, range), scored);
            case Terms terms -> constant(TermsTranslator.translate(this, terms), scored);
        };
    }

    private Clause nested(Nested nested, Nested.Scoring scoring) throws IOException {
        return new NestedClause(
                index,
                nested.path(),
                scoring == Nested.Scoring.NONE ? matching(nested.query()) : translate(nested.query(), true),
                scoring);
    }

    /** What sorts need in this index, given the filters of the nested ones. */
    public Sorting sorting(Map<String, Query> filters) throws IOException {
        Map<String, Clause> clauses = new HashMap<>();
        for (Map.Entry<String, Query> filter : filters.entrySet()) {
            if (!(filter.getValue() instanceof MatchAll)) {
                clauses.put(filter.getKey(), fresh().translate(filter.getValue(), false));
            }
        }
        return new Sorting(index, clauses);
    }

    /** Another for the same index, for queries that this one has counted against its limits already. */
    public Translator fresh() {
        return new Translator(index, vocabulary, budget, largestSegment);
    }

    /** About what it has cost so far, in words. */
    public int weight() {
        return 1 + words + 100 * fuzzyWords;
    }

    /** Those that it has met so far, unless they are very many. */
    public List<Term> firstTerms() {
        return firstTerms;
    }

    String index() {
        return index;
    }

    Vocabulary vocabulary() {
        return vocabulary;
    }

    Budget budget() {
        return budget;
    }

    int largestSegment() {
        return largestSegment;
    }

    float boost() {
        return boost;
    }

    void countFuzzyWord() {
        if (++fuzzyWords > MAX_FUZZY_WORDS) {
            throw Failure.invalid("a query may have at most " + MAX_FUZZY_WORDS + " fuzzy words, counting each field");
        }
    }

    Clause constant(Clause matching, boolean scored) {
        return scored ? new ConstantClause(matching, boost) : matching;
    }

    Clause boosted(float factor, IOSupplier<Clause> within) throws IOException {
        float outer = boost;
        double outerGrowth = growth;
        growth = within(factor);
        boost *= factor;
        Clause clause = within.get();
        boost = outer;
        growth = outerGrowth;
        return clause;
    }

    /** Translates a query whose scores are thrown away, as those of a {@code constant_score}'s filter are. */
    public Clause matching(Query query) throws IOException {
        return unboosted(DroppedBoosts.without(query), false);
    }

    /** Translates as if no boost were around. */
    Clause unboosted(Query query, boolean scored) throws IOException {
        float outer = boost;
        boost = 1;
        Clause clause = translate(query, scored);
        boost = outer;
        return clause;
    }

    double within(float factor) {
        double product = growth * Math.max(1, factor);
        if (product > MAX_BOOST) {
            throw Failure.invalid("the boosts around a clause may multiply to at most " + MAX_BOOST);
        }
        return product;
    }

    List<Clause> translate(List<Query> queries, boolean scored) throws IOException {
        List<Clause> translated = new ArrayList<>();
        for (Query query : queries) {
            translated.add(translate(query, scored));
        }
        return translated;
    }

    Term term(String path, String text, boolean scored) throws IOException {
        if (++words > MAX_CLAUSES) {
            throw tooManyClauses();
        }
        Term term = new Term(scoped(path), text);
        if (firstTerms.size() < MOST_NOTED_TERMS) {
            firstTerms.add(term);
        }
        if (scored) {
            vocabulary.frequency(term);
        }
        return term;
    }

    Clause termClause(Term term, float factor, boolean scored) {
        return new TermClause(term, scored ? vocabulary.similarity(boost * factor, List.of(term)) : null);
    }

    Clause values(String path, Access access, Wanted wanted, Supplier<Clause> postings) {
        return switch (access) {
            case INDEX -> postings.get();
            case COLUMN -> new ValueClause(scoped(path), wanted, null);
            case BOTH -> new ValueClause(scoped(path), wanted, postings.get());
        };
    }

    /** Only numbers without a column have points. */
    Clause numbers(String path, Access access, Ranges ranges, Supplier<org.apache.lucene.search.Query> points) {
        return access == Access.INDEX
                ? spanning(points.get())
                : new ValueClause(scoped(path), Wanted.numbers(ranges), null);
    }

    /** Such a query may gather a bit for every document of a segment, and one of terms has an automaton. */
    Clause spanning(org.apache.lucene.search.Query query) {
        budget.borrow(largestSegment / Byte.SIZE + (query instanceof Accountable sized ? sized.ramBytesUsed() : 0));
        return lucene(query);
    }

    Clause lucene(org.apache.lucene.search.Query query) {
        budget.borrow(2L * Math.min(Window.MOST_DOCS, largestSegment) / Byte.SIZE);
        return new LuceneClause(query, vocabulary::searcherOf, 0);
    }

    /** Every segment compares it with the names that it knows, which is quickest if they are the same objects. */
    String scoped(String name) {
        return Schema.scoped(index, name).intern();
    }
}
