package dev.shardlog.index.search;

import dev.shardlog.index.columns.Column;
import dev.shardlog.index.columns.Ranges;
import dev.shardlog.index.matching.BestClause;
import dev.shardlog.index.matching.BoolClause;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.ConstantClause;
import dev.shardlog.index.matching.LuceneClause;
import dev.shardlog.index.matching.TermClause;
import dev.shardlog.index.matching.ValueClause;
import dev.shardlog.index.matching.Wanted;
import dev.shardlog.index.matching.Window;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.Fuzziness;
import dev.shardlog.query.model.Query;
import dev.shardlog.query.model.Query.Access;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.BytesRef;

/** Turns the queries for one index into clauses. Fields are scoped to their index, so they find nothing of another. */
public final class Translator {
    private static final int MAX_CLAUSES = Query.MAX_CLAUSES;

    /** Finding a word's spellings takes milliseconds. */
    private static final int MAX_FUZZY_WORDS = 128;

    /** Boosts are multiplied and added as floats, and must not overflow. */
    private static final double MAX_BOOST = 1e30;

    /** Up to this many terms of a set are looked up one by one, and their postings kept. */
    private static final int FEW_TERMS = 16;

    /** A phrase remembers the score of each match in a window. */
    private static final int BYTES_PER_SCORE = 16;

    private final String index;
    private final Vocabulary vocabulary;
    private final Budget budget;
    private final int largestSegment;

    /** The product of the boosts around the clause in hand, and of those of them that are above 1. */
    private float boost = 1;

    private double growth = 1;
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

    Clause everything() {
        return new TermClause(new Term(Schema.INDEX, index), null);
    }

    Clause translate(Query query, boolean scored) throws IOException {
        return switch (query) {
            case Query.None() -> Clause.NOTHING;
            case Query.Words match -> words(match, scored);
            case Query.Phrase phrase -> phrase(phrase, scored);
            case Query.Exact(String path, String term) -> termClause(term(path, term, scored), 1, scored);
            case Query.Fuzzy(String path, String term, Fuzziness fuzziness) -> fuzzy(path, term, fuzziness, scored);
            case Query.Bool bool -> bool(bool, scored);
            case Query.Best best -> new BestClause(translate(best.queries(), scored), best.tieBreaker());
            case Query.Boost boosted -> boosted(boosted, scored);
            case Query.Constant constant -> constant(translate(constant.query(), false), scored);
            case Query.All() -> constant(everything(), scored);
            case Query.Ids(List<String> ids) ->
                constant(lucene(new TermInSetQuery(Schema.KEY, bytesOf(ids, this::scoped))), scored);
            case Query.Terms terms -> constant(terms(terms), scored);
            case Query.Prefix(String path, Access access, String prefix) ->
                constant(
                        values(
                                path,
                                access,
                                Wanted.prefix(new BytesRef(prefix)),
                                () -> spanning(new PrefixQuery(new Term(scoped(path), prefix)))),
                        scored);
            case Query.TermRange range -> constant(termRange(range), scored);
            case Query.Numbers(String path, Access access, long[] values) ->
                constant(
                        numbers(path, access, Ranges.of(values), () -> LongPoint.newSetQuery(scoped(path), values)),
                        scored);
            case Query.NumberRange(String path, Access access, long from, long to) ->
                constant(
                        numbers(
                                path,
                                access,
                                Ranges.between(from, to),
                                () -> LongPoint.newRangeQuery(scoped(path), from, to)),
                        scored);
            case Query.Exists(String path) -> constant(exists(scoped(path)), scored);
        };
    }

    private Clause constant(Clause matching, boolean scored) {
        return scored ? new ConstantClause(matching, boost) : matching;
    }

    private Clause boosted(Query.Boost boosted, boolean scored) throws IOException {
        float outer = boost;
        double outerGrowth = growth;
        growth = within(boosted.factor());
        boost *= boosted.factor();
        Clause clause = translate(boosted.query(), scored);
        boost = outer;
        growth = outerGrowth;
        return clause;
    }

    private double within(float factor) {
        double product = growth * Math.max(1, factor);
        if (product > MAX_BOOST) {
            throw Failure.invalid("the boosts around a clause may multiply to at most " + MAX_BOOST);
        }
        return product;
    }

    private List<Clause> translate(List<Query> queries, boolean scored) throws IOException {
        List<Clause> translated = new ArrayList<>();
        for (Query query : queries) {
            translated.add(translate(query, scored));
        }
        return translated;
    }

