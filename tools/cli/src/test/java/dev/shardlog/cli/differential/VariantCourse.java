package dev.shardlog.cli.differential;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** A {@link Race} on products with one to nine nested variants, five on average. */
final class VariantCourse {
    private static final int BULK = 1000;
    private static final Duration PHASE = Duration.ofSeconds(8);
    private static final String PROPERTIES = """
        {"title":{"type":"text"},"description":{"type":"text"},"category":{"type":"keyword"},"price":{"type":"double"},
         "variants":{"type":"nested","properties":{
           "sku":{"type":"keyword"},"color":{"type":"keyword"},"price":{"type":"double"},"stock":{"type":"long"}}}}""";

    private final RaceCourse course;
    private final int documents;
    private final boolean keyed;

    /** @param keyed whether the server has a write that names one variant */
    VariantCourse(RaceCourse course, int documents, boolean keyed) {
        this.course = course;
        this.documents = documents;
        this.keyed = keyed;
    }

    void run(String settings) {
        course.send(
                "PUT",
                "/catalog",
                "{\"settings\":%s,\"mappings\":{\"properties\":%s}}".formatted(settings, PROPERTIES));
        course.measure("bulk_load", this::load);
        Map<String, Supplier<String>> searches = searches();
        for (int round = 0; round < 3; round++) {
            for (Map.Entry<String, Supplier<String>> search : searches.entrySet()) {
                Histogram waits = RaceCourse.time(
                        () -> course.search(search.getValue().get().replace('\'', '"')));
                if (round == 2) {
                    RaceCourse.print(search.getKey(), waits);
                }
            }
        }
        change(
                "updates_of_all_variants",
                () -> course.bulk(0, BULK, any -> {
                    int id = RaceCourse.skewed(documents);
                    return RaceCourse.action("update", id, ",\"retry_on_conflict\":1000") + "{\"doc\":{" + variants(id)
                            + "}}\n";
                }));
        if (keyed) {
            change(
                    "sets_of_one_variant",
                    () -> append(
                            "set_nested",
                            id -> "{'path':'variants','key':{'sku':'s" + id + "-" + RaceCourse.draw(countOf(id))
                                    + "'},'values':{" + price() + "}}"));
            change("sets_of_a_product", () -> append("set", id -> "{" + price() + "}"));
        }
    }

    private long load() {
        AtomicInteger next = new AtomicInteger();
        RaceCourse.together(() -> {
            int from = next.getAndAdd(BULK);
            if (from < documents) {
                course.bulk(
                        from,
                        Math.min(documents, from + BULK),
                        id -> RaceCourse.action("index", id, "")
                                + "{\"title\":\"%s\",\"description\":\"%s\",\"category\":\"c%d\",%s,%s}\n"
                                        .formatted(
                                                RaceCourse.words(8),
                                                RaceCourse.words(50),
                                                RaceCourse.draw(100),
                                                price(),
                                                variants(id)));
            }
            return from < documents;
        });
        return documents;
    }

    /** It runs twice, and the first time only warms up. */
    private void change(String name, Runnable bulk) {
        for (String phase : List.of(name + "_cold", name)) {
            course.measure(phase, () -> BULK * RaceCourse.repeat(PHASE, bulk));
        }
    }

    private void append(String op, IntFunction<String> doc) {
        String writes = IntStream.generate(() -> RaceCourse.skewed(documents))
                .limit(BULK)
                .mapToObj(id -> "{'op':'" + op + "','id':'" + id + "','doc':" + doc.apply(id) + "}")
                .collect(Collectors.joining(","));
        course.sendUntilTaken(
                "/catalog/_append",
                "{\"producer\":" + course.send("POST", "/_log/producers", "").get("producer")
                        + ",\"sequence\":1,\"writes\":[" + writes.replace('\'', '"') + "]}");
    }

    private static Map<String, Supplier<String>> searches() {
        Supplier<String> title = () -> "{'match':{'title':'" + RaceCourse.words(2) + "'}}";
        Supplier<String> category = () -> "{'term':{'category':'c" + RaceCourse.draw(100) + "'}}";
        Map<String, Supplier<String>> searches = new LinkedHashMap<>();
        searches.put("nested", () -> "'track_total_hits':true,'query':" + nested(""));
        searches.put("filter", () -> "'query':{'bool':{'filter':[" + category.get() + "," + nested("") + "]}}");
        searches.put("match", () -> "'query':{'bool':{'must':" + title.get() + ",'filter':" + nested("") + "}}");
        searches.put(
                "inner_hits",
                () -> "'query':{'bool':{'must':" + title.get() + ",'filter':" + nested(",'inner_hits':{}") + "}}");
        searches.put(
                "sorted",
                () -> "'query':" + category.get()
                        + ",'sort':{'variants.price':{'nested':{'path':'variants','filter':{'range':{'variants.stock':{'gt':0}}}}}}");
        searches.put(
                "facets",
                () -> "'query':" + title.get()
                        + ",'aggs':{'v':{'nested':{'path':'variants'},'aggs':{'p':{'stats':{'field':'variants.price'}},"
                        + "'c':{'terms':{'field':'variants.color'},'aggs':{'n':{'reverse_nested':{}}}}}}}");
        return searches;
    }

    private static String nested(String more) {
        int low = RaceCourse.draw(400);
        return "{'nested':{'path':'variants','query':{'bool':{'filter':[{'term':{'variants.color':'k"
                + RaceCourse.draw(12) + "'}},{'range':{'variants.price':{'gte':" + low + ",'lt':" + (low + 100)
                + "}}},{'range':{'variants.stock':{'gt':0}}}]}}" + more + "}}";
    }

    private static int countOf(int id) {
        return 1 + (id + 4) % 9;
    }

    private static String variants(int id) {
        return IntStream.range(0, countOf(id))
                .mapToObj(n -> "{\"sku\":\"s" + id + "-" + n + "\",\"color\":\"k" + (id + n) % 12 + "\"," + price()
                        + ",\"stock\":" + RaceCourse.draw(8) + "}")
                .collect(Collectors.joining(",", "\"variants\":[", "]"));
    }

    private static String price() {
        return "\"price\":" + RaceCourse.draw(50_000) / 100.0;
    }
}
