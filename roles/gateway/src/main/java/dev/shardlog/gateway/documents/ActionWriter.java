package dev.shardlog.gateway.documents;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.Appended;
import dev.shardlog.client.Numbered;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.jobs.FilledIndexes;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.documents.mapping.Creations;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.mapping.PrimaryTerms;
import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.gateway.http.Arrival;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.query.reads.WantedSources;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Offload;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes a request's actions through the log, once each, and finds out what they did. It lives on the loop. */
final class ActionWriter {
    /** However late a request is read, its writes get this long. */
    private static final Duration SHORTEST_HOLD = Duration.ofMillis(50);

    private static final Duration SHORTEST_ANSWER = Duration.ofMillis(200);
    private static final Duration LEAST_TIME_FOR_PART = Duration.ofSeconds(1);
    private static final Duration LONGEST_CONFIRMATION = Duration.ofSeconds(2);
    private static final int ID_BYTES = 15;

    /**
     * @param deadlineNs until when the writes are held for shards that cannot take them yet
     * @param answerByNs until when a replica may tell what they did
     * @param bytes about how large they are
     */
    record Request(
            List<Item> items,
            @Nullable IdempotencyKey key,
            long deadlineNs,
            long answerByNs,
            long bytes,
            Arrival arrival,
            Offload offload) {
        Request with(List<Item> some) {
            return new Request(some, key, deadlineNs, answerByNs, bytes, arrival, offload);
        }
    }

    /**
     * @param hasExpired whether the producer turned out to have
     * @param version as {@link Appended#version}
     */
    private record Logged(boolean hasExpired, long version) {}

    private final Loop loop;
    private final ClusterCalls cluster;
    private final DocumentClient documents;
    private final ProducerPool producers;
    private final KeyClaims claims;
    private final FilledIndexes filled = new FilledIndexes();

    ActionWriter(Loop loop, LongSupplier clock, ClusterCalls cluster, DocumentClient documents) {
        this.loop = loop;
        this.cluster = cluster;
        this.documents = documents;
        this.claims = new KeyClaims(cluster);
        this.producers = new ProducerPool(loop, clock);
    }

    /** Settles every item, and returns the acks there are. It fails only if no item can have been logged by this call. */
    CompletableFuture<List<Ack>> write(Request request) {
        return documents.stateForWriting().thenCompose(state -> {
            checkNames(state, request.items());
            return refuseFilled(state, request)
                    .thenCompose(open -> awaitMetadataIfNeeded(state, request))
                    .thenCompose(ready -> write(state, request));
        });
    }

    /** Writers would hold these until the deadline, and the rest of their entries too. A keyed request cannot leave any out. */
    private CompletableFuture<Done> refuseFilled(ClusterState known, Request request) {
        if (request.key() != null || forFilled(known, request).isEmpty()) {
            return Done.now();
        }
        return confirmNames(request).handle((latest, unconfirmed) -> {
            for (Item item : forFilled(unconfirmed == null ? latest : known, request)) {
                item.failure = FilledIndexes.refusal(indexOf(known, item.index));
            }
            return Done.DONE;
        });
    }

    private List<Item> forFilled(ClusterState state, Request request) {
        filled.follow(state);
        return filled.isEmpty()
                ? List.of()
                : request.items().stream()
                        .filter(item -> item.failure == null && filled.has(indexOf(state, item.index)))
                        .toList();
    }

    /** A shard is applied in order, so a write that waited for a new field in the log would hold up everybody's. */
    private CompletableFuture<?> awaitMetadataIfNeeded(ClusterState state, Request request) {
        if (documents.hearsMetadata()) {
            return Done.now();
        }
        return request.offload()
                .until(deadlineOf(request))
                .run(
                        request.bytes(),
                        () -> request.items().stream()
                                .anyMatch(item -> item.failure == null && needsGrowth(state, item)))
                .thenCompose(grows -> !grows
                        ? completedFuture(state)
                        : documents
                                .awaitMetadata(Duration.ofNanos(deadlineOf(request) - loop.nowNs()))
                                .exceptionally(error -> {
                                    throw Failure.retryable(
                                            "nothing was changed, because a new field or index needs the metadata: "
                                                    + Failure.of(error).getMessage());
                                })
                                .thenApply(heard -> {
                                    request.arrival().requireCaller();
                                    return heard;
                                }));
    }

    private boolean needsGrowth(ClusterState state, Item item) {
        String index = indexOf(state, item.index);
        if (Names.isAlias(state, index)) {
            return false; // It has no write index, so the write is refused.
        }
        return item.action.verb() == Action.Verb.DELETE
                ? !item.isPlainDelete() && !Names.isIndex(state, index)
                : Stream.of(item.action.doc(), item.action.conditions().upsert())
                        .anyMatch(doc -> doc != null && documents.needsGrowth(state, index, doc));
    }

