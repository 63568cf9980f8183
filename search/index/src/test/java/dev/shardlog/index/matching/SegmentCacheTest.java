package dev.shardlog.index.matching;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.columns.OneSegment;
import dev.shardlog.index.columns.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.junit.jupiter.api.Test;

class SegmentCacheTest {
    private static final int ENTRY_BYTES = 10_000;

    private final SegmentCache cache = new SegmentCache(10 * ENTRY_BYTES, Runnable::run);
    private final List<String> loaded = new ArrayList<>();

    private void use(View view, String key) throws IOException {
        new SearchedSegment(view.leaves().getFirst(), 0, cache).cached(key, () -> loaded.add(key), any -> ENTRY_BYTES);
    }

    @Test
    void theCacheStaysWithinItsBoundAndKeepsWhatIsInUse() throws IOException {
        try (OneSegment one = new OneSegment(1);
                View view = one.columns.acquire()) {
            for (int i = 0; i < 100; i++) {
                use(view, "common");
                use(view, "rare" + i);
                assertThat(cache.bytes()).isBetween(1L, 10L * ENTRY_BYTES);
            }
            assertThat(loaded).containsOnlyOnce("common").hasSize(101);
        }
        assertThat(cache.bytes()).as("once the segment has closed").isZero();
    }

    @Test
    void aTermCountsEvenIfNoDocumentHasIt() throws IOException {
        try (OneSegment one = new OneSegment(1);
                View view = one.columns.acquire()) {
            new SearchedSegment(view.leaves().getFirst(), 0, cache).postings(new Term("k", "x".repeat(ENTRY_BYTES)));
            assertThat(cache.bytes()).isGreaterThan(ENTRY_BYTES);
        }
    }

    @Test
    void aNewSegmentNeverGetsWhatAClosedOneLoadedEvenLate() throws IOException {
        try (OneSegment lasting = new OneSegment(1);
                View view = lasting.columns.acquire()) {
            SearchedSegment first = new SearchedSegment(view.leaves().getFirst(), 0, cache);
            assertThat(valueOf(first, "first")).isEqualTo("first");

            SearchedSegment closed;
            try (OneSegment brief = new OneSegment(1);
                    View its = brief.columns.acquire()) {
                closed = new SearchedSegment(its.leaves().getFirst(), 1, cache);
                assertThat(valueOf(closed, "closed")).isEqualTo("closed");
            }
            assertThat(valueOf(closed, "late")).isEqualTo("late");

            try (OneSegment next = new OneSegment(1);
                    View its = next.columns.acquire()) {
                assertThat(valueOf(new SearchedSegment(its.leaves().getFirst(), 1, cache), "next"))
                        .isEqualTo("next");
            }
            assertThat(valueOf(first, "again")).isEqualTo("first");
        }
        assertThat(cache.bytes()).isZero();
    }

    private static String valueOf(SearchedSegment segment, String ifMissed) throws IOException {
        return segment.cached("key", () -> ifMissed, any -> 0);
    }
}
