package dev.shardlog.simulator;

import dev.shardlog.cluster.Recoveries;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Op;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The users of a cluster's HTTP API, who write, read, swap an alias and delete an index, all at once. */
public final class ApiClients {
    /** It has generated ids, and gets its fields from its documents. */
    static final String ORDERS = "orders";

    /** It has a declared mapping, and a few busy documents. */
    static final String STOCK = "stock";

    /** It is deleted again and again, and writes create it again. */
    static final String SCRATCH = "scratch";

    /** It does not change, so its pages must add up. */
    public static final String SHELF = "shelf";

    static final String ODD = "odd";

    /** It moves from {@code shop-0} to {@code shop-1}, and so on. */
    static final String ALIAS = "shop";

    public static final int SHELVED = 24;
    private static final int SECONDS_TO_GREEN = 120;
    private static final String MAPPING =
            "{\"mappings\":{\"properties\":{\"n\":{\"type\":\"long\"},\"price\":{\"type\":\"double\"}}}}";

    private final SimCluster cluster;
    private final Http http;
    private final RandomGenerator random;
    private final ApiHistory ledger;
    private final ShopReaders readers;
    private final OddUser odd;
    private final NameUsers names;
    private @Nullable FeedReaders feedReaders;
    private boolean open = true;
    private int generation;

    /** How many requests may have deleted the scratch index. */
    private int deletions;

    /** The cluster must be green. */
    public ApiClients(SimCluster cluster) {
        this.cluster = cluster;
        this.http = new Http(cluster, "shop");
        this.random = http.node.random();
        this.ledger = new ApiHistory(cluster.state().shards().size());
        this.readers = new ShopReaders(http, ledger);
        this.odd = new OddUser(http);
        ShopWriters writers = new ShopWriters(http, ledger);
        stock();
        this.names = new NameUsers(http);
        for (String producer : List.of(newProducer(), newProducer())) {
            AtomicLong sequence = new AtomicLong();
            repeat(50, done -> names.feed(producer, sequence.incrementAndGet(), done));
        }
        repeat(500, names::removeAlias);
        String loader = newProducer();
        repeat(100, done -> names.reload(loader, done));
        stream(150, writers::writeUnkeyed);
        repeat(300, writers::writeKeyed);
        repeat(1000, writers::delete);
        for (String name : List.of(ALIAS, STOCK)) {
            String producer = newProducer();
            AtomicLong sequence = new AtomicLong();
            repeat(200, done -> writers.append(name, producer, sequence.incrementAndGet(), done));
        }
        stream(40, readers::get);
        repeat(700, readers::refreshAndSearch);
        repeat(
                1000,
                done -> readers.page(SHELF, found -> {
                    require(found.size(), SHELVED, "the pages of an idle index hold all of it");
                    done.run();
                }));
        String oddProducer = newProducer();
        repeat(300, done -> odd.append(oddProducer, done));
        repeat(300, odd::update);
        repeat(300, odd::search);
        repeat(1000, this::swap);
        repeat(1500, done -> {
            deletions++;
            http.send("DELETE /" + SCRATCH, "", answer -> {
                deletions -= answer.status() == 404 || answer.status() == 502 ? 1 : 0;
                done.run();
            });
        });
    }

    /** Turns on the feed of changes, and has it and exports judged too. */
    ApiClients readingFeedsIf(boolean wanted) {
        feedReaders = wanted ? new FeedReaders(cluster) : null;
        return this;
    }

    static String drawIndex(RandomGenerator random) {
        return List.of(ORDERS, STOCK, SCRATCH, ALIAS).get(random.nextInt(4));
    }

    static String drawId(RandomGenerator random) {
        return "sku-" + random.nextInt(10);
    }

    /** Which of the alias's indexes this is. Any other counts as newer than all. */
    static int generationOf(String index) {
        return index.startsWith(ALIAS + "-")
                ? Integer.parseInt(index.substring(ALIAS.length() + 1))
                : Integer.MAX_VALUE;
    }

    private void stock() {
        http.await("PUT /" + STOCK, MAPPING);
        http.await("PUT /" + ALIAS + "-0", "{\"aliases\":{\"" + ALIAS + "\":{}}}");
        http.await("PUT /" + ORDERS, "");
        String writes = IntStream.range(0, SHELVED)
                .mapToObj(id -> ShopWriters.write(
                        "upsert", "\"" + id + "\"", "{\"n\":" + ledger.newWrite() + ",\"price\":" + id % 2 + "}"))
                .collect(Collectors.joining(","));
        http.await("POST /" + SHELF + "/_append", ShopWriters.appendBody(newProducer(), 1, writes));
        http.await("POST /" + SHELF + "/_refresh", "");
    }

    private String newProducer() {
        return http.await("POST /_log/producers", "").path("producer").asString();
    }

    /** Runs a step again and again, with a pause of about this long after each. */
    private void repeat(int millis, Consumer<Runnable> step) {
        http.node.schedule(Duration.ofMillis(random.nextInt(2 * millis)), () -> {
            if (open) {
                step.accept(() -> repeat(millis, step));
            }
        });
    }

    /** Like {@link #repeat}, but waits for no answer, so that requests also reach a node late in its pause. */
    private void stream(int millis, Runnable request) {
        repeat(millis, next -> {
            request.run();
            next.run();
        });
    }

