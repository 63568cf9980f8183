package dev.shardlog.indexer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.reads.RejectionFinder.Cursor;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A rig with a {@code shop} whose field {@code f} is under test, and another tenant's {@code orders}. JSON is written with single quotes. */
public final class Shops {
    public static final SearchParameters FRESH = new SearchParameters(Map.of("max_staleness", "0"));

    public final Rig rig;

    /** With no snapshot the log is not cleaned up, so rejections stay on record. */
    public final SimBucket.Rule noSnapshots;

    /** @param analysis what the shop has under {@code index.analysis} */
    public Shops(Rig unstarted, String analysis, String properties) {
        rig = unstarted;
        rig.tuning = new IndexerTuning(Duration.ofMillis(250), 16 << 20, 1 << 20, 2, 1 << 20);
        rig.keepsWholeLog = true;
        noSnapshots = rig.bucket.refuse(call -> true);
        rig.startAll();
        rig.create("orders", json("{'note':{'type':'text'},'count':{'type':'long'}}"));
        String body = "{'settings':{'analysis':%s},'mappings':{'properties':%s}}"
                .formatted(withNamedFilters(analysis), properties);
        rig.await(rig.indexes.create("shop", json(body).getBytes(UTF_8)));
    }

    /** An index's settings take no definition within a list. */
    private static JsonNode withNamedFilters(String analysis) {
        ObjectNode settings = (ObjectNode) Rig.JSON.readTree(json(analysis));
        for (JsonNode filters : settings.findValues("filter")) {
            for (int place = 0; filters instanceof ArrayNode list && place < list.size(); place++) {
                if (list.get(place).isObject()) {
                    settings.withObjectProperty("filter").set("own" + place, list.get(place));
                    list.set(place, "own" + place);
                }
            }
        }
        return settings;
    }

    public static String json(String text) {
        return text.replace('\'', '"');
    }

    public static String joined(int count, IntFunction<String> each) {
        return IntStream.range(0, count).mapToObj(each).collect(Collectors.joining(","));
    }

    /** Settings whose default analyser is this one. */
    public static String analyzer(String definition) {
        return "{'analyzer':{'default':" + definition + "}}";
    }

    public static String normalizer(String filters) {
        return "{'normalizer':{'own':{'filter':[" + filters + "]}}}";
    }

    /** A filter that gives the word {@code tv} so many others. */
    public static String synonyms(String type, int count) {
        return "{'type':'%s','synonyms':['tv=>%s']}".formatted(type, joined(count, n -> "television" + n));
    }

    public static Write upsert(String id, String source) {
        return Write.upsert("shop", id, json(source));
    }

    /** Counts once every write so far to this index has been indexed. */
    public long count(String index, String query) {
        byte[] request = json("{'query':" + query + "}").getBytes(UTF_8);
        return Rig.JSON
                .readTree(persist(() -> rig.client.searching().count(index, FRESH, request))
                        .json())
                .get("count")
                .longValue();
    }

    /** Repeats a request while it fails transiently. */
    public <T> T persist(Supplier<CompletableFuture<T>> request) {
        for (int tries = 1; ; tries++) {
            try {
                return rig.world.await(request.get());
            } catch (Failure failure) {
                if (!failure.isTransient() || tries == 1000) {
                    throw failure;
                }
                rig.world.runFor(Duration.ofMillis(50));
            }
        }
    }

    public long documents() {
        return count("shop", "{'match_all':{}}");
    }

    public List<String> rejections() {
        var _ = documents();
        return rig.await(rig.client.rejections().page("shop", Cursor.FIRST, 1000, Principal.CLUSTER))
                .findValuesAsString("reason");
    }
}
