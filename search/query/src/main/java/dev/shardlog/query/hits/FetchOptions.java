package dev.shardlog.query.hits;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.runtime.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What to read of the hits, once they are chosen.
 *
 * @param source null for none
 * @param from the hits from this place on, and below {@code to}, need their sources. The others' may be left empty
 */
public record FetchOptions(
        @Nullable SourceFilter source, boolean withId, boolean withVersion, boolean withSeqNo, int from, int to) {
    /** The members of a request that it reads. */
    public static final List<String> KEYS = List.of("_source", "stored_fields", "version", "seq_no_primary_term");

    public static final FetchOptions IDS = new FetchOptions(null, true, false, false, 0, 0);

    public static FetchOptions parse(JsonNode json, Paging page) {
        // Stored fields come with the details, so here naming some only leaves the source out.
        List<String> stored = Json.scalars("stored_fields", json.path("stored_fields"));
        boolean bare = stored.contains("_none_");
        SourceFilter source = json.has("stored_fields") && !json.has("_source") && !stored.contains("_source")
                ? null
                : SourceFilter.parse(json.path("_source"));
        if (bare && (source != null || stored.size() > 1)) {
            throw Failure.invalid("[stored_fields] [_none_] goes with no other field, and no [_source]");
        }
        return new FetchOptions(
                source,
                !bare,
                Json.flag(json, "version", false),
                Json.flag(json, "seq_no_primary_term", false),
                Math.min(page.from(), page.top()),
                page.top());
    }

    public FetchOptions between(int first, int end) {
        return new FetchOptions(source, withId, withVersion, withSeqNo, first, end);
    }

    public boolean covers(int place) {
        return place >= from && place < to;
    }
}
