package dev.shardlog.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** Users whose names end under them: feeds whose alias is removed, and a job that deletes its index and loads it again. */
final class NameUsers {
    /** All of their indexes and aliases begin with it. */
    static final String PREFIX = "named-";

    private static final String RELOADED = "/" + PREFIX + "reloaded";

    private final Http http;
    private final List<String> fed = new ArrayList<>();
    private int aliases;
    private String alias = "";
    private int loads;

    /** The cluster must be green. */
    NameUsers(Http http) {
        this.http = http;
        http.await(nextIndex(), nextAlias());
        alias = aliasName();
    }

    /** Its write goes to the alias's index, or to a new index of the alias's name. */
    void feed(String producer, long sequence, Runnable done) {
        String id = producer + "-" + sequence;
        http.persist("POST /" + alias + "/_append", upsert(producer, sequence, id), answer -> {
            answer.require(answer.isOk(), "a write is taken while its alias is removed");
            fed.add(id);
            done.run();
        });
    }

    /** Takes the alias away under the feeds, and then gives them another. */
    void removeAlias(Runnable done) {
        http.persist(
                "DELETE /" + PREFIX + "fed-" + aliases + "/_alias/" + alias,
                "",
                removed -> http.persist(nextIndex(), nextAlias(), created -> {
                    alias = aliasName();
                    done.run();
                }));
    }

    /** Sends its deletion to two nodes and goes on after the first answer, so that a paused node reads the other copy late. */
    void reload(String producer, Runnable done) {
        http.persist("GET /_cluster/version", "", version -> {
            AtomicBoolean deleted = new AtomicBoolean();
            AtomicInteger failed = new AtomicInteger();
            Map<String, String> asOf =
                    Map.of("Shardlog-As-Of", version.json().path("version").asString());
            for (int copy = 0; copy < 2; copy++) {
                http.send("DELETE " + RELOADED, "", asOf, answer -> {
                    if (!answer.isTransient() && !deleted.getAndSet(true)) {
                        load(producer, done);
                    } else if (answer.isTransient() && failed.incrementAndGet() == 2) {
                        http.later(() -> reload(producer, done));
                    }
                });
            }
        });
    }

    private void load(String producer, Runnable done) {
        String id = "load-" + ++loads;
        http.persist("POST " + RELOADED + "/_append", upsert(producer, loads, id), loaded -> {
            loaded.require(loaded.isOk(), "an index that was deleted can be loaded again");
            http.after(
                    Duration.ofMillis(http.node.random().nextInt(2000)),
                    () -> http.persist("GET " + RELOADED + "/_doc/" + id, "", found -> {
                        found.require(found.isOk(), "a late copy of a deletion deletes nothing");
                        done.run();
                    }));
        });
    }

    /** The indexes must have been refreshed. */
    void audit() {
        List<String> found = http.await("POST /" + PREFIX + "fe*/_search", "{\"size\":10000}")
                .at("/hits/hits")
                .valueStream()
                .map(hit -> hit.path("_id").asString())
                .sorted()
                .toList();
        ApiClients.require(found, fed.stream().sorted().toList(), "a write outlives the alias that it was sent to");
    }

    private String nextIndex() {
        return "PUT /" + PREFIX + "fed-" + ++aliases;
    }

    private String nextAlias() {
        return "{\"aliases\":{\"" + aliasName() + "\":{}}}";
    }

    private String aliasName() {
        return PREFIX + "feed-" + aliases;
    }

    private static String upsert(String producer, long sequence, String id) {
        return ShopWriters.appendBody(producer, sequence, ShopWriters.write("upsert", '"' + id + '"', "{}"));
    }
}