    private Clause bool(Query.Bool bool, boolean scored) throws IOException {
        boolean onlyExcludes = bool.must().isEmpty()
                && bool.filter().isEmpty()
                && bool.should().isEmpty();
        if (onlyExcludes && bool.mustNot().isEmpty()) {
            return constant(everything(), scored);
        }
        return new BoolClause(
                translate(bool.must(), scored),
                onlyExcludes ? List.of(everything()) : translate(bool.filter(), false),
                translate(bool.should(), scored),
                translate(bool.mustNot(), false),
                onlyExcludes ? 0 : bool.minimumShould());
    }

    private static Clause anyOf(List<Clause> clauses, int least) {
        return new BoolClause(List.of(), List.of(), clauses, List.of(), least);
    }

    private Clause words(Query.Words match, boolean scored) throws IOException {
        List<Clause> clauses = new ArrayList<>();
        for (Analyzers.Word word : Analyzers.words(match.analysis(), match.text(), MAX_CLAUSES + 1)) {
            clauses.add(
                    match.fuzziness() != null
                            ? fuzzy(match.fields().getFirst().path(), word.text(), match.fuzziness(), scored)
                            : inAnyField(match, word.text(), scored));
        }
        if (clauses.size() <= 1) {
            return clauses.isEmpty() ? translate(match.wordless(), scored) : clauses.getFirst();
        }
        return match.all()
                ? new BoolClause(
                        clauses,
                        List.of(),
                        List.of(),
                        List.of(),
                        match.minimum().of(0))
                : anyOf(clauses, match.minimum().of(clauses.size()));
    }

    /**
     * A word counts as common in every field if it is common in one, or a brand's name would score highest in the
     * titles that mention it in passing. Each field where it is less frequent counts it as slightly commoner still.
     */
    private Clause inAnyField(Query.Words match, String word, boolean scored) throws IOException {
        List<Term> terms = new ArrayList<>();
        NavigableSet<Long> frequencies = new TreeSet<>();
        for (Query.Weighted field : match.fields()) {
            within(field.boost());
            terms.add(term(field.path(), word, scored));
            frequencies.add(scored ? vocabulary.frequency(terms.getLast()) : 0);
        }
        // As in OpenSearch, it is no commoner than the sparsest field that has it has words.
        long most = Long.MAX_VALUE;
        for (Term term : terms) {
            most = scored && vocabulary.frequency(term) > 0 ? Math.min(most, vocabulary.words(term.field())) : most;
        }
        List<Clause> any = new ArrayList<>();
        for (int i = 0; i < terms.size(); i++) {
            Term term = terms.get(i);
            float factor = scored
                    ? vocabulary.reweigh(
                            term,
                            Math.min(
                                    most,
                                    frequencies.last()
                                            + frequencies
                                                    .tailSet(vocabulary.frequency(term), false)
                                                    .size()))
                    : 1;
            any.add(termClause(term, match.fields().get(i).boost() * factor, scored));
        }
        return any.size() == 1 ? any.getFirst() : new BestClause(any, match.tieBreaker());
    }

    /** Every spelling counts as common as the commonest, or a rare misspelling would outscore the word itself. */
    private Clause fuzzy(String path, String word, Fuzziness fuzziness, boolean scored) throws IOException {
        if (++fuzzyWords > MAX_FUZZY_WORDS) {
            throw Failure.invalid("a query may have at most " + MAX_FUZZY_WORDS + " fuzzy words, counting each field");
        }
        List<Statistics.Spelling> spellings = vocabulary.spellings(new Term(scoped(path), word), fuzziness);
        long commonest = 0;
        for (Statistics.Spelling spelling : spellings) {
            commonest = Math.max(commonest, vocabulary.frequency(term(path, spelling.term(), false)));
        }
        List<Clause> any = new ArrayList<>();
        for (Statistics.Spelling spelling : spellings) {
            Term term = new Term(scoped(path), spelling.term());
            any.add(termClause(term, Math.max(0, spelling.likeness()) * vocabulary.reweigh(term, commonest), scored));
        }
        return anyOf(any, 1);
    }

