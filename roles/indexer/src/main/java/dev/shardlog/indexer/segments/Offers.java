package dev.shardlog.indexer.segments;

import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.StoredSegment;
import dev.shardlog.indexer.segments.SegmentMessages.Offer;
import dev.shardlog.indexer.segments.SegmentMessages.Piece;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The segments that peers may read from this copy: those that it searches, and the fresh ones of the last few seconds. A fresh one
 * is offered as soon as it is built, and stays on offer though it is merged, so that no follower waits for the merge's result.
 */
final class Offers {
    private static final Duration FRESH_FOR = Duration.ofSeconds(3);

    /** In a backlog they are large and the followers are busy, and one that misses a segment has to invert it. */
    private static final Duration FRESH_IN_BACKLOG = Duration.ofSeconds(15);

    /** It holds a reference. */
    private record Fresh(StoredSegment segment, long sinceNs) {}

    private final SegmentExchange node;
    private final Loop loop;
    private final LocalCopy copy;
    private final Runnable onChange;
    private final Map<String, Fresh> fresh = new LinkedHashMap<>();

    /** The sizes of the segments that the store held when it was last asked. */
    private Map<String, IndexStore.Size> present = Map.of();

    private final List<String> installing = new ArrayList<>();
    private boolean closed;

    Offers(SegmentExchange node, LocalCopy copy, Runnable onChange) {
        this.node = node;
        this.loop = node.loop;
        this.copy = copy;
        this.onChange = onChange;
    }

    /** Installs a segment in this copy, and takes over the caller's reference. */
    CompletableFuture<Done> install(StoredSegment segment, boolean offerAsFresh) {
        String id = segment.id();
        installing.add(id);
        if (offerAsFresh && !closed && !fresh.containsKey(id)) {
            segment.retain();
            fresh.put(id, new Fresh(segment, loop.nowNs()));
            onChange.run();
        }
        return copy.install(segment).whenComplete((done, error) -> {
            installing.remove(id);
            list();
        });
    }

    /** Asks the store which segments it holds. */
    void list() {
        Map<String, IndexStore.Size> sizes = copy.store().segmentSizes();
        if (!sizes.equals(present)) {
            present = sizes;
            onChange.run();
        }
    }

    boolean holds(String id) {
        return present.containsKey(id) || fresh.containsKey(id) || installing.contains(id);
    }

    boolean isInstalling(String id) {
        return installing.contains(id) || copy.store().isInstalling(id);
    }

    int count() {
        return present.size();
    }

    private boolean isMerged(String id) {
        return !present.containsKey(id) && !installing.contains(id);
    }

    /** The fresh ones come first, oldest first. */
    List<Offer> all() {
        List<Offer> all = new ArrayList<>();
        fresh.forEach((id, kept) ->
                all.add(new Offer(id, kept.segment().bytes(), kept.segment().fields(), true, isMerged(id))));
        present.forEach((id, size) -> {
            if (!fresh.containsKey(id)) {
                all.add(new Offer(id, size.bytes(), size.fields(), false, false));
            }
        });
        return all;
    }

    void expire() {
        List<Fresh> old = fresh.values().stream()
                .filter(kept -> closed
                        || loop.hasElapsed(kept.sinceNs(), copy.isBehind() ? FRESH_IN_BACKLOG : FRESH_FOR)
                        || (isMerged(kept.segment().id()) && copy.isCramped()))
                .toList();
        for (Fresh kept : old) {
            fresh.remove(kept.segment().id());
            release(kept.segment());
        }
    }

    /** The last release deletes files, which the loop must not wait for. */
    void release(StoredSegment segment) {
        loop.detach(copy.run(node.worker(false), () -> {
            segment.release();
            return Done.DONE;
        }));
    }

    CompletableFuture<Piece> read(SegmentMessages.Read read) {
        Fresh kept = fresh.get(read.id());
        if (kept != null) {
            kept.segment().retain();
        }
        return copy.run(
                node.worker(read.fresh()),
                () -> readOf(
                        kept != null ? List.of(kept.segment()) : copy.store().segments(), read));
    }

    /** Releases the segments. */
    private Piece readOf(List<StoredSegment> segments, SegmentMessages.Read read) throws IOException {
        try {
            for (StoredSegment segment : segments) {
                if (segment.id().equals(read.id())) {
                    return Transfer.pieceOf(copy.store().folder(), segment.files(), read);
                }
            }
            throw new Failure(Failure.Kind.GONE, "segment " + read.id() + " has been merged");
        } finally {
            for (StoredSegment segment : segments) {
                segment.release();
            }
        }
    }

    void close() {
        closed = true;
        expire();
    }
}
