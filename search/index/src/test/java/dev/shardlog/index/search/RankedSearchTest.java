package dev.shardlog.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.columns.View;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SegmentWorkers;
import dev.shardlog.index.store.StoredIndex;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchBodies;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.scores.Bm25;
import dev.shardlog.query.scores.Draft;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The first hits of a shop's searches, found by several threads in two partitions that keep changing, are the head of a ranking of all
 * the matches. That ranking rules nothing out, and has no cache.
 */
@Tag("slow")
class RankedSearchTest {
    private static final int PRODUCTS = 12_000;
    private static final int SEARCHES = 400;
    private static final String PROPERTIES = """
            {"title": {"type": "text"}, "body": {"type": "text"}, "price": {"type": "double"}, "stock": {"type": "long"}}""";

    private static final List<String> SHAPES = List.of(
            "'query': {'match': {'title': 'WORDS'}}",
            "'query': {'match': {'body': 'WORDS'}}",
            "'query': {'match': {'body': {'query': 'WORDS', 'operator': 'and'}}}",
            "'query': {'multi_match': {'query': 'WORDS', 'fields': ['title^3', 'body'], 'operator': 'and'}}",
            "'query': {'multi_match': {'query': 'WORDS', 'fields': ['title', 'body'], 'type': 'most_fields'}}",
            "'query': {'multi_match': {'query': 'WORDS', 'fields': ['title', 'body'], 'tie_breaker': 0.4}}",
            """
            'query': {'bool': {'filter': {'range': {'stock': {'gt': 0}}}, 'must':
              {'multi_match': {'query': 'WORDS', 'fields': ['title^3', 'body'], 'minimum_should_match': '75%'}}}}""",
            """
            'query': {'bool': {'should': [{'match': {'title': 'WORDS'}},
              {'constant_score': {'filter': {'range': {'stock': {'gt': 3}}}, 'boost': 2}}]}}""",
            "'query': {'bool': {'filter': {'match': {'title': 'WORDS'}}}}",
            "'query': {'match': {'title': 'WORDS'}}, 'sort': [{'price': 'desc'}]",
            "'query': {'match': {'body': 'WORDS'}}, 'sort': [{'stock': 'asc'}, '_score']");

    private final Random random = new Random(1);
    private final Random writing = new Random(2);

    @Test
    void theFirstHitsAreTheHeadOfAllMatches() throws Exception {
        check(SEARCHES, 5);
    }

    @Test
    void soAreThoseOfLongQueries() throws Exception {
        check(SEARCHES / 4, 40);
    }

    private void check(int searches, int mostWords) throws Exception {
        StoredIndex index = new StoredIndex("shop", PROPERTIES);
        index.write(IntStream.range(0, PRODUCTS).mapToObj(this::upsert).toList());
        index.settle();
        try (ExecutorService others = Executors.newCachedThreadPool()) {
            Finder usual = new Finder(new SegmentWorkers(others, 2, 1), others, 1 << 30);
            Finder alone = new Finder(new SegmentWorkers(Runnable::run, 1, 1), others, 1 << 30);
            Finder plain = new Finder(new SegmentWorkers(Runnable::run, 1, 1), 0);
            for (int i = 0; i < searches; i++) {
                String words = Product.words(random, random.nextInt(1, mostWords + 1));
                String body = "{'track_total_hits': true, '_source': false, 'size': %d, %s}"
                        .formatted(
                                random.nextInt(1, 30),
                                SHAPES.get(i % SHAPES.size()).replace("WORDS", words))
                        .replace('\'', '"');
                List<View> views = index.acquire();
                boolean settles = i % 20 == 0;
                Future<?> writes = others.submit(() -> write(index, settles));
                check(i % 2 == 0 ? usual : alone, plain, views, SearchBodies.parse(index.mapping(), body), body);
                writes.get();
                views.forEach(View::close);
            }
        }
    }

    private static void check(Finder finder, Finder plain, List<View> views, Search search, String body)
            throws IOException {
        IndexerMessages.Part all = plain.search(views, search.withTop(2 * PRODUCTS, 0, 0), null, plenty())
                .parts()
                .getFirst();
        boolean drafts = search.needsStatistics() && search.onlyRanksByStatistics();
        IndexerMessages.Parts parts =
                drafts ? finder.draft(views, search, plenty()) : finder.search(views, search, null, plenty());
        List<SearchHit> first = parts.parts().getFirst().best();

        assertThat(parts.parts().getFirst().total())
                .as(body)
                .isEqualTo(all.best().size());
        assertThat(shown(first.stream()))
                .as(body)
                .isEqualTo(shown(all.best().stream().limit(search.page().top())));
        if (drafts) {
            Draft draft = parts.drafts().byScope().getFirst();
            List<Bm25> terms = draft.scorers(parts.drafts().own());
            assertThat(draft.hits().stream().map(formula -> formula.score(terms)))
                    .as(body)
                    .isEqualTo(first.stream().map(SearchHit::score).toList());
        }
    }

    private static List<?> shown(Stream<SearchHit> hits) {
        return hits.map(hit -> List.of(hit.document().id(), hit.score(), hit.sort()))
                .toList();
    }

    private static Budget plenty() {
        return new Budget(new SearchMemory(1 << 30).reserve(), 1 << 30);
    }

    private boolean write(StoredIndex index, boolean settles) throws IOException {
        List<Write> writes = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            writes.add(upsert(writing.nextInt(PRODUCTS)));
            writes.add(Write.set("shop", "p" + writing.nextInt(PRODUCTS), "{" + offer() + "}"));
        }
        index.write(writes);
        if (settles) {
            index.settle();
        }
        return true;
    }

    private Write upsert(int product) {
        String body = product % 1000 == 0
                ? (Product.words(writing, 1) + " ").repeat(300)
                : Product.words(writing, writing.nextInt(60));
        return Write.upsert(
                "shop",
                "p" + product,
                "{\"title\": \"%s\", \"body\": \"%s\", %s}"
                        .formatted(Product.words(writing, writing.nextInt(1, 12)), body, offer()));
    }

    private String offer() {
        return "\"price\": " + writing.nextInt(5000) / 4.0 + ", \"stock\": " + writing.nextInt(6);
    }
}
