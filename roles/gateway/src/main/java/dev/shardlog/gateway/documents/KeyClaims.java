package dev.shardlog.gateway.documents;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.client.Numbered;
import dev.shardlog.documents.values.Json;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.gateway.http.StrictJson;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.time.Duration;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Binds an {@link IdempotencyKey} to its request, or finds that it is bound to another. It lives on the loop.
 *
 * <p>A claim also settles which of the request's deletes found no index. Those are not logged, and every copy has to leave out the
 * same ones, even if the index has been made or deleted since. Cleanup may take the claim, and only that of a few names can be
 * {@linkplain AbsenceGuesses guessed}. So with more names, the claim may leave it to <em>parts</em>: further claims, each for a few.
 */
final class KeyClaims {
    /**
     * It is the same for every copy of the request.
     *
     * @param absent the places, among the request's deletes, of those that found no index
     */
    record Claim(Ack ack, BitSet absent) {}

    /** See {@link OwnerlessClaims}. */
    record Ownerless(ProducerId producer, LogRecord record) {}

    /** @param isInParts whether its parts say what was absent */
    private record Terms(BitSet absent, boolean isInParts) {}

    private record Settled(Ack ack, Terms terms) {}

    /** Gateways read a claim's parts from this level on. */
    static final int PARTS_LEVEL = 6;

    private static final Terms LEFT_TO_PARTS = new Terms(new BitSet(), true);
    private static final Duration READ_WAIT = Duration.ofSeconds(1);
    private static final String REQUEST = "request";
    private static final String ABSENT = "absent";
    private static final String IN_PARTS = "in_parts";
    private static final String OUTCOME_UNKNOWN = "outcome_unknown_exception";

    private final ClusterCalls cluster;

    /** The shards that are known to remember no ownerless claim. They never get one again. */
    private final BitSet pastUpgrade = new BitSet();

    KeyClaims(ClusterCalls cluster) {
        this.cluster = cluster;
    }

    /**
     * @param digest the request's
     * @param deleted the name that each of its deletes gives, if those depend on their indexes
     * @param absent as this copy finds it
     * @param format the cluster's
     */
    CompletableFuture<Claim> claim(
            IdempotencyKey key,
            int shard,
            String digest,
            List<String> deleted,
            BitSet absent,
            int format,
            LongSupplier deadlineNs) {
        Binding whole = new Binding(key, ProducerId.claiming(key.hash()), shard, digest, deleted, deadlineNs);
        List<List<Integer>> parts = AbsenceGuesses.partsOf(deleted);
        boolean needsParts = parts.size() > 1 && !absent.isEmpty() && format >= PARTS_LEVEL;
        return whole.settle(needsParts ? LEFT_TO_PARTS : new Terms(absent, false), absent)
                .thenCompose(first -> first.terms().isInParts()
                        ? claimParts(whole, parts, absent, first.ack())
                        : completedFuture(new Claim(first.ack(), first.terms().absent())));
    }

    /** A part's id has the claim's date, so that a later use of the key has other parts. */
    private CompletableFuture<Claim> claimParts(Binding whole, List<List<Integer>> parts, BitSet absentNow, Ack ack) {
        BitSet absent = new BitSet();
        return Futures.all(parts.stream()
                        .map(places -> {
                            BitSet own = new BitSet();
                            IntStream.range(0, places.size())
                                    .forEach(nth -> own.set(nth, absentNow.get(places.get(nth))));
                            return whole.part(places, ack.timestamp())
                                    .settle(new Terms(own, false), own)
                                    .thenAccept(first -> first.terms().absent().stream()
                                            .forEach(nth -> absent.set(places.get(nth))));
                        })
                        .toList())
                .thenApply(all -> new Claim(ack, absent));
    }

    /** A claim or a part, whose first copy in the log decides. */
    private final class Binding {
        private final IdempotencyKey key;
        private final ProducerId producer;
        private final int shard;
        private final String digest;
        private final List<String> deleted;
        private final LongSupplier deadlineNs;

        Binding(
                IdempotencyKey key,
                ProducerId producer,
                int shard,
                String digest,
                List<String> deleted,
                LongSupplier deadlineNs) {
            this.key = key;
            this.producer = producer;
            this.shard = shard;
            this.digest = digest;
            this.deleted = deleted;
            this.deadlineNs = deadlineNs;
        }

        Binding part(List<Integer> places, long claimMicros) {
            ProducerId id = ProducerId.claiming(key.hashOfPart(claimMicros, places.getFirst()));
            return new Binding(
                    key, id, shard, digest, places.stream().map(deleted::get).toList(), deadlineNs);
        }

        CompletableFuture<Settled> settle(Terms own, BitSet absentNow) {
            return ifTaken(
                    offer(own),
                    () -> deleted.isEmpty()
                            ? failedFuture(conflict())
                            : read(producer, shard, deadlineNs)
                                    .thenApply(first -> join(shard, first, digest))
                                    .exceptionallyCompose(
                                            error -> Failure.of(error).label().equals(OUTCOME_UNKNOWN)
                                                    ? guessAll(new AbsenceGuesses(deleted, absentNow), error)
                                                    : failedFuture(error)));
        }

