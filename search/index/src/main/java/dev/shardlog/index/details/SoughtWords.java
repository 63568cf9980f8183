package dev.shardlog.index.details;

import dev.shardlog.index.analysis.WordGraph;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.queries.Patterns;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.query.hits.Highlight;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.queries.Bool;
import dev.shardlog.query.queries.BoolPrefix;
import dev.shardlog.query.queries.Boost;
import dev.shardlog.query.queries.Boosting;
import dev.shardlog.query.queries.ConstantScore;
import dev.shardlog.query.queries.DisMax;
import dev.shardlog.query.queries.FunctionScore;
import dev.shardlog.query.queries.Fuzziness;
import dev.shardlog.query.queries.Fuzzy;
import dev.shardlog.query.queries.Match;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.Nested;
import dev.shardlog.query.queries.PatternMatch;
import dev.shardlog.query.queries.PhrasePrefix;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.ScoredTerm;
import dev.shardlog.query.queries.SynonymTerms;
import dev.shardlog.query.queries.TermPrefix;
import dev.shardlog.query.queries.TermRange;
import dev.shardlog.query.queries.WordValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanMultiTermQueryWrapper;
import org.apache.lucene.queries.spans.SpanNearQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.apache.lucene.util.automaton.ByteRunnable;
import org.jspecify.annotations.Nullable;

/** Lists what a query seeks in one field, as queries that Lucene's highlighter can find in a text. */
final class SoughtWords {
    /** The field of all those queries. */
    static final String FIELD = "text";

    private static final int STEPS_PER_TERM = 20;
    private static final int STEPS_PER_AUTOMATON = 50_000;
    private static final int BYTES_PER_FUZZY_LETTER = 16 << 10;

    private final Highlight field;
    private final Set<String> booleans;
    private final Budget budget;
    private final Set<org.apache.lucene.search.Query> found = new LinkedHashSet<>();

    private SoughtWords(Highlight field, Set<String> booleans, Budget budget) {
        this.booleans = booleans;
        this.field = field;
        this.budget = budget;
    }

    static Set<org.apache.lucene.search.Query> of(Query query, Highlight field, Set<String> booleans, Budget budget)
            throws IOException {
        SoughtWords sought = new SoughtWords(field, booleans, budget);
        sought.add(query);
        return sought.found;
    }

    private boolean counts(String path) {
        return field.anyField() ? !booleans.contains(path) : field.path().equals(path);
    }

    private void add(Query query) throws IOException {
        budget.spendOnDetails(STEPS_PER_TERM);
        switch (query) {
            case Bool bool ->
                addAll(Stream.of(bool.must(), bool.filter(), bool.should())
                        .flatMap(List::stream)
                        .toList());
            case DisMax any -> addAll(any.queries());
            case Nested nested -> add(nested.query());
            case Boost boosted -> add(boosted.query());
            case Boosting boosting -> add(boosting.positive());
            case ConstantScore constant -> add(constant.query());
            case FunctionScore functions -> add(functions.query());
            case Match match when isSought(match) -> analyse(match.text(), () -> addWords(match, null));
            case BoolPrefix typed
            when isSought(typed.match()) -> analyse(typed.match().text(), () -> addWords(typed.match(), typed));
            case MatchPhrase phrase when counts(phrase.path()) -> analyse(phrase.text(), () -> addPhrase(phrase));
            case PhrasePrefix(MatchPhrase phrase, int _)
            when counts(phrase.path()) -> analyse(phrase.text(), () -> addUnfinishedPhrase(phrase));
            case ScoredTerm(String path, String text) when counts(path) -> found.add(new TermQuery(term(text)));
            case dev.shardlog.query.queries.Terms terms when counts(terms.path()) -> addAsOne(terms.terms());
            case SynonymTerms(String path, List<String> terms) when counts(path) -> addTerms(terms);
            case Fuzzy fuzzy when counts(fuzzy.path()) -> addFuzzy(fuzzy.term(), fuzzy.fuzziness());
            case TermPrefix prefix when counts(prefix.path()) -> found.add(prefixOf(prefix.prefix()));
            case TermRange range
            when counts(range.path()) && !range.isExists() ->
                found.add(counted(TermRangeQuery.newStringRange(
                        FIELD, range.from(), range.to(), range.includeFrom(), range.includeTo())));
            case PatternMatch match
            when counts(match.path()) -> found.add(Patterns.queryOf(FIELD, match.pattern(), budget));
            default -> {}
        }
    }

