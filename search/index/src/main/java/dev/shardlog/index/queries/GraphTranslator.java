package dev.shardlog.index.queries;

import dev.shardlog.index.analysis.WordGraph;
import dev.shardlog.index.matching.BoolClause;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.ConstantClause;
import dev.shardlog.index.matching.DisMaxClause;
import dev.shardlog.index.matching.LuceneClause;
import dev.shardlog.index.matching.TermClause;
import dev.shardlog.index.matching.Window;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.query.queries.BoolPrefix;
import dev.shardlog.query.queries.Match;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.WordValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.FieldMaskingSpanQuery;
import org.apache.lucene.queries.spans.SpanNearQuery;
import org.apache.lucene.queries.spans.SpanOrQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** Translates the matches and phrases whose words are a {@link WordGraph}. */
record GraphTranslator(Translator translator, boolean scored) {
    /** Lucene keeps a block of postings and one of positions for each term. */
    private static final int BYTES_PER_TERM = 4096;

    /** Whether plain lists of words will not do. */
    static boolean isNeededFor(List<Analyzers.Word> words) {
        if (words.size() > dev.shardlog.query.queries.Query.MAX_CLAUSES) {
            throw Translator.tooManyClauses();
        }
        return Analyzers.haveAlternatives(words);
    }

    /** @param unfinished null unless the last word is a prefix */
    MatchTranslator.Parts match(Match match, @Nullable BoolPrefix unfinished) throws IOException {
        Query query = new WordGraph(Analyzers.of(match.analysis()), "").words(match.text(), match.all());
        if (!(query instanceof BooleanQuery stretches)) {
            return new MatchTranslator.Parts(List.of(choice(match, query, unfinished)), false);
        }
        List<Clause> clauses = new ArrayList<>();
        for (BooleanClause stretch : stretches) {
            clauses.add(choice(
                    match,
                    stretch.query(),
                    clauses.size() == stretches.clauses().size() - 1 ? unfinished : null));
        }
        return new MatchTranslator.Parts(clauses, true);
    }

    private Clause choice(Match match, Query query, @Nullable BoolPrefix unfinished) throws IOException {
        List<Clause> any = new ArrayList<>();
        return switch (query) {
            case TermQuery word ->
                MatchTranslator.word(translator, match, word.getTerm().text(), unfinished, scored);
            case SynonymQuery synonyms -> {
                List<String> words =
                        synonyms.getTerms().stream().map(Term::text).toList();
                yield match.fields().size() == 1
                        ? synonymsIn(match.fields().getFirst(), words)
                        : MatchTranslator.inAnyField(translator, match, words, scored);
            }
            case MatchNoDocsQuery _ -> Clause.NOTHING;
            case PhraseQuery phrase -> path(match, phrase, unfinished != null);
            case BooleanQuery paths -> {
                for (BooleanClause path : paths) {
                    any.add(unfinished != null ? path(match, path.query(), true) : choice(match, path.query(), null));
                }
                yield BoolClause.anyOf(any, 1);
            }
            default -> throw new IllegalStateException("a graph of words has no " + query.getClass());
        };
    }

    /** One path through a stretch of the graph. */
    private Clause path(Match match, Query path, boolean unfinished) throws IOException {
        if (!match.synonymPhrases()) {
            // As in OpenSearch, the last word is then no prefix.
            List<Clause> all = new ArrayList<>();
            for (Analyzers.Word word : Analyzers.wordsOf(path)) {
                all.add(MatchTranslator.word(translator, match, word.text(), null, scored));
            }
            return new BoolClause(all, List.of(), List.of(), List.of(), 0);
        }
        List<Clause> any = new ArrayList<>();
        for (Match.Weighted field : match.fields()) {
            if (field.values() != null) {
                throw WordValues.noPhrase(field.path());
            }
            any.add(translator.boosted(
                    field.boost(),
                    () -> unfinished
                            ? PhrasePrefixTranslator.translate(
                                    translator,
                                    field.path(),
                                    Analyzers.wordsOf(path),
                                    0,
                                    FuzzyQuery.defaultMaxExpansions,
                                    scored)
                            : PhraseTranslator.translate(
                                    translator, field.path(), Analyzers.wordsOf(path), 0, scored)));
        }
        return any.size() == 1 ? any.getFirst() : new DisMaxClause(any, match.tieBreaker());
    }

