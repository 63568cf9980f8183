package dev.shardlog.simulator;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Gets and searches.  */
final class ShopReaders {
    private static final int PAGE = 7;

    private final Http http;
    private final ApiHistory ledger;

    ShopReaders(Http http, ApiHistory ledger) {
        this.http = http;
        this.ledger = ledger;
    }

    void get() {
        String name = ApiClients.drawIndex(http.node.random());
        String id = ApiClients.drawId(http.node.random());
        ApiHistory.Moment began = ledger.now();
        http.send("GET /" + name + "/_doc/" + id, "", answer -> {
            JsonNode json = answer.json();
            if (json.has("found")) {
                ledger.read(
                        answer,
                        began,
                        json.path("_index").asString(),
                        id,
                        json.has("_source") ? numbers(Stream.of(json)) : Map.of());
            } else if (isDeleted(name, answer)) {
                ledger.read(answer, began, name, id, Map.of());
            }
        });
    }

    void refreshAndSearch(Runnable done) {
        String index = List.of(ApiClients.ORDERS, ApiClients.STOCK, ApiClients.SCRATCH)
                .get(http.node.random().nextInt(3));
        ApiHistory.Moment began = ledger.now();
        http.send("POST /" + index + "/_refresh", "", refreshed -> {
            if (!refreshed.isOk()) {
                done.run();
                return;
            }
            http.send("POST /" + index + "/_search", "{\"size\":10000}", answer -> {
                if (answer.isOk() || isDeleted(index, answer)) {
                    ledger.read(
                            answer,
                            began,
                            index,
                            null,
                            numbers(answer.json().at("/hits/hits").valueStream()));
                }
                done.run();
            });
        });
    }

    /** For a read that has failed. Only the index that is being deleted may be missing. */
    private static boolean isDeleted(String name, Http.Answer answer) {
        answer.require(
                answer.isTransient() || (answer.status() == 404 && name.equals(ApiClients.SCRATCH)),
                "a sound read is not refused");
        return answer.status() == 404;
    }

    /** Reads all of an idle index by price, each page from any node, and fails if a document comes twice. */
    void page(String index, Consumer<Map<String, Long>> then) {
        pageOn(index, new TreeMap<>(), then);
    }

    private void pageOn(String index, Map<String, Long> found, Consumer<Map<String, Long>> then) {
        String search = "{\"sort\":[\"price\"],\"size\":" + PAGE + ",\"from\":" + found.size() + "}";
        http.persist("POST /" + index + "/_search", search, answer -> {
            answer.require(answer.isOk(), "a sound search is not refused");
            Map<String, Long> hits = numbers(answer.json().at("/hits/hits").valueStream());
            answer.require(Collections.disjoint(hits.keySet(), found.keySet()), "no document is on two pages");
            found.putAll(hits);
            if (hits.isEmpty()) {
                then.accept(found);
            } else {
                pageOn(index, found, then);
            }
        });
    }

    /** The {@code n} of each hit, by id. It throws if an id comes twice. */
    static Map<String, Long> numbers(Stream<JsonNode> hits) {
        return new TreeMap<>(hits.collect(Collectors.toMap(
                hit -> hit.path("_id").asString(), hit -> hit.at("/_source/n").longValue())));
    }
}