    private CompletableFuture<List<Ack>> write(ClusterState state, Request request) {
        if (request.key() != null) {
            return writeKeyed(state, request, request.key());
        }
        List<Item> deletes = idleDeletes(request.items());
        return findAbsent(state, deletes, request)
                .thenAccept(absent -> refuse(deletes, absent))
                .thenCompose(ready -> BulkParts.logInTurn(
                        request.items(),
                        () -> request.deadlineNs() - loop.nowNs() > LEAST_TIME_FOR_PART.toNanos(),
                        Numbered.FIRST,
                        (part, staysAt) -> logOwn(state, request.with(part), staysAt)))
                .thenCompose(logged -> findOutcomes(state, request))
                .thenCompose(acks -> explainAbsence(deletes, request).thenApply(done -> acks));
    }

    private CompletableFuture<List<Ack>> findOutcomes(ClusterState state, Request request) {
        List<Item> items =
                request.items().stream().filter(item -> item.ack != null).toList();
        ToLongFunction<String> terms = documents.access.terms.in(state);
        for (Item item : items) {
            // A writer may have told of an alias that this state lacks.
            item.term = item.index.equals(item.action.name())
                    ? terms.applyAsLong(item.index)
                    : PrimaryTerms.own(item.index);
        }
        List<Ack> acks = items.stream().map(item -> requireNonNull(item.ack)).toList();
        List<SourceFilter> sources = items.stream().anyMatch(item -> item.action.source() != null)
                ? items.stream()
                        .map(item -> requireNonNullElse(item.action.source(), SourceFilter.ALL))
                        .toList()
                : List.of();
        return documents
                .outcomes(
                        acks,
                        timeToAnswer(request),
                        new WantedSources(request.offload().share(), sources))
                .thenApply(outcomes -> {
                    IntStream.range(0, items.size()).forEach(i -> items.get(i).settle(outcomes.get(i)));
                    return acks;
                });
    }

    private static void checkNames(ClusterState state, List<Item> items) {
        Set<String> checked = new HashSet<>();
        for (Item item : items) {
            try {
                if (!checked.contains(item.index)) {
                    WriteRules.checkIndex(item.index);
                    checked.add(item.index);
                }
                if (item.failure != null) {
                    item.index = indexOf(state, item.index);
                }
            } catch (Failure refused) {
                item.failure = item.action.verb() == Action.Verb.DELETE ? Names.noSuchIndex(item.index) : refused;
            }
        }
    }

    /** The plain deletes whose index nothing else in the request would create. */
    private static List<Item> idleDeletes(List<Item> items) {
        Set<String> created = new HashSet<>();
        items.stream()
                .filter(item -> item.failure == null && !item.isPlainDelete())
                .forEach(item -> created.add(item.index));
        return items.stream()
                .filter(item -> item.failure == null && !created.contains(item.index))
                .toList();
    }

    private static List<Item> withoutIndex(ClusterState state, List<Item> items) {
        Map<String, Boolean> known = new HashMap<>();
        return items.stream()
                .filter(item -> !known.computeIfAbsent(item.action.name(), name -> exists(state, name)))
                .toList();
    }

    /** The places of the deletes that have no index. */
    private CompletableFuture<BitSet> findAbsent(ClusterState state, List<Item> deletes, Request request) {
        List<Item> doubted = withoutIndex(state, deletes);
        // A keyed request may wait long for its outcomes, but not for its place in the log.
        Duration patience =
                request.key() == null ? timeToAnswer(request) : Duration.ofNanos(deadlineOf(request) - loop.nowNs());
        return doubted.isEmpty()
                ? completedFuture(new BitSet())
                : loop.within(patience, "looking for the index", documents.stateAfterWrites())
                        .thenApply(latest -> {
                            Set<Item> absent = new HashSet<>(withoutIndex(latest, doubted));
                            return IntStream.range(0, deletes.size())
                                    .filter(place -> absent.contains(deletes.get(place)))
                                    .collect(BitSet::new, BitSet::set, BitSet::or);
                        });
    }

    private static void refuse(List<Item> deletes, BitSet absent) {
        absent.stream().mapToObj(deletes::get).forEach(item -> item.failure = Names.noSuchIndex(item.index));
    }

    /**
     * The index may have been deleted before this node heard of it. A replica says only that it has no such document, and in which
     * generation of the name. If that is news here, it takes the metadata to tell whether the name has an index again.
     */
    private CompletableFuture<Done> explainAbsence(List<Item> deletes, Request request) {
        return documents.stateForWriting().thenCompose(known -> {
            List<Item> inVain =
                    deletes.stream().filter(item -> item.generation >= 0).toList();
            if (inVain.stream().noneMatch(item -> isNewsTo(known, item))) {
                return completedFuture(explainAbsence(known, inVain, request));
            }
            return confirmNames(request)
                    .exceptionally(unconfirmed -> {
                        var _ = Failure.of(unconfirmed);
                        return known;
                    })
                    .thenApply(latest -> explainAbsence(latest, inVain, request));
        });
    }

