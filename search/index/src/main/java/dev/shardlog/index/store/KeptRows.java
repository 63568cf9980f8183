package dev.shardlog.index.store;

import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.sources.Row;
import dev.shardlog.runtime.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the rows that a segment was built with, which were at hand when it was installed. Each spares a write a read of the
 * file. They lie in the pages of a cache, which may evict any at any time.
 *
 * <pre>
 * page    | for each of its documents and one more, where its row starts: 4 | rows, each empty if it is not kept |
 * </pre>
 */
final class KeptRows {
    static final int PER_PAGE = 64;

    private static final int MOST_ROW_BYTES = 2048;
    private static final int LINE_BYTES = 64;

    private final PageCache cache;
    private final PageCache.Pages pages;

    KeptRows(PageCache cache, int documents) {
        this.cache = cache;
        this.pages = cache.openPages(Math.ceilDiv(documents, PER_PAGE));
    }

    /** Takes {@linkplain #isSmall small} rows for one page's documents. It leaves a page whose start a checkpoint had passed. */
    void keep(int first, @Nullable Row[] rows) {
        int start = Integer.BYTES * (rows.length + 1);
        int size = start;
        for (Row row : rows) {
            size += row == null ? 0 : row.bytes().length;
        }
        if (size == start || first % PER_PAGE != 0 || !cache.hasBudget()) {
            return;
        }
        byte[] page = new byte[size];
        for (int place = 0; place < rows.length; place++) {
            Row row = rows[place];
            Bytes.putInt(page, Integer.BYTES * place, start);
            if (row != null) {
                System.arraycopy(row.bytes(), 0, page, start, row.bytes().length);
                start += row.bytes().length;
            }
        }
        Bytes.putInt(page, Integer.BYTES * rows.length, start);
        pages.keep(first / PER_PAGE, page);
    }

    static boolean isSmall(Row row) {
        return row.bytes().length <= MOST_ROW_BYTES;
    }

    @Nullable
    Row get(int doc) {
        byte[] page = pages.get(doc / PER_PAGE);
        if (page == null) {
            return null;
        }
        int start = startOf(page, doc % PER_PAGE);
        int end = startOf(page, doc % PER_PAGE + 1);
        return start == end ? null : new Row(Arrays.copyOfRange(page, start, end));
    }

    private static int startOf(byte[] page, int place) {
        return Bytes.getInt(page, Integer.BYTES * place);
    }

    /** See {@link KeyHints#prefetch}. */
    int touch(int doc, boolean whole) {
        byte[] page = pages.get(doc / PER_PAGE);
        if (page == null) {
            return 0;
        }
        int sum = startOf(page, doc % PER_PAGE);
        for (int at = sum, end = whole ? startOf(page, doc % PER_PAGE + 1) : 0; at < end; at += LINE_BYTES) {
            sum += page[at] + page[end - 1];
        }
        return sum;
    }

    void close() {
        pages.close();
    }
}