    private boolean isSought(Match match) {
        return match.fields().stream().anyMatch(each -> counts(each.path()));
    }

    private void analyse(String text, IORunnable add) throws IOException {
        budget.analysing(text, () -> {
            add.run();
            return found;
        });
    }

    private void addAll(List<Query> queries) throws IOException {
        for (Query query : queries) {
            add(query);
        }
    }

    private void addTerms(List<String> texts) {
        texts.forEach(text -> found.add(new TermQuery(term(text))));
    }

    private void addAsOne(List<String> texts) {
        if (texts.size() > 1) {
            found.add(new AnyWord(
                    texts.stream().map(text -> term(text).text()).collect(Collectors.toSet()), found.size()));
        } else {
            addTerms(texts);
        }
    }

    private void addWords(Match match, @Nullable BoolPrefix typed) throws IOException {
        BoolPrefix unfinished = typed != null && Analyzers.endsInWord(match.analysis(), match.text()) ? typed : null;

        List<Analyzers.Word> words = Analyzers.words(match.analysis(), match.text(), Query.MAX_CLAUSES);
        if (!Analyzers.haveAlternatives(words)) {
            for (Analyzers.Word word : words) {
                addWord(match, word.text(), word.position() == words.getLast().position() ? unfinished : null);
            }
            return;
        }
        var graph = new WordGraph(Analyzers.of(match.analysis()), FIELD).words(match.text(), false);
        List<org.apache.lucene.search.Query> stretches = partsOf(graph);
        for (int i = 0; i < stretches.size(); i++) {
            addStretch(match, stretches.get(i), i == stretches.size() - 1 ? unfinished : null);
        }
    }

    private static List<org.apache.lucene.search.Query> partsOf(org.apache.lucene.search.Query graph) {
        if (graph instanceof MatchNoDocsQuery) {
            return List.of();
        }
        return graph instanceof BooleanQuery several
                ? several.clauses().stream().map(BooleanClause::query).toList()
                : List.of(graph);
    }

    /** One place in a graph of words, with all that may stand there. */
    private void addStretch(Match match, org.apache.lucene.search.Query stretch, @Nullable BoolPrefix unfinished)
            throws IOException {
        if (stretch instanceof TermQuery word) {
            addWord(match, word.getTerm().text(), unfinished);
            return;
        }
        if (stretch instanceof SynonymQuery synonyms) {
            addTerms(synonyms.getTerms().stream().map(Term::text).toList());
            return;
        }
        for (var path : partsOf(stretch)) {
            List<Analyzers.Word> words = Analyzers.wordsOf(path);
            if (words.size() > 1 && match.synonymPhrases()) {
                addInOrder(words, 0, unfinished != null);
            } else if (unfinished != null && match.synonymPhrases()) {
                found.add(prefixOf(words.getFirst().text()));
            } else {
                for (Analyzers.Word word : words) {
                    addWord(match, word.text(), null);
                }
            }
        }
    }

    private void addWord(Match match, String text, @Nullable BoolPrefix unfinished) throws IOException {
        WordValues values = match.fields().stream()
                .filter(each -> counts(each.path()))
                .findFirst()
                .orElseThrow()
                .values();
        if (values != null && (match.fields().size() == 1 || !field.anyField())) {
            add(values.queryOf(text, unfinished != null));
        } else if (unfinished != null) {
            add(unfinished.ending(text));
        } else if (match.fuzziness() != null) {
            addFuzzy(text, match.fuzziness());
        } else {
            found.add(new TermQuery(term(text)));
        }
    }

