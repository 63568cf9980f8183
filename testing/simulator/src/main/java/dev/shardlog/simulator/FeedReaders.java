package dev.shardlog.simulator;

import static java.util.Objects.requireNonNull;

import dev.shardlog.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Follows every shard's changes, reads old ones again, and takes exports. The complete log must explain all of it. */
final class FeedReaders {
    private static final Duration RETAINS_ALL = Duration.ofMinutes(1);

    private record Page(int shard, long from, long next, List<String> changes) {}

    private record Snapshot(String index, JsonNode positions, Map<String, Long> documents) {}

    private final SimCluster cluster;
    private final Http http;
    private final RandomGenerator random;
    private final long[] reached;
    private final List<Page> pages = new ArrayList<>();
    private final List<Snapshot> exports = new ArrayList<>();
    private boolean open = true;

    FeedReaders(SimCluster cluster) {
        this.cluster = cluster;
        this.http = new Http(cluster, "feed-reader");
        this.random = http.node.random();
        this.reached = new long[cluster.state().shards().size()];
        http.await("PUT /_log/settings", "{\"changes\":\"true\"}");
        cluster.state().shardNumbers().forEach(this::follow);
        readAgain();
        export();
    }

    private void soon(int mostMillis, Runnable step) {
        if (open) {
            http.after(Duration.ofMillis(random.nextInt(mostMillis)), step);
        }
    }

    private void follow(int shard) {
        read(shard, reached[shard], next -> {
            reached[shard] = next;
            soon(random.nextInt(30) == 0 ? 3000 : 50, () -> follow(shard));
        });
    }

    private void readAgain() {
        int shard = random.nextInt(reached.length);
        read(shard, random.nextLong(reached[shard] + 1), next -> soon(1000, this::readAgain));
    }

    /** After a 410 it goes on at the open segment, as a consumer would from a new export. */
    private void read(int shard, long from, LongConsumer then) {
        String route = "GET /_log/shards/%d/changes?from=%d&limit=%d&wait=200ms"
                .formatted(shard, from, 1 << random.nextInt(10));
        http.send(route, "", answer -> {
            if (answer.status() == 410) {
                answer.require(
                        cluster.state().settings().retentionMillis() < RETAINS_ALL.toMillis(),
                        "changes last for the retention");
                then.accept(Math.max(
                        from + 1,
                        requireNonNull(cluster.state().shard(shard).chain().open())
                                .start()));
            } else if (answer.isOk()) {
                long next = answer.json().path("next").longValue();
                pages.add(new Page(
                        shard,
                        from,
                        next,
                        answer.json()
                                .path("changes")
                                .valueStream()
                                .filter(change ->
                                        IndexModel.covers(change.path("index").asString()))
                                .map(FeedReaders::describe)
                                .toList()));
                then.accept(next);
            } else {
                answer.require(answer.isTransient(), "a read of changes is answered");
                then.accept(from);
            }
        });
    }

    private static String describe(JsonNode change) {
        return IndexModel.describe(
                change.path("position").longValue(),
                change.path("index").asString(),
                change.path("id").isNull() ? null : change.path("id").asString(),
                change.path("doc").isNull() ? null : change.at("/doc/n").longValue());
    }

    private void export() {
        http.send("POST /" + ApiClients.drawIndex(random) + "/_export", "", answer -> {
            if (answer.isOk()) {
                JsonNode view = answer.json();
                readParts(
                        new Snapshot(view.path("index").asString(), view.path("positions"), new TreeMap<>()),
                        view.path("parts").valueStream().map(JsonNode::asString).toList(),
                        0);
            } else {
                answer.require(answer.isTransient() || answer.status() == 404, "an export is answered");
                soon(500, this::export);
            }
        });
    }

    private void readParts(Snapshot export, List<String> parts, int page) {
        if (parts.isEmpty()) {
            exports.add(export);
            soon(500, this::export);
            return;
        }
        http.persist("GET /_log/exports/" + parts.getFirst() + "?page=" + page, "", answer -> {
            if (answer.status() == 404) {
                soon(500, this::export);
                return;
            }
            answer.require(answer.isOk(), "a page of an export is answered");
            for (JsonNode line : answer.json()) {
                answer.require(
                        export.documents()
                                        .put(
                                                line.path("_id").asString(),
                                                line.at("/_source/n").longValue())
                                == null,
                        "an export has a document once");
            }
            boolean ended = answer.json().isEmpty();
            http.after(
                    Duration.ofMillis(random.nextInt(200)),
                    () -> readParts(export, ended ? parts.subList(1, parts.size()) : parts, ended ? 0 : page + 1));
        });
    }

    void close() {
        open = false;
        cluster.world().runUntil(Duration.ofMinutes(2), http, http::isIdle);
    }

    void audit(IndexModel replay) {
        ApiClients.require(pages.stream().anyMatch(page -> !page.changes().isEmpty()), true, "the feed has changes");
        for (Page page : pages) {
            ApiClients.require(
                    page.changes(),
                    replay.changes(page.shard(), page.from(), page.next()),
                    "the changes of shard " + page.shard() + " from " + page.from() + " are what its writes did");
        }
        for (Snapshot export : exports) {
            ApiClients.require(
                    export.documents(),
                    replay.documentsBelow(
                            export.index(),
                            id -> export.positions()
                                    .path(Integer.toString(Write.shardOf(export.index(), id, reached.length)))
                                    .longValue()),
                    "an export of " + export.index() + " has the writes below " + export.positions());
        }
    }
}
