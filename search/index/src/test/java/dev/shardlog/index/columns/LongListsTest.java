package dev.shardlog.index.columns;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.SegmentCache;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.junit.jupiter.api.Test;

/** Columns of long lists take only the heap that there is room for, in searches and in merges. */
class LongListsTest {
    private static final int DOCUMENTS = 4000;
    private static final int LENGTH = 500;

    /** A loaded column has two bytes for each. */
    private static final long VALUES = (long) DOCUMENTS * LENGTH;

    private static OneSegment withLists(String... fields) throws IOException {
        return new OneSegment(DOCUMENTS, doc -> {
            List<IndexableField> values = new ArrayList<>();
            for (String field : fields) {
                IntStream.range(0, LENGTH).forEach(n -> values.add(new SortedNumericDocValuesField(field, doc + n)));
            }
            return values;
        });
    }

    private static long allocatedBytes() {
        return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }

    /** Reads a whole column often enough to be worth loading, and returns whether it then is. */
    private static boolean search(View view, SegmentCache cache, String field) throws IOException {
        boolean loaded = false;
        for (int round = 0; round < 3; round++) {
            ColumnReader reader = new SearchedSegment(view.leaves().getFirst(), 0, cache).column(field, false);
            int[] docs = IntStream.range(0, DOCUMENTS).toArray();
            assertThat(reader.select(docs, DOCUMENTS, new Ranges(new long[] {7}, new long[] {7})))
                    .isEqualTo(8);
            loaded |= reader.column().cells() != null;
        }
        return loaded;
    }

    @Test
    void aColumnThatTheCacheHasNoRoomForIsReadFromTheFiles() throws IOException {
        try (OneSegment one = withLists("stock");
                View view = one.columns.acquire()) {
            assertThat(search(view, new SegmentCache(VALUES, Runnable::run), "stock"))
                    .isFalse();
            assertThat(search(view, new SegmentCache(5 * VALUES, Runnable::run), "stock"))
                    .isTrue();
        }
    }

    @Test
    void columnsThatARunningSearchMayHoldKeepTheirRoomAfterEviction() throws IOException {
        SegmentCache cache = new SegmentCache(5 * VALUES, Runnable::run);
        try (OneSegment one = withLists("a", "b");
                View view = one.columns.acquire()) {
            try (SegmentCache.Visit _ = cache.visit()) {
                assertThat(search(view, cache, "a")).isTrue();
                cache.resize(0);
                cache.resize(5 * VALUES);
                assertThat(search(view, cache, "b")).isFalse();
            }
            assertThat(search(view, cache, "b")).isTrue();
        }
    }

    @Test
    void aMergeReadsChangedListsWithoutCopyingThem() throws IOException {
        try (OneSegment one = withLists("stock")) {
            one.columns.setNumbers(one.segment, 5, "stock", new long[] {2, 1});
            one.columns.setNumbers(one.segment, 6, "stock", new long[0]);
            one.columns.publish();
            try (View view = one.columns.acquire()) {
                one.columns.setNumbers(one.segment, 7, "stock", new long[] {3});
                one.columns.publish();
                long[] sums = new long[DOCUMENTS];

                long before = allocatedBytes();
                SortedNumericDocValues values =
                        view.leaves().getFirst().current().getSortedNumericDocValues("stock");
                for (int doc = values.nextDoc(); doc != NO_MORE_DOCS; doc = values.nextDoc()) {
                    for (int left = values.docValueCount(); left > 0; left--) {
                        sums[doc] += values.nextValue();
                    }
                }
                // A copy takes twelve bytes for each value. Batches take some too, which are garbage at once.
                assertThat(allocatedBytes() - before).isLessThan(2 * VALUES);

                assertThat(sums)
                        .isEqualTo(LongStream.range(0, DOCUMENTS)
                                .map(doc -> doc == 5 ? 3 : doc == 6 ? 0 : doc * LENGTH + LENGTH * (LENGTH - 1) / 2)
                                .toArray());
            }
        }
    }

    /** They are too many for one stretch. */
    @Test
    void aMergeGetsThePostingsOfLongListsOfKeywords() throws IOException {
        int terms = 300;
        try (OneSegment one = new OneSegment(DOCUMENTS)) {
            for (int doc = 0; doc < DOCUMENTS; doc++) {
                int own = doc;
                List<String> stores = IntStream.range(0, terms)
                        .filter(term -> isIn(own, term))
                        .mapToObj(term -> "store-" + term)
                        .toList();
                one.columns.setKeywords(one.segment, doc, "stores", true, stores);
            }
            one.columns.publish();

            try (View view = one.columns.acquire()) {
                TermsEnum all =
                        view.leaves().getFirst().current().terms("stores").iterator();
                int seen = 0;
                for (; all.next() != null; seen++) {
                    int term = Integer.parseInt(all.term().utf8ToString().substring("store-".length()));
                    List<Integer> docs = new ArrayList<>();
                    for (PostingsEnum each = all.postings(null); each.nextDoc() != NO_MORE_DOCS; ) {
                        docs.add(each.docID());
                    }
                    assertThat(docs)
                            .hasSize(all.docFreq())
                            .isEqualTo(IntStream.range(0, DOCUMENTS)
                                    .filter(doc -> isIn(doc, term))
                                    .boxed()
                                    .toList());
                }
                assertThat(seen).isEqualTo(terms);

                SortedSetDocValues values = view.leaves().getFirst().current().getSortedSetDocValues("stores");
                assertThat(values.advanceExact(DOCUMENTS - 1)).isTrue();
                List<String> last = new ArrayList<>();
                for (int left = values.docValueCount(); left > 0; left--) {
                    last.add(values.lookupOrd(values.nextOrd()).utf8ToString());
                }
                assertThat(last).isSorted().hasSizeGreaterThan(terms / 2);
            }
        }
    }

    private static boolean isIn(int doc, int term) {
        return (doc + 1) % (term + 2) != 0;
    }
}
