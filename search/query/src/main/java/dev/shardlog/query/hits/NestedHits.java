package dev.shardlog.query.hits;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.queries.Nested;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.QueryParser;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The {@code inner_hits} of a {@code nested} query: which of a hit's objects it finds.
 *
 * @param sortFilters see {@link Nested#sortFilters}
 */
public record NestedHits(
        String name,
        String path,
        Query query,
        Paging page,
        FetchOptions fetch,
        HitDetails details,
        Map<String, Query> sortFilters) {
    private static final String[] KEYS = Stream.of(
                    List.of("name", "ignore_unmapped"), Paging.KEYS_OF_LIST, FetchOptions.KEYS, HitDetails.KEYS)
            .flatMap(List::stream)
            .toArray(String[]::new);

    private static final int MAX_NAME_CHARS = 1024;

    static NestedHits parse(QueryParser parser, Nested.Listing listing, SourceFilter shown) {
        JsonNode options = listing.options();
        QueryParser.Level level = listing.level();
        Json.allow("inner_hits", options, KEYS);
        String name = listing.name();
        if (name.length() > MAX_NAME_CHARS) {
            throw Failure.invalid("the [name] of [inner_hits] may have at most " + MAX_NAME_CHARS + " characters");
        }
        Paging page = Paging.parseList("inner_hits", List.of(parser.mapping()), options);
        FetchOptions asked = FetchOptions.parse(options, page);
        return parser.within(
                level,
                () -> new NestedHits(
                        name,
                        level.path(),
                        listing.query(),
                        page,
                        new FetchOptions(asked.source(), true, asked.withVersion(), asked.withSeqNo(), 0, page.top()),
                        HitDetails.ofList(parser, options, shown),
                        Nested.sortFilters(parser, page.nestedSorts().toList())));
    }

    /** Whether it needs the scores of its query. */
    public boolean isScored() {
        return page.scored() || details.explain();
    }

    /** It, and all the lists within its hits. */
    public Stream<NestedHits> withInner() {
        return Stream.concat(Stream.of(this), details.innerHits().stream().flatMap(NestedHits::withInner));
    }
}
