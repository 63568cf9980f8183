package dev.shardlog.index.matching;

import dev.shardlog.index.columns.Column;
import dev.shardlog.index.columns.DocSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** What one search has learnt of one field of a segment. Any thread may call: those that race only learn something twice. */
final class SearchedField {
    /** A search asks for each term when it counts, when it matches and when it drafts. It remembers so many. */
    private static final int MOST_REMEMBERED = 16;

    private record Key(String field) {}

    /** How the segment was built with the field. */
    private record Built(boolean present, boolean hasNorms, boolean suitsFlat) {}

    private record Found(
            BytesRef term,
            Postings postings,
            int count,
            @Nullable Found before) {}

    private record Flat(@Nullable FlatPostings postings) {}

    private final SearchedSegment segment;
    private final String name;
    private final @Nullable Column changing;
    private @Nullable Built built;
    private @Nullable Flat flat;
    private @Nullable Found last;

    SearchedField(SearchedSegment segment, String name) {
        this.segment = segment;
        this.name = name;
        this.changing = segment.leaf().changing(name);
    }

    String name() {
        return name;
    }

    /** Null if it has the values that it was built with. */
    @Nullable
    Column changing() {
        return changing;
    }

    DocSet changed() {
        return changing == null ? DocSet.Listed.EMPTY : changing.changed();
    }

    boolean mayHaveValues() {
        return changing != null || built().present;
    }

    boolean hasNorms() {
        return built().hasNorms;
    }

    private Built built() {
        Built known = built;
        if (known == null) {
            try {
                known = segment.cached(new Key(name), this::readBuilt, any -> 2L * name.length());
            } catch (IOException unreadable) {
                throw new UncheckedIOException(unreadable);
            }
            built = known;
        }
        return known;
    }

    private Built readBuilt() throws IOException {
        FieldInfo info = segment.reader().getFieldInfos().fieldInfo(name);
        return new Built(
                info != null,
                info != null && info.hasNorms(),
                info != null && FlatPostings.suits(segment.reader(), name));
    }

    /** As the segment was built. */
    Postings postings(Term term) throws IOException {
        Found newest = last;
        for (Found found = newest; found != null; found = found.before) {
            if (found.term.bytesEquals(term.bytes())) {
                return found.postings;
            }
        }
        if (!built().present) {
            return Postings.ABSENT;
        }
        FlatPostings all = flat();
        Postings postings = all == null ? null : all.find(term.bytes());
        if (postings == null) {
            return segment.cached(term, () -> load(term), Postings::bytes);
        }
        int count = newest == null ? 1 : newest.count + 1;
        if (count <= MOST_REMEMBERED) {
            last = new Found(term.bytes(), postings, count, newest);
        }
        return postings;
    }

    @Nullable
    FlatPostings flat() throws IOException {
        Flat known = flat;
        if (known == null) {
            known = new Flat(built().suitsFlat ? segment.derived(new FlatPostings.Recipe(name), 0) : null);
            flat = known;
        }
        return known.postings;
    }

    private Postings load(Term term) throws IOException {
        Postings postings = Postings.load(segment.reader(), term, hasNorms() ? this::addNorms : null);
        if (built().suitsFlat) {
            var _ = segment.derived(
                    new FlatPostings.Recipe(name),
                    FlatPostings.COST_OF_SEEKING + (long) postings.docs().count());
        }
        return postings;
    }

    private void addNorms(int[] docs, char[] kinds) throws IOException {
        int[] next = {0};
        segment.norms(name).read(docs, docs.length, norms -> {
            int place = next[0];
            for (int i = 0; i < norms.size; i++) {
                while (docs[place] != norms.docs[i]) {
                    place++;
                }
                kinds[place++] |= (char) norms.values[i];
            }
            next[0] = place;
        });
    }
}