    /** A {@link FuzzyQuery} would make its automaton again for each hit. */
    private void addFuzzy(String text, Fuzziness fuzziness) {
        int edits = fuzziness.editsFor(text);
        if (edits == 0) {
            found.add(new TermQuery(term(text)));
            return;
        }
        budget.spendOnDetails(STEPS_PER_AUTOMATON);
        budget.borrow((long) BYTES_PER_FUZZY_LETTER * text.length());
        ByteRunnable near = FuzzyQuery.getFuzzyAutomaton(
                        text, edits, fuzziness.prefixLength(), fuzziness.transpositions())
                .getByteRunnable();
        found.add(new FuzzyQuery(term(text), edits, fuzziness.prefixLength(), 1, fuzziness.transpositions()) {
            @Override
            public void visit(QueryVisitor visitor) {
                visitor.consumeTermsMatching(this, FIELD, () -> (ByteRunAutomaton) near);
            }
        });
    }

    private void addPhrase(MatchPhrase phrase) throws IOException {
        if (!Analyzers.words(phrase.analysis(), phrase.text(), Query.MAX_CLAUSES).stream()
                .map(word -> term(word.text()))
                .toList()
                .isEmpty()) {
            found.add(new WordGraph(Analyzers.of(phrase.analysis()), FIELD)
                    .phrase(phrase.text(), phrase.slop(), List::of));
        }
    }

    private void addUnfinishedPhrase(MatchPhrase phrase) throws IOException {
        List<Analyzers.Word> words = Analyzers.words(phrase.analysis(), phrase.text(), Query.MAX_CLAUSES);
        // With slop, a graph gives each of its paths whole.
        if (Analyzers.haveAlternatives(words)
                && new WordGraph(Analyzers.of(phrase.analysis()), FIELD).phrase(phrase.text(), 1, List::of)
                        instanceof BooleanQuery paths) {
            partsOf(paths).forEach(path -> addUnfinished(Analyzers.wordsOf(path), phrase.slop()));
        } else {
            addUnfinished(words, phrase.slop());
        }
    }

    private void addUnfinished(List<Analyzers.Word> words, int slop) {
        if (words.isEmpty() || words.getFirst().position() == words.getLast().position()) {
            words.forEach(word -> found.add(new SpanMultiTermQueryWrapper<>(prefixOf(word.text()))));
        } else {
            addInOrder(words, slop, true);
        }
    }

    private void addInOrder(List<Analyzers.Word> words, int slop, boolean unfinished) {
        Map<Integer, List<SpanQuery>> byPosition = new TreeMap<>();
        words.forEach(word -> byPosition
                .computeIfAbsent(word.position(), first -> new ArrayList<>())
                .add(
                        unfinished && word.position() == words.getLast().position()
                                ? new SpanMultiTermQueryWrapper<>(prefixOf(word.text()))
                                : new SpanTermQuery(term(word.text()))));
        SpanQuery[] spans = byPosition.values().stream().map(WordGraph::anyOf).toArray(SpanQuery[]::new);
        int gaps = words.getLast().position() - words.getFirst().position() + 1 - spans.length;
        found.add(new SpanNearQuery(spans, slop + Math.max(0, gaps), slop == 0));
    }

    private PrefixQuery prefixOf(String text) {
        return counted(new PrefixQuery(term(text)));
    }

    private <Q extends AutomatonQuery> Q counted(Q query) {
        budget.borrow(query.ramBytesUsed());
        return query;
    }

    private Term term(String text) {
        budget.spendOnDetails(STEPS_PER_TERM);
        budget.borrow(Statistics.bytesOf(text));
        return new Term(FIELD, text);
    }
}
