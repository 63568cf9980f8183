package dev.shardlog.index.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SegmentReader;

/**
 * A merge that frees heap. Each segment holds its own copy of what it knows of a field, and a merge leaves one, or none if the
 * field's index has been deleted.
 *
 * @param segments by name; empty if no merge would free any
 * @param freed how many copies go
 */
record Compaction(Set<String> segments, long freed) {
    /** The largest segment that Lucene would make. */
    private static final long MOST_BYTES = 5L << 30;

    /** @param live the numbers of the fields that a merge would keep */
    private record Candidate(String name, long bytes, int fields, BitSet live) {}

    /** The one that frees the most, of those whose result has at most this many fields. */
    static Compaction best(IndexReader view, long mostFields) throws IOException {
        List<Candidate> all = new ArrayList<>();
        for (LeafReaderContext leaf : view.leaves()) {
            SegmentReader segment = (SegmentReader) leaf.reader();
            BitSet live = new BitSet();
            LiveFields.of(segment).getFieldInfos().forEach(field -> live.set(field.number));
            all.add(new Candidate(
                    segment.getSegmentName(),
                    segment.getSegmentInfo().sizeInBytes(),
                    segment.getFieldInfos().size(),
                    live));
        }
        all.removeIf(candidate -> candidate.live().cardinality() > mostFields);
        all.sort(Comparator.comparingLong(Candidate::bytes));
        Compaction best = new Compaction(Set.of(), 0);
        for (Candidate first : all) {
            Compaction next = around(first, all, mostFields);
            best = next.freed > best.freed ? next : best;
        }
        return best;
    }

    /** A segment that shares few fields would widen the result for little gain, and later merges might not fit. */
    private static Compaction around(Candidate first, List<Candidate> all, long mostFields) {
        Set<String> names = new HashSet<>(Set.of(first.name()));
        BitSet union = first.live();
        long bytes = first.bytes();
        long fields = first.fields();
        for (Candidate other : all) {
            BitSet wider = (BitSet) union.clone();
            wider.or(other.live());
            int added = wider.cardinality() - union.cardinality();
            if (added <= other.fields() * 3 / 4
                    && wider.cardinality() <= mostFields
                    && bytes + other.bytes() <= MOST_BYTES
                    && names.add(other.name())) {
                union = wider;
                bytes += other.bytes();
                fields += other.fields();
            }
        }
        return new Compaction(names, fields - union.cardinality());
    }
}
