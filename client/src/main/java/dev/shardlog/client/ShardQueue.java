package dev.shardlog.client;

import dev.shardlog.client.Submission.Part;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One producer's entries for one shard, in order. They are sent without waiting for answers. After a refusal or a
 * timeout the queue goes back to its oldest unanswered entry, and sends only that one until it is logged, so a shard in
 * trouble meets one resend for each producer rather than a storm.
 */
final class ShardQueue {
    /** A queue idle for this long takes a new id, because its shard may one day forget the old one. */
    private static final Duration RENEW_AFTER = Duration.ofHours(1);

    /** The label of a refusal for pacing, which is OpenSearch's name for one that should be sent again. */
    private static final String PACED = "rejected_execution_exception";

    /** A paced shard has work for a fraction of a second, so after a longer pause its indexers would be idle. */
    private static final Duration LONGEST_PACED_PAUSE = Duration.ofMillis(100);

    /** Its writer makes room no more often than this, so a producer with no backoff would only flood it with resends. */
    private static final Duration LEAST_PACED_PAUSE = Duration.ofMillis(50);

    /**
     * One sending of an entry.
     *
     * @param round how often the queue had gone back by then; refusals from earlier rounds are old news
     * @param aliases the version that it is sent with
     */
    record Attempt(ShardQueue queue, PendingEntry shipment, long sequence, int round, long aliases) {}

    final int shard;
    final Flow flow;

    /** Whether the router has this queue in its queue. */
    boolean scheduled;

    /** The number of the last call that it has logged writes of. */
    long lastLoggedCall;

    private final Loop loop;
    private final Router router;
    private final ArrayDeque<PendingEntry> sent = new ArrayDeque<>(2);
    private final ArrayDeque<PendingEntry> unsent = new ArrayDeque<>(2);
    private final ArrayDeque<PendingEntry> audits = new ArrayDeque<>(0);
    private ProducerId producer;
    private boolean pipelined = true;
    private long lastSequence;
    private long lastUsedNs;
    private int round;
    private int failures;
    private boolean paced;
    private Loop.@Nullable Timer pause;

    ShardQueue(Loop loop, Router router, Flow flow, int shard) {
        this.loop = loop;
        this.router = router;
        this.flow = flow;
        this.shard = shard;
        this.producer = router.issueProducer();
    }

    void add(Part part, long nowNs) {
        if (lastSequence > 0 && sent.isEmpty() && unsent.isEmpty() && nowNs - lastUsedNs > RENEW_AFTER.toNanos()) {
            producer = router.issueProducer();
            lastSequence = 0;
        }
        lastUsedNs = nowNs;
        if (unsent.isEmpty() || !unsent.getLast().join(part)) {
            enqueue(part, ++lastSequence, nowNs);
        }
    }

    /** Takes the only entry of a queue whose caller does the numbering, and sends one request at a time. */
    PendingEntry addNumbered(Part part, ProducerId id, long sequence) {
        producer = id;
        pipelined = false;
        enqueue(part, sequence, loop.nowNs());
        return unsent.getLast();
    }

    private void enqueue(Part part, long sequence, long nowNs) {
        unsent.addLast(new PendingEntry(part, sequence, nowNs));
        router.schedule(this);
    }

    /** The next entry that may be sent now, with its header filled in. */
    @Nullable
    Attempt next() {
        if (pause == null && hasMore() && !flow.listener.maySend(paced)) {
            pause = loop.schedule(flow.options.backoff(), this::resume);
        }
        PendingEntry next = pause != null ? null : audits.isEmpty() ? takeUnsent() : audits.removeFirst();
        if (next == null) {
            return null;
        }
        long oldest = sent.isEmpty() ? next.sequence : Math.min(next.sequence, sent.getFirst().sequence);
        next.entry().number(producer, next.sequence, pipelined ? (int) (next.sequence - oldest + 1) : 0);
        if (!next.isAcknowledged()) {
            flow.countAttempts(next.entry().count());
        }
        return new Attempt(this, next, next.sequence, round, flow.aliases.version());
    }

    /** Whether it holds anything that is not under way. */
    boolean hasMore() {
        return !unsent.isEmpty() || !audits.isEmpty();
    }

    /** When it was given the first of that. */
    long oldestNs() {
        return (audits.isEmpty() ? unsent : audits).getFirst().queuedNs;
    }

