package dev.shardlog.bench.partition;

import static java.util.Objects.requireNonNull;

import dev.shardlog.bench.load.Catalog;
import dev.shardlog.bench.partition.Costs.Used;
import dev.shardlog.bench.scenario.SearchKind;
import dev.shardlog.documents.writes.TokenTable;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.search.Finder;
import dev.shardlog.index.sources.Packing;
import dev.shardlog.query.FirstRound;
import dev.shardlog.query.hits.PackedSource;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.plan.Search;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import org.apache.lucene.util.ArrayUtil;

/** One thread's searches of a copy. */
final class Shopper {
    private static final long ANSWER_BYTES = 4 << 20;

    /** In a cluster the search comes later than its survey, and so finds nothing of that in the processor's cache. */
    private static final int SEARCHES_BETWEEN_ROUNDS = 30;

    private static final String MATCH = "\\{\"match\": \\{\"title\": (\"[^\"]*\")}}";

    /** Other ways to ask for the words of a {@code text}. The last has facets too. */
    private static final Map<String, String> SHAPES = Map.of(
            "and", "{\"match\": {\"title\": {\"query\": $1, \"operator\": \"and\"}}}",
            "phrase", "{\"match_phrase\": {\"description\": $1}}",
            "fuzzy", "{\"match\": {\"title\": {\"query\": $1, \"fuzziness\": \"AUTO\"}}}",
            "multi", """
                    {"bool": {"filter": {"range": {"stock": {"gt": 0}}}, "must": {"multi_match":
                    {"query": $1, "fields": ["title^3", "description"], "minimum_should_match": "75%"}}}}""");

    private record Surveyed(String kind, Search search, Statistics statistics, Used used) {}

    private final SteadyCopy copy;
    private final Catalog catalog;
    private final Finder finder;
    private final int partitions;
    private final Costs costs;
    private final SplittableRandom random;
    private final SearchMemory memory = new SearchMemory(1 << 30);
    private final Queue<Surveyed> waiting = new ArrayDeque<>();
    private long[] tables = {};
    private Packing packing = new Packing(new PackedSource.Wanted(tables, true));

    Shopper(SteadyCopy copy, Catalog catalog, Finder finder, int partitions, Costs costs, long seed) {
        this.copy = copy;
        this.catalog = catalog;
        this.finder = finder;
        this.partitions = partitions;
        this.costs = costs;
        this.random = new SplittableRandom(seed);
    }

    /** Drafts a new search, which is taken to settle it. Or else surveys for it, and runs an earlier one. */
    void ask(String kind) throws IOException {
        try (SearchMemory.Reservation reserved = memory.reserve()) {
            Search search = FirstRound.of(copy.mapping, bodyOf(kind), partitions, reserved);
            Used start = Used.soFar();
            Statistics statistics = null;
            if (FirstRound.isDrafted(search)) {
                try (View view = copy.store.acquire()) {
                    IndexerMessages.Parts found = finder.draft(List.of(view), search, budgetIn(reserved));
                    if (!found.parts().isEmpty()) {
                        count(kind, start.untilNow());
                        return;
                    }
                    statistics = requireNonNull(found.drafts()).own();
                }
            } else if (search.needsStatistics()) {
                try (View view = copy.store.acquire()) {
                    statistics = finder.survey(List.of(view), search, new Budget(reserved, ANSWER_BYTES));
                }
            }
            waiting.add(new Surveyed(kind, search, statistics, start.untilNow()));
            if (waiting.size() > SEARCHES_BETWEEN_ROUNDS) {
                finish(waiting.remove(), budgetIn(reserved));
            }
        }
    }

    /** As for a gateway that has learnt every table that an earlier search needed. */
    private Budget budgetIn(SearchMemory.Reservation reserved) throws IOException {
        byte[] lesson = packing.lesson();
        if (lesson != null) {
            tables = ArrayUtil.growExact(tables, tables.length + 1);
            tables[tables.length - 1] = TokenTable.decode(lesson).id();
        }
        packing = new Packing(new PackedSource.Wanted(tables, true));
        Budget budget = new Budget(reserved, ANSWER_BYTES);
        budget.pack(packing);
        return budget;
    }

    private void finish(Surveyed next, Budget budget) throws IOException {
        Used start = Used.soFar();
        try (View view = copy.store.acquire()) {
            finder.search(List.of(view), next.search(), next.statistics(), budget);
        }
        count(next.kind(), start.untilNow().plus(next.used()));
        if (next.statistics() != null) {
            costs.add("survey alone", next.used(), 1);
        }
    }

    private void count(String kind, Used used) {
        costs.add("search", used, 1);
        costs.add("search." + kind, used, 1);
    }

    private String bodyOf(String kind) {
        return SHAPES.containsKey(kind)
                ? catalog.search(kind.equals("multi") ? SearchKind.FACETS : SearchKind.TEXT, random)
                        .replaceFirst(MATCH, SHAPES.get(kind))
                : catalog.search(SearchKind.valueOf(kind.toUpperCase(Locale.ROOT)), random);
    }
}
