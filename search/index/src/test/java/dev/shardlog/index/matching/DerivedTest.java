package dev.shardlog.index.matching;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.OneSegment;
import dev.shardlog.index.columns.View;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DerivedTest {
    private static final int DOCUMENTS = 5000;
    private static final int PRICE = 10;
    private static final long BYTES = 8L * DOCUMENTS;
    private static final int[] ALL = IntStream.range(0, DOCUMENTS).toArray();

    private final Deque<Runnable> builds = new ArrayDeque<>();
    private final SegmentCache cache = new SegmentCache(1 << 20, builds::add);

    /** A copy of one column. */
    private record Copy(String field, long[] values) implements Derivation.Structure {
        @Override
        public long bytes() {
            return BYTES;
        }

        @Override
        public void refresh(SearchedSegment newest, int[] docs, int count) throws IOException {
            read(newest.column(field, false), docs, count, values);
        }
    }

    private record Copying(String field) implements Derivation<Copy> {
        @Override
        public long price(SearchedSegment segment) {
            return PRICE;
        }

        @Override
        public long likelyBytes(SearchedSegment segment) {
            return BYTES;
        }

        @Override
        public List<String> liveFields() {
            return List.of(field);
        }

        @Override
        public Copy build(SearchedSegment newest) throws IOException {
            if (field.equals("damaged")) {
                throw new IOException("damaged");
            }
            Copy copy = new Copy(field, new long[DOCUMENTS]);
            copy.refresh(newest, ALL, DOCUMENTS);
            return copy;
        }
    }

    private static void read(ColumnReader column, int[] docs, int count, long[] into) throws IOException {
        column.read(docs, count, batch -> {
            for (int i = 0; i < batch.size; i++) {
                into[batch.docs[i]] = batch.values[i];
            }
        });
    }

    private @Nullable Copy ask(OneSegment one, String field, long without) throws IOException {
        try (View view = one.columns.acquire()) {
            return ask(view, field, without);
        }
    }

    private @Nullable Copy ask(View view, String field, long without) throws IOException {
        return new SearchedSegment(view.leaves().getFirst(), 0, cache).derived(new Copying(field), without);
    }

    private Copy built(OneSegment one) throws IOException {
        while (builds.isEmpty()) {
            assertThat(ask(one, "n", PRICE)).isNull();
        }
        builds.remove().run();
        return requireNonNull(ask(one, "n", 0));
    }

    private static void set(OneSegment one, int doc, long value) throws IOException {
        one.columns.setNumbers(one.segment, doc, "n", new long[] {value});
        one.columns.publish();
    }

    @Test
    void itIsBuiltOnceAndApartWhenDoingWithoutHasCostItsPrice() throws IOException {
        try (OneSegment one = new OneSegment(DOCUMENTS)) {
            for (int i = 1; i < 3 * PRICE; i++) {
                assertThat(ask(one, "n", 1)).isNull();
                assertThat(builds).hasSize(i < PRICE ? 0 : 1);
                assertThat(cache.bytes() > BYTES).isEqualTo(i >= PRICE);
            }
            builds.remove().run();
            assertThat(ask(one, "n", 1)).isNotNull();

            cache.resize(BYTES);
            assertThat(ask(one, "n", PRICE)).as("evicted").isNull();
            assertThat(builds).as("with no room").isEmpty();
            cache.resize(1 << 20);
            assertThat(ask(one, "n", PRICE)).isNull();
        }
        builds.remove().run();
        assertThat(cache.bytes()).as("once the segment has closed").isZero();
    }

    @Test
    void theNextSearchGetsTheFailureOfABuild() throws IOException {
        try (OneSegment one = new OneSegment(DOCUMENTS)) {
            assertThat(ask(one, "damaged", PRICE)).isNull();
            builds.remove().run();
            assertThatThrownBy(() -> ask(one, "damaged", 1)).hasMessage("damaged");
            assertThat(ask(one, "damaged", 1)).isNull();
        }
    }

    @Test
    void itStartsAgainWhenItsColumnBeginsToChangeOrItHasMissedChanges() throws IOException {
        try (OneSegment one = new OneSegment(DOCUMENTS)) {
            assertThat(built(one).values()[7]).isZero();
            set(one, 7, 1);
            assertThat(built(one).values()[7]).isOne();
            set(one, 7, 2);
            assertThat(requireNonNull(ask(one, "n", 0)).values()[7]).isEqualTo(2);

            for (int doc = 0; doc < DOCUMENTS; doc++) {
                set(one, doc, 3);
            }
            assertThat(built(one).values()).containsOnly(3);
        }
    }

    @Test
    void aPinnedViewGetsNoLaterValues() throws IOException {
        try (OneSegment one = new OneSegment(DOCUMENTS)) {
            View pinned;
            try (View view = one.columns.acquire()) {
                pinned = view.detach(field -> true, bytes -> {});
            }
            assertThat(ask(one, "n", PRICE)).isNull();
            set(one, 7, 1);
            builds.remove().run();
            assertThat(requireNonNull(ask(pinned, "n", 0)).values()).containsOnly(0);

            assertThat(built(one).values()[7]).isOne();
            assertThat(ask(pinned, "n", PRICE)).isNull();
            assertThat(ask(one, "n", 0)).isNotNull();
            pinned.close();
        }
    }

    @Test
    void searchesThatRaceWithChangesAndBuildsGetTheValuesOfTheirViews() throws Exception {
        AtomicBoolean done = new AtomicBoolean();
        AtomicInteger compared = new AtomicInteger();
        try (OneSegment one = new OneSegment(DOCUMENTS);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            SegmentCache shared = new SegmentCache(1 << 20, threads);
            List<Future<?>> searches = new ArrayList<>();
            for (int i = 0; i < 2; i++) {
                searches.add(threads.submit(() -> {
                    while (!done.get()) {
                        try (View view = one.columns.acquire()) {
                            compared.addAndGet(
                                    compare(new SearchedSegment(view.leaves().getFirst(), 0, shared)));
                        }
                    }
                    return true;
                }));
            }
            Random random = new Random(1);
            try {
                for (int round = 0; compared.get() < 3000 && searches.stream().noneMatch(Future::isDone); round++) {
                    for (int left = random.nextInt(round % 100 == 0 ? 1000 : 20); left > 0; left--) {
                        long value = random.nextLong(1L << (1 + Math.min(50, round / 100)));
                        one.columns.setNumbers(one.segment, random.nextInt(DOCUMENTS), "n", new long[] {value});
                    }
                    one.columns.publish();
                    LockSupport.parkNanos(20_000);
                }
            } finally {
                done.set(true);
            }
            for (Future<?> search : searches) {
                search.get();
            }
        }
    }

    /** Returns 1 if it had a structure to compare. */
    private static int compare(SearchedSegment segment) throws IOException {
        Copy copy = segment.derived(new Copying("n"), PRICE);
        if (copy == null) {
            return 0;
        }
        long[] found = copy.values().clone();
        long[] expected = new long[DOCUMENTS];
        ColumnReader column = segment.column("n", false);
        read(column, ALL, DOCUMENTS, expected);
        column.forChanged(0, DOCUMENTS, doc -> found[doc] = expected[doc]);
        assertThat(found).isEqualTo(expected);
        return 1;
    }
}
