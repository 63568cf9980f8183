package dev.shardlog.indexer;

import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.store.WideMerges;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.apache.lucene.index.ConcurrentMergeScheduler;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.store.Directory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges on threads of their own. Lucene counts adding a batch's segment as a merge too, but that must not queue. */
final class Merges extends ConcurrentMergeScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(Merges.class);

    /** Shared by all partitions, as the heap is. */
    private static final Semaphore WIDE_MERGE = new Semaphore(1, true);

    Merges() {
        // Room for several merges, so that a large one does not stall refreshes.
        setMaxMergesAndThreads(8, 2);
    }

    @Override
    @SuppressWarnings("UnsynchronizedOverridesSynchronized") // The lock would hold up the merges that end meanwhile.
    public void merge(MergeSource source, MergeTrigger trigger) throws IOException {
        if (trigger != MergeTrigger.ADD_INDEXES) {
            super.merge(source, trigger);
            return;
        }
        for (MergePolicy.OneMerge merge = source.getNextMerge(); merge != null; merge = source.getNextMerge()) {
            source.merge(merge);
        }
    }

    @Override
    public Directory wrapForMerge(MergePolicy.OneMerge merge, Directory folder) {
        return Thread.currentThread() instanceof MergeThread ? super.wrapForMerge(merge, folder) : folder;
    }

    @Override
    protected void doMerge(MergeSource source, MergePolicy.OneMerge merge) throws IOException {
        boolean wide = WideMerges.isWide(merge);
        if (wide) {
            WIDE_MERGE.acquireUninterruptibly();
        }
        try {
            PageCache.passingThrough(() -> super.doMerge(source, merge));
        } finally {
            if (wide) {
                WIDE_MERGE.release();
            }
        }
    }

    @Override
    protected void handleMergeException(Throwable cause) {
        // The failure has closed the writer, so the next refresh starts a rebuild.
        LOG.warn("a merge failed: {}", cause.toString());
    }
}
