package dev.shardlog.index.search;

import dev.shardlog.index.matching.SearchedSegment;
import java.io.IOException;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** Finds the terms of a text field that an unfinished word may become. */
final class Completions {
    private Completions() {}

    /** The first few that some live document has. */
    static SortedSet<Term> of(Term prefix, int most, List<SearchedSegment> segments) throws IOException {
        SortedSet<Term> first = new TreeSet<>();
        for (SearchedSegment segment : segments) {
            TermsEnum terms = Terms.getTerms(segment.reader(), prefix.field()).iterator();
            PostingsEnum docs = null;
            BytesRef term = terms.seekCeil(prefix.bytes()) == TermsEnum.SeekStatus.END ? null : terms.term();
            for (;
                    term != null
                            && StringHelper.startsWith(term, prefix.bytes())
                            && (first.size() < most
                                    || term.compareTo(first.getLast().bytes()) < 0);
                    term = terms.next()) {
                Term found = new Term(prefix.field(), term);
                if (!first.contains(found)) {
                    docs = terms.postings(docs, PostingsEnum.NONE);
                    if (anyIsLive(docs, segment) && first.add(found) && first.size() > most) {
                        first.removeLast();
                    }
                }
            }
        }
        return first;
    }

    private static boolean anyIsLive(PostingsEnum docs, SearchedSegment segment) throws IOException {
        while (docs.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            if (segment.leaf().live().get(docs.docID())) {
                return true;
            }
        }
        return false;
    }
}
