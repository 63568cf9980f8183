package dev.shardlog.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.columns.View;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SegmentWorkers;
import dev.shardlog.index.store.StoredIndex;
import dev.shardlog.query.SearchBodies;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.Search;
import dev.shardlog.testkit.NestedCatalog;
import dev.shardlog.testkit.NestedSearches;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Searches that repeat get summaries of nested objects, and the answers of those that join, while writes and merges go on. */
@Tag("slow")
class SummarizedSearchTest {
    private static final int PRODUCTS = 4000;
    private static final int VIEWS = 4;
    private static final int SEARCHES_PER_VIEW = 12;
    private static final String IN_STOCK = "{'range': {'variants.stock': {'gt': 2}}}";

    private final Random random = new Random(1);
    private final NestedCatalog catalog = new NestedCatalog(new Random(2), "shop", PRODUCTS);
    private final ExecutorService others = Executors.newCachedThreadPool();
    private final AtomicInteger builds = new AtomicInteger();
    private final Finder summarizing = new Finder(new SegmentWorkers(others, 3, 1), this::build, 1 << 30);
    private StoredIndex index;

    private void build(Runnable job) {
        builds.incrementAndGet();
        others.execute(job);
    }

    @BeforeEach
    void load() throws Exception {
        index = new StoredIndex("shop", NestedCatalog.PROPERTIES);
        index.write(catalog.load());
        index.settle();
    }

    @AfterEach
    void close() {
        others.close();
    }

    @Test
    void usualFiltersAndSortsAnswerAsJoinsDo() throws Exception {
        String cheap = "{'range': {'variants.offers.cost': {'lt': 4}}}";
        String anyColor = "{'terms': {'variants.color': ['red', 'blue1']}}";
        String unsold = "{'bool': {'filter': " + anyColor + ", 'must_not': {'term': {'variants.sale': true}}}}";
        List<Supplier<String>> shapes = List.of(
                () -> "'query': " + nested("variants", "none", IN_STOCK),
                () -> "'query': " + nested("variants", "sum", IN_STOCK, "{'match': {'variants.name': 'oak'}}"),
                () -> "'query': " + nested("variants", "none", IN_STOCK, range("variants.price", 100)),
                () -> "'query': " + nested("variants", "max", range("variants.price", 100)),
                () -> "'query': " + ofWord(nested("variants", "none", unsold, range("variants.price", 100))),
                () -> "'query': " + ofWord(nested("variants.offers", "none", cheap)),
                () -> "'query': " + nested("variants", "avg", nested("variants.offers", "none", cheap)),
                () -> sort("variants.price", "'order': 'asc'", ""),
                () -> sort("variants.price", "'order': 'desc', 'missing': '_first'", ", 'filter': " + IN_STOCK),
                () -> sort("variants.price", "'order': 'asc', 'mode': 'max'", ", 'filter': " + unsold),
                () -> sort("variants.stock", "'order': 'desc', 'missing': 3", ""));
        for (Supplier<String> shape : shapes) {
            int before = builds.get();
            compare(() -> ("{'size': 300, 'track_total_hits': true, " + shape.get() + "}").replace('\'', '"'), VIEWS);
            assertThat(builds.get()).as(shape.get()).isGreaterThan(before);
        }
    }

    @Test
    void anySearchThatRepeatsAnswersAsJoinsDo() throws Exception {
        NestedSearches searches = new NestedSearches(random);
        for (int i = 0; i < 30; i++) {
            String body = searches.next();
            compare(() -> body, 2);
        }
        assertThat(builds.get()).isPositive();
    }

    private static String nested(String path, String mode, String... all) {
        return "{'nested': {'path': '%s', 'score_mode': '%s', 'query': {'bool': {'must': [%s]}}}}"
                .formatted(path, mode, String.join(", ", all));
    }

    private static String ofWord(String filter) {
        return "{'bool': {'must': {'match': {'title': 'oak'}}, 'filter': " + filter + "}}";
    }

    private String range(String path, int most) {
        double from = random.nextInt(-4, 4 * most) / 4.0;
        return "{'range': {'%s': {'gte': %s, 'lte': %s}}}".formatted(path, from, from + random.nextInt(most) / 4.0);
    }

    private String sort(String path, String options, String filter) {
        return "'query': %s, 'sort': [{'%s': {%s, 'nested': {'path': 'variants'%s}}}]"
                .formatted(random.nextBoolean() ? "{'match_all': {}}" : range("rank", 100), path, options, filter);
    }

    /** Each view is held while later ones are searched too, so summaries run ahead of it. */
    private void compare(Supplier<String> bodies, int views) throws Exception {
        for (int round = 0; round < views; round++) {
            List<View> held = index.acquire();
            for (int i = 0; i < SEARCHES_PER_VIEW; i++) {
                boolean settles = i == 0;
                Future<?> writes = others.submit(() -> write(settles));
                String body = bodies.get();
                Search search = SearchBodies.parse(index.mapping(), body);
                List<View> searched =
                        i % 2 == 0 ? held.stream().map(View::retain).toList() : index.acquire();
                // A new finder has had no search, and so has no summary.
                Finder joining = new Finder(new SegmentWorkers(Runnable::run, 1, 1), 1 << 30);
                assertThat(answer(summarizing, searched, search)).as(body).isEqualTo(answer(joining, searched, search));
                if (i == 1) {
                    // With no cache, a child's parent is sought, not listed.
                    Finder cramped = new Finder(new SegmentWorkers(Runnable::run, 1, 1), 0);
                    assertThat(answer(cramped, searched, search)).as(body).isEqualTo(answer(joining, searched, search));
                }
                searched.forEach(View::close);
                writes.get();
            }
            held.forEach(View::close);
        }
    }

    private boolean write(boolean settles) throws IOException {
        index.write(Stream.generate(catalog::change).limit(20).toList());
        if (settles) {
            index.settle();
        }
        return true;
    }

    private static List<?> answer(Finder finder, List<View> views, Search search) throws IOException {
        IndexerMessages.Part part = finder.search(
                        views, search, null, new Budget(new SearchMemory(1 << 30).reserve(), 1 << 30))
                .parts()
                .getFirst();
        return List.of(
                part.exact() ? part.total() : -1,
                part.best().stream()
                        .map(hit -> List.of(hit.document().id(), hit.score(), hit.sort()))
                        .toList());
    }
}
