package dev.shardlog.gateway.documents;

import static dev.shardlog.gateway.http.Permission.READ;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.ReadAdmission;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.gateway.http.StrictJson;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.Searching;
import dev.shardlog.query.messages.Bugs;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.suggest.SuggestSteps;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Steps;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** {@code _search}, {@code _count}, {@code _explain} and {@code _msearch}. */
public final class SearchEndpoints {
    private static final int MOST_SEARCHES = 200;
    private static final int SEARCHES_AT_ONCE = 8;
    private static final int MOST_ANSWER_BYTES = 64 << 20;

    /** One search of an {@code _msearch}. */
    private record Item(String indexes, SearchParameters parameters, byte[] body) {}

    private final Loop loop;
    private final SearchClient client;
    private final Searching searching;

    private final Consumer<int[]> itemStatuses;

    /** @param itemStatuses hears, on the loop, how the items of each {@code _msearch} have ended */
    public SearchEndpoints(Loop loop, SearchClient client, Consumer<int[]> itemStatuses) {
        this.itemStatuses = itemStatuses;
        this.loop = loop;
        this.client = client;
        this.searching = client.searching();
    }

    public void addTo(RouteTable routes, ReadAdmission admission) {
        for (String prefix : List.of("GET,POST ", "GET,POST /{index}")) {
            routes.addWithBody(
                    READ,
                    prefix + "/_search",
                    admission.guarding(this::search),
                    SearchParameters.FOR_SEARCH.toArray(String[]::new));
            routes.addWithBody(
                    READ,
                    prefix + "/_count",
                    admission.guarding(this::count),
                    SearchParameters.FOR_COUNT.toArray(String[]::new));
            routes.addWithBody(
                    READ,
                    prefix + "/_msearch",
                    admission.guarding(this::multiSearch),
                    SearchParameters.FOR_ANY_SEARCH.toArray(String[]::new));
        }
        routes.addWithBody(
                READ,
                "GET,POST /{index}/_explain/{id}",
                admission.guarding(this::explain),
                SearchParameters.FOR_COUNT.toArray(String[]::new));
        new ScrollEndpoints(client).addTo(routes, admission);
    }

    private CompletableFuture<Reply> search(ApiCall call) {
        return run(call, (parameters, body) -> {
            if (call.query().containsKey("scroll")) {
                return client.scrolling().start(call.indexes(), parameters, body);
            }
            return call.optional("index") == null
                    ? client.pointsInTime().search(parameters, body)
                    : searching.search(call.indexes(), parameters, body);
        });
    }

    private CompletableFuture<Reply> count(ApiCall call) {
        return run(call, (parameters, body) -> searching.count(call.indexes(), parameters, body));
    }

    private CompletableFuture<Reply> explain(ApiCall call) {
        return run(
                call,
                (parameters, body) -> client.explaining().explain(call.index(), call.variable("id"), parameters, body));
    }

    private CompletableFuture<Reply> run(
            ApiCall call, BiFunction<SearchParameters, byte[], CompletableFuture<JsonReply>> search) {
        SearchParameters parameters = new SearchParameters(call.query(), call.caller());
        return Replies.of(client.lookups().before(call.caller(), call.body(), body -> search.apply(parameters, body)));
    }

    private CompletableFuture<Reply> multiSearch(ApiCall call) {
        long startNs = loop.nowNs();
        return searching
                .memory()
                .during(memory -> call.offload()
                        .run(call.body().length, () -> itemsOf(call, memory))
                        .thenCompose(items -> {
                            searching.checkTogether(
                                    items.stream().map(Item::indexes).toList());
                            Batch batch = new Batch(call.caller(), items, memory);
                            return Futures.all(Stream.generate(batch::runRest)
                                            .limit(SEARCHES_AT_ONCE)
                                            .toList())
                                    .thenCompose(done -> {
                                        itemStatuses.accept(batch.statuses);
                                        long took = TimeUnit.NANOSECONDS.toMillis(loop.nowNs() - startNs);
                                        return call.offload().run(batch.bytes, () -> batch.reply(took));
                                    });
                        }));
    }

    /** The body has two lines for each search: a header, which may be blank, and the search. */
    private static List<Item> itemsOf(ApiCall call, SearchMemory.Reservation memory) {
        byte[] body = call.body();
        memory.add(body.length);
        List<byte[]> lines = new ArrayList<>();
        for (int start = 0, end = 0; start < body.length && lines.size() <= 2 * MOST_SEARCHES; start = ++end) {
            while (end < body.length && body[end] != '\n') {
                end++;
            }
            lines.add(Arrays.copyOfRange(body, start, end));
        }
        // A blank header counts, so only a blank line that has no partner is passed over.
        if (lines.size() % 2 != 0 && lines.size() <= 2 * MOST_SEARCHES) {
            if (isBlank(lines.getLast())) {
                lines.removeLast();
            } else if (isBlank(lines.getFirst())) {
                lines.removeFirst();
            }
        }
        if (lines.isEmpty() || lines.size() % 2 != 0) {
            throw Failure.invalid("_msearch takes 1 to " + MOST_SEARCHES
                    + " searches, each as a line for its header and a line for its body");
        }
        memory.add(IntStream.range(0, lines.size() / 2)
                .mapToLong(i -> SearchMemory.parsedBytes(lines.get(2 * i)))
                .sum());
        return IntStream.range(0, lines.size() / 2)
                .mapToObj(i -> itemOf(call, lines.get(2 * i), lines.get(2 * i + 1)))
                .toList();
    }