    private Clause synonymsIn(Match.Weighted field, List<String> words) throws IOException {
        WordValues values = field.values();
        if (values == null) {
            return synonyms(field.path(), words);
        }
        return values.hasTerms() ? keywordSynonyms(termsOf(field.path(), words)) : Clause.NOTHING;
    }

    /** Lucene's query would miss the values that have changed. A keyword has a term at most once, so its score goes by how many it has. */
    private Clause keywordSynonyms(List<Term> terms) throws IOException {
        Similarity.SimScorer similarity =
                scored ? translator.vocabulary().similarity(translator.boost(), List.of(commonest(terms))) : null;
        if (similarity == null) {
            return anyOf(terms);
        }
        List<Clause> each =
                terms.stream().<Clause>map(term -> new TermClause(term, null)).toList();
        List<Clause> byCount = new ArrayList<>();
        for (int count = 1; count <= terms.size(); count++) {
            translator.budget().borrow((long) BYTES_PER_TERM * terms.size());
            byCount.add(new ConstantClause(BoolClause.anyOf(each, count), similarity.score(count, 1)));
        }
        return new DisMaxClause(byCount, 0);
    }

    private List<Term> termsOf(String path, List<String> words) throws IOException {
        List<Term> terms = new ArrayList<>();
        for (String word : words) {
            terms.add(translator.term(path, word, scored));
        }
        return terms;
    }

    private Term commonest(List<Term> terms) throws IOException {
        Term commonest = terms.getFirst();
        for (Term term : terms) {
            if (translator.vocabulary().frequency(term)
                    > translator.vocabulary().frequency(commonest)) {
                commonest = term;
            }
        }
        return commonest;
    }

    /** They score as one word, which is as common as the commonest of them. */
    Clause synonyms(String path, List<String> words) throws IOException {
        SynonymQuery.Builder query = new SynonymQuery.Builder(translator.scoped(path));
        List<Term> terms = termsOf(path, words);
        terms.forEach(query::addTerm);
        return scored
                ? run(query.build(), terms.size(), List.of(commonest(terms)), List.of(anyOf(terms)))
                : anyOf(terms);
    }

    /**
     * Null if the words have alternatives only one for one.
     *
     * @param ofPath translates one whole path, for a phrase with slop
     */
    @Nullable
    Clause paths(MatchPhrase phrase, WordGraph.Endings endings, IOFunction<List<Analyzers.Word>, Clause> ofPath)
            throws IOException {
        Query query = new WordGraph(Analyzers.of(phrase.analysis()), translator.scoped(phrase.path()))
                .phrase(phrase.text(), phrase.slop(), endings);
        if (query instanceof BooleanQuery paths) {
            List<Clause> any = new ArrayList<>();
            for (BooleanClause path : paths) {
                any.add(ofPath.apply(Analyzers.wordsOf(path.query())));
            }
            return BoolClause.anyOf(any, 1);
        }
        if (!(query instanceof SpanQuery)) {
            return null;
        }
        Set<Term> terms = new TreeSet<>();
        query.visit(QueryVisitor.termCollector(terms));
        for (Term term : terms) {
            var _ = translator.term(phrase.path(), term.text(), scored);
        }
        return run(query, terms.size(), present(terms), List.of(anyOf(terms)));
    }

    Clause phrase(MatchPhrase phrase, List<Analyzers.Word> words) throws IOException {
        Clause paths = paths(
                phrase,
                List::of,
                path -> PhraseTranslator.translate(translator, phrase.path(), path, phrase.slop(), scored));
        if (paths != null) {
            return paths;
        }
        return words.getFirst().position() == words.getLast().position()
                ? synonyms(
                        phrase.path(), words.stream().map(Analyzers.Word::text).toList())
                : inOrder(byPosition(phrase.path(), words), phrase.slop());
    }

    NavigableMap<Integer, List<Term>> byPosition(String path, List<Analyzers.Word> words) throws IOException {
        NavigableMap<Integer, List<Term>> terms = new TreeMap<>();
        for (Analyzers.Word word : words) {
            terms.computeIfAbsent(word.position(), first -> new ArrayList<>())
                    .add(translator.term(path, word.text(), scored));
        }
        return terms;
    }

