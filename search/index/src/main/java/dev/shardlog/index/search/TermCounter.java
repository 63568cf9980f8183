package dev.shardlog.index.search;

import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.queries.Translator;
import dev.shardlog.index.queries.Vocabulary;
import dev.shardlog.query.hits.NestedHits;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.queries.Fuzziness;
import dev.shardlog.query.queries.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.similarities.Similarity;
import org.jspecify.annotations.Nullable;

/** The first round of a search. It translates the queries only to learn which terms matter, and counts those. */
final class TermCounter implements Vocabulary {
    private final List<SearchedSegment> segments;
    private final Budget budget;
    private final Statistics found = Statistics.empty();

    TermCounter(List<SearchedSegment> segments, Budget budget) {
        this.budget = budget;
        this.segments = segments;
    }

    static Statistics of(List<SearchedSegment> segments, Search search, Budget budget) throws IOException {
        TermCounter survey = new TermCounter(segments, budget);
        for (Search.Scope scope : search.needsStatistics() ? search.scopes() : List.<Search.Scope>of()) {
            Translator translator = new Translator(scope.index(), survey, budget, 0);
            translator.translate(scope.query(), search.isScored());
            for (Query filter : scope.unscored().toList()) {
                translator.translate(filter, false);
            }
            for (NestedHits list : scope.innerHits()) {
                translator.fresh().translate(list.query(), list.isScored());
            }
            for (Query rescore : scope.rescores()) {
                translator.fresh().translate(rescore, true);
            }
            budget.endIndex();
        }
        return survey.found;
    }

    Statistics found() {
        return found;
    }

    @Override
    public List<Statistics.Spelling> spellings(Term word, Fuzziness fuzziness) throws IOException {
        // These partitions count toward the size of the field even if they have none of the spellings.
        measure(word.field());
        List<Statistics.Spelling> nearest = new ArrayList<>();
        for (Statistics.Spelling spelling : Spellings.near(word, fuzziness, segments)) {
            Term term = new Term(word.field(), spelling.term());
            if (nearest.size() < fuzziness.maxExpansions() && Spellings.isInUse(term, segments)) {
                frequency(term);
                nearest.add(spelling);
            }
        }
        found.spellings().put(Vocabulary.nameOf(word, fuzziness), nearest);
        return nearest;
    }

    @Override
    public List<Statistics.Spelling> completions(List<Term> prefixes, int most) throws IOException {
        List<Statistics.Spelling> first = new ArrayList<>();
        Set<Term> taken = new HashSet<>();
        for (int place = 0; place < prefixes.size(); place++) {
            measure(prefixes.get(place).field());
            for (Term term : Completions.of(prefixes.get(place), most, segments)) {
                if (first.size() < most && taken.add(term)) {
                    frequency(term);
                    first.add(new Statistics.Spelling(term.text(), -place));
                }
            }
        }
        found.spellings().put(Vocabulary.nameOf(prefixes, most), first);
        return first;
    }

    @Override
    public long frequency(Term term) throws IOException {
        measure(term.field());
        Map<String, Long> known = found.frequencies().computeIfAbsent(term.field(), field -> new TreeMap<>());
        String text = term.text();
        Long frequency = known.get(text);
        if (frequency == null) {
            budget.keep(Statistics.bytesOf(text));
            frequency = LiveCounts.frequency(segments, term);
            known.put(text, frequency);
        }
        return frequency;
    }

    private void measure(String field) throws IOException {
        if (!found.sizes().containsKey(field)) {
            Statistics.Size sum = new Statistics.Size(0, 0);
            for (SearchedSegment segment : segments) {
                sum = segment.mayHave(field) ? sum.plus(LiveCounts.size(segment, field)) : sum;
            }
            found.sizes().put(field, sum);
        }
    }

    @Override
    public Statistics.Size sumOf(String field) throws IOException {
        if (!found.sizes().containsKey(field)) {
            Statistics.Size sum = new Statistics.Size(0, 0);
            for (SearchedSegment segment : segments) {
                sum = segment.mayHave(field) ? sum.plus(ColumnSums.of(segment, field, budget)) : sum;
            }
            found.sizes().put(field, sum);
        }
        return found.size(field);
    }

    @Override
    public long words(String field) {
        return 0;
    }

    @Override
    public float reweigh(Term term, long frequency) {
        return 1;
    }

    @Override
    public Similarity.@Nullable SimScorer similarity(float boost, List<Term> terms) {
        return null;
    }

    @Override
    public IndexSearcher searcherOf(LeafReader segment) {
        return new IndexSearcher(segment);
    }
}
