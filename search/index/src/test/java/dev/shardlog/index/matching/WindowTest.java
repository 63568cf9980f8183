package dev.shardlog.index.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WindowTest {
    private final Window window = new Window().reset(0, Window.MOST_DOCS);

    private Window spareAt(int depth) {
        Window spare = window;
        for (int i = 0; i < depth; i++) {
            spare = spare.spare();
            spare.fill().scores();
        }
        return spare;
    }

    @Test
    void bitsAreListedAtAnyDensity() {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 500; trial++) {
            int base = Long.SIZE * random.nextInt(100);
            int end = base + 1 + random.nextInt(Window.MOST_DOCS);
            int[] docs = IntStream.concat(
                            random.ints(random.nextInt(1 << random.nextInt(16)), base, end),
                            IntStream.of(end - 1, base).limit(trial % 3))
                    .sorted()
                    .distinct()
                    .toArray();
            window.reset(base, end).set(docs, 0, docs.length).words();
            assertThat(window.hasMoreThan(docs.length - 1)).isTrue();
            assertThat(window.hasMoreThan(docs.length)).isFalse();
            assertThat(Arrays.copyOf(window.docs(), window.size())).isEqualTo(docs);
        }
    }

    @Test
    void documentsMayComeInAnyOrderAndTwice() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 200; count++) {
            int[] some = random.ints(count, 1000, 1100).toArray();
            int[] rising = Arrays.stream(some).sorted().distinct().toArray();
            window.fill().setUnordered(some, count);
            assertThat(Arrays.copyOf(window.docs(), window.size())).isEqualTo(rising);
        }
    }

    @Test
    void aWindowKeepsTheSparesOfAUsualQueryAndNotThoseOfADeepOne() {
        Window usual = spareAt(3);
        Window deep = spareAt(10);
        window.shrink();
        assertThat(spareAt(3)).isSameAs(usual);
        assertThat(spareAt(10)).isNotSameAs(deep);
    }
}
