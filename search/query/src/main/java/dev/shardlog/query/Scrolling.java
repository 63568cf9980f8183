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
 * request that fails may be repeated. It lives on a loop, and its calls may throw.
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
                        parameters.token(), pin.id().key(), new Page(pin).run(parameters.forReply())));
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
     */
    public CompletableFuture<JsonReply> next(
            String id, @Nullable String keepAlive, SearchParameters parameters, Principal caller) {
        return cursors.recall(
                        parameters.token(), PinId.parse(PinId.SCROLL, id), PinClient.keepMillis("scroll", keepAlive))
                .thenCompose(pin -> {
                    if (!caller.mayUseAll(pin.memo().names())) {
                        throw PinMessages.missing();
                    }
                    return new Page(pin).run(parameters.forReply());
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
        private PinMessages.Cursor after;
        /** If so, its hits and their order owe nothing to analysers. */
        private boolean matchesAll;

        Page(PinClient.Pin pin) {
            this.pin = pin;
            this.before = pin.cursor();
            this.reserved = cursors.reservationOf(pin, loop.random().nextLong());
            this.after = reserved.freed();
        }

        CompletableFuture<JsonReply> run(SearchParameters parameters) {
            return searching
                    .searchPinned(pin, parameters, pin.memo().search(), this::adapt)
                    .thenCompose(
                            reply -> (matchesAll ? Done.now() : pins.requireSameAnalyses(pin)).thenApply(same -> reply))
                    .thenCompose(reply -> cursors.move(parameters.token(), pin.id(), reserved, after)
                            .thenApply(moved -> reply));
        }

        private SearchRequest adapt(SearchRequest request) {
            matchesAll = request.search().scopes().stream()
                    .allMatch(scope -> scope.query() instanceof MatchAll && scope.postFilter() == null);
            Search search =
                    before.pages() == 0 ? request.search() : request.search().withAggregations(List.of());
            return new SearchRequest(
                    search.withPage(search.page().scrolled(before.after(), before.last())),
                    request.names(),
                    before.pages() == 0 ? request.suggestions() : null,
                    null,
                    this::finish);
        }

        private void finish(ObjectNode reply, List<Ranking.Ranked> best) {
            ObjectNode hits = reply.put("_scroll_id", pin.id().text()).withObjectProperty("hits");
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
            after = reserved.movedTo(keys, last, summary);
        }
    }
}
