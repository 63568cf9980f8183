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
 * @param worthwhile whether enough copies have gathered to merge although nothing waits for room
 */
record Compaction(List<TableSegment> segments, long freed, long written, boolean worthwhile) {
    /** Writing so many fields to free one takes far more heap than it gives. */
    private static final int MOST_WRITTEN_FOR_ONE = 64;

    /** @param live the numbers of the fields that a merge would keep */
    private record Candidate(TableSegment segment, BitSet live) {}

    /** The one that frees the most, of those whose result has at most this many fields; or a much narrower one that frees nearly as many. */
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
        List<Compaction> possible = all.stream()
                .map(first -> around(first, all, mostFields))
                .filter(each -> each.freed > 0 && each.written <= MOST_WRITTEN_FOR_ONE * each.freed)
                .toList();
        return possible.stream()
                .max(Comparator.comparingLong(Compaction::freed))
                .map(most -> possible.stream()
                        .filter(each -> each.freed > most.freed / 2 && each.written < most.written / 2)
                        .max(Comparator.comparingLong(Compaction::freed))
                        .map(narrow -> new Compaction(narrow.segments, narrow.freed, narrow.written, most.worthwhile))
                        .orElse(most))
                .orElse(new Compaction(List.of(), 0, 0, false));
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
                    && MergeRules.hasRoom(chosen, other.segment(), mostFields)) {
                chosen.add(other.segment());
                union = wider;
                fields += other.segment().stored.fields();
            }
        }
        int written = union.cardinality();
        return new Compaction(chosen, fields - written, written, fields - written >= written / 2);
    }
}
