package dev.shardlog.gateway.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.api.ConsumerList;
import dev.shardlog.client.api.ConsumerList.ConsumerView;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.Subscription;
import dev.shardlog.cluster.status.Holdback;
import dev.shardlog.gateway.calls.Operators;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.JsonBody;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.log.Segment;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Principal.Right;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Registers the readers that cleanup waits for. Indexers are listed too, but only they move their own positions. */
public final class ConsumerEndpoints {
    public static final int MAX_CONSUMERS = 256;

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

    private final Surveyor surveyor;
    private final Operators operators;
    private final Predicate<String> isToken;

    public ConsumerEndpoints(Surveyor surveyor, Operators operators, Predicate<String> isToken) {
        this.isToken = isToken;
        this.operators = operators;

        this.surveyor = surveyor;
    }

    public CompletableFuture<Reply> list(ApiCall call) {
        return surveyor.synced()
                .thenCompose(state -> surveyor.tails(state, state.shardNumbers())
                        .thenCompose(tails ->
                                call.offload().run(() -> Replies.ok(new ConsumerList(views(state, tails))))));
    }

    public CompletableFuture<Reply> register(ApiCall call) {
        String name = call.variable("name");
        if (!NAME.matcher(name).matches()) {
            throw Failure.invalid("invalid consumer name '" + name + "': it must have up to 128 letters, digits, dots,"
                    + " dashes and underscores, and start with a letter or a digit");
        }
        return surveyor.synced()
                .thenCompose(state -> {
                    checkIsNoIndexer(state, name);
                    if (state.consumers().containsKey(name)) {
                        return completedFuture(state);
                    }
                    checkMayFillDisks(call.caller(), name);
                    if (state.consumers().values().stream()
                                    .filter(other -> !other.indexer())
                                    .count()
                            >= MAX_CONSUMERS) {
                        throw Failure.invalid("there are " + MAX_CONSUMERS + " consumers, which is the limit");
                    }
                    return operators.commit(
                            call,
                            new ConsumerCommand.Subscribe(name, call.caller().name()));
                })
                .thenApply(state -> Replies.ok(view(state, name, owned(state, name, call), Map.of())));
    }

    public CompletableFuture<Reply> remove(ApiCall call) {
        String name = call.variable("name");
        return surveyor.synced()
                .thenCompose(state -> operators.commit(
                        call,
                        new ConsumerCommand.Unsubscribe(
                                name, changeable(state, name).generation())))
                .thenApply(state -> Replies.acknowledged());
    }

    public CompletableFuture<Reply> assign(ApiCall call) {
        String name = call.variable("name");
        String token = JsonBody.parse(call.body(), "token").text("token");
        return surveyor.synced()
                .thenCompose(state -> {
                    if (!isToken.test(token)) {
                        throw new Failure(Failure.Kind.NOT_FOUND, "no token has that name");
                    }
                    return operators.commit(
                            call,
                            new ConsumerCommand.Reassign(
                                    name, changeable(state, name).generation(), token));
                })
                .thenApply(state -> Replies.acknowledged());
    }

