package dev.shardlog.index.search;

import dev.shardlog.index.columns.Column;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.query.model.Fuzziness;
import dev.shardlog.query.model.Query;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.Statistics;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.ReaderSlice;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.FuzzyTermsEnum;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The first round of a search. It translates the queries only to learn which terms matter, and counts those. */
final class TermCounter implements Vocabulary {
    private final List<SearchedSegment> segments;
    private final Budget budget;
    private final Statistics found = Statistics.empty();

    private TermCounter(List<SearchedSegment> segments, Budget budget) {
        this.budget = budget;
        this.segments = segments;
    }

    static Statistics of(List<SearchedSegment> segments, Search search, Budget budget) throws IOException {
        TermCounter survey = new TermCounter(segments, budget);
        for (Search.Scope scope : search.needsStatistics() ? search.scopes() : List.<Search.Scope>of()) {
            Translator translator = new Translator(scope.index(), survey, budget, 0);
            translator.translate(scope.query(), search.scored());
            for (Query filter : scope.unscored().toList()) {
                translator.translate(filter, false);
            }
            budget.endIndex();
        }
        return survey.found;
    }

    @Override
    public List<Statistics.Spelling> spellings(Term word, Fuzziness fuzziness) throws IOException {
        // These partitions count toward the size of the field even if they have none of the spellings.
        measure(word.field());
        List<Statistics.Spelling> nearest = new ArrayList<>();
        for (Statistics.Spelling spelling : candidates(word, fuzziness)) {
            if (nearest.size() < fuzziness.maxExpansions() && frequency(new Term(word.field(), spelling.term())) > 0) {
                nearest.add(spelling);
            }
        }
        found.spellings().put(Vocabulary.nameOf(word, fuzziness), nearest);
        return nearest;
    }

    private Set<Statistics.Spelling> candidates(Term word, Fuzziness fuzziness) throws IOException {
        int edits = fuzziness.editsFor(word.text());
        Terms terms = edits == 0 ? null : termsOf(word.field());
        Set<Statistics.Spelling> candidates = new TreeSet<>();
        if (terms == null) {
            candidates.add(new Statistics.Spelling(word.text(), 1));
            return candidates;
        }
        FuzzyTermsEnum near =
                new FuzzyTermsEnum(terms, word, edits, fuzziness.prefixLength(), fuzziness.transpositions());
        for (BytesRef term = near.next(); term != null; term = near.next()) {
            candidates.add(new Statistics.Spelling(term.utf8ToString(), near.getBoost()));
        }
        return candidates;
    }

    /** Null if it has none. */
    private @Nullable Terms termsOf(String field) throws IOException {
        List<Terms> all = new ArrayList<>();
        List<ReaderSlice> slices = new ArrayList<>();
        for (SearchedSegment segment : segments) {
            Column changing = segment.leaf().changing(field);
            boolean hasNewTerms = changing != null && changing.termCount() > changing.builtTerms();
            Terms terms = (hasNewTerms ? segment.leaf().current() : segment.reader()).terms(field);
            if (terms != null) {
                slices.add(new ReaderSlice(0, segment.maxDoc(), all.size()));
                all.add(terms);
            }
        }
        return all.isEmpty() ? null : new MultiTerms(all.toArray(Terms[]::new), slices.toArray(ReaderSlice[]::new));
    }

    @Override
    public long frequency(Term term) throws IOException {
        measure(term.field());
        Map<String, Long> known = found.frequencies().computeIfAbsent(term.field(), field -> new TreeMap<>());
        Long frequency = known.get(term.text());
        if (frequency == null) {
            budget.keep(Statistics.bytesOf(term.text()));
            double sum = 0;
            for (SearchedSegment segment : segments) {
                sum += LiveCounts.frequency(segment, term);
            }
            frequency = Math.round(sum);
            known.put(term.text(), frequency);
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