    /** The request names the old index, so a copy that a paused node reads after the next swap changes nothing. */
    private void swap(Runnable done) {
        String old = ALIAS + "-" + generation;
        String next = ALIAS + "-" + ++generation;
        String leave = random.nextBoolean()
                ? "{\"remove_index\":{\"index\":\"%s\"}}".formatted(old)
                : "{\"remove\":{\"index\":\"%s\",\"alias\":\"%s\",\"must_exist\":true}}".formatted(old, ALIAS);
        String actions =
                "{\"actions\":[{\"add\":{\"index\":\"%s\",\"alias\":\"%s\"}},%s]}".formatted(next, ALIAS, leave);
        http.persist(
                "PUT /" + next,
                "",
                created -> http.persist("POST /_aliases", actions, swapped -> {
                    if (swapped.isOk()) {
                        ledger.swappedTo(generation);
                    }
                    http.persist("GET /_alias/" + ALIAS, "", aliases -> {
                        aliases.require(
                                aliases.json().size() == 1 && aliases.json().has(next),
                                "the alias has moved after " + swapped);
                        done.run();
                    });
                }));
    }

    /** Stops the users, and waits until nothing that they began can still reach the log. */
    public void close() {
        open = false;
        Optional.ofNullable(feedReaders).ifPresent(FeedReaders::close);
        World world = cluster.world();
        world.runUntil(Duration.ofMinutes(2), http, http::isIdle);
        world.runFor(Nemesis.LATEST_MESSAGE);
        world.runUntil(
                Duration.ofMinutes(2),
                "every deletion to finish",
                () -> cluster.state().values(Names.CLEARING).isEmpty());
    }

    /** Judges all that was answered, and what the indexes hold now, by the complete log. */
    public void audit(History history) {
        IndexModel replay = new IndexModel(history);
        ledger.check(history, replay);
        Optional.ofNullable(feedReaders).ifPresent(each -> each.audit(replay));
        awaitGreenHealth(cluster, http);
        for (int shard = 0; shard < history.shards(); shard++) {
            List<JsonNode> logged = history.records(shard).stream()
                    .filter(record -> record.write().op() == Op.DROP
                            && record.write().index().equals(SCRATCH))
                    .map(record -> IndexModel.read(record.write()))
                    .toList();
            // A recovery that lacks a deletion makes it again from one shard's drop, and so repeats that drop.
            long drops = Recoveries.of(cluster.state()).jumps().isEmpty()
                    ? logged.size()
                    : Set.copyOf(logged).size();
            History.check(drops <= deletions, "a request deletes an index at most once", shard, drops);
            requireAgreement(http, shard);
        }
        http.await("POST /_refresh", "");
        JsonNode existing = http.await("GET /_mapping", "");
        for (String index : replay.indexes()) {
            require(
                    existing.has(index) ? search(http, index, "{\"match_all\":{}}") : Map.of(),
                    replay.documents(index, 0),
                    index + " holds what the log says");
        }
        require(
                search(http, ORDERS, "{\"range\":{\"price\":{\"gte\":24.5}}}"),
                replay.documents(ORDERS, 24.5),
                "a dynamic field keeps its cents");
        auditRejections(replay);
        names.audit();
    }

    public static void requireAgreement(Http http, int shard) {
        JsonNode digest = http.await("GET /_log/shards/" + shard + "/_digest", "");
        require(digest.path("agree").booleanValue(), true, "replicas agree: " + digest);
    }

    /** A mended fault is reported for a while. */
    static void awaitGreenHealth(SimCluster cluster, Http http) {
        JsonNode health = http.await("GET /_cluster/health", "");
        for (int seconds = 0; !health.path("status").asString().equals("green"); seconds++) {
            require(seconds < SECONDS_TO_GREEN, true, "health turns green: " + health);
            cluster.world().runFor(Duration.ofSeconds(1));
            health = http.await("GET /_cluster/health", "");
        }
    }

    /** Cleanup goes on meanwhile, and may take a rejection with its write. */
    private void auditRejections(IndexModel replay) {
        Set<String> oddOnes = rejections(ODD);
        odd.audit(place -> oddOnes.contains(place) || isTrimmed(place));
        Set<String> listed = rejections(STOCK);
        Set<String> expected = new TreeSet<>(replay.rejections());
        expected.removeIf(place -> !listed.contains(place) && isTrimmed(place));
        require(listed, expected, "an acknowledged write is applied, or on record");
    }

    private Set<String> rejections(String index) {
        return http.await("GET /_log/rejections?limit=1000&index=" + index, "")
                .path("rejections")
                .valueStream()
                .map(ApiClients::placeOf)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    static String placeOf(JsonNode ack) {
        return ack.path("shard") + ":" + ack.path("position");
    }

    private boolean isTrimmed(String place) {
        String[] parts = place.split(":", 2);
        return Long.parseLong(parts[1])
                < cluster.state().shard(Integer.parseInt(parts[0])).chain().head();
    }

    static Map<String, Long> search(Http http, String index, String query) {
        return ShopReaders.numbers(http.await("POST /" + index + "/_search", "{\"size\":10000,\"query\":" + query + "}")
                .at("/hits/hits")
                .valueStream());
    }

    static void require(Object found, Object expected, String promise) {
        if (!found.equals(expected)) {
            throw new AssertionError("broken: " + promise + "; expected " + expected + ", found " + found);
        }
    }
}
