package dev.shardlog.gateway.documents;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.query.DocumentClient;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Offload;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes a request's actions through the log, once each, and finds out what they did. It lives on the loop. */
final class ActionWriter {
    private static final Duration OVERLOAD_PAUSE = Duration.ofMillis(50);
    private static final int ID_BYTES = 15;

    /**
     * @param deadlineNs until when the writes are held for shards that cannot take them yet
     * @param bytes about how large they are
     */
    record Request(List<Item> items, @Nullable IdempotencyKey key, long deadlineNs, long bytes) {}

    private final Loop loop;
    private final ClusterCalls cluster;
    private final DocumentClient documents;
    private final Offload offload;
    private final ProducerPool producers;

    ActionWriter(Loop loop, ClusterCalls cluster, DocumentClient documents, Offload offload) {
        this.loop = loop;
        this.cluster = cluster;
        this.documents = documents;
        this.offload = offload;
        this.producers = new ProducerPool(loop);
    }

    /** Settles every item, and returns the acks there are. It fails only if no item can have been logged by this call. */
    CompletableFuture<List<Ack>> write(Request request) {
        Set<String> names = new HashSet<>();
        request.items().forEach(item -> names.add(item.index));
        return documents
                .stateForWriting(names)
                .thenCompose(state -> {
                    resolve(state, request.items());
                    return request.key() == null ? refuseIdleDeletes(state, request.items()) : Done.now();
                })
                .thenCompose(ready -> request.key() == null ? logOwn(request) : logKeyed(request, request.key()))
                .thenCompose(logged -> {
                    List<Item> items = request.items().stream()
                            .filter(item -> item.ack != null)
                            .toList();
                    List<Ack> acks =
                            items.stream().map(item -> requireNonNull(item.ack)).toList();
                    return documents.outcomes(acks).thenApply(outcomes -> {
                        IntStream.range(0, items.size()).forEach(i -> items.get(i).outcome = outcomes.get(i));
                        return acks;
                    });
                });
    }

    private static void resolve(ClusterState state, List<Item> items) {
        Map<String, String> indexes = new HashMap<>();
        for (Item item : items) {
            try {
                item.index = indexes.computeIfAbsent(item.index, name -> {
                    WriteRules.checkIndex(name);
                    return Names.writeIndex(state, name);
                });
            } catch (Failure refused) {
                item.failure = refused;
            }
        }
    }

    /** Any logged write creates its index. A plain delete should not, so it is refused here if nothing else will. */
    private CompletableFuture<Done> refuseIdleDeletes(ClusterState state, List<Item> items) {
        Map<String, Boolean> onlyDeletes = new HashMap<>();
        for (Item item : items) {
            if (item.failure == null) {
                onlyDeletes.merge(
                        item.index,
                        item.action.verb() == Action.Verb.DELETE
                                && !item.action.conditions().isExternal(),
                        Boolean::logicalAnd);
            }
        }
        onlyDeletes.entrySet().removeIf(index -> !index.getValue() || Names.isIndex(state, index.getKey()));
        return onlyDeletes.isEmpty()
                ? Done.now()
                : documents.stateAfterWrites().thenApply(latest -> {
                    items.stream()
                            .filter(item -> onlyDeletes.containsKey(item.index) && !Names.isIndex(latest, item.index))
                            .forEach(item -> item.failure = Names.noSuchIndex(item.index));
                    return Done.DONE;
                });
    }

    private CompletableFuture<Boolean> logOwn(Request request) {
        ProducerPool.Turn turn = producers.borrow();
        ProducerId seed = ProducerId.issue(loop);
        return log(request, turn.producer(), turn.sequence(), seed)
                .whenComplete((expired, error) -> producers.giveBack(turn, error == null && expired));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The second stage unwraps the inner future.
    private CompletableFuture<Boolean> logKeyed(Request request, IdempotencyKey key) {
        return offload.run(request.bytes(), () -> key.claim(request.items()))
                .thenCompose(claim -> cluster.appendChecked(
                        ProducerId.claiming(key.hash()), 1, List.of(claim), patienceLeft(request), (write, ack) -> {}))
                .exceptionally(error -> {
                    Failure failure = Failure.of(error);
                    throw failure.kind() == Failure.Kind.CONFLICT
                            ? Failure.conflict("this " + IdempotencyKey.HEADER + " was used for another request, or"
                                            + " before an alias changed")
                                    .as("idempotency_conflict_exception")
                            : failure;
                })
                .thenCompose(acks -> {
                    long claimMicros = acks.getFirst().timestamp();
                    return log(
                            request,
                            ProducerId.claimed(key.hash(), claimMicros),
                            1,
                            new ProducerId(claimMicros, key.hash()));
                });
    }

    /**
     * Gives each item an ack or a failure, and returns whether the producer turned out to have expired.
     *
     * @param seed unique to the request, and the same for its resends; it makes the generated ids
     */
    private CompletableFuture<Boolean> log(Request request, ProducerId producer, long sequence, ProducerId seed) {
        List<Item> items =
                request.items().stream().filter(item -> item.failure == null).toList();
        if (items.isEmpty()) {
            return completedFuture(false);
        }
        return offload.run(request.bytes(), () -> toWrites(items, seed, request.key() != null))
                .thenCompose(writes -> loop.retry(
                                OVERLOAD_PAUSE,
                                () -> request.deadlineNs() - loop.nowNs() > OVERLOAD_PAUSE.toNanos(),
                                () -> append(request, producer, sequence, writes, items))
                        .handle((acks, error) -> error != null && giveUp(items, Failure.of(error))));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The second stage unwraps the inner future.
    private CompletableFuture<List<Ack>> append(
            Request request, ProducerId producer, long sequence, List<Write> writes, List<Item> items) {

        return offload.run(
                        request.bytes(),
                        () -> cluster.appendChecked(
                                producer,
                                sequence,
                                writes,
                                patienceLeft(request),
                                (write, ack) -> items.get(write).ack = ack))
                .thenCompose(Function.identity());
    }

    private Duration patienceLeft(Request request) {
        return Duration.ofNanos(Math.max(OVERLOAD_PAUSE.toNanos(), request.deadlineNs() - loop.nowNs()));
    }

    /** Never a 429, which clients take to mean that nothing happened. */
    private static boolean giveUp(List<Item> items, Failure cause) {
        Failure unknown = Failure.unknown("the write may or may not be in the log: " + cause.getMessage());
        items.stream().filter(item -> item.ack == null).forEach(item -> item.failure = unknown);
        return cause.kind() == Failure.Kind.GONE;
    }

    private static List<Write> toWrites(List<Item> items, ProducerId seed, boolean keyed) {
        List<Write> writes = new ArrayList<>(items.size());
        for (Item item : items) {
            if (item.id == null) {
                item.id = generateId(seed, writes.size());
            }
            writes.add(item.toWrite(keyed));
        }
        WriteRules.checkSize(writes);
        return writes;
    }

    /** {@code | milliseconds: 6 | random: 6 | place: 3 |}. Ids that share a prefix are cheap to store and to look up. */
    private static String generateId(ProducerId seed, int place) {
        byte[] id = ByteBuffer.allocate(ID_BYTES + 1)
                .putLong(0, (seed.issuedMicros() / 1000) << 16)
                .putLong(6, seed.nonce())
                .putInt(12, place << 8)
                .array();
        return Base64.getUrlEncoder().encodeToString(Arrays.copyOf(id, ID_BYTES));
    }
}
