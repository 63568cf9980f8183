package dev.shardlog.gateway.documents;

import static dev.shardlog.gateway.http.Permission.WRITE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.client.api.Rejections;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.BulkLimits;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.gateway.http.StrictJson;
import dev.shardlog.gateway.log.WriteDeadlines;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Limits;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.messages.Bugs;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Principal.Right;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** OpenSearch's ways to write documents. */
public final class ActionEndpoints {
    private static final Duration LONGEST_TIMEOUT = Duration.ofSeconds(60);

    /** Without a key, a client that times out first may send a second write. The official ones wait 10 s or more. */
    private static final Duration UNKEYED_TIMEOUT = Duration.ofSeconds(8);

    private static final int ITEM_BYTES = 200;

    private static final int LEAST_ACK_BYTES = 25;

    /** After a longer wait for its turn, a write whose caller has gone is dropped. */
    private static final Duration BRIEF_WAIT = Duration.ofSeconds(1);

    /** The parts of an {@link ActionWriter.Request} that are known before its body is parsed. */
    private record Terms(@Nullable IdempotencyKey key, long deadlineNs, long answerByNs) {}

    private final WriteMemory memory;
    private final Loop loop;
    private final Metadata metadata;
    private final DocumentClient documents;
    private final ActionWriter writer;
    private final WriteDeadlines deadlines;

    public ActionEndpoints(Loop loop, Metadata metadata, ClusterCalls cluster, DocumentClient documents) {
        this.loop = loop;
        this.memory = new WriteMemory(loop, documents);
        this.metadata = metadata;
        this.documents = documents;
        this.writer = new ActionWriter(loop, metadata::nowMicros, cluster, documents);
        this.deadlines = new WriteDeadlines(loop);
    }

    public void addTo(RouteTable routes, SearchClient search) {
        new ByQueryEndpoints(loop, search, writer, memory).addTo(routes);
        List<String> common = List.of("refresh", "timeout", "wait_for_active_shards", "require_alias=false");
        List<String> compared = with(common, List.of("if_seq_no", "if_primary_term"));
        List<String> versioned = with(compared, List.of("version", "version_type"));
        List<String> indexing = with(versioned, List.of("op_type"));
        routes.addWithBody(WRITE, "POST /_log/_rejections", this::rejections);
        routes.addWithBody(WRITE, "POST,PUT /_bulk", this::bulk, common.toArray(String[]::new));
        routes.addWithBody(WRITE, "POST,PUT /{index}/_bulk", this::bulk, common.toArray(String[]::new));
        routes.addWithBody(
                WRITE, "POST /{index}/_doc", call -> one(Action.Verb.INDEX, call), indexing.toArray(String[]::new));
        routes.addWithBody(
                WRITE,
                "POST,PUT /{index}/_doc/{id}",
                call -> one(Action.Verb.INDEX, call),
                indexing.toArray(String[]::new));
        routes.addWithBody(
                WRITE,
                "POST,PUT /{index}/_create/{id}",
                call -> one(Action.Verb.CREATE, call),
                versioned.toArray(String[]::new));
        routes.addWithBody(
                WRITE,
                "POST /{index}/_update/{id}",
                call -> one(Action.Verb.UPDATE, call),
                with(with(compared, List.of("retry_on_conflict")), SourceOptions.PARAMETERS)
                        .toArray(String[]::new));
        routes.add(
                WRITE,
                "DELETE /{index}/_doc/{id}",
                call -> one(Action.Verb.DELETE, call),
                versioned.toArray(String[]::new));
    }

    private static List<String> with(List<String> some, List<String> more) {
        return Stream.concat(some.stream(), more.stream()).toList();
    }

    private CompletableFuture<Reply> one(Action.Verb verb, ApiCall call) {
        byte[] body = verb == Action.Verb.DELETE ? new byte[0] : call.body();
        if (verb != Action.Verb.DELETE && body.length == 0) {
            throw verb == Action.Verb.UPDATE
                    ? Action.invalid("doc is missing")
                    : Failure.invalid("request body is required").as("parse_exception");
        }
        Terms terms = termsOf(call);
        Supplier<CompletableFuture<Reply>> answer = unlessAbandoned(
                call,
                () -> write(
                        call,
                        terms,
                        () -> {
                            StrictJson.checkUtf8(body);
                            return List.of(
                                    Action.of(verb, call.variable("index"), call.optional("id"), call.query(), body));
                        },
                        (items, context) -> DocumentJson.single(items.getFirst(), context)));
        return memory.forWrites(
                1, body.length, terms.key() != null, terms.deadlineNs(), answer, CompletableFuture::failedFuture);
    }