    private static boolean isBlank(byte[] line) {
        return new String(line, UTF_8).isBlank();
    }

    private static Item itemOf(ApiCall call, byte[] header, byte[] body) {
        String indexes = call.indexes();
        Map<String, String> parameters = new TreeMap<>(call.query());
        JsonNode json = isBlank(header) ? StrictJson.MAPPER.createObjectNode() : StrictJson.readTree(header);
        for (Map.Entry<String, JsonNode> member : json.properties()) {
            List<JsonNode> values = member.getValue().isArray()
                    ? member.getValue().valueStream().toList()
                    : List.of(member.getValue());
            boolean fits = member.getKey().equals("index")
                    ? values.stream().allMatch(JsonNode::isString)
                    : SearchParameters.FOR_ANY_SEARCH.contains(member.getKey())
                            && values.stream().allMatch(value -> value.isString() || value.isBoolean());
            if (!fits) {
                throw Failure.invalid(
                        "[" + member.getKey()
                                + "] is not supported in a header of _msearch, which takes [index] and the parameters of its URL, as strings");
            }
            String text = values.stream().map(JsonNode::asString).collect(Collectors.joining(","));
            if (member.getKey().equals("index")) {
                indexes = text;
            } else {
                parameters.put(member.getKey(), text);
            }
        }
        return new Item(call.caller().allowed(indexes), new SearchParameters(parameters, call.caller()), body);
    }

    /** The searches of one {@code _msearch}, each of which succeeds or fails alone. */
    private final class Batch {
        private final Principal caller;
        private final List<Item> items;
        private final SearchMemory.Reservation memory;
        private final byte[][] answers;

        /** 0 for an item that has not failed. */
        private final int[] statuses;

        private final LongAccumulator lagMillis = new LongAccumulator(Math::max, 0);
        private final Steps suggesting = SuggestSteps.ofRequest();
        private int started;
        private long bytes;

        Batch(Principal caller, List<Item> items, SearchMemory.Reservation memory) {
            this.caller = caller;
            this.memory = memory;
            this.items = items;
            this.answers = new byte[items.size()][];
            this.statuses = new int[items.size()];
        }

        CompletableFuture<Done> runRest() {
            if (started == items.size()) {
                return completedFuture(Done.DONE);
            }
            int number = started++;
            Item item = items.get(number);
            return client.lookups()
                    .before(
                            caller,
                            item.body(),
                            body -> searching.search(item.indexes(), item.parameters(), body, suggesting))
                    .thenApply(reply -> {
                        reply.lagMillis().ifPresent(lagMillis::accumulate);
                        return withStatus(reply.json());
                    })
                    .exceptionally(error -> {
                        Reply refusal = Replies.error(Bugs.contain("a search", error));
                        statuses[number] = refusal.status();
                        return refusal.body();
                    })
                    .thenCompose(answer -> {
                        answers[number] = answer;
                        bytes += answer.length;
                        return runRest();
                    });
        }

        private byte[] withStatus(byte[] object) {
            if (bytes + object.length > MOST_ANSWER_BYTES) {
                throw new Failure(
                        Failure.Kind.TOO_LARGE, "the answers of one _msearch may have " + MOST_ANSWER_BYTES + " bytes");
            }
            // Once as it waits, and once in the reply.
            memory.add(2L * object.length);
            byte[] end = ",\"status\":200}".getBytes(UTF_8);
            return ByteBuffer.allocate(object.length - 1 + end.length)
                    .put(object, 0, object.length - 1)
                    .put(end)
                    .array();
        }

        Reply reply(long took) {
            byte[] start = ("{\"took\":" + took + ",\"responses\":").getBytes(UTF_8);
            ByteBuffer json = ByteBuffer.allocate(Math.toIntExact(start.length + bytes + answers.length + 2))
                    .put(start);
            for (int i = 0; i < answers.length; i++) {
                json.put((byte) (i == 0 ? '[' : ',')).put(answers[i]);
            }
            return Replies.withLag(
                    Replies.json(200, json.put((byte) ']').put((byte) '}').array()), lagMillis.get());
        }
    }
}
