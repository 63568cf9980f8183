package dev.shardlog.index.search;

import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.queries.Fuzziness;
import dev.shardlog.query.suggest.Lookup;
import dev.shardlog.query.suggest.Speller;
import dev.shardlog.query.suggest.Words;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.shingle.ShingleFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import org.apache.lucene.index.Term;

/** Answers one {@link Lookup} of a suggester. */
final class WordCounter {
    private static final int MAX_WORDS = 128;

    /** All indexers rank spellings alike, so the counts of the nearest so many are complete. */
    private static final int MOST_SPELLINGS = 256;

    private static final int STEPS_TO_RESPELL = 500_000;
    private static final int STEPS_TO_COUNT = 100;

    private final List<SearchedSegment> segments;
    private final Lookup lookup;
    private final Budget budget;
    private final Map<String, Map<String, Words.Count>> counts = new HashMap<>();

    WordCounter(List<SearchedSegment> segments, Lookup lookup, Budget budget) {
        this.segments = segments;
        this.lookup = lookup;
        this.budget = budget;
    }

    Words run() throws IOException {
        List<Words.Typed> typed = analyse(lookup.text());
        List<Words.Respelling> respellings = new ArrayList<>();
        for (String word : typed.stream().map(Words.Typed::term).distinct().toList()) {
            count(lookup.path(), word);
            for (Speller speller : lookup.spellers()) {
                if (speller.mayRespell(word, count(speller.path(), word))) {
                    respellings.add(new Words.Respelling(speller, word, near(speller, word)));
                }
            }
        }
        for (String term : lookup.terms()) {
            count(lookup.path(), term);
        }
        String field = Schema.scoped(lookup.index(), lookup.path());
        long documents = 0;
        long words = 0;
        for (SearchedSegment segment : segments) {
            documents += LiveCounts.frequency(segment, new Term(Schema.INDEX, lookup.index()));
            words += segment.mayHave(field) ? LiveCounts.size(segment, field).words() : 0;
        }
        return new Words(documents, words, longestShingle(), typed, counts, respellings, List.of());
    }

    /** Tries the analyser on three words of three letters. */
    private int longestShingle() throws IOException {
        return analyse("xyz xyz xyz").stream()
                .filter(Words.Typed::shingle)
                .mapToInt(word -> (word.end() - word.start() + 1) / 4)
                .reduce(1, Math::max);
    }

    private List<Words.Typed> analyse(String text) throws IOException {
        if (lookup.analysis() == null) {
            return List.of(new Words.Typed(text, 0, text.length(), false));
        }
        List<Words.Typed> words = new ArrayList<>();
        try (TokenStream tokens = Analyzers.of(lookup.analysis()).tokenStream("", text)) {
            CharTermAttribute term = tokens.addAttribute(CharTermAttribute.class);
            OffsetAttribute place = tokens.addAttribute(OffsetAttribute.class);
            TypeAttribute kind = tokens.addAttribute(TypeAttribute.class);
            tokens.reset();
            while (tokens.incrementToken()) {
                if (words.size() == MAX_WORDS) {
                    throw Failure.invalid("the text of a suggestion may have at most " + MAX_WORDS + " words");
                }
                words.add(new Words.Typed(
                        term.toString(),
                        place.startOffset(),
                        place.endOffset(),
                        kind.type().equals(ShingleFilter.DEFAULT_TOKEN_TYPE)));
            }
            tokens.end();
        }
        return words;
    }

    private List<Words.Near> near(Speller speller, String word) throws IOException {
        budget.spendOnDetails(STEPS_TO_RESPELL);
        Term term = new Term(Schema.scoped(lookup.index(), speller.path()), word);
        Set<Statistics.Spelling> close =
                Spellings.near(term, new Fuzziness(0, Integer.MAX_VALUE, speller.prefixLength(), 1, true), segments);
        SortedSet<Statistics.Spelling> all = new TreeSet<>(close);
        if (speller.maxEdits() > 1) {
            all.addAll(
                    Spellings.near(term, new Fuzziness(0, 0, Math.max(1, speller.prefixLength()), 1, true), segments));
        }
        List<Words.Near> near = new ArrayList<>();
        for (Statistics.Spelling spelling : all) {
            if (near.size() < MOST_SPELLINGS
                    && spelling.likeness() >= speller.accuracy()
                    && !spelling.term().equals(word)
                    && count(speller.path(), spelling.term()) > 0) {
                near.add(new Words.Near(spelling, close.contains(spelling)));
            }
        }
        return near;
    }

    /** Notes a term's counts, and returns its documents. */
    private long count(String path, String text) throws IOException {
        Map<String, Words.Count> known = counts.computeIfAbsent(path, first -> new HashMap<>());
        Words.Count count = known.get(text);
        if (count == null) {
            budget.keep(2 * Statistics.bytesOf(text));
            budget.spendOnDetails((long) STEPS_TO_COUNT * segments.size());
            Term term = new Term(Schema.scoped(lookup.index(), path), text);
            long documents = 0;
            long repeats = 0;
            for (SearchedSegment segment : segments) {
                documents += LiveCounts.frequency(segment, term);
                repeats += LiveCounts.repeats(segment, term);
            }
            count = new Words.Count(documents, documents + repeats);
            known.put(text, count);
        }
        return count.documents();
    }
}
