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
import java.time.Duration;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Binds an {@link IdempotencyKey} to its request, or finds that it is bound to another. It lives on the loop.
 *
 * <p>A claim also settles which of the request's deletes found no index. Those are not logged, and every copy has to leave out the
 * same ones, even if the index has been made or deleted since.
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

    private static final Duration READ_WAIT = Duration.ofSeconds(1);
    private static final String REQUEST = "request";
    private static final String ABSENT = "absent";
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
     */
    CompletableFuture<Claim> claim(
            IdempotencyKey key,
            int shard,
            String digest,
            List<String> deleted,
            BitSet absent,
            LongSupplier deadlineNs) {
        Function<BitSet, CompletableFuture<Claim>> offer = found -> offer(key, digest, found, deadlineNs);
        return ifTaken(
                offer.apply(absent),
                () -> deleted.isEmpty()
                        ? failedFuture(conflict())
                        : read(ProducerId.claiming(key.hash()), shard, deadlineNs)
                                .thenApply(first -> join(shard, first, digest))
                                .exceptionallyCompose(
                                        error -> Failure.of(error).label().equals(OUTCOME_UNKNOWN)
                                                ? guess(new AbsenceGuesses(deleted, absent), offer, error)
                                                : failedFuture(error)));
    }

    private CompletableFuture<Claim> offer(IdempotencyKey key, String digest, BitSet absent, LongSupplier deadlineNs) {
        ProducerId producer = ProducerId.claiming(key.hash());
        List<Write> claim = List.of(Write.of(Op.CLAIM, IdempotencyKey.INDEX, key.sha256(), encode(digest, absent)));
        return cluster.append(new Numbered(producer, 1, claim, deadlineNs.getAsLong(), Numbered.Sender.CLIENT))
                .thenApply(appended -> new Claim(appended.all().getFirst(), absent));
    }

    /** Cleanup has taken the first claim, but its shard still knows a copy of it from any other. */
    private static CompletableFuture<Claim> guess(
            AbsenceGuesses guesses, Function<BitSet, CompletableFuture<Claim>> offer, Throwable unknown) {
        BitSet next = guesses.next();
        return next == null
                ? failedFuture(guesses.wereAll() ? conflict() : unknown)
                : ifTaken(offer.apply(next), () -> guess(guesses, offer, unknown));
    }

    private static CompletableFuture<Claim> ifTaken(
            CompletableFuture<Claim> offered, Supplier<CompletableFuture<Claim>> otherwise) {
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
                            ? unknown(
                                    "cleanup has taken the first use of this " + IdempotencyKey.HEADER
                                            + ", which was for other actions, or was before an upgrade, or before several indexes of these came or went")
                            : failure;
                });
    }

    private static byte[] encode(String digest, BitSet absent) {
        ObjectNode doc = Json.object().put(REQUEST, digest);
        return Json.write(
                absent.isEmpty() ? doc : doc.put(ABSENT, HexFormat.of().formatHex(absent.toByteArray())));
    }

    static String digestIn(LogRecord claim) {
        return StrictJson.readTree(claim.write().doc()).path(REQUEST).asString("");
    }

    private static Claim join(int shard, LogRecord first, String digest) {
        if (!digestIn(first).equals(digest)) {
            throw conflict();
        }
        JsonNode doc = StrictJson.readTree(first.write().doc());
        return new Claim(
                new Ack(shard, first.position(), first.timestamp()),
                BitSet.valueOf(HexFormat.of().parseHex(doc.path(ABSENT).asString(""))));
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