        private CompletableFuture<Settled> offer(Terms terms) {
            List<Write> claim = List.of(Write.of(Op.CLAIM, IdempotencyKey.INDEX, key.sha256(), encode(digest, terms)));
            return cluster.append(new Numbered(producer, 1, claim, deadlineNs.getAsLong(), Numbered.Sender.CLIENT))
                    .thenApply(appended -> new Settled(appended.all().getFirst(), terms));
        }

        /** Cleanup has taken the first claim, but its shard still knows a copy of it from any other. */
        private CompletableFuture<Settled> guessAll(AbsenceGuesses guesses, Throwable unknown) {
            return guesses.wereAll()
                    ? guess(guesses, unknown)
                    : ifTaken(offer(LEFT_TO_PARTS), () -> guess(guesses, unknown));
        }

        private CompletableFuture<Settled> guess(AbsenceGuesses guesses, Throwable unknown) {
            BitSet next = guesses.next();
            return next == null
                    ? failedFuture(guesses.wereAll() ? conflict() : unknown)
                    : ifTaken(offer(new Terms(next, false)), () -> guess(guesses, unknown));
        }
    }

    private static CompletableFuture<Settled> ifTaken(
            CompletableFuture<Settled> offered, Supplier<CompletableFuture<Settled>> otherwise) {
        return offered.exceptionallyCompose(
                error -> Failure.of(error).kind() == Failure.Kind.CONFLICT ? otherwise.get() : failedFuture(error));
    }

    /** The claim that 0.6.0 or an earlier release may have made of this token's key, while its shard remembers it. */
    CompletableFuture<Optional<Ownerless>> findOwnerless(IdempotencyKey key, int shard, LongSupplier deadlineNs) {
        CompletableFuture<Optional<Ownerless>> none = completedFuture(Optional.empty());
        if (pastUpgrade.get(shard)) {
            return none;
        }
        return isRemembered(ProducerId.ANY_OWNERLESS_CLAIM, shard, deadlineNs).thenCompose(any -> {
            if (!any) {
                pastUpgrade.set(shard);
                return none;
            }
            // The last is the narrowest, so it prevails.
            CompletableFuture<Optional<Ownerless>> found = none;
            for (ProducerId claim : key.ownerlessClaims()) {
                CompletableFuture<Optional<Ownerless>> wider = found;
                found = isRemembered(claim, shard, deadlineNs)
                        .thenCompose(taken -> taken
                                ? read(claim, shard, deadlineNs)
                                        .thenApply(first -> Optional.of(new Ownerless(claim, first)))
                                : wider);
            }
            return found;
        });
    }

    private CompletableFuture<Boolean> isRemembered(ProducerId claim, int shard, LongSupplier deadlineNs) {
        return cluster.lastEntry(claim, shard, deadlineNs.getAsLong()).thenApply(last -> last.sequence() > 0);
    }

    private CompletableFuture<LogRecord> read(ProducerId claim, int shard, LongSupplier deadlineNs) {
        return cluster.lastEntry(claim, shard, deadlineNs.getAsLong())
                .thenCompose(last -> last.sequence() == 0
                        ? failedFuture(Failure.retryable("the key has just expired"))
                        : cluster.read(shard, last.position(), 1, READ_WAIT))
                .thenApply(excerpt -> excerpt.decode(1).records().stream()
                        .findFirst()
                        .orElseThrow(() -> Failure.retryable("the key's first use could not be read")))
                .exceptionally(error -> {
                    Failure failure = Failure.of(error);
                    throw failure.kind() == Failure.Kind.GONE
                            ? unknown("cleanup has taken the first use of this " + IdempotencyKey.HEADER
                                    + ", which was for other actions, or was before an upgrade")
                            : failure;
                });
    }

    private static byte[] encode(String digest, Terms terms) {
        ObjectNode doc = Json.object().put(REQUEST, digest);
        if (terms.isInParts()) {
            doc.put(IN_PARTS, true);
        } else if (!terms.absent().isEmpty()) {
            doc.put(ABSENT, HexFormat.of().formatHex(terms.absent().toByteArray()));
        }
        return Json.write(doc);
    }

    static String digestIn(LogRecord claim) {
        return StrictJson.readTree(claim.write().doc()).path(REQUEST).asString("");
    }

    private static Settled join(int shard, LogRecord first, String digest) {
        if (!digestIn(first).equals(digest)) {
            throw conflict();
        }
        JsonNode doc = StrictJson.readTree(first.write().doc());
        return new Settled(
                new Ack(shard, first.position(), first.timestamp()),
                new Terms(
                        BitSet.valueOf(HexFormat.of().parseHex(doc.path(ABSENT).asString(""))), doc.has(IN_PARTS)));
    }

    static Failure conflict() {
        return Failure.conflict("this " + IdempotencyKey.HEADER + " was used for another request")
                .as("idempotency_conflict_exception");
    }

    /** A 500, since a client would resend after a 503 until the key has expired, and the request would then be logged again. */
    static Failure unknown(String reason) {
        return new Failure(Failure.Kind.INTERNAL, "the outcome is unknown: " + reason + ". Nothing is logged now")
                .as(OUTCOME_UNKNOWN);
    }
}
