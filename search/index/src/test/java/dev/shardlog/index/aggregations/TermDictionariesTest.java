package dev.shardlog.index.aggregations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.aggregations.TermDictionaries.TermDictionary;
import dev.shardlog.index.columns.OneSegment;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.SegmentCache;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.Key;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TermDictionariesTest {
    private static final int TERMS = 1000;

    private final TermDictionaries dictionaries = new TermDictionaries((long) TERMS * TermDictionaries.TERM_BYTES);

    private TermDictionary filled(String field, int terms) {
        TermDictionary dictionary = dictionaries.of(field);
        IntStream.range(0, terms).forEach(term -> dictionary.idOf(Key.of("" + term), bytes -> {}));
        return dictionary;
    }

    @Test
    void aFieldWithTooManyTermsGivesUpOnlyItsOwn() {
        for (int search = 0; search < 5; search++) {
            TermDictionary brands = filled("brand", TERMS / 4);
            assertThat(filled("sku", 2 * TERMS).isGivenUp()).isTrue();
            assertThat(brands.isGivenUp()).isFalse();
        }
    }

    @Test
    void anIdleOneGivesWayToALargerOne() {
        TermDictionary idle = filled("old", TERMS * 4 / 10);
        assertThat(filled("new", TERMS * 7 / 10).isGivenUp()).isTrue();
        assertThat(filled("new", TERMS * 7 / 10).isGivenUp()).isFalse();
        assertThat(idle.isGivenUp()).isTrue();
    }

    @Test
    void buildingRowsStopsAddingLongTermsOnceTheyAreNoLongerCounted() throws IOException {
        String field = Schema.scoped("shop", "note");
        try (OneSegment one = new OneSegment(TERMS / 4)) {
            for (int doc = 0; doc < TERMS / 4; doc++) {
                one.columns.setKeywords(one.segment, doc, field, false, List.of(doc + "x".repeat(8000)));
            }
            one.columns.publish();
            TermDictionary dictionary = dictionaries.of(field);
            var facets = List.of(new TermRows.Facet("note", null, dictionary.serial()));
            try (View view = one.columns.acquire()) {
                TermRows rows = new SearchedSegment(
                                view.leaves().getFirst(), 0, new SegmentCache(1 << 30, Runnable::run))
                        .derived(new TermRows.Recipe(dictionaries, "shop", facets, true, 1), Integer.MAX_VALUE);

                assertThat(rows.layout.slotsOf(0)).isZero();
                assertThat(dictionary.size()).isBetween(5, 15);
            }
        }
    }
}
