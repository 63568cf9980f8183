package dev.shardlog.index.search;

import dev.shardlog.index.columns.Column;
import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.TermClause;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.model.Statistics.Spelling;
import dev.shardlog.query.queries.Fuzziness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.FuzzyTermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.CompiledAutomaton;

/** Finds the terms that a fuzzy word may stand for. */
final class Spellings {
    private static final int SPELLING_BYTES = 80;

    private record CacheKey(Term word, int edits, int prefixLength, boolean transpositions) {}

    private final CacheKey asked;
    /** The nth accepts what is up to n edits away. They take milliseconds to make, so that waits until they are needed. */
    private final List<CompiledAutomaton> byEdits = new ArrayList<>();

    private Spellings(CacheKey asked) {
        this.asked = asked;
    }

    /** Nearest first. Some may be in no live document. */
    static SortedSet<Spelling> near(Term word, Fuzziness fuzziness, List<SearchedSegment> segments) throws IOException {
        SortedSet<Spelling> near = new TreeSet<>();
        int edits = fuzziness.editsFor(word.text());
        if (edits == 0) {
            near.add(new Spelling(word.text(), 1));
            return near;
        }
        Spellings finder =
                new Spellings(new CacheKey(word, edits, fuzziness.prefixLength(), fuzziness.transpositions()));
        for (SearchedSegment segment : segments) {
            if (segment.mayHave(word.field())) {
                // A search asks again after its survey, and shoppers repeat each other's words.
                near.addAll(segment.cached(
                        finder.asked,
                        () -> finder.built(segment),
                        found -> (found.size() + 1L) * (SPELLING_BYTES + 2L * word.bytes().length)));
                finder.addChanged(segment, near);
            }
        }
        return near;
    }

    private List<Spelling> built(SearchedSegment segment) throws IOException {
        List<Spelling> found = new ArrayList<>();
        TermsEnum near = automata().getLast().getTermsEnum(Terms.getTerms(segment.reader(), asked.word.field()));
        for (BytesRef term = near.next(); term != null; term = near.next()) {
            add(term, found);
        }
        return List.copyOf(found);
    }

    /** The terms that changes have added are in no order, so each is tried. */
    private void addChanged(SearchedSegment segment, Set<Spelling> into) throws IOException {
        Column column = segment.leaf().changing(asked.word.field());
        if (column != null) {
            ColumnReader reader = segment.leaf().read(column);
            for (int number = column.builtTerms(), end = column.termCount(); number < end; number++) {
                add(reader.termOf(number), into);
            }
        }
    }

    /** Adds a term if it is near enough. */
    private void add(BytesRef term, Collection<Spelling> into) {
        int edits = automata().size();
        while (edits > 0 && byEdits.get(edits - 1).getByteRunnable().run(term.bytes, term.offset, term.length)) {
            edits--;
        }
        if (edits < byEdits.size()) {
            into.add(spelling(asked.word.text(), term.utf8ToString(), edits));
        }
    }

    private List<CompiledAutomaton> automata() {
        while (byEdits.size() <= asked.edits) {
            byEdits.add(FuzzyQuery.getFuzzyAutomaton(
                    asked.word.text(), byEdits.size(), asked.prefixLength, asked.transpositions));
        }
        return byEdits;
    }

    /** With the likeness that {@link FuzzyTermsEnum} would give it. */
    private static Spelling spelling(String word, String term, int edits) {
        int shorter = Math.min(word.codePointCount(0, word.length()), term.codePointCount(0, term.length()));
        return new Spelling(term, edits == 0 ? 1 : 1 - (float) edits / shorter);
    }

    /** Whether some live document has a term. */
    static boolean isInUse(Term term, List<SearchedSegment> segments) throws IOException {
        Window window = new Window();
        for (SearchedSegment segment : segments) {
            Matcher matcher = new TermClause(term, null).open(segment);
            for (int base = 0; matcher != null && base < segment.maxDoc(); base = window.end()) {
                matcher.addTo(window.reset(base, base + Math.min(Window.MOST_DOCS, segment.maxDoc() - base)));
                window.retain(segment.leaf().live());
                if (!window.isEmpty()) {
                    return true;
                }
            }
        }
        return false;
    }
}