    /** A position never moves back, so a mistaken one beyond the tail would give up writes that nobody has read. */
    public CompletableFuture<Reply> commit(ApiCall call) {
        String name = call.variable("name");
        JsonBody listed = JsonBody.parse(call.body(), "positions").object("positions");
        NavigableMap<Integer, Long> positions = new TreeMap<>();
        listed.fields().forEach(shard -> positions.put(ApiCall.shardNumber(shard), listed.number(shard)));
        return surveyor.synced().thenCompose(state -> {
            Subscription consumer = owned(state, name, call);
            if (!positions.isEmpty() && positions.lastKey() >= state.shards().size()) {
                throw Failure.invalid("no shard " + positions.lastKey() + "; the shards are 0-"
                        + (state.shards().size() - 1));
            }
            positions
                    .entrySet()
                    .removeIf(entry -> entry.getValue() <= consumer.positions().getOrDefault(entry.getKey(), 0L));
            if (positions.isEmpty() && consumer.owner() != null) {
                return completedFuture(Replies.acknowledged());
            }
            List<Integer> inDoubt = positions.entrySet().stream()
                    .filter(entry -> entry.getValue() > leastTail(state.shard(entry.getKey())))
                    .map(Map.Entry::getKey)
                    .toList();
            return surveyor.tails(state, inDoubt)
                    .thenCompose(tails -> {
                        inDoubt.forEach(shard -> checkWithinTail(shard, requireNonNull(positions.get(shard)), tails));
                        return operators.commit(
                                call,
                                new ConsumerCommand.Pass(
                                        name,
                                        consumer.generation(),
                                        positions,
                                        call.caller().name()));
                    })
                    .thenApply(passed -> Replies.acknowledged());
        });
    }

    /** A consumer that never commits keeps the whole log, and no consumer is ever dropped. */
    private static void checkMayFillDisks(Principal caller, String name) {
        if (!caller.may(Right.WRITE) && !caller.may(Right.OPERATE)) {
            throw new Failure(
                    Failure.Kind.FORBIDDEN,
                    "a new consumer holds back cleanup, so it takes 'write' or 'operate' besides 'read'; an operator"
                            + " can register it, and run 'shardlog consumers --assign " + name + "=" + caller.name()
                            + "'");
        }
    }

    private static void checkWithinTail(int shard, long position, Map<Integer, Long> tails) {
        Long tail = tails.get(shard);
        if (tail == null) {
            throw Failure.retryable("shard " + shard + " has no reachable writer to confirm position " + position);
        }
        if (position > tail) {
            throw Failure.invalid("position " + position + " is beyond the tail of shard " + shard + ", " + tail);
        }
    }

    private static Subscription owned(ClusterState state, String name, ApiCall call) {
        Subscription consumer = changeable(state, name);
        consumer.checkOwner(name, call.caller().name());
        return consumer;
    }

    private static Subscription changeable(ClusterState state, String name) {
        checkIsNoIndexer(state, name);
        Subscription consumer = state.consumers().get(name);
        if (consumer == null) {
            throw noConsumer(name);
        }
        return consumer;
    }

    private static Failure noConsumer(String name) {
        return new Failure(Failure.Kind.NOT_FOUND, "no consumer '" + name + "'");
    }

    private static void checkIsNoIndexer(ClusterState state, String name) {
        Subscription consumer = state.consumers().get(name);
        if (state.settings().expected().get(name) == Role.INDEXER || (consumer != null && consumer.indexer())) {
            throw Failure.invalid("'" + name + "' is an indexer, which keeps its own positions");
        }
    }

    /** What the chain alone proves of the tail. */
    private static long leastTail(Shard shard) {
        Segment open = shard.chain().open();
        return open == null ? 0 : open.start();
    }

    public static List<ConsumerView> views(ClusterState state, Map<Integer, Long> tails) {
        return state.consumers().entrySet().stream()
                .map(consumer -> view(state, consumer.getKey(), consumer.getValue(), tails))
                .toList();
    }

    private static ConsumerView view(ClusterState state, String name, Subscription consumer, Map<Integer, Long> tails) {
        long lag = 0;
        for (Map.Entry<Integer, Long> position : consumer.positions().entrySet()) {
            Shard shard = state.shard(position.getKey());
            lag += shard.chain()
                    .writesBetween(position.getValue(), tails.getOrDefault(shard.number(), leastTail(shard)));
        }
        Holdback held = Holdback.of(state, name, backend -> true);
        return new ConsumerView(
                name,
                consumer.indexer(),
                lag,
                held.bytes(),
                held.overdueBytes(),
                consumer.positions(),
                consumer.owner(),
                !tails.keySet().containsAll(consumer.positions().keySet()),
                held.partial());
    }
}
