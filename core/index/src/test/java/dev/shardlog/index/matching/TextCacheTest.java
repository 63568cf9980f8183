package dev.shardlog.index.matching;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.columns.OneSegment;
import dev.shardlog.index.columns.SegmentDocuments;
import dev.shardlog.index.columns.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TextCacheTest {
    private static final int DOCUMENTS = 1000;
    private static final int TEXT_BYTES = 10_000;
    private static final long BOUND = 20L * TEXT_BYTES;

    private final TextCache cache = new TextCache();
    private final List<Integer> unpacked = new ArrayList<>();

    private final SegmentDocuments documents = new SegmentDocuments() {
        @Override
        public Document read(int doc, Keeper keeper) throws IOException {
            var _ = keeper.find(() -> {
                unpacked.add(doc);
                return new Unpacked(new byte[0], new byte[TEXT_BYTES]);
            });
            return read(doc);
        }

        @Override
        public Document read(int doc) {
            return withoutSource(doc);
        }

        @Override
        public Document withoutSource(int doc) {
            return new Document("d" + doc, 1, 1, new byte[0]);
        }
    };

    @Test
    void itKeepsWhatIsReadAgainWithinItsBoundUntilTheSegmentCloses() throws IOException {
        cache.resize(BOUND);
        long empty = cache.bytes();
        try (OneSegment one = new OneSegment(DOCUMENTS, documents);
                View view = one.columns.acquire()) {
            View.Leaf leaf = view.leaves().getFirst();
            for (int doc = 0; doc < DOCUMENTS; doc++) {
                for (int again = 0; again < 3; again++) {
                    cache.read(leaf, doc);
                }
                assertThat(cache.bytes()).isBetween((long) TEXT_BYTES, BOUND);
            }
            assertThat(unpacked.stream().distinct()).hasSize(DOCUMENTS);
            assertThat(unpacked.size()).as("few are evicted between two reads").isLessThan(DOCUMENTS * 5 / 4);
        }
        assertThat(cache.bytes()).isEqualTo(empty);
    }

    @Test
    void aScanKeepsNothingAndShrinkingLetsGoAtOnce() throws IOException {
        cache.resize(BOUND);
        try (OneSegment one = new OneSegment(DOCUMENTS, documents);
                View view = one.columns.acquire()) {
            View.Leaf leaf = view.leaves().getFirst();
            for (int doc = 0; doc < DOCUMENTS; doc++) {
                cache.read(leaf, doc);
            }
            assertThat(unpacked).isEmpty();

            cache.read(leaf, DOCUMENTS - 1);
            assertThat(unpacked).containsExactly(DOCUMENTS - 1);
            cache.resize(0);
            assertThat(cache.bytes()).isZero();
            assertThat(cache.read(leaf, 0).id()).isEqualTo("d0");
        }
    }
}
