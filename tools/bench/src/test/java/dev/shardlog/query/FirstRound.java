package dev.shardlog.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.Search;
import java.util.List;

/** What {@link Rounds} first asks of each partition, for a benchmark that has no gateway. */
public final class FirstRound {
    private FirstRound() {}

    public static Search of(Mapping mapping, String body, int partitions, SearchMemory.Reservation memory) {
        Search search = SearchRequest.parse(List.of(mapping), Json.read(body.getBytes(UTF_8)), 0, memory)
                .search();
        return Rounds.briefOf(search, partitions, isDrafted(search));
    }

    public static boolean isDrafted(Search search) {
        return search.needsStatistics() && search.onlyRanksByStatistics();
    }
}
