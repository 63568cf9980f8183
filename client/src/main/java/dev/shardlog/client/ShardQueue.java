package dev.shardlog.client;

import dev.shardlog.client.Submission.Part;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.TurnRequest;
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
 * trouble meets one resend for each producer rather than a storm. If that fails too, it joins one of the {@link ResendLines}. A shard
 * that has no room gets no resend until it has given the queue a turn; see {@link Ration}.
 */
final class ShardQueue {
    /** A queue idle for this long takes a new id, because its shard may one day forget the old one. */
    private static final Duration RENEW_AFTER = Duration.ofHours(1);

    /** A turn that arrives this long after its sender has stopped asking is still used. */
    private static final Duration TURN_TRAVELS = Duration.ofMillis(100);

    private static final int MOST_SMALL_BYTES = 16 << 10;

    /**
     * One sending of an entry, or of a request for its turn.
     *
     * @param round the entry's, by then
     * @param aliases the version that it is sent with
     * @param small whether its queue {@link #isSmall}
     */
    record Attempt(
            ShardQueue queue,
            PendingEntry shipment,
            long sequence,
            int round,
            long aliases,
            boolean small,
            @Nullable TurnRequest turn) {}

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
    private final QueuePause pause;
    private final Ration ration = new Ration();
    private ProducerId producer;
    private boolean pipelined = true;
    private long lastSequence;
    private long lastUsedNs;

    /** Whether the last failure was a refusal for want of room, and whether that was for pacing. */
    private boolean lacksRoom;

    private boolean paced;

    ShardQueue(Loop loop, Router router, Flow flow, int shard) {
        this.loop = loop;
        this.router = router;
        this.flow = flow;
        this.shard = shard;
        this.pause = new QueuePause(loop, router, this);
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

    /** The next entry that may be sent now, with its header filled in, or a request for its turn. */
    @Nullable
    Attempt next() {
        if (!pause.isOn()
                && hasMore()
                && (!flow.listener.maySend()
                        || (lacksRoom && flow.listener.roomAwaitedNs() < -TURN_TRAVELS.toNanos()))) {
            pause.rest();
        }
        if (pause.isOn() || (audits.isEmpty() && !isNextDue())) {
            return null;
        }
        boolean small = isSmall();
        PendingEntry next = audits.pollFirst();
        if (next == null) {
            if (!ration.allows(unsent.getFirst())) {
                return askForTurn();
            }
            next = unsent.removeFirst();
            sent.addLast(next);
        }
        long oldest = sent.isEmpty() ? next.sequence : Math.min(next.sequence, sent.getFirst().sequence);
        next.entry().number(producer, next.sequence, pipelined ? (int) (next.sequence - oldest + 1) : 0);
        if (!next.isAcknowledged()) {
            flow.countAttempts(next.entry().count());
        }
        return new Attempt(this, next, next.sequence, next.round, flow.aliases.version(), small, null);
    }

    private @Nullable Attempt askForTurn() {
        long waitNs = Math.min(
                Math.min(
                        TurnRequest.LONGEST_WAIT.toNanos(),
                        flow.options.timeout().toNanos() / 2),
                flow.listener.roomAwaitedNs());
        if (ration.isAsking() || waitNs < 0) {
            return null;
        }
        flow.countTurnRequest();
        PendingEntry first = unsent.getFirst();
        int ageMillis = Math.clamp((loop.nowNs() - first.queuedNs) / 1_000_000, 0, Integer.MAX_VALUE);
        TurnRequest request = ration.ask(shard, producer, unsent, ageMillis, Duration.ofNanos(waitNs));
        return new Attempt(this, first, first.sequence, first.round, flow.aliases.version(), false, request);
    }

    /** Whether all that it has to send is a small change. */
    boolean isSmall() {
        return !flow.isFeed()
                && sent.size() + unsent.size() <= Append.MOST_SMALL_WRITES
                && (unsent.isEmpty() || unsent.getFirst().bytes() <= MOST_SMALL_BYTES);
    }

    /** Whether it holds anything that is not under way. */
    boolean hasMore() {
        return !unsent.isEmpty() || !audits.isEmpty();
    }

    /** When it was given the first of that. */
    long oldestNs() {
        return (audits.isEmpty() ? unsent : audits).getFirst().queuedNs;
    }

    /** Whether there is an unsent entry, and the pipeline has a place for it. */
    private boolean isNextDue() {
        while (!unsent.isEmpty() && unsent.getFirst().settled) {
            unsent.removeFirst();
        }
        int depth = pause.isFailing() && !paced ? 1 : Limits.PIPELINE_DEPTH;
        return !unsent.isEmpty() && (sent.isEmpty() || unsent.getFirst().sequence - sent.getFirst().sequence < depth);
    }

    private void turnAnswered(Attempt attempt, Verdict verdict, boolean atOnce) {
        if (!isCurrent(attempt)) {
            return;
        }
        Verdict lack = paced ? Verdict.PACED : Verdict.OVERLOADED;
        switch (verdict) {
            case TURN -> ration.granted(atOnce);
            case PACED -> {
                ration.withdraw();
                checkPatience(() -> Setbacks.of(shard, lack));
            }
            case OVERLOADED -> refused(attempt, lack);
            default -> refused(attempt, verdict);
        }
        router.schedule(this);
    }

    void answered(Attempt attempt, Verdict verdict, long position, long timestamp) {
        if (attempt.turn() != null) {
            turnAnswered(attempt, verdict, position == 1);
            return;
        }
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
            case BARRED -> flow.fail(Delivery.barred(shard));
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
            case PACED, OVERLOADED -> {
                if (verdict == Verdict.PACED || position == 1) {
                    refusedRoom(attempt, verdict);
                } else {
                    refused(attempt, verdict);
                }
            }
            case TOO_MANY_KEYS, HELD, MOVED, DELAYED, OUT_OF_ORDER, TURN -> refused(attempt, verdict);
        }
    }

