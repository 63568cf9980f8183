package dev.shardlog.index.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A merge that frees heap. Each segment holds its own copy of what it knows of a field, and a merge leaves one, or none if the
 * field's index has been deleted.
 *
 * @param segments empty if no merge would free any
 * @param freed how many copies go
 * @param written how many stay
 */
record Compaction(List<TableSegment> segments, long freed, long written) {
    /** @param live the numbers of the fields that a merge would keep */
    private record Candidate(TableSegment segment, BitSet live) {}

    /** The one that frees the most, of those whose result has at most this many fields. */
    static Compaction best(List<TableSegment> segments, long mostFields) throws IOException {
        Map<String, Integer> numbers = new HashMap<>();
        List<Candidate> all = new ArrayList<>();
        for (TableSegment segment : segments) {
            BitSet live = new BitSet();
            for (String field : LiveFields.namesIn(segment)) {
                live.set(numbers.computeIfAbsent(field, first -> numbers.size()));
            }
            all.add(new Candidate(segment, live));
        }
        all.removeIf(candidate -> candidate.live().cardinality() > mostFields);
        all.sort(Comparator.comparingLong(candidate -> candidate.segment().liveBytes()));
        Compaction best = new Compaction(List.of(), 0, 0);
        for (Candidate first : all) {
            Compaction next = around(first, all, mostFields);
            best = next.freed > best.freed ? next : best;
        }
        return best;
    }

    /** A segment that shares few fields would widen the result for little gain, and later merges might not fit. */
    private static Compaction around(Candidate first, List<Candidate> all, long mostFields) {
        List<TableSegment> chosen = new ArrayList<>(List.of(first.segment()));
        BitSet union = first.live();
        long fields = first.segment().stored.fields();
        for (Candidate other : all) {
            BitSet wider = (BitSet) union.clone();
            wider.or(other.live());
            int added = wider.cardinality() - union.cardinality();
            if (added <= other.segment().stored.fields() * 3 / 4
                    && wider.cardinality() <= mostFields
                    && !chosen.contains(other.segment())
                    && MergeRules.hasRoom(chosen, other.segment())) {
                chosen.add(other.segment());
                union = wider;
                fields += other.segment().stored.fields();
            }
        }
        return new Compaction(chosen, fields - union.cardinality(), union.cardinality());
    }
}
