package dev.shardlog.index.aggregations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.matching.Window;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MatchesTest {
    private static Matches everyOneIn(int step) {
        Window window = new Window().reset(0, Window.MOST_DOCS);
        IntStream.iterate(0, doc -> doc < Window.MOST_DOCS, doc -> doc + step).forEach(window::add);
        Matches matches = new Matches(bytes -> {});
        matches.add(null, window);
        return matches;
    }

    private static Matches.Run runOf(Matches matches) {
        return matches.parts().getFirst().runs().getFirst();
    }

    @Test
    void theNextSearchHasTheArraysOfOneThatHasEndedAndNoneOfItsDocuments() {
        Matches ended = everyOneIn(2);
        Matches running = everyOneIn(4);
        long[] words = runOf(ended).words();
        ended.release();
        ended.release();

        Matches next = everyOneIn(8);
        Matches another = everyOneIn(16);

        assertThat(runOf(next).words()).isSameAs(words);
        assertThat(runOf(running).into(new Window()).size()).isEqualTo(Window.MOST_DOCS / 4);
        assertThat(runOf(next).into(new Window()).size()).isEqualTo(Window.MOST_DOCS / 8);
        assertThat(runOf(another).into(new Window()).size()).isEqualTo(Window.MOST_DOCS / 16);
    }
}
