package dev.shardlog.index.store;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.Cut;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.sources.SourceFile;
import dev.shardlog.index.store.PendingDocuments.Pending;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.jspecify.annotations.Nullable;

/** Makes the jobs that build segments, and remembers each until its result is installed. It is for the table's thread. */
final class SegmentPlanner {
    /** Beyond one for each gibibyte. Every search, and every new key, visits them all. */
    private static final int MOST_SEGMENTS = 100;

    enum Purpose {
        /** Fewer segments, or less heap. */
        JOIN,
        /** Disk. */
        RECLAIM,
        /** That deleted data leaves the disk, however little it is. */
        ERASE
    }

    private record Merge(List<TableSegment> inputs, long bytes, Purpose purpose) {}

    /** A document to index again. */
    private record Again(int doc, Row row, @Nullable Mapping mapping, boolean setAside) {}

    private final SharedFiles files;
    private final SegmentBuilder builder;
    private final DocumentTable table;
    private final ShownDocuments shown;
    private final PendingDocuments pending;
    private final long mostFields;
    private final MergeRules rules;
    private final ErasureRules erasure;

    /** By the id of the segment to be. */
    private final Map<String, Merge> merges = new HashMap<>();

    private final Set<String> reliefs = new HashSet<>();
    private @Nullable String bringingBack;
    private @Nullable String sweeping;

    SegmentPlanner(
            SharedFiles files,
            SegmentBuilder builder,
            DocumentTable table,
            ShownDocuments shown,
            PendingDocuments pending,
            long mostFields,
            MergeRules rules) {
        this.files = files;
        this.builder = builder;
        this.table = table;
        this.shown = shown;
        this.pending = pending;
        this.mostFields = mostFields;
        this.rules = rules;
        this.erasure = new ErasureRules(rules, mostFields);
    }

    /** The oldest pending documents that no job has, until they pass so many bytes, or indexing them takes so much heap. */
    @Nullable
    SegmentJob freeze(long mostBytes, long mostHeapBytes, Map<Integer, Long> applied) {
        List<SegmentBuilder.Input> inputs = new ArrayList<>();
        BatchCost cost = new BatchCost(mostFields, mostHeapBytes);
        long bytes = 0;
        for (Pending next : pending.all()) {
            if (bytes >= mostBytes || cost.isFull()) {
                break;
            }
            if (!next.frozen) {
                pending.freeze(next);
                inputs.add(
                        new SegmentBuilder.Input(next.row, next.text, mappingOf(next.row, costOf(next), cost), false));
                bytes += next.bytes();
            }
        }
        if (inputs.isEmpty()) {
            return null;
        }
        String id = files.newId();
        return cost.job(aside -> builder.invert(id, inputs, aside, applied, Long.MAX_VALUE));
    }

    /** A document that came from a checkpoint or an earlier release is tried now. Null if it has no fields. */
    private @Nullable Cost costOf(Pending document) {
        Mapping mapping = document.cost == null ? table.mappingOf(document.row.scope()) : null;
        if (mapping != null) {
            byte[] source = Cut.join(document.row.skeleton(), document.text);
            pending.setCost(
                    document,
                    TermMaker.tried(mapping, source, TermMaker.Bounds.APPLIED).cost());
        }
        return document.cost;
    }

    private @Nullable Mapping mappingOf(Row row, @Nullable Cost known, BatchCost cost) {
        Mapping mapping = table.mappingOf(row.scope());
        if (mapping != null) {
            cost.add(mapping, row, known);
        }
        return mapping;
    }

    /** Empty if no merge is due. */
    List<TableSegment> dueMerge(long mostBytes, long mostChangedBytes) {
        List<Long> running = merges.values().stream()
                .filter(merge -> merge.purpose() == Purpose.JOIN)
                .map(Merge::bytes)
                .toList();
        List<TableSegment> chosen = rules.choose(shown.segments(), running, mostBytes);
        chosen = chosen.isEmpty() && !isMerging() ? rules.chooseToFold(shown.segments(), mostChangedBytes) : chosen;
        return MergeRules.bytesOf(chosen) <= mostBytes ? chosen : List.of();
    }

    /** One such merge runs at a time. It does not wait for the others, since under load there always are some. */
    List<TableSegment> dueReclaim(long mostBytes) {
        return isRunning(Purpose.RECLAIM) ? List.of() : rules.chooseToReclaim(shown.segments(), mostBytes);
    }

    /** One such merge runs at a time. */
    List<TableSegment> dueErasure(boolean patient) {
        reviewErasure();
        return isRunning(Purpose.ERASE)
                ? List.of()
                : erasure.chooseToMerge(shown.segments(), builder.clock, patient).stream()
                        .toList();
    }

    void reviewErasure() {
        erasure.review(shown.segments(), builder.clock);
    }

    /** Any thread may call. */
    boolean hasWideErasure() {
        return erasure.hasWide();
    }

