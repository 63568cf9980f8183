package dev.shardlog.simulator;

import dev.shardlog.testkit.OddInput;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Sends documents and searches that are hard to parse and to index. Any may be refused, but none may vanish. */
final class OddUser {
    private final Http http;
    private final OddInput odd;

    /** The id of each acknowledged write, by {@code SHARD:POSITION}. */
    private final Map<String, String> acked = new TreeMap<>();

    private int writes;

    OddUser(Http http) {
        this.http = http;
        this.odd = new OddInput(http.node.random());
    }

    /** One new document, which must be found later or be on record, and one change to a busy document. */
    void append(String producer, Runnable done) {
        String id = "new-" + ++writes;
        String op = odd.oneOf(List.of("upsert", "set", "add"));
        String both = ShopWriters.write("upsert", '"' + id + '"', odd.document()) + ","
                + ShopWriters.write(op, odd.id(), op.equals("add") ? odd.amounts() : odd.document());
        http.persist("POST /" + ApiClients.ODD + "/_append", ShopWriters.appendBody(producer, writes, both), answer -> {
            if (answer.isOk()) {
                acked.put(ApiClients.placeOf(answer.json().at("/acks/0")), id);
            }
            done.run();
        });
    }

    void update(Runnable done) {
        String body = "{\"doc\":" + odd.document() + ",\"doc_as_upsert\":true}";
        http.send(
                "POST /" + ApiClients.ODD + "/_update/" + http.node.random().nextInt(1, 3), body, answer -> done.run());
    }

    void search(Runnable done) {
        http.send("POST /" + ApiClients.ODD + "/_search", odd.search(), answer -> done.run());
    }

    /** @param excused whether a place is on record as rejected, or has been cleaned up */
    void audit(Predicate<String> excused) {
        acked.forEach((place, id) -> {
            if (!excused.test(place)) {
                http.await("GET /" + ApiClients.ODD + "/_doc/" + id + "?_source=false", "");
            }
        });
    }
}
