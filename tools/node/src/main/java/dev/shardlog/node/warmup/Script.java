package dev.shardlog.node.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.host.HttpServer.Call;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Loop;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The warm-up's requests to one index: a shop's writes and queries, over a made-up catalog. Single quotes stand for double ones,
 * and {@code *} for the index.
 */
final class Script {
    private static final int PRODUCTS = 24_000;
    private static final int WORDS = 2000;
    private static final int CATEGORIES = 200;
    private static final int BATCH = 40;
    private static final int DELIVERY = 4000;
    private static final int QUERIES_PER_ROUND = 8;
    private static final int TAGS = 1000;
    private static final int MOST_VARIANTS = 12;
    private static final int BRANDS = 5000;
    private static final String FACETS = ",'aggs':{'b':{'terms':{'field':'brand'}},'c':{'terms':{'field':'category'}},"
            + "'t':{'terms':{'field':'tags'}},'p':{'histogram':{'field':'price','interval':10}}}";
    private static final String VARIANTS = ",'variants':{'type':'nested','properties':{'code':{'type':'keyword'},"
            + "'price':{'type':'double'},'stock':{'type':'long'}}}";

    private final Loop loop;
    private final boolean withVariants;
    private final List<Supplier<Call>> rarer = List.of(
            () -> call("POST /*/_bulk", several("", n -> bulkItem())),
            () -> call("POST /*/_mget", "{'ids':[" + several(",", n -> "'" + id() + "'") + "]}"),
            () -> call("POST /*/_count", "{" + match() + "}"),
            () -> search(match() + ",'sort':[{'price':'asc'}]"),
            // A search skips once it has counted enough, and this catalog is too small for the usual limit.
            () -> search((draw(2) == 0 ? match() : filter()) + ",'track_total_hits':false"),
            () -> search(match() + ",'aggs':{'c':{'terms':{'field':'category'}},'p':{'stats':{'field':'price'}}}"),
            () -> page(match() + FACETS),
            () -> search(filter() + ",'sort':[{'price':'asc'}]"),
            () -> search("'query':{'match_phrase':{'about':'" + words(2) + "'}}"),
            () -> search("'query':{'match':{'title':{'query':'" + words(1) + "','fuzziness':1}}}"),
            () -> search("'query':{'range':{'stock':{'gte':" + draw(100) + "}}}"));

    private int delivered;

    /** @param withVariants whether prices and stock are those of nested documents, which other code writes and searches */
    Script(Loop loop, boolean withVariants) {
        this.loop = loop;
        this.withVariants = withVariants;
    }

    /** Starts by creating the index. */
    List<Call> eachKind() {
        Stream<Call> opening = Stream.of(
                call("POST /_log/producers", ""),
                call(
                        "PUT /*",
                        "{'mappings':{'properties':{'title':{'type':'text'},'about':{'type':'text'},"
                                + "'brand':{'type':'keyword'},'state':{'type':'keyword'},'changed':{'type':'date'},"
                                + "'remark':{'type':'keyword','index':false,'doc_values':false},"
                                + "'category':{'type':'keyword'},'tags':{'type':'keyword'},"
                                + "'price':{'type':'double'},'stock':{'type':'long'}" + (withVariants ? VARIANTS : "")
                                + "}}}"),
                append(),
                call("PUT /*/_doc/1", product()),
                call("POST /*/_refresh", ""),
                call("GET /*/_doc/1", ""),
                search(match()),
                search(filter() + cheapestFirst()),
                page(inSeveralFields() + FACETS),
                call("GET /_log/shards/0/records?from=0&limit=10", ""),
                call("GET /_log/shards", ""),
                call("GET /_log/routes", ""),
                call("GET /_log/consumers", ""),
                call("GET /_cluster/health", ""),
                call("GET /metrics", ""));
        return Stream.concat(opening, rarer.stream().map(Supplier::get)).toList();
    }

    /** Mostly the commonest requests, as a real node gets them. */
    List<Call> round() {
        List<Call> calls =
                new ArrayList<>(List.of(append(), rarer.get(draw(rarer.size())).get()));
        if (delivered < PRODUCTS) {
            calls.add(delivery());
        }
        for (int i = 0; i < QUERIES_PER_ROUND; i++) {
            calls.add(call("GET /*/_doc/" + id(), ""));
            calls.add(page(text()));
            calls.add(page(filter() + (i % 2 == 0 ? "" : cheapestFirst())));
        }
        for (int i = 0; i < QUERIES_PER_ROUND / 2; i++) {
            calls.add(page(text() + FACETS));
        }
        return calls;
    }

    private Call append() {
        return append(several(",", n -> write(id())));
    }

    /** Lucene reads large segments with other code than small ones, so the first rounds fill the catalog. */
    private Call delivery() {
        delivered += DELIVERY;
        return append(IntStream.range(delivered - DELIVERY, delivered)
                .mapToObj(id -> "{'id':'" + id + "','op':'upsert','doc':" + product() + "}")
                .collect(Collectors.joining(",")));
    }

    private Call append(String writes) {
        return call(
                "POST /*/_append",
                "{'producer':'" + ProducerId.issue(loop) + "','sequence':1,'writes':[" + writes + "]}");
    }