    /** Any thread may call. */
    boolean isErasureOverdue(ErasureClock clock) {
        return erasure.isOverdue(clock);
    }

    /**
     * Indexes the next live documents of a segment that is due for erasure and too wide to merge. It goes with the last of them. Null
     * if none is due, none fits, or such a job runs.
     */
    @Nullable
    SegmentJob sweep(Width room, boolean patient, long mostBytes, long mostHeapBytes, Map<Integer, Long> searchable)
            throws IOException {
        reviewErasure();
        TableSegment from = erasure.chooseToIndexAgain(shown.segments(), builder.clock, patient)
                .orElse(null);
        if (sweeping != null || from == null) {
            return null;
        }
        from.condemned = ErasureRules.isUrgent(from, builder.clock);

        BatchCost cost = new BatchCost(mostFields, mostHeapBytes);
        List<Again> chosen = new ArrayList<>();
        DocIdSetIterator docs = new BitSetIterator(from.live, 0);
        int doc = docs.advance(from.swept);
        for (long bytes = 0; doc != NO_MORE_DOCS && bytes < mostBytes && !cost.isFull(); doc = docs.nextDoc()) {
            Row row = from.rowOf(doc);
            Mapping mapping = from.stored.isSetAside(doc) ? null : table.mappingOf(row.scope());
            boolean fits = mapping == null || cost.widthWith(mapping, row).fits(room);
            if (!fits && !from.condemned) {
                break;
            }
            boolean aside = !fits || from.stored.isSetAside(doc);
            chosen.add(new Again(doc, row, aside ? null : mappingOf(row, null, cost), aside));
            bytes += row.bytes().length + row.textBytes();
        }

        boolean ends = doc == NO_MORE_DOCS || chosen.isEmpty();
        from.swept = ends ? 0 : doc;
        from.sweptMillis = ends ? Long.valueOf(builder.clock.nowMillis()) : null;
        if (chosen.isEmpty()) {
            return null;
        }
        sweeping = files.newId();
        return indexAgain(sweeping, from, chosen, cost, searchable, true);
    }

    void setClock(ErasureClock clock) {
        builder.clock = clock;
    }

    private boolean isRunning(Purpose purpose) {
        return merges.values().stream().anyMatch(merge -> merge.purpose() == purpose);
    }

    /** The segment with the most in loaded columns, which its merge frees. Empty unless all have more than so many bytes. */
    List<TableSegment> dueUnloading(long mostBytes) {
        long loaded = shown.segments().stream()
                .mapToLong(segment -> segment.stored.columns().loadedBytes())
                .sum();
        return loaded <= mostBytes || isMerging() ? List.of() : rules.chooseToUnload(shown.segments());
    }

    Compaction bestCompaction() throws IOException {
        return Compaction.best(
                shown.segments().stream()
                        .filter(segment -> segment.isFree() && !segment.isRemnant())
                        .toList(),
                rules.mostFields());
    }

    boolean isMerging() {
        return !merges.isEmpty();
    }

    /** Whether new segments should wait for the merges that are running. */
    boolean isCrowded() {
        return isMerging()
                && shown.segments().size() > MOST_SEGMENTS
                && shown.segments().size() > MOST_SEGMENTS + (MergeRules.bytesOf(shown.segments()) >> 30);
    }

    /** Takes over a view that shows the table as it is now. */
    SegmentJob merge(List<TableSegment> inputs, Purpose purpose, View view, Map<Integer, Long> searchable) {
        String id = files.newId();
        merges.put(id, new Merge(inputs, MergeRules.bytesOf(inputs), purpose));
        List<SegmentBuilder.Part> parts = new ArrayList<>();
        // The largest come first, so that their dictionaries are the ones that are kept.
        for (View.Leaf leaf : view.leaves()) {
            for (TableSegment input : inputs) {
                if (input.stored.columns().equals(leaf.segment())) {
                    input.merging = true;
                    parts.add(new SegmentBuilder.Part(input.stored, leaf, input.changed.freeze()));
                }
            }
        }
        parts.sort(Comparator.comparingInt(part -> -part.leaf().liveCount()));
        // The inputs of a compaction may have more, but it writes each field only once.
        long fields = Math.min(
                rules.mostFields(),
                inputs.stream().mapToLong(input -> input.stored.fields()).sum());
        long heapBytes = parts.stream()
                .mapToLong(part -> MergeRules.BYTES_PER_DOCUMENT * part.leaf().liveCount()
                        + part.leaf().bytesToCopy())
                .sum();
        return new SegmentJob(
                fields,
                heapBytes,
                Map.of(),
                none -> {
                    try (view) {
                        return builder.merge(id, parts, searchable, purpose == Purpose.ERASE);
                    }
                },
                () -> {
                    merges.remove(id);
                    inputs.forEach(input -> input.merging = false);
                    view.close();
                });
    }

