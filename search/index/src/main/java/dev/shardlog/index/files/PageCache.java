package dev.shardlog.index.files;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the checked pages that one indexer keeps on its heap. Any thread may use it, and a hit takes no lock and
 * writes nothing.
 *
 * <p>Pages are evicted in turn, file by file, however hot they are: a miss costs only microseconds while the system
 * caches the file. A page is never changed or reused, so a reader that still holds an evicted one is unharmed.
 */
public final class PageCache {
    static final int PAGE_SHIFT = 14;
    static final int PAGE_BYTES = 1 << PAGE_SHIFT;

    private static final ScopedValue<Boolean> PASSING = ScopedValue.newInstance();

    private volatile long maxBytes;

    /** The open files. Eviction has reached page {@code hand} of the first. */
    private final SequencedSet<Pages> turns = new LinkedHashSet<>();

    private int hand;
    private long bytes;

    public PageCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public synchronized void resize(long bytes) {
        maxBytes = bytes;
        evict();
    }

    /** Runs a merge, whose scans should not fill the cache with files that are about to be deleted. */
    public static void passingThrough(IORunnable merge) throws IOException {
        ScopedValue.where(PASSING, true).call(() -> {
            merge.run();
            return true;
        });
    }

    static boolean isPassingThrough() {
        return PASSING.isBound();
    }

    public boolean hasBudget() {
        return maxBytes > 0;
    }

    public synchronized long bytes() {
        return bytes;
    }

    Pages open(long fileBytes) {
        return openPages(Math.toIntExact(Math.ceilDiv(fileBytes, PAGE_BYTES)));
    }

    /** They may have any size. The caller closes them. */
    public synchronized Pages openPages(int count) {
        Pages pages = new Pages(count);
        turns.add(pages);
        return pages;
    }

    private void evict() {
        while (bytes > maxBytes) {
            Pages first = turns.getFirst();
            if (first.held > 0 && hand < first.table.length()) {
                first.drop(hand++);
            } else {
                turns.addLast(first);
                hand = 0;
            }
        }
    }

    /** The pages of one open file. */
    public final class Pages {
        private final AtomicReferenceArray<byte @Nullable []> table;
        private int held;

        private Pages(int count) {
            this.table = new AtomicReferenceArray<>(count);
        }

        public byte @Nullable [] get(int index) {
            return table.getAcquire(index);
        }

        public void keep(int index, byte[] page) {
            synchronized (PageCache.this) {
                if (turns.contains(this) && table.compareAndSet(index, null, page)) {
                    held++;
                    bytes += page.length;
                    evict();
                }
            }
        }

        public void close() {
            synchronized (PageCache.this) {
                for (int index = 0; held > 0; index++) {
                    drop(index);
                }
                turns.remove(this);
            }
        }

        private void drop(int index) {
            byte[] page = table.get(index);
            if (page != null) {
                table.setRelease(index, null);
                held--;
                bytes -= page.length;
            }
        }
    }
}
