package dev.shardlog.query.hits;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.NestedSort;
import dev.shardlog.query.model.SortOrder;
import dev.shardlog.query.model.TieOrder;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Which hits a search wants.
 *
 * @param sort empty for falling scores
 * @param after the sort values of the hit before the first, or none
 * @param from how many of the first hits the reply leaves out
 * @param top how many of the first hits to find
 * @param countUpTo matches past this many need not be counted
 * @param resume the hit that {@code after} is of, if those that tie with it and follow it are wanted
 */
public record Paging(
        List<SortOrder> sort,
        List<Key> after,
        int from,
        int top,
        int countUpTo,
        boolean withTotal,
        boolean trackScores,
        @Nullable Collapse collapse,
        @Nullable Resume resume) {
    /** The last hit of a scroll's page. */
    public record Resume(String index, String id) {
        /** Whether it comes before a hit that it ties with. */
        public boolean precedes(String otherIndex, String otherId) {
            return id.equals(otherId) ? index.compareTo(otherIndex) < 0 : TieOrder.compare(id, otherId) < 0;
        }
    }
    /** The members of a request that it reads. */
    public static final List<String> KEYS =
            List.of("from", "size", "sort", "search_after", "track_total_hits", "track_scores", "collapse");

    /** Those of a {@code top_hits} or an {@code inner_hits}. */
    public static final List<String> KEYS_OF_LIST = List.of("from", "size", "sort", "track_scores");

    /** No hits, and an exact count. */
    public static final Paging COUNT = new Paging(List.of(), List.of(), 0, 0, Integer.MAX_VALUE, true, false);

    public static final int MAX_WINDOW = 10_000;
    private static final int USUAL_SIZE_OF_LIST = 3;
    private static final int MAX_WINDOW_OF_LIST = 100;
    private static final int DEFAULT_COUNT_UP_TO = 10_000;

    public Paging(
            List<SortOrder> sort,
            List<Key> after,
            int from,
            int top,
            int countUpTo,
            boolean withTotal,
            boolean trackScores) {
        this(sort, after, from, top, countUpTo, withTotal, trackScores, null, null);
    }

    public static Paging parse(List<Mapping> mappings, JsonNode json) {
        int from = Json.count(json, "from", 0);
        int size = Json.count(json, "size", 10);
        if ((long) from + size > MAX_WINDOW) {
            throw Failure.invalid("[from] + [size] is " + ((long) from + size) + "; the limit is " + MAX_WINDOW);
        }
        JsonNode track = json.path("track_total_hits");
        track = track.isValueNode() && track.asString("").equals("-1") ? BooleanNode.FALSE : track;
        int countUpTo = track.isBoolean()
                ? (track.booleanValue() ? Integer.MAX_VALUE : 0)
                : Json.count(json, "track_total_hits", DEFAULT_COUNT_UP_TO);
        List<SortOrder> sort = SortOrder.parse(mappings, json.path("sort"));
        return new Paging(
                sort,
                json.has("search_after") ? after(sort, json.get("search_after"), from) : List.of(),
                from,
                size == 0 ? 0 : from + size,
                countUpTo,
                !track.isBoolean() || track.booleanValue(),
                Json.flag(json, "track_scores", false),
                json.has("collapse") ? Collapse.parse(mappings, json, sort) : null,
                null);
    }

    /** Reads the {@link #KEYS_OF_LIST}. */
    public static Paging parseList(String kind, List<Mapping> mappings, JsonNode json) {
        Paging page =
                parse(mappings, Json.object().put("size", USUAL_SIZE_OF_LIST).setAll((ObjectNode) json));
        if (page.top() > MAX_WINDOW_OF_LIST) {
            throw Failure.invalid(
                    "[" + kind + "] may have a [size] of at most " + MAX_WINDOW_OF_LIST + " with its [from]");
        }
        return page;
    }

    private static List<Key> after(List<SortOrder> sort, JsonNode values, int from) {
        if (sort.isEmpty() || !values.isArray() || values.size() != sort.size() || from > 0) {
            throw Failure.invalid(
                    "[search_after] needs a [sort] by more than the score, a value for each of its levels, and no [from]");
        }
        return IntStream.range(0, sort.size())
                .mapToObj(level -> sort.get(level).parseAfter(values.get(level)))
                .toList();
    }

    public Paging withTop(int hits) {
        return new Paging(sort, after, from, hits, countUpTo, withTotal, trackScores, collapse, resume);
    }

    /** A scroll's first page, or the one that follows a hit with these keys, which counts nothing. */
    public Paging scrolled(List<Key> keys, @Nullable Resume last) {
        return new Paging(sort, keys, 0, top, last == null ? countUpTo : 0, withTotal, trackScores, collapse, last);
    }

    /** The paths that it reads from columns. */
    public Stream<String> columns() {
        return Stream.concat(sort.stream(), Stream.ofNullable(collapse).map(Collapse::group))
                .map(level -> level.column().path());
    }

    /** The {@link NestedSort#options} of its levels. */
    public Stream<String> nestedSorts() {
        return sort.stream().map(SortOrder::nested).filter(Objects::nonNull).map(NestedSort::options);
    }

    /** Whether hits get scores. */
    public boolean scored() {
        return top > 0
                && (sort.isEmpty() || trackScores || sort.stream().anyMatch(level -> level.by() == SortOrder.By.SCORE));
    }

    public boolean isBestFirst() {
        return sort.isEmpty() || sort.getFirst().isBestFirst();
    }

    /** The order of hits. Those of one id in several indexes may be equal. */
    public int compare(SearchHit one, SearchHit other) {
        int order = sort.isEmpty() ? Float.compare(other.score(), one.score()) : 0;
        for (int level = 0; order == 0 && level < sort.size(); level++) {
            order = sort.get(level).compare(one.sort().get(level), other.sort().get(level));
        }
        return order != 0
                ? order
                : TieOrder.compare(one.document().id(), other.document().id());
    }
}