    /** Has a producer's request take turns for memory with the other writes. Like one with a key, it may be logged already. */
    public CompletableFuture<Reply> withRoomForAppend(ApiCall call, Supplier<CompletableFuture<Reply>> append) {
        return memory.forWrites(
                1,
                call.body().length,
                true,
                deadlines.after(call.arrivedNs()),
                append,
                CompletableFuture::failedFuture);
    }

    private CompletableFuture<Reply> bulk(ApiCall call) {
        long startNs = loop.nowNs();
        Terms terms = termsOf(call);
        // A key stands for one request to the log.
        int mostActions = terms.key() == null ? BulkLimits.ACTIONS : Limits.REQUEST_WRITES;
        String index = call.optional("index");
        LongSupplier tookMillis = () -> TimeUnit.NANOSECONDS.toMillis(loop.nowNs() - startNs);
        return withRoomFor(
                () -> BulkBody.lines(call.body()),
                call,
                terms,
                unlessAbandoned(
                        call,
                        () -> write(
                                call,
                                terms,
                                () -> BulkBody.parse(call.body(), index, mostActions),
                                (items, context) -> DocumentJson.bulk(items, context, tookMillis.getAsLong()))),
                // The JavaScript helper resends the items that get a 429, but gives up at a 429 for the whole.
                refusal -> terms.key() != null
                        ? failedFuture(refusal)
                        : call.offload()
                                .run(() -> DocumentJson.refusedBulk(
                                        taker -> BulkBody.forEach(call.body(), index, mostActions, taker),
                                        refusal,
                                        tookMillis.getAsLong())));
    }

    private Supplier<CompletableFuture<Reply>> unlessAbandoned(ApiCall call, Supplier<CompletableFuture<Reply>> write) {
        long startNs = loop.nowNs();
        return () -> {
            if (loop.hasElapsed(startNs, BRIEF_WAIT)) {
                call.arrival().requireCaller();
            }
            return write.get();
        };
    }

    private CompletableFuture<Reply> withRoomFor(
            IntSupplier lines,
            ApiCall call,
            Terms terms,
            Supplier<CompletableFuture<Reply>> answer,
            Function<Failure, CompletableFuture<Reply>> refused) {
        return call.offload()
                .until(terms.deadlineNs())
                .run(call.body().length / 16, lines::getAsInt)
                .thenCompose(count -> memory.forWrites(
                        count, call.body().length, terms.key() != null, terms.deadlineNs(), answer, refused));
    }

    /** An update that returns its document is a read as well. */
    private static Action allowed(Action action, Principal caller) {
        caller.allowed(action.name());
        if (action.source() != null && !caller.may(Right.READ)) {
            throw Failure.invalid(caller.lacks(Right.READ) + ", so it cannot ask for '_source'");
        }
        return action;
    }

    /** Tells a producer, which hears only that its writes are durable, which of them were not applied. */
    private CompletableFuture<Reply> rejections(ApiCall call) {
        return withRoomFor(
                () -> call.body().length / LEAST_ACK_BYTES,
                call,
                termsOf(call),
                () -> findRejections(call),
                CompletableFuture::failedFuture);
    }

    private CompletableFuture<Reply> findRejections(ApiCall call) {
        return call.offload()
                .refusable()
                .run(call.body().length, () -> acksOf(call.body()))
                .thenCompose(documents::outcomes)
                .thenApply(outcomes -> Replies.ok(new Rejections(
                        IntStream.range(0, outcomes.size())
                                .filter(ack -> outcomes.get(ack).isRefusal())
                                .mapToObj(ack -> new Rejections.Rejection(
                                        ack, outcomes.get(ack).reason()))
                                .toList(),
                        outcomes.stream().filter(outcome -> !outcome.isKnown()).count())));
    }