    /** The terms of a lone position each score by themselves. */
    Clause anyOrInOrder(NavigableMap<Integer, List<Term>> byPosition, int slop) throws IOException {
        List<Term> last = byPosition.sequencedValues().getLast();
        return byPosition.size() == 1 || last.isEmpty()
                ? BoolClause.anyOf(
                        last.stream()
                                .map(term -> translator.termClause(term, 1, scored))
                                .toList(),
                        1)
                : inOrder(byPosition, slop);
    }

    /** Words without gaps, and then any of the endings in another field, whose positions are the same. */
    Clause endingElsewhere(String path, List<Analyzers.Word> words, String otherPath, List<String> endings)
            throws IOException {
        List<List<Term>> choices = new ArrayList<>(byPosition(path, words).values());
        choices.add(new ArrayList<>());
        for (String ending : endings) {
            choices.getLast().add(translator.term(otherPath, ending, scored));
        }
        SpanQuery[] spans = choices.stream()
                .map(terms ->
                        new SpanOrQuery(terms.stream().map(SpanTermQuery::new).toArray(SpanQuery[]::new)))
                .map(any -> new FieldMaskingSpanQuery(any, translator.scoped(path)))
                .toArray(SpanQuery[]::new);
        List<Term> all = choices.stream().flatMap(List::stream).toList();
        return run(
                new SpanNearQuery(spans, 0, true),
                all.size(),
                present(all.stream().distinct().toList()),
                choices.stream().map(GraphTranslator::anyOf).toList());
    }

    /** A phrase with a choice of terms at each position. */
    private Clause inOrder(NavigableMap<Integer, List<Term>> byPosition, int slop) throws IOException {
        MultiPhraseQuery.Builder query = new MultiPhraseQuery.Builder().setSlop(slop);
        byPosition.forEach((position, terms) -> query.add(terms.toArray(Term[]::new), position));
        List<Term> all = byPosition.values().stream().flatMap(List::stream).toList();
        return run(
                query.build(),
                all.size(),
                present(all),
                byPosition.values().stream().map(GraphTranslator::anyOf).toList());
    }

    /** Those whose rarities count toward a phrase's score. */
    private List<Term> present(Collection<Term> terms) throws IOException {
        List<Term> present = new ArrayList<>();
        for (Term term : terms) {
            if (scored && translator.vocabulary().frequency(term) > 0) {
                present.add(term);
            }
        }
        return present.isEmpty() ? List.copyOf(terms) : present;
    }

    private static Clause anyOf(Collection<Term> terms) {
        List<Clause> any =
                terms.stream().<Clause>map(term -> new TermClause(term, null)).toList();
        return any.size() == 1 ? any.getFirst() : BoolClause.anyOf(any, 1);
    }

    /**
     * @param weighed the terms whose rarities are added up
     * @param required what narrows the documents that Lucene is asked about
     */
    private Clause run(Query query, int terms, List<Term> weighed, List<Clause> required) {
        if (terms == 0) {
            return Clause.NOTHING;
        }
        Similarity.SimScorer similarity =
                scored ? translator.vocabulary().similarity(translator.boost(), weighed) : null;
        translator
                .budget()
                .borrow((long) PhraseTranslator.BYTES_PER_SCORE
                                * Math.min(Window.MOST_DOCS, translator.largestSegment())
                        + (long) BYTES_PER_TERM * terms);
        Clause clause = new LuceneClause(
                query,
                segment -> scoringBy(similarity, translator.vocabulary().searcherOf(segment)),
                similarity == null ? 0 : similarity.score(Float.MAX_VALUE, 1));
        return new BoolClause(List.of(clause), required, List.of(), List.of(), 0);
    }

    /** Left alone, Lucene would go by only those terms that the segment has. */
    private static IndexSearcher scoringBy(Similarity.@Nullable SimScorer similarity, IndexSearcher searcher) {
        if (similarity != null) {
            searcher.setSimilarity(new Similarity() {
                @Override
                public Similarity.SimScorer scorer(float boost, CollectionStatistics field, TermStatistics... terms) {
                    return similarity;
                }
            });
        }
        return searcher;
    }
}