    private @Nullable PendingEntry takeUnsent() {
        while (!unsent.isEmpty() && unsent.getFirst().settled) {
            unsent.removeFirst();
        }
        int depth = failures > 0 ? 1 : Limits.PIPELINE_DEPTH;
        if (unsent.isEmpty() || (!sent.isEmpty() && unsent.getFirst().sequence - sent.getFirst().sequence >= depth)) {
            return null;
        }
        sent.addLast(unsent.removeFirst());
        return sent.getLast();
    }

    void answered(Attempt attempt, Verdict verdict, long position, long timestamp) {
        if (attempt.shipment().settled || flow.failure() != null) {
            return;
        }
        if (verdict != Verdict.LOGGED && verdict != Verdict.MOVED && verdict != Verdict.DELAYED) {
            attempt.shipment().turnedAway();
        }
        if (attempt.sequence() != attempt.shipment().sequence) {
            return;
        }
        switch (verdict) {
            case LOGGED -> logged(attempt.shipment(), position, timestamp);
            case CONFLICT ->
                flow.fail(Failure.conflict("shard " + shard + " has a later sequence than "
                        + attempt.shipment().sequence + " from this producer, or the same one with other content"));
            case FENCED -> flow.fail(ProducerEpoch.fenced());
            case EXPIRED -> forgotten(attempt, position);
            case STALE -> {
                attempt.shipment().staleAt = Math.max(attempt.shipment().staleAt, attempt.aliases());
                failed(attempt, Failure.retryable("shard " + shard + " has later aliases"));
            }
            // A pipeline's id has the cluster's date, so it is more likely the writer's time that is wrong.
            case DATED_AHEAD ->
                failed(
                        attempt,
                        pipelined
                                ? Failure.retryable("shard " + shard + " takes the producer's id to be dated ahead")
                                : Failure.invalid(
                                        "the producer's id is dated ahead; get one from POST /_log/producers"));
            case TOO_MANY_KEYS ->
                failed(
                        attempt,
                        new Failure(
                                Failure.Kind.OVERLOADED,
                                "shard " + shard + " is at its limit of idempotency keys: " + Limits.SHARD_KEYS + " in "
                                        + Limits.KEY_LIFETIME.toMinutes()
                                        + " minutes, or a quarter of its writer's heap"));
            case OVERLOADED ->
                failed(attempt, new Failure(Failure.Kind.OVERLOADED, "shard " + shard + " is overloaded"));
            case PACED ->
                failed(
                        attempt,
                        new Failure(
                                        Failure.Kind.OVERLOADED,
                                        "shard " + shard + " takes writes only as fast as its indexers can follow")
                                .as(PACED));
            case HELD ->
                failed(
                        attempt,
                        Failure.retryable("shard " + shard
                                + " waits for the metadata to store a new index, a deletion or a change of aliases"));
            case MOVED -> failed(attempt, Failure.retryable("shard " + shard + " is changing writer"));
            case DELAYED, OUT_OF_ORDER -> failed(attempt, Failure.retryable("shard " + shard + " is delayed"));
        }
    }

    /**
     * The shard has forgotten producers like this one, which may have logged sequences up to {@code lastDoubtful}. If this
     * queue knows that none of its waiting entries is among those, it numbers them past that. It keeps its id, so the shard
     * takes no late copy with an old number as well. If no number is high enough, the old id is refused for good, and the
     * queue takes another.
     */
    private void forgotten(Attempt attempt, long lastDoubtful) {
        PendingEntry oldest = attempt.shipment();
        if (pipelined && !oldest.equals(oldestUnsettled())) {
            failed(attempt, Failure.retryable("shard " + shard + " is delayed"));
        } else if (!pipelined || oldest.mayLand() || oldest.isAcknowledged()) {
            flow.fail(producer.isNamed() ? ProducerEpoch.lost(shard) : expired(shard));
        } else if (lastDoubtful <= Long.MAX_VALUE / 2) {
            renumberPast(Math.max(lastDoubtful, lastSequence), oldest);
        } else {
            producer = router.issueProducer();
            renumberPast(lastSequence, oldest);
            retry(oldest, Failure.retryable("shard " + shard + " takes new producers for forgotten ones"));
        }
    }

    /** Answers to the old numbers are ignored from now on. */
    private void renumberPast(long sequence, PendingEntry oldest) {
        long shift = sequence + 1 - oldest.sequence;
        startOver();
        unsent.forEach(entry -> entry.sequence += shift);
        lastSequence += shift;
    }

    static Failure expired(int shard) {
        return new Failure(Failure.Kind.GONE, "shard " + shard + " no longer knows this producer");
    }