    int reliefsRunning() {
        return reliefs.size();
    }

    /** Indexes changed documents again, so that their rows leave the heap. It takes each segment's in turn, which are the oldest. */
    @Nullable
    SegmentJob relieve(Predicate<TableSegment> among, long mostBytes, long mostHeapBytes, Map<Integer, Long> searchable)
            throws IOException {
        TableSegment fullest = shown.segments().stream()
                .filter(among)
                .max(Comparator.comparingLong(segment -> segment.changed.bytes()))
                .orElse(null);
        if (fullest == null || fullest.changed.bytes() == 0) {
            return null;
        }
        List<Again> chosen = new ArrayList<>();
        BatchCost cost = new BatchCost(mostFields, mostHeapBytes);
        long[] bytes = new long[1];
        for (int from = fullest.relieved; chosen.isEmpty(); from = 0) {
            fullest.changed.freeze().forEach(from, (doc, row) -> {
                boolean aside = fullest.stored.isSetAside(doc);
                chosen.add(new Again(doc, row, aside ? null : mappingOf(row, null, cost), aside));
                bytes[0] += row.bytes().length + row.textBytes();
                return bytes[0] < mostBytes && !cost.isFull();
            });
        }
        fullest.relieved = chosen.getLast().doc() + 1;
        String id = files.newId();
        reliefs.add(id);
        return indexAgain(id, fullest, chosen, cost, searchable, false);
    }

    /** Indexes some of one segment's documents that are set aside, the narrowest indexes first. Null if none fits, or such a job runs. */
    @Nullable
    SegmentJob bringBack(Width room, long mostHeapBytes, Map<Integer, Long> searchable) throws IOException {
        if (bringingBack != null) {
            return null;
        }
        Map<String, Long> widths = new HashMap<>();
        for (String scope : shown.setAside()) {
            Mapping mapping = table.mappingOf(scope);
            widths.put(scope, mapping == null ? 0 : BatchCost.fieldsOf(mapping));
        }
        List<String> scopes = shown.setAside().stream()
                .sorted(Comparator.comparing(scope -> widths.getOrDefault(scope, 0L)))
                .toList();
        BatchCost cost = new BatchCost(mostFields, mostHeapBytes);
        List<Again> chosen = new ArrayList<>();
        TableSegment from = null;
        for (String scope : scopes) {
            for (TableSegment segment : from == null ? shown.segments() : List.of(from)) {
                chooseSetAside(segment, scope, room, cost, chosen);
                if (!chosen.isEmpty()) {
                    from = segment;
                    break;
                }
            }
        }
        if (from == null) {
            return null;
        }
        bringingBack = files.newId();
        return indexAgain(bringingBack, from, chosen, cost, searchable, false);
    }

    private void chooseSetAside(TableSegment segment, String scope, Width room, BatchCost cost, List<Again> chosen)
            throws IOException {
        Mapping mapping = table.mappingOf(scope);
        DocIdSetIterator docs = segment.stored.setAsideOf(scope);
        for (int doc = docs.nextDoc(); doc != NO_MORE_DOCS && !cost.isFull(); doc = docs.nextDoc()) {
            if (segment.live.get(doc)) {
                Row row = segment.rowOf(doc);
                if (mapping != null && !cost.widthWith(mapping, row).fits(room)) {
                    return;
                }
                chosen.add(new Again(doc, row, mappingOf(row, null, cost), false));
            }
        }
    }

    /** The job may leave out the last documents. Those stay as they are, and are chosen again. */
    private SegmentJob indexAgain(
            String id,
            TableSegment from,
            List<Again> chosen,
            BatchCost cost,
            Map<Integer, Long> searchable,
            boolean erases) {
        StoredSegment stored = from.stored.retain();
        return cost.job(aside ->
                builder.invert(id, withTexts(chosen, stored), aside, searchable, cost.mostHeapBytes(), erases));
    }

    private static List<SegmentBuilder.Input> withTexts(List<Again> chosen, StoredSegment stored) throws IOException {
        try {
            SourceFile.Reader reader = stored.sources().newReader();
            List<SegmentBuilder.Input> inputs = new ArrayList<>();
            for (Again each : chosen) {
                inputs.add(new SegmentBuilder.Input(
                        each.row(), reader.entry(each.doc()).text(each.row()), each.mapping(), each.setAside()));
            }
            return inputs;
        } finally {
            stored.release();
        }
    }

    void noteInstalled(String id) {
        reliefs.remove(id);
        bringingBack = id.equals(bringingBack) ? null : bringingBack;
        sweeping = id.equals(sweeping) ? null : sweeping;
        Merge merge = merges.remove(id);
        if (merge != null) {
            for (TableSegment input : merge.inputs()) {
                input.merging = false;
                input.merged = true;
            }
        }
    }
}
