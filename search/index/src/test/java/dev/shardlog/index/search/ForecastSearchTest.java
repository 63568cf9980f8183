package dev.shardlog.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.columns.View;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SegmentWorkers;
import dev.shardlog.index.store.StoredIndex;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchBodies;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.Search;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The oldest products are the best here, so a forecast from the first matches sets its bar too high. */
class ForecastSearchTest {
    private static final int PRODUCTS = 9_000;
    private static final List<String> SHAPES = List.of(
            "'query': {'match': {'title': 'lamp oak'}}",
            "'query': {'match': {'title': 'oak'}}, 'aggs': {'sum': {'sum': {'field': 'price'}}}",
            "'sort': ['price']",
            "'sort': [{'stock': 'desc'}, '_score'], 'query': {'match': {'title': 'lamp'}}",
            "'sort': ['price'], 'post_filter': {'match': {'title': 'oak'}}",
            "'query': {'range': {'price': {'lt': 2500}}}");

    @Test
    void aWrongForecastChangesNoAnswer() throws Exception {
        StoredIndex index = new StoredIndex(
                "shop",
                "{\"title\": {\"type\": \"text\"}, \"price\": {\"type\": \"long\"}, \"stock\": {\"type\": \"long\"}}");
        index.write(IntStream.range(0, PRODUCTS)
                .mapToObj(ForecastSearchTest::product)
                .toList());
        index.settle();
        List<View> views = index.acquire();

        try (ExecutorService others = Executors.newCachedThreadPool()) {
            for (String shape : SHAPES) {
                for (int size : new int[] {1, 7, 20, 100, 700, 3000}) {
                    String body = "{'track_total_hits': true, '_source': false, 'size': %d, %s}".formatted(size, shape);
                    Search search = SearchBodies.parse(index.mapping(), body.replace('\'', '"'));
                    IndexerMessages.Part all = find(views, search.withTop(10 * PRODUCTS, 0, 0), others, 1);

                    for (int threads = 1; threads <= 2; threads++) {
                        IndexerMessages.Part first = find(views, search, others, threads);
                        assertThat(idsOf(first))
                                .as(body)
                                .isEqualTo(idsOf(all).stream().limit(size).toList());
                        assertThat(first.total()).as(body).isEqualTo(all.best().size());
                        assertThat(first.aggregations()).as(body).isEqualTo(all.aggregations());
                    }
                }
            }
        }
        views.forEach(View::close);
    }

    @Test
    void anIndexWhoseForecastsAreAlwaysWrongGetsFewOfThem() {
        ForecastHistory history = new ForecastHistory();
        int made = 0;
        for (int search = 0; search < 1000; search++) {
            if (history.allows("shop")) {
                made++;
                history.noteMiss("shop");
            }
        }

        assertThat(made).isBetween(20, 80);
        assertThat(IntStream.range(0, 100).filter(search -> history.allows("shop")))
                .hasSizeGreaterThan(80);
    }

    private static Write product(int number) {
        String title = (number % 3 == 0 ? "oak " : "") + "lamp" + " plain".repeat((int) Math.sqrt(number / 6.0));
        return Write.upsert(
                "shop",
                "p" + number,
                "{\"title\": \"%s\", \"price\": %d, \"stock\": %d}".formatted(title, number, -number / 400));
    }

    private static IndexerMessages.Part find(List<View> views, Search search, ExecutorService others, int threads)
            throws IOException {
        return new Finder(new SegmentWorkers(others, threads, 1), 1 << 30)
                .search(views, search, null, new Budget(new SearchMemory(1 << 30).reserve(), 1 << 30))
                .parts()
                .getFirst();
    }

    private static List<String> idsOf(IndexerMessages.Part part) {
        return part.best().stream().map(hit -> hit.document().id()).toList();
    }
}