    private void refused(Attempt attempt, Verdict verdict) {
        if (isCurrent(attempt)) {
            failed(attempt, Setbacks.of(shard, verdict));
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
        pause.succeeded();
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

    private boolean isCurrent(Attempt attempt) {
        TurnRequest turn = attempt.turn();
        return flow.failure() == null
                && (turn != null
                        ? ration.awaits(turn)
                        : attempt.round() == attempt.shipment().round && !attempt.shipment().settled);
    }

    void failed(Attempt attempt, Failure cause) {
        if (!isCurrent(attempt)) {
            return;
        }
        if (attempt.turn() == null) {
            retry(attempt.shipment(), cause);
            return;
        }
        ration.withdraw();
        if (attempt.shipment().settled || goesOn(attempt.shipment(), cause)) {
            backOff(cause);
        }
    }

    /** The entries before the refused one stay under way. */
    private void refusedRoom(Attempt attempt, Verdict verdict) {
        if (!isCurrent(attempt)) {
            return;
        }
        Failure cause = Setbacks.of(shard, verdict);
        if (goesOn(attempt.shipment(), cause)) {
            lacksRoom = true;
            paced = verdict == Verdict.PACED;
            goBackTo(attempt.sequence());
            ration.refused(attempt.shipment());
            if (paced && !pause.isFailing()) {
                pause.countFailure();
                router.schedule(this);
            } else {
                backOff(cause);
            }
        }
    }

    private void retry(PendingEntry shipment, Failure cause) {
        if (goesOn(shipment, cause)) {
            lacksRoom = false;
            paced = false;
            goBack();
            backOff(cause);
        }
    }

    /** If not, it has told the flow. */
    private boolean goesOn(PendingEntry shipment, Failure cause) {
        shipment.setback = cause;
        if (cause.kind() == Failure.Kind.INVALID) {
            flow.listener.refused(shipment, cause);
        } else if (!cause.isTransient()
                || (!flow.waitsForRoom && !Setbacks.isPacing(cause) && cause.kind() == Failure.Kind.OVERLOADED)) {
            flow.fail(cause);
        } else if (isOutOfPatience(shipment)) {
            flow.fail(Failure.unknown(
                    "gave up after " + flow.options.patience().toSeconds() + " s: " + cause.getMessage()));
        } else {
            return true;
        }
        return false;
    }

    private void backOff(Failure cause) {
        PendingEntry oldest = oldestUnsettled();
        pause.backOff(cause, oldest == null ? loop.nowNs() : oldest.queuedNs);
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
        ration.end();
        pause.reset();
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
        goBackTo(Long.MIN_VALUE);
    }

    private void goBackTo(long sequence) {
        ration.withdraw();
        audits.removeIf(entry -> entry.sequence >= sequence);
        while (!sent.isEmpty() && sent.getLast().sequence >= sequence) {
            sent.getLast().round++;
            unsent.addFirst(sent.removeLast());
        }
    }

    void abandon(Failure cause) {
        goBack();
        List<PendingEntry> shipments = List.copyOf(unsent);
        unsent.clear();
        if (pause.isOn()) {
            pause.resume();
        }
        shipments.forEach(shipment -> shipment.fail(cause));
    }
}
