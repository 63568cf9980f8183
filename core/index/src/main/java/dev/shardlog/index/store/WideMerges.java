package dev.shardlog.index.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.jspecify.annotations.Nullable;

/**
 * Keeps merges within the heap. A merge takes some kilobytes for each field, however few documents its segments have. The
 * size of a segment's list of fields stands in for their number, since it is known without opening it.
 */
public final class WideMerges extends FilterMergePolicy {
    private static final long LISTED_BYTES_PER_FIELD = 125;
    private static final long WIDE_FIELDS = 8_000;
    private static final long EASY_FIELDS = 25_000;

    private final long mostFields;
    private final AtomicReference<Set<String>> requested = new AtomicReference<>(Set.of());

    /** @param mostFields how many fields the heap has room to merge */
    WideMerges(MergePolicy policy, long mostFields) {
        super(policy);
        this.mostFields = mostFields;
    }

    /** Whether it should have the node to itself. */
    public static boolean isWide(OneMerge merge) {
        return fieldsOf(merge.segments) > WIDE_FIELDS;
    }

    /** Makes the segments with these names the next merge. The caller knows that it fits. */
    void request(Set<String> names) {
        requested.set(names);
    }

    @Override
    public @Nullable MergeSpecification findMerges(MergeTrigger trigger, SegmentInfos all, MergeContext context)
            throws IOException {
        Set<String> names = requested.getAndSet(Set.of());
        List<SegmentCommitInfo> named = names.isEmpty()
                ? List.of()
                : all.asList().stream()
                        .filter(segment -> names.contains(segment.info.name))
                        .toList();
        if (named.isEmpty()) {
            return narrowed(in.findMerges(trigger, all, context));
        }
        MergeSpecification one = new MergeSpecification();
        one.add(new OneMerge(named));
        return one;
    }

    @Override
    public @Nullable MergeSpecification findForcedDeletesMerges(SegmentInfos all, MergeContext context)
            throws IOException {
        return narrowed(in.findForcedDeletesMerges(all, context));
    }

    private @Nullable MergeSpecification narrowed(@Nullable MergeSpecification wanted) {
        if (wanted == null) {
            return null;
        }
        MergeSpecification allowed = new MergeSpecification();
        wanted.merges.stream()
                .map(merge -> narrowed(merge.segments))
                .filter(segments -> fieldsOf(segments) <= mostFields)
                .forEach(segments -> allowed.add(new OneMerge(segments)));
        return allowed.merges.isEmpty() ? null : allowed;
    }

    /** As many of these segments as one merge should take, and at least two. */
    private List<SegmentCommitInfo> narrowed(List<SegmentCommitInfo> segments) {
        List<SegmentCommitInfo> kept = new ArrayList<>(segments);
        long most = Math.min(EASY_FIELDS, mostFields);
        long fields = fieldsOf(kept);
        if (fields > most) {
            kept.sort(Comparator.comparingLong(WideMerges::fieldsOf));
        }
        while (fields > most && kept.size() > 2) {
            fields -= fieldsOf(kept.removeLast());
        }
        return kept;
    }

    private static long fieldsOf(List<SegmentCommitInfo> segments) {
        return segments.stream().mapToLong(WideMerges::fieldsOf).sum();
    }

    /** 0 if it cannot be read, which the merge then finds out itself. */
    private static long fieldsOf(SegmentCommitInfo segment) {
        try {
            return segment.info.dir.fileLength(segment.info.name + ".fnm") / LISTED_BYTES_PER_FIELD;
        } catch (IOException trouble) {
            return 0;
        }
    }
}
