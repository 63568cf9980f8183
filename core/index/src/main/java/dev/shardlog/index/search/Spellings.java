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
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.ReaderSlice;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.FuzzyTermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.ByteRunnable;

/** Finds the terms that a fuzzy word may stand for. */
final class Spellings {
    private Spellings() {}

    /** Nearest first. Some may be in no live document. */
    static SortedSet<Spelling> near(Term word, Fuzziness fuzziness, List<SearchedSegment> segments) throws IOException {
        SortedSet<Spelling> near = new TreeSet<>();
        if (fuzziness.editsFor(word.text()) == 0) {
            near.add(new Spelling(word.text(), 1));
        } else {
            addBuilt(word, fuzziness, segments, near);
            addChanged(word, fuzziness, segments, near);
        }
        return near;
    }

    private static void addBuilt(Term word, Fuzziness fuzziness, List<SearchedSegment> segments, Set<Spelling> into)
            throws IOException {
        List<Terms> all = new ArrayList<>();
        List<ReaderSlice> slices = new ArrayList<>();
        for (SearchedSegment segment : segments) {
            Terms terms = segment.reader().terms(word.field());
            if (terms != null) {
                slices.add(new ReaderSlice(0, segment.maxDoc(), all.size()));
                all.add(terms);
            }
        }
        if (all.isEmpty()) {
            return;
        }
        FuzzyTermsEnum near = new FuzzyTermsEnum(
                new MultiTerms(all.toArray(Terms[]::new), slices.toArray(ReaderSlice[]::new)),
                word,
                fuzziness.editsFor(word.text()),
                fuzziness.prefixLength(),
                fuzziness.transpositions());
        for (BytesRef term = near.next(); term != null; term = near.next()) {
            into.add(new Spelling(term.utf8ToString(), near.getBoost()));
        }
    }

    /** The terms that changes have added are in no order, so each is tried. */
    private static void addChanged(Term word, Fuzziness fuzziness, List<SearchedSegment> segments, Set<Spelling> into)
            throws IOException {
        List<ByteRunnable> byEdits = List.of();
        for (SearchedSegment segment : segments) {
            Column column = segment.leaf().changing(word.field());
            if (column == null || column.termCount() == column.builtTerms()) {
                continue;
            }
            byEdits = byEdits.isEmpty() ? automataOf(word, fuzziness) : byEdits;
            ColumnReader reader = segment.leaf().read(column);
            for (int number = column.builtTerms(), end = column.termCount(); number < end; number++) {
                BytesRef term = reader.termOf(number);
                int edits = byEdits.size();
                while (edits > 0 && byEdits.get(edits - 1).run(term.bytes, term.offset, term.length)) {
                    edits--;
                }
                if (edits < byEdits.size()) {
                    into.add(spelling(word.text(), term.utf8ToString(), edits));
                }
            }
        }
    }

    /** The nth accepts what is up to n edits away. */
    private static List<ByteRunnable> automataOf(Term word, Fuzziness fuzziness) {
        List<ByteRunnable> byEdits = new ArrayList<>();
        for (int edits = 0; edits <= fuzziness.editsFor(word.text()); edits++) {
            byEdits.add(FuzzyQuery.getFuzzyAutomaton(
                            word.text(), edits, fuzziness.prefixLength(), fuzziness.transpositions())
                    .getByteRunnable());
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
