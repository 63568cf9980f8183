package dev.shardlog.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.Search;
import java.util.List;

/** Parses searches as a gateway does, for tests that have none. */
public final class SearchBodies {
    private SearchBodies() {}

    public static Search parse(Mapping mapping, String body) {
        try (SearchMemory.Reservation memory = new SearchMemory(1 << 30).reserve()) {
            return SearchRequest.parse(List.of(mapping), Json.read(body.getBytes(UTF_8)), 0, memory)
                    .search();
        }
    }
}
