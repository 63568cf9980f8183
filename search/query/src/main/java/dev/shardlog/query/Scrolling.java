package dev.shardlog.query;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.messages.PinMessages;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.queries.MatchAll;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs scrolls. Each page is a search of a pin for what follows the last hit. The cursor moves only once the page is ready, so a
 * request that fails may be repeated. So may one whose answer was lost, as {@link ScrollTurn} says. It lives on a loop, and its calls may throw.
 */
public final class Scrolling {
    private final Loop loop;
    private final PinClient pins;
    private final ScrollCursors cursors;
    private final Searching searching;

    Scrolling(Loop loop, PinClient pins, Searching searching) {
        this.loop = loop;
        this.pins = pins;
        this.cursors = new ScrollCursors(pins);
        this.searching = searching;
    }

    /** A {@code _search} with the parameter {@code scroll}. */
    public CompletableFuture<JsonReply> start(String indexes, SearchParameters parameters, byte[] body) {
        long keepMillis = PinClient.keepMillis("scroll", parameters.values().get("scroll"));
        return searching
                .read(parameters.token(), body, json -> Json.writeAsSpelled(checked(parameters.over(json))))
                .thenCompose(search -> pins.open(PinId.SCROLL, indexes, parameters, keepMillis, search))
                .thenCompose(pin -> pins.closingOnFailure(
                        parameters.token(), pin.id().key(), new Page(pin, null).run(parameters.forReply())));
    }

    /** It drops a {@code timeout}, since a page that was cut short would skip hits. */
    private static JsonNode checked(ObjectNode search) {
        Stream.of("search_after", "collapse", "rescore", "pit")
                .filter(search::has)
                .findFirst()
                .ifPresent(name -> {
                    throw Failure.invalid("[" + name + "] cannot be used in a scroll");
                });
        if (Json.count(search, "from", 0) > 0 || Json.count(search, "size", 1) == 0) {
            throw Failure.invalid("a scroll takes no [from], and a [size] of at least 1");
        }
        return search.put("track_total_hits", true).without("timeout");
    }

    /**
     * @param keepAlive counts only if it is longer than all that were asked before
     * @param caller may have other limits than the token of its name that opened the scroll
     * @param connection the same number for requests that came on one connection, straight from the client; otherwise 0
     */
    public CompletableFuture<JsonReply> next(
            String id, @Nullable String keepAlive, SearchParameters parameters, Principal caller, long connection) {
        PinId asked = PinId.parse(PinId.SCROLL, id);
        return cursors.recall(parameters.token(), asked, PinClient.keepMillis("scroll", keepAlive))
                .thenCompose(pin -> {
                    if (!caller.mayUseAll(pin.memo().names())) {
                        throw PinMessages.missing();
                    }
                    PinMessages.Given given = pin.cursor().given();
                    return new Page(pin, given == null ? null : ScrollTurn.of(asked.page(), given, connection))
                            .run(parameters.forReply());
                });
    }

    public CompletableFuture<JsonReply> close(String token, List<String> ids) {
        return pins.close(token, PinId.SCROLL, ids)
                .thenApply(closed -> JsonReply.of(
                        closed.isEmpty() && !ids.contains("_all") ? 404 : 200,
                        Json.object().put("succeeded", true).put("num_freed", closed.size())));
    }

    private final class Page {
        private final PinClient.Pin pin;
        private final PinMessages.Cursor before;
        private final PinMessages.Cursor reserved;
        /** Null for the first page, and for a scroll whose pages have no numbers. */
        private final @Nullable ScrollTurn turn;
        /** Null unless the last page is asked for again. */
        private final PinMessages.@Nullable Given repeated;

        private final List<Key> from;
        private final Paging.@Nullable Resume resume;

        private PinMessages.Cursor after;
        /** If so, its hits and their order owe nothing to analysers. */
        private boolean matchesAll;

        Page(PinClient.Pin pin, @Nullable ScrollTurn turn) {
            this.pin = pin;
            this.turn = turn;
            this.before = pin.cursor();
            this.reserved = cursors.reservationOf(pin, loop.random().nextLong());
            this.repeated = turn != null && turn.repeats() ? before.given() : null;
            this.from = repeated == null ? before.after() : repeated.after();
            this.resume = repeated == null ? before.last() : repeated.last();
            this.after = reserved.freed();
        }

        CompletableFuture<JsonReply> run(SearchParameters parameters) {
            return searching
                    .searchPinned(pin, parameters, pin.memo().search(), this::adapt)
                    .thenCompose(
                            reply -> (matchesAll ? Done.now() : pins.requireSameAnalyses(pin)).thenApply(same -> reply))
                    .thenCompose(reply -> (repeated != null
                                    ? Done.now()
                                    : cursors.move(parameters.token(), pin.id(), reserved, after))
                            .thenApply(moved -> reply));
        }

        /** Nodes below the level could not read a numbered id. */
        private PinMessages.@Nullable Given given(boolean isEmpty) {
            PinMessages.Given earlier = before.given();
            if (turn != null && earlier != null) {
                return turn.repeats() ? earlier : turn.after(before, earlier, isEmpty);
            }
            return before.pages() == 0 && pins.access.metadata.state().format() >= PinMessages.Given.LEVEL
                    ? new PinMessages.Given(1, List.of(), null, PinMessages.Habit.UNKNOWN, 0)
                    : null;
        }

        private SearchRequest adapt(SearchRequest request) {
            matchesAll = request.search().scopes().stream()
                    .allMatch(scope -> scope.query() instanceof MatchAll && scope.postFilter() == null);
            Search search =
                    before.pages() == 0 ? request.search() : request.search().withAggregations(List.of());
            return new SearchRequest(
                    search.withPage(search.page().scrolled(from, resume)),
                    request.names(),
                    before.pages() == 0 ? request.suggestions() : null,
                    null,
                    this::finish);
        }

        private void finish(ObjectNode reply, List<Ranking.Ranked> best) {
            PinMessages.Given given = given(best.isEmpty());
            PinId id = pin.id().ofPage(given == null ? 1 : given.count());
            ObjectNode hits = reply.put("_scroll_id", id.text()).withObjectProperty("hits");
            byte[] summary = before.pages() > 0
                    ? before.summary()
                    : Json.write(Json.object().setAll(hits).without("hits"));
            hits.setAll((ObjectNode) Json.read(summary));
            List<Key> keys = before.after();
            Paging.Resume last = before.last();
            if (!best.isEmpty()) {
                SearchHit hit = best.getLast().hit();
                keys = hit.sort().isEmpty() ? List.of(Key.ofReal(hit.score())) : hit.sort();
                last = new Paging.Resume(
                        pin.memo().indexes().get(best.getLast().part().scope()),
                        hit.document().id());
            }
            after = reserved.movedTo(keys, last, summary, given);
        }
    }
}
