package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;

/**
 * Finds one term in many segments. That is mostly waiting for memory, so each step is taken for all segments before the next, in a loop
 * that does little else, and their waits overlap.
 */
public final class TermLookup {
    /** Takes what was read only to have it in the processor's cache, so that the compiler keeps those reads. */
    @SuppressWarnings("UnusedVariable")
    private static int touched;

    private TermLookup() {}

    /** The postings of each segment, as it was built. */
    public static Postings[] inEach(List<SearchedSegment> segments, Term term) throws IOException {
        SearchedField[] fields = new SearchedField[segments.size()];
        @Nullable FlatPostings[] flats = new FlatPostings[fields.length];
        for (int i = 0; i < fields.length; i++) {
            fields[i] = segments.get(i).field(term.field());
            flats[i] = fields[i].flat();
        }
        int read = FlatPostings.touch(flats, term.bytes().hashCode());

        Postings[] found = new Postings[fields.length];
        for (int i = 0; i < fields.length; i++) {
            found[i] = fields[i].postings(term);
        }
        for (Postings postings : found) {
            read += postings.touch();
        }
        if (read == Integer.MIN_VALUE) {
            touched = read;
        }
        return found;
    }
}
