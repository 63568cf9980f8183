package dev.shardlog.index.search;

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
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.FuzzyTermsEnum;
import org.apache.lucene.util.BytesRef;

/** The first round of a search. It translates the queries only to learn which terms matter, and counts those. */
final class TermCounter implements Vocabulary {
    private final IndexReader reader;
    private final LiveCounts counts;
    private final Budget budget;
    private final Statistics found = Statistics.empty();

    private TermCounter(IndexReader reader, LiveCounts counts, Budget budget) {
        this.budget = budget;
        this.reader = reader;
        this.counts = counts;
    }

    static Statistics of(IndexReader reader, LiveCounts counts, Search search, Budget budget) throws IOException {
        TermCounter survey = new TermCounter(reader, counts, budget);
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
        Terms terms = MultiTerms.getTerms(reader, word.field());
        Set<Statistics.Spelling> candidates = new TreeSet<>();
        if (edits == 0 || terms == null) {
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

    @Override
    public long frequency(Term term) throws IOException {
        measure(term.field());
        Map<String, Long> known = found.frequencies().computeIfAbsent(term.field(), field -> new TreeMap<>());
        Long frequency = known.get(term.text());
        if (frequency == null) {
            budget.keep(Statistics.bytesOf(term.text()));
            frequency = counts.frequency(reader, term);
            known.put(term.text(), frequency);
        }
        return frequency;
    }

    private void measure(String field) throws IOException {
        if (!found.sizes().containsKey(field)) {
            found.sizes().put(field, counts.size(reader, field));
        }
    }

    @Override
    public float reweigh(Term term, long frequency) {
        return 1;
    }
}