    private Clause phrase(Query.Phrase phrase, boolean scored) throws IOException {
        PhraseQuery.Builder builder = new PhraseQuery.Builder().setSlop(phrase.slop());
        List<Term> terms = new ArrayList<>();
        for (Analyzers.Word word : Analyzers.words(phrase.analysis(), phrase.text(), MAX_CLAUSES + 1)) {
            terms.add(term(phrase.path(), word.text(), scored));
            builder.add(terms.getLast(), word.position());
        }
        if (terms.size() <= 1) {
            return terms.isEmpty() ? translate(phrase.wordless(), scored) : termClause(terms.getFirst(), 1, scored);
        }
        Similarity.SimScorer similarity = scored ? vocabulary.similarity(boost, terms) : null;
        if (similarity != null) {
            long matches = Math.min(Window.MOST_DOCS, largestSegment);
            for (Term term : terms) {
                matches = Math.min(matches, vocabulary.frequency(term));
            }
            budget.borrow(BYTES_PER_SCORE * matches);
        }
        Clause inOrder = new LuceneClause(
                new BoostQuery(builder.build(), boost),
                vocabulary::searcherOf,
                similarity == null ? 0 : similarity.score(Float.MAX_VALUE, 1));
        // Only the documents that have every word are worth their positions.
        List<Clause> each =
                terms.stream().<Clause>map(term -> new TermClause(term, null)).toList();
        return new BoolClause(List.of(inOrder), each, List.of(), List.of(), 0);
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

    private Clause termClause(Term term, float factor, boolean scored) {
        return new TermClause(term, scored ? vocabulary.similarity(boost * factor, List.of(term)) : null);
    }

    private Clause terms(Query.Terms asked) {
        String field = scoped(asked.path());
        List<BytesRef> terms = bytesOf(asked.terms(), term -> term);
        if (asked.access() == Access.COLUMN || terms.size() > FEW_TERMS) {
            return values(
                    asked.path(), asked.access(), Wanted.terms(terms), () -> lucene(new TermInSetQuery(field, terms)));
        }
        List<Clause> any = terms.stream()
                .<Clause>map(term -> new TermClause(new Term(field, term), null))
                .toList();
        return any.size() == 1 ? any.getFirst() : anyOf(any, 1);
    }

    private Clause termRange(Query.TermRange range) {
        BytesRef from = range.from() == null ? null : new BytesRef(range.from());
        BytesRef to = range.to() == null ? null : new BytesRef(range.to());
        return values(
                range.path(),
                range.access(),
                Wanted.between(from, range.includeFrom(), to, range.includeTo()),
                () -> spanning(
                        new TermRangeQuery(scoped(range.path()), from, to, range.includeFrom(), range.includeTo())));
    }

    private Clause values(String path, Access access, Wanted wanted, Supplier<Clause> postings) {
        return switch (access) {
            case INDEX -> postings.get();
            case COLUMN -> new ValueClause(scoped(path), wanted, null);
            case BOTH -> new ValueClause(scoped(path), wanted, postings.get());
        };
    }

    /** Only numbers without a column have points. */
    private Clause numbers(String path, Access access, Ranges ranges, Supplier<org.apache.lucene.search.Query> points) {
        return access == Access.INDEX
                ? spanning(points.get())
                : new ValueClause(scoped(path), Wanted.numbers(ranges), null);
    }

    private Clause exists(String field) {
        Clause text = lucene(new FieldExistsQuery(field));
        return segment -> {
            FieldInfo built = segment.reader().getFieldInfos().fieldInfo(field);
            Column changing = segment.leaf().changing(field);
            if (built != null && built.hasNorms()) {
                return text.open(segment);
            }
            boolean hasTerms = changing != null
                    ? changing.hasTerms()
                    : built != null && built.getDocValuesType() == DocValuesType.SORTED_SET;
            return new ValueClause(field, Wanted.anything(hasTerms), null).open(segment);
        };
    }

    /** Such a query may gather a bit for every document of a segment, and one of terms has an automaton. */
    private Clause spanning(org.apache.lucene.search.Query query) {
        budget.borrow(largestSegment / Byte.SIZE + (query instanceof Accountable sized ? sized.ramBytesUsed() : 0));
        return lucene(query);
    }

    private Clause lucene(org.apache.lucene.search.Query query) {
        budget.borrow(2L * Math.min(Window.MOST_DOCS, largestSegment) / Byte.SIZE);
        return new LuceneClause(query, vocabulary::searcherOf, 0);
    }

    private static List<BytesRef> bytesOf(List<String> texts, Function<String, String> name) {
        return texts.stream().map(name).map(BytesRef::new).toList();
    }

    private String scoped(String name) {
        return Schema.scoped(index, name);
    }
}
