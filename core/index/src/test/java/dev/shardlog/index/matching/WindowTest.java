package dev.shardlog.index.matching;

import static org.assertj.core.api.Assertions.assertThat;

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
    void aWindowKeepsTheSparesOfAUsualQueryAndNotThoseOfADeepOne() {
        Window usual = spareAt(3);
        Window deep = spareAt(10);
        window.shrink();
        assertThat(spareAt(3)).isSameAs(usual);
        assertThat(spareAt(10)).isNotSameAs(deep);
    }
}