    private static boolean isNewsTo(ClusterState state, Item item) {
        return item.generation > Names.of(state, item.index).generation();
    }

    private CompletableFuture<ClusterState> confirmNames(Request request) {
        Duration patience = Collections.min(List.of(timeToAnswer(request), LONGEST_CONFIRMATION));
        return loop.within(
                patience,
                "looking for the index",
                documents
                        .access
                        .persist(patience, documents.access.metadata::confirmed)
                        .thenCompose(state ->
                                Creations.areComplete(state) ? completedFuture(state) : documents.stateAfterWrites()));
    }

    private static Done explainAbsence(ClusterState state, List<Item> inVain, Request request) {
        Set<Item> absent = new HashSet<>(withoutIndex(state, inVain));
        for (Item item : inVain) {
            if (isNewsTo(state, item)) {
                item.ack = null;
                item.failure =
                        Failure.retryable("nothing was deleted, and this node needs the metadata to tell whether ["
                                + item.index + "] still exists");
            } else if (absent.contains(item)
                    // A resend gets its first answer, even if the index has been deleted since.
                    && (request.key() == null
                            || item.generation == Names.of(state, item.index).generation())) {
                item.outcome = Outcome.refused(
                        Outcome.Kind.NO_INDEX, Names.noSuchIndex(item.index).getMessage());
            }
        }
        return Done.DONE;
    }

    private static String indexOf(ClusterState state, String name) {
        return requireNonNullElse(Names.writeIndex(name, Names.of(state, name).targets()), name);
    }

    private static boolean exists(ClusterState state, String name) {
        return Names.isIndex(state, name) || Names.isAlias(state, name);
    }

    private CompletableFuture<Long> logOwn(ClusterState state, Request request, long staysAt) {
        ProducerPool.Turn turn = producers.borrow();
        ProducerId seed = new ProducerId(turn.sequence(), loop.random().nextLong());
        return log(request, turn.producer(), turn.sequence(), seed, keepingTermsApart(state), staysAt)
                .whenComplete((logged, error) -> producers.giveBack(turn, error == null && logged.hasExpired()))
                .thenApply(Logged::version);
    }

    private CompletableFuture<List<Ack>> writeKeyed(ClusterState state, Request request, IdempotencyKey key) {
        int shard = key.shard(state.shards().size());
        return claims.findOwnerless(key, shard, () -> deadlineOf(request))
                .thenCompose(found -> found.map(claim -> resendAcrossUpgrade(request, key, claim))
                        .orElseGet(() -> claimAndWrite(state, request, key, shard)));
    }

    private CompletableFuture<List<Ack>> claimAndWrite(
            ClusterState state, Request request, IdempotencyKey key, int shard) {
        List<Item> deletes = idleDeletes(request.items());
        List<String> names = deletes.stream().map(item -> item.action.name()).toList();
        return findAbsent(state, deletes, request)
                .thenCompose(absent -> request.offload()
                        .until(deadlineOf(request))
                        .run(request.bytes(), () -> IdempotencyKey.digestOf(request.items()))
                        .thenCompose(digest -> claims.claim(
                                key, shard, digest, names, absent, state.format(), () -> deadlineOf(request))))
                .thenCompose(claim -> {
                    refuse(deletes, claim.absent());
                    return writeClaimed(state, request, key.hash(), claim.ack().timestamp(), keepingTermsApart(state));
                })
                .thenCompose(acks -> explainAbsence(deletes, request).thenApply(done -> acks));
    }

    /** It has to log the same entries as the first copy, and give the same terms, so it goes by the rules of its claim. */
    private CompletableFuture<List<Ack>> resendAcrossUpgrade(
            Request request, IdempotencyKey key, KeyClaims.Ownerless claim) {
        LogRecord first = claim.record();
        List<Item> items = request.items();
        items.forEach(item -> item.predatesUpgrade = true);
        return confirmNames(request)
                .thenCompose(state -> request.offload()
                        .until(deadlineOf(request))
                        .run(request.bytes(), () -> {
                            OwnerlessClaims.requireOwn(state, key, claim.producer(), first);
                            OwnerlessClaims.requireSameActions(items, first);
                            return state;
                        }))
                .thenCompose(state -> writeClaimed(
                        state,
                        request,
                        claim.producer().nonce(),
                        first.timestamp(),
                        first.rules() < LogRecord.OWN_TERMS_RULES ? Numbered.Adapter.NONE : keepingTermsApart(state)))
                .thenApply(acks -> {
                    if (first.rules() < LogRecord.RARE_DATES_RULES) {
                        items.forEach(item -> item.term = PrimaryTerms.PLAIN);
                    }
                    return acks;
                });
    }