    /** Some changes meet an absent product. Their rejections are stored among the products, so that columns have gaps. */
    private String write(int id) {
        String write = switch (draw(8)) {
            case 0 -> "'op':'delete'";
            case 1 -> change("add", "'stock':-1");
            case 2, 3 -> change("set", draw(2) == 0 ? numbers() : "'price':" + draw(500));
            case 4, 5 -> "'op':'set','doc':{" + offer() + ",'remark':'" + words(2) + "'}";
            default -> "'op':'upsert','doc':" + product();
        };
        return "{'id':'" + id + "'," + write + "}";
    }

    private String change(String op, String values) {
        return withVariants
                ? "'op':'" + op + "_nested','doc':{'path':'variants','key':{'code':'v" + draw(2) + "'},'values':{"
                        + values + "}}"
                : "'op':'" + op + "','doc':{" + values + "}";
    }

    private String bulkItem() {
        return draw(2) == 0
                ? "{'index':{'_id':'" + id() + "'}}\n" + product() + "\n"
                : "{'update':{'_id':'" + id() + "'}}\n{'doc':{" + numbers() + "}}\n";
    }

    private String product() {
        return "{'title':'" + words(4 + draw(8)) + "','about':'" + words(draw(40)) + "','category':'c"
                + skewed(CATEGORIES) + "','brand':'b" + skewed(BRANDS) + "','stock':" + draw(100) + ",'tags':["
                + joined(draw(8), ",", n -> "'t" + skewed(TAGS) + "'") + "]," + variants() + offer() + "}";
    }

    private String variants() {
        return withVariants
                ? "'variants':["
                        + joined(1 + skewed(MOST_VARIANTS), ",", n -> "{'code':'v" + n + "'," + numbers() + "}") + "],"
                : "";
    }

    private String offer() {
        return "'price':" + draw(50_000) / 100.0 + ",'state':'s" + draw(4) + "','changed':'"
                + Instant.ofEpochSecond(draw(Integer.MAX_VALUE)) + "'";
    }

    private String numbers() {
        return "'price':" + draw(50_000) / 100.0 + ",'stock':" + draw(100);
    }

    private String match() {
        return "'query':{'match':{'title':'" + words(1 + draw(5)) + "'}}";
    }

    private String text() {
        return draw(4) < (withVariants ? 3 : 1) ? inSeveralFields() : match();
    }

    private String inSeveralFields() {
        return "'query':{'bool':{'must':{'multi_match':{'query':'" + words(1 + draw(5))
                + "','fields':['title^2','about']" + (draw(4) == 0 ? "" : ",'minimum_should_match':'70%'")
                + "}},'filter':[" + onOffer(false) + "]}}";
    }

    private String filter() {
        return "'query':{'bool':{'filter':[{'term':{'category':'c" + skewed(CATEGORIES) + "'}}," + onOffer(draw(2) == 0)
                + "]}}";
    }

    private String onOffer(boolean withPrice) {
        String range = "{'range':{'" + (withVariants ? "variants." : "");
        BigDecimal least = draw(2) == 0 ? BigDecimal.valueOf(draw(40_000), 2) : BigDecimal.valueOf(draw(400));
        String clauses = range + "stock':{'gt':0}}}"
                + (withPrice
                        ? "," + range + "price':{'gte':" + least + (draw(2) == 0 ? ",'lt':" : ",'lte':")
                                + least.add(BigDecimal.valueOf(1 + draw(200))) + "}}}"
                        : "");
        return withVariants ? "{'nested':{'path':'variants','query':{'bool':{'filter':[" + clauses + "]}}}}" : clauses;
    }

    private String cheapestFirst() {
        return withVariants
                ? ",'sort':[{'variants.price':{'order':'asc','nested':{'path':'variants'}}}]"
                : ",'sort':[{'price':'asc'}]";
    }

    private Call page(String members) {
        return search(draw(4) == 0 ? members : members + ",'size':24,'track_total_hits':true");
    }

    private Call search(String members) {
        return call("POST /*/_search", "{" + members + "}");
    }

    private String words(int count) {
        return joined(count, " ", n -> Integer.toString(1_000_003 * skewed(WORDS), Character.MAX_RADIX));
    }

    private static String several(String between, IntFunction<String> each) {
        return joined(BATCH, between, each);
    }

    private static String joined(int count, String between, IntFunction<String> each) {
        return IntStream.range(0, count).mapToObj(each).collect(Collectors.joining(between));
    }

    private int id() {
        return draw(2) == 0 ? draw(PRODUCTS) : skewed(PRODUCTS);
    }

    private int skewed(int bound) {
        return (int) Math.pow(bound, loop.random().nextDouble());
    }

    private int draw(int bound) {
        return loop.random().nextInt(bound);
    }

    private Call call(String route, String body) {
        String[] words = route.split(" ", 2);
        return new Call(
                words[0],
                words[1].replace("*", withVariants ? "clothes" : "shop"),
                new DefaultHttpHeaders().set("Authorization", "Bearer " + ToyCluster.TOKEN),
                body.replace('\'', '"').getBytes(UTF_8));
    }
}
