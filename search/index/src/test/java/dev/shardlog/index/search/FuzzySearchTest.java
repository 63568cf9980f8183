package dev.shardlog.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.columns.View;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SegmentWorkers;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.queries.Fuzziness;
import dev.shardlog.query.queries.Fuzzy;
import dev.shardlog.query.queries.Query;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiTermQuery;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Fuzzy words find what Lucene's own find, also among so many changed keywords that their counts are estimates. */
@Tag("slow")
class FuzzySearchTest {
    private static final int PRODUCTS = 12_000;
    private static final List<String> FIELDS = List.of("brand", "tags", "fresh", "title");

    private static Budget plenty() {
        return new Budget(new SearchMemory(1 << 30).reserve(), 1 << 30);
    }

    @Test
    void everySpellingIsFoundByOneThreadAndByMany() throws Exception {
        RandomGenerator random = new SplittableRandom(1);
        try (ChangingPartition partition = new ChangingPartition(1, PRODUCTS);
                ExecutorService others = Executors.newCachedThreadPool()) {
            partition.changeEverywhere("brand");
            partition.changeEverywhere("fresh");
            for (int step = 0; step < 100; step++) {
                partition.step();
            }
            Finder alone = new Finder(new SegmentWorkers(task -> {}, 1, 1), 1 << 30);
            Finder shared = new Finder(new SegmentWorkers(others, 4, 1), 1 << 30);
            ChangingPartition.Instant instant = partition.acquire();
            PlainSearcher plain = new PlainSearcher(instant.products());
            try (View view = instant.view()) {
                for (int i = 0; i < 60; i++) {
                    String path = FIELDS.get(i % FIELDS.size());
                    String word = path.equals("title") ? Product.words(random, 1) : Product.keyword(path, true, random);
                    int edits = random.nextInt(3);
                    Fuzziness fuzziness = new Fuzziness(
                            edits > 0 ? 0 : Integer.MAX_VALUE,
                            edits > 1 ? 0 : Integer.MAX_VALUE,
                            random.nextInt(3),
                            1 + random.nextInt(50),
                            random.nextBoolean());
                    Query query = new Fuzzy(path, word, fuzziness);
                    Search search = Search.counting(List.of(new Search.Scope("shop", query, null, List.of())))
                            .withTop(20, 0, 0);

                    IndexerMessages.Part found = find(alone, view, search);
                    assertThat(found.total())
                            .as("%s", query)
                            .isEqualTo(count(plain, new Term(Schema.scoped("shop", path), word), fuzziness));
                    assertThat(shown(find(shared, view, search)))
                            .as("%s", query)
                            .isEqualTo(shown(found));
                }
            }
        }
    }

    private static IndexerMessages.Part find(Finder finder, View view, Search search) throws IOException {
        return finder.search(List.of(view), search, null, plenty()).parts().getFirst();
    }

    private static int count(PlainSearcher plain, Term word, Fuzziness fuzziness) throws IOException {
        int most = fuzziness.maxExpansions();
        return new IndexSearcher(plain.reader)
                .count(new FuzzyQuery(
                        word,
                        fuzziness.editsFor(word.text()),
                        fuzziness.prefixLength(),
                        most,
                        fuzziness.transpositions(),
                        new MultiTermQuery.TopTermsScoringBooleanQueryRewrite(most)));
    }

    private static List<?> shown(IndexerMessages.Part part) {
        return List.of(
                part.total(),
                part.best().stream()
                        .map(hit -> List.of(hit.document().id(), hit.score()))
                        .toList());
    }
}