    private List<Ack> acksOf(byte[] body) {
        JsonNode json = StrictJson.readTree(body);
        if (json.size() != 1 || !json.path("acks").isArray() || json.get("acks").size() > Limits.REQUEST_WRITES) {
            throw Failure.invalid("the body must have only 'acks', an array of at most " + Limits.REQUEST_WRITES);
        }
        ClusterState state = Surveyor.known(metadata);
        return json.get("acks")
                .valueStream()
                .map(ack -> {
                    if (!ack.path("shard").isInt()
                            || !ack.path("position").canConvertToLong()
                            || ack.get("position").longValue() < 0
                            || ack.get("position").longValue() == Long.MAX_VALUE) {
                        throw Failure.invalid("each ack needs a 'shard' and a 'position'");
                    }
                    return new Ack(
                            state.shard(ack.get("shard").intValue()).number(),
                            ack.get("position").longValue(),
                            0);
                })
                .toList();
    }

    private Terms termsOf(ApiCall call) {
        IdempotencyKey key = IdempotencyKey.of(call.header(IdempotencyKey.HEADER), call.caller());
        long usualNs = key == null ? call.arrivedNs() + UNKEYED_TIMEOUT.toNanos() : deadlines.after(call.arrivedNs());
        // The arrival is a cautious estimate, which could use up all of a caller's own short timeout.
        long deadlineNs = call.query().containsKey("timeout")
                ? loop.nowNs() + call.duration("timeout", LONGEST_TIMEOUT).toNanos()
                : usualNs;
        long answerByNs =
                key == null ? deadlineNs + Math.max(0, usualNs - deadlineNs) : deadlineNs + LONGEST_TIMEOUT.toNanos();
        return new Terms(key, deadlineNs, answerByNs);
    }

    private CompletableFuture<Reply> write(
            ApiCall call,
            Terms terms,
            Supplier<List<Action>> parse,
            BiFunction<List<Item>, DocumentJson.Context, Reply> render) {
        String refresh = call.query().getOrDefault("refresh", "false");
        if (!List.of("", "true", "false", "wait_for").contains(refresh)) {
            throw Failure.invalid("'refresh' must be true, false or wait_for, not '" + refresh + "'");
        }
        return call.offload()
                .until(terms.deadlineNs())
                .run(
                        call.body().length,
                        () -> parse.get().stream()
                                .map(action -> allowed(action, call.caller()))
                                .map(action -> new Item(action, terms.key() != null))
                                .toList())
                .thenApply(items -> new ActionWriter.Request(
                        items,
                        terms.key(),
                        terms.deadlineNs(),
                        terms.answerByNs(),
                        call.body().length,
                        call.arrival(),
                        call.offload()))
                .thenCompose(request -> memory.forSources(
                        request,
                        () -> writer.write(request)
                                .thenCompose(
                                        acks -> refresh.equals("false") ? completedFuture(true) : reveal(request, acks))
                                .thenCompose(confirmed -> {
                                    DocumentJson.Context context = new DocumentJson.Context(
                                            // A resend gets the same items, whatever the layout is by then.
                                            request.key() != null
                                                    ? 1
                                                    : metadata.state()
                                                            .layout()
                                                            .replicasOf(0)
                                                            .size(),
                                            refresh.isEmpty() || refresh.equals("true"));
                                    request.items().forEach(item -> item.unrefreshed = !confirmed);
                                    return call.offload()
                                            .run(
                                                    (long) ITEM_BYTES
                                                            * request.items().size(),
                                                    () -> render.apply(request.items(), context));
                                })));
    }

    /** Returns whether every later search is sure to reflect the request's writes. */
    private CompletableFuture<Boolean> reveal(ActionWriter.Request request, List<Ack> acks) {
        List<String> indexes = request.items().stream()
                .filter(item -> item.ack != null)
                .map(item -> item.index)
                .distinct()
                .toList();
        Duration patience = writer.timeToAnswer(request);
        return loop.within(patience, "the refresh", documents.reveal(indexes, acks, patience))
                .thenApply(done -> true)
                .exceptionally(error -> {
                    var _ = Bugs.contain("a refresh", error);
                    return false;
                });
    }
}
