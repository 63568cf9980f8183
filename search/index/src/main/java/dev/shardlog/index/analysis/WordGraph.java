package dev.shardlog.index.analysis;

import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanNearQuery;
import org.apache.lucene.queries.spans.SpanOrQuery;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.queries.spans.SpanTermQuery;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.QueryBuilder;
import org.apache.lucene.util.graph.GraphTokenStreamFiniteStrings;

/**
 * The words of a query where some stand in others' place, as synonyms do. One may stand for several, which makes them a graph.
 * The queries that it gives hold terms, synonyms, phrases and spans, or match nothing.
 */
public final class WordGraph extends QueryBuilder {
    /** Gives what the last word of a phrase stands for. */
    public interface Endings {
        List<Term> of(Term word) throws IOException;
    }

    private final String field;
    private Endings endings = List::of;

    public WordGraph(Analyzer analyzer, String field) {
        super(analyzer);
        this.field = field;
        setAutoGenerateMultiTermSynonymsPhraseQuery(true);
        setEnableGraphQueries(!(analyzer instanceof GuardedAnalyzer guarded && guarded.isFlat()));
    }

    /** For a text that has words. */
    public Query words(String text, boolean all) {
        return bounded(
                () -> createBooleanQuery(field, text, all ? BooleanClause.Occur.MUST : BooleanClause.Occur.SHOULD));
    }

    /** For a text that has words. The endings are used only if the result is a {@link SpanQuery}. */
    public Query phrase(String text, int slop, Endings ofLast) {
        this.endings = ofLast;
        return bounded(() -> createPhraseQuery(field, text, slop));
    }

    private static Query bounded(Supplier<Query> query) {
        try {
            return query.get();
        } catch (IllegalArgumentException tooDeep) {
            throw Failure.invalid("the query's text has too many words: " + tooDeep.getMessage());
        }
    }

    /** A filter that drops every part of a word can leave the graph with no path. As in OpenSearch, nothing then matches. */
    @Override
    protected Query analyzeGraphBoolean(String name, TokenStream source, BooleanClause.Occur operator)
            throws IOException {
        source.reset();
        return new GraphTokenStreamFiniteStrings(source).getFiniteStrings().hasNext()
                ? super.analyzeGraphBoolean(name, source, operator)
                : MatchNoDocsQuery.INSTANCE;
    }

    /** As in OpenSearch, without slop each stretch of the graph is a choice of spans, so the paths of different stretches do not multiply. */
    @Override
    protected Query analyzeGraphPhrase(TokenStream source, String name, int slop) throws IOException {
        if (slop > 0) {
            return super.analyzeGraphPhrase(source, name, slop);
        }
        source.reset();
        GraphTokenStreamFiniteStrings graph = new GraphTokenStreamFiniteStrings(source);
        int[] joints = graph.articulationPoints();
        List<SpanQuery> stretches = new ArrayList<>();
        int paths = 0;
        for (int i = 0; i <= joints.length; i++) {
            boolean last = i == joints.length;
            List<SpanQuery> choices = new ArrayList<>();
            for (Iterator<TokenStream> each = graph.getFiniteStrings(i == 0 ? 0 : joints[i - 1], last ? -1 : joints[i]);
                    each.hasNext(); ) {
                if (++paths > IndexSearcher.getMaxClauseCount()) {
                    throw new IndexSearcher.TooManyClauses();
                }
                choices.add(spanOf(each.next(), i == 0, last ? endings : List::of));
            }
            stretches.add(anyOf(choices));
        }
        return inOrder(stretches, slop);
    }

    /** A word that was removed leaves a gap, unless the phrase starts with it. */
    private SpanQuery spanOf(TokenStream path, boolean first, Endings ofLast) throws IOException {
        TermToBytesRefAttribute word = path.getAttribute(TermToBytesRefAttribute.class);
        PositionIncrementAttribute step = path.getAttribute(PositionIncrementAttribute.class);
        List<Term> terms = new ArrayList<>();
        List<Integer> gaps = new ArrayList<>();
        path.reset();
        while (path.incrementToken()) {
            gaps.add(first && terms.isEmpty() ? 0 : step.getPositionIncrement() - 1);
            terms.add(new Term(field, word.getBytesRef()));
        }
        List<SpanQuery> spans = new ArrayList<>(spansOf(terms));
        List<Term> last = ofLast.of(terms.getLast());
        if (!last.isEmpty()) {
            spans.set(spans.size() - 1, anyOf(spansOf(last)));
        }
        SpanNearQuery.Builder phrase = SpanNearQuery.newOrderedNearQuery(field);
        for (int i = 0; i < spans.size(); i++) {
            if (gaps.get(i) > 0) {
                phrase.addGap(gaps.get(i));
            }
            phrase.addClause(spans.get(i));
        }
        return spans.size() == 1 && gaps.getFirst() <= 0 ? spans.getFirst() : phrase.build();
    }

    private static List<SpanQuery> spansOf(List<Term> terms) {
        return terms.stream().<SpanQuery>map(SpanTermQuery::new).toList();
    }

    public static SpanQuery anyOf(List<SpanQuery> spans) {
        return spans.size() == 1 ? spans.getFirst() : new SpanOrQuery(spans.toArray(SpanQuery[]::new));
    }

    private static SpanQuery inOrder(List<SpanQuery> spans, int slop) {
        return spans.size() == 1 ? spans.getFirst() : new SpanNearQuery(spans.toArray(SpanQuery[]::new), slop, true);
    }
}