    private CompletableFuture<List<Ack>> writeClaimed(
            ClusterState state, Request request, long hash, long claimMicros, Numbered.Adapter adapter) {
        return log(
                        request,
                        ProducerId.claimed(hash, claimMicros),
                        1,
                        new ProducerId(claimMicros, hash),
                        adapter,
                        Numbered.FIRST)
                .thenCompose(logged -> findOutcomes(state, request))
                .thenCompose(acks -> documents.stateForWriting().thenApply(latest -> {
                    dateTerms(latest, request.items());
                    return acks;
                }));
    }

    /** Gives each write the term that its index had at the write's position, so that every copy of the request gets the same. */
    private void dateTerms(ClusterState latest, List<Item> items) {
        for (Item item : items) {
            Ack ack = item.ack;
            if (ack != null && item.index.equals(item.action.name())) {
                item.term = documents.access.terms.at(latest, item.index, ack);
            }
        }
    }

    /** A held write may get another index, so this is decided with each version of the aliases that it is sent by. */
    private static Numbered.Adapter keepingTermsApart(ClusterState state) {
        return (write, aliases, version) -> {
            if (!aliases.byName().containsKey(write.index())) {
                return write;
            }
            Write strict = Conditions.afterMove(write);
            return !strict.equals(write) && AliasHistory.hasMoved(state, aliases, write.index(), version)
                    ? strict
                    : write;
        };
    }

    /**
     * Gives each item an ack or a failure.
     *
     * @param seed unique to the request, and the same for its resends; it makes the generated ids
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The second stage unwraps the inner future.
    private CompletableFuture<Logged> log(
            Request request,
            ProducerId producer,
            long sequence,
            ProducerId seed,
            Numbered.Adapter adapter,
            long staysAt) {
        List<Item> items =
                request.items().stream().filter(item -> item.failure == null).toList();
        if (items.isEmpty()) {
            return completedFuture(new Logged(false, staysAt));
        }
        Numbered.Sender sender = request.key() == null ? Numbered.Sender.THIS_NODE : Numbered.Sender.ANY_NODE;
        return request.offload()
                .until(deadlineOf(request))
                .run(
                        request.bytes(),
                        () -> cluster.append(new Numbered(
                                producer,
                                sequence,
                                toWrites(items, seed),
                                deadlineOf(request),
                                sender,
                                request.arrival().maySend(),
                                0,
                                adapter,
                                staysAt)))
                .thenCompose(Function.identity())
                .thenApply(appended -> {
                    Failure failure = appended.failure();
                    if (failure != null && failure.kind() == Failure.Kind.TOO_LARGE && appended.isUntouched()) {
                        throw failure;
                    }
                    for (int place = 0; place < items.size(); place++) {
                        Item item = items.get(place);
                        item.ack = appended.acks()[place];
                        item.index = requireNonNullElse(appended.indexes()[place], item.index);
                        if (item.ack == null) {
                            item.failure = whyUnacknowledged(request, appended, place);
                        }
                    }
                    return new Logged(failure != null && failure.kind() == Failure.Kind.GONE, appended.version());
                });
    }

    /** A write that is logged at the last moment still gets a short wait for its outcome. */
    Duration timeToAnswer(Request request) {
        return Duration.ofNanos(Math.max(SHORTEST_ANSWER.toNanos(), request.answerByNs() - loop.nowNs()));
    }

    private long deadlineOf(Request request) {
        return loop.nowNs() + Math.max(SHORTEST_HOLD.toNanos(), request.deadlineNs() - loop.nowNs());
    }

    /** It is {@code UNKNOWN} unless the write can no longer land. With a key, an earlier request may have logged it. */
    private static Failure whyUnacknowledged(Request request, Appended appended, int place) {
        Failure cause = appended.failure();
        if (cause == null) {
            return Aliases.noWriteIndex(appended.writes().get(place).index());
        }
        if (request.key() != null || appended.inDoubt().get(place)) {
            return Failure.unknown("the write may or may not be in the log: " + cause.getMessage());
        }
        return new Failure(
                cause.kind() == Failure.Kind.OVERLOADED ? cause.kind() : Failure.Kind.RETRYABLE,
                "the write is not in the log: " + cause.getMessage());
    }

    private static List<Write> toWrites(List<Item> items, ProducerId seed) {
        List<Write> writes = new ArrayList<>(items.size());
        for (Item item : items) {
            if (item.id == null) {
                item.id = generateId(seed, writes.size());
            }
            writes.add(item.toWrite());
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