    private void logged(PendingEntry shipment, long position, long timestamp) {
        Failure contradiction = shipment.contradiction(position, timestamp);
        if (contradiction != null) {
            flow.fail(contradiction);
            return;
        }
        boolean audited = shipment.isAcknowledged();
        double auditFraction = flow.options.auditFraction();
        shipment.settled = audited || auditFraction == 0 || loop.random().nextDouble() >= auditFraction;
        if (!shipment.settled && sent.contains(shipment)) {
            audits.addLast(shipment);
        }
        while (!sent.isEmpty() && sent.getFirst().settled) {
            sent.removeFirst();
        }
        failures = 0;
        if (hasMore()) {
            router.schedule(this);
        }
        if (audited) {
            flow.countAudit();
        } else {
            shipment.acknowledge(position, timestamp);
        }
        lastLoggedCall = Math.max(lastLoggedCall, shipment.lastCall());
        flow.listener.logged(shipment.lastCall());
    }

    void failed(Attempt attempt, Failure cause) {
        if (attempt.round() == round && !attempt.shipment().settled && flow.failure() == null) {
            retry(attempt.shipment(), cause);
        }
    }

    private void retry(PendingEntry shipment, Failure cause) {
        shipment.setback = cause;
        paced = cause.label().equals(PACED);
        ProducerOptions options = flow.options;
        if (cause.kind() == Failure.Kind.INVALID) {
            flow.listener.refused(shipment, cause);
        } else if (!cause.isTransient() || (!flow.waitsForRoom && !paced && cause.kind() == Failure.Kind.OVERLOADED)) {
            flow.fail(cause);
        } else if (isOutOfPatience(shipment)) {
            flow.fail(Failure.unknown("gave up after " + options.patience().toSeconds() + " s: " + cause.getMessage()));
        } else {
            goBack();
            long pauseNs =
                    Math.min(options.maxBackoff().toNanos(), options.backoff().toNanos() << Math.min(failures++, 20));
            pauseNs = paced ? Math.clamp(pauseNs, LEAST_PACED_PAUSE.toNanos(), LONGEST_PACED_PAUSE.toNanos()) : pauseNs;
            pauseNs -= options.jitter() ? loop.random().nextLong(pauseNs / 2 + 1) : 0;
            pause = loop.schedule(Duration.ofNanos(pauseNs), this::resume);
            router.paused(this);
        }
    }

    /** Gives up if a write has waited too long, though no attempt has failed. */
    void checkPatience(Supplier<Failure> cause) {
        PendingEntry oldest = oldestUnsettled();
        if (oldest != null && flow.failure() == null && isOutOfPatience(oldest)) {
            retry(oldest, cause.get());
        }
    }

    private boolean isOutOfPatience(PendingEntry shipment) {
        return loop.hasElapsed(shipment.queuedNs, flow.options.patience());
    }

    /** Sends everything again at once, as for a new owner, which has none of it in hand. */
    void startOver() {
        goBack();
        failures = 0;
        resume();
    }

    /** Whether it can log nothing more with its flow's aliases. No entry can pass one that was refused. */
    boolean isDrained() {
        PendingEntry oldest = oldestUnsettled();
        return oldest == null || oldest.staleAt == flow.aliases.version();
    }

    /** Whether all that it was given is in the log. */
    boolean isEmpty() {
        return oldestUnsettled() == null;
    }

    private @Nullable PendingEntry oldestUnsettled() {
        return Stream.concat(sent.stream(), unsent.stream())
                .filter(entry -> !entry.settled)
                .findFirst()
                .orElse(null);
    }

    /** Empties a queue that {@link #isDrained}, and frees the sequences that it had used for that. */
    void takeBack(BiConsumer<Part, List<Write>> taker) {
        goBack();
        for (PendingEntry entry : unsent) {
            if (!entry.settled) {
                lastSequence = Math.min(lastSequence, entry.sequence - 1);
                entry.dissolve(taker);
            }
        }
        unsent.clear();
        startOver();
    }

    /** Ends a pause that old aliases have caused. */
    void aliasesChanged() {
        PendingEntry oldest = oldestUnsettled();
        if (oldest != null && oldest.staleAt >= 0) {
            startOver();
        }
    }

    private void goBack() {
        round++;
        audits.clear();
        while (!sent.isEmpty()) {
            unsent.addFirst(sent.removeLast());
        }
    }

    private void resume() {
        if (pause != null) {
            pause.cancel();
            pause = null;
        }
        router.resumed(this);
    }

    void abandon(Failure cause) {
        goBack();
        List<PendingEntry> shipments = List.copyOf(unsent);
        unsent.clear();
        shipments.forEach(shipment -> shipment.fail(cause));
    }
}
