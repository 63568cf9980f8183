package dev.shardlog.client;

import static java.util.Objects.requireNonNull;

import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.TurnRequest;
import dev.shardlog.protocol.UsedNames;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** One message of a {@link Router} to a writer, until all in it is answered or it has timed out. */
final class AppendCall {
    /** How many of its timeouts a call stays open for. */
    private static final int LONGEST_TIMEOUTS = 4;

    /** What a writer had no room for stays in its window this long, which paces even producers with no backoff. */
    private static final Duration REFUSAL_COUNTS_FOR = Duration.ofMillis(200);

    /** Timeouts allow for a link of 1 Mbit/s, since a resend of what is still being sent only fills it further. */
    private static final long SENDING_NS_PER_BYTE = 8000;

    /** What the entries of one message share. */
    record Target(Address writer, Duration timeout, long aliases, UsedNames pending, boolean fromFeeds) {}

    final Address writer;
    long sentNs;
    int bytes;

    private final Loop loop;
    private final Router router;
    private final Target target;
    private final SendWindow window;
    private final Duration timeout;
    private final List<ShardQueue.Attempt> attempts = new ArrayList<>();
    private final List<ShardQueue.Attempt> turns = new ArrayList<>();
    private final BitSet answered = new BitSet();
    private Loop.Timer timer = () -> {};

    AppendCall(Loop loop, Router router, Target target, SendWindow window) {
        this.loop = loop;
        this.router = router;
        this.target = target;
        this.writer = target.writer();
        this.window = window;
        this.timeout = target.timeout();
    }

    void add(ShardQueue.Attempt attempt) {
        if (attempt.turn() != null) {
            turns.add(attempt);
            return;
        }
        attempts.add(attempt);
        attempt.shipment().sent();
        bytes += attempt.shipment().bytes();
        window.take(attempt);
    }

    void send() {
        ByteBuffer entries = ByteBuffer.allocate(bytes);
        attempts.forEach(attempt -> attempt.shipment().entry().copyTo(entries));
        attempts.addAll(turns);
        List<TurnRequest> requests =
                turns.stream().map(attempt -> requireNonNull(attempt.turn())).toList();
        sentNs = loop.nowNs();
        router.calls.add(this);
        timer = loop.schedule(timeout, this::timeOut);
        loop.when(
                router.detours.call(
                        writer,
                        new Append(entries.array(), target.aliases(), target.pending(), target.fromFeeds(), requests),
                        timeout.multipliedBy(LONGEST_TIMEOUTS)
                                .plusNanos(SENDING_NS_PER_BYTE * window.unansweredBytes()),
                        this::hear),
                answers -> {
                    hear(answers);
                    finish(Failure.unknown("part of an answer was lost"));
                },
                this::finish);
    }

    /** While the writer works through what was sent before, this is only queued, and a resend would lengthen the queue. */
    private void timeOut() {
        AppendCall oldest = router.calls.stream()
                .filter(call -> call.writer.equals(writer))
                .findFirst()
                .orElse(this);
        long leftNs =
                timeout.toNanos() + SENDING_NS_PER_BYTE * oldest.bytes - (loop.nowNs() - window.movedUpNs(sentNs));
        if (leftNs > 0) {
            timer = loop.schedule(Duration.ofNanos(Math.min(leftNs, timeout.toNanos())), this::timeOut);
            unanswered().forEach(attempt -> attempt.queue().checkPatience(this::lateness));
            window.waiting().forEach(queue -> queue.checkPatience(this::lateness));
        } else {
            finish(lateness());
        }
    }

    private Failure lateness() {
        return Failure.unknown(writer + " did not answer in time");
    }

    /** An answer that comes after the timeout still saves a resend. */
    private void hear(Append.Answers answers) {
        boolean open = router.calls.contains(this);
        boolean logged = false;
        long waitNs = open ? loop.nowNs() - sentNs : 0;
        List<ShardQueue.Attempt> refused = new ArrayList<>();
        for (int i = 0; i < answers.count(); i++) {
            if (!answered.get(answers.entry(i))) {
                answered.set(answers.entry(i));
                ShardQueue.Attempt attempt = attempts.get(answers.entry(i));
                Verdict verdict = answers.verdict(i);
                attempt.queue().flow.noteAnswer(waitNs);
                logged |= verdict == Verdict.LOGGED;
                if (open
                        && (verdict == Verdict.OVERLOADED
                                || verdict == Verdict.OUT_OF_ORDER
                                || verdict == Verdict.HELD)) {
                    refused.add(attempt);
                } else if (open) {
                    release(attempt);
                }
                attempt.queue().answered(attempt, verdict, answers.position(i), answers.timestamp(i));
                if (verdict == Verdict.STALE) {
                    loop.after(router.catchUp(writer, attempt.aliases()), attempt.queue().flow.listener::stale);
                }
            }
        }
        if (logged) {
            window.logged(sentNs, loop.nowNs());
        }
        if (!refused.isEmpty()) {
            loop.schedule(REFUSAL_COUNTS_FOR, () -> refused.forEach(this::release));
        }
    }

    void finish(Failure failure) {
        timer.cancel();
        if (!router.calls.remove(this)) {
            return;
        }
        for (ShardQueue.Attempt attempt : unanswered()) {
            release(attempt);
            attempt.queue().flow.noteAnswer(loop.nowNs() - sentNs);
            attempt.queue().failed(attempt, failure);
        }
    }

    private void release(ShardQueue.Attempt attempt) {
        window.release(attempt);
        if (window.isWaitedFor()) {
            router.flush.request();
        }
    }

    List<ShardQueue.Attempt> unanswered() {
        List<ShardQueue.Attempt> open = new ArrayList<>();
        for (int i = answered.nextClearBit(0); i < attempts.size(); i = answered.nextClearBit(i + 1)) {
            open.add(attempts.get(i));
        }
        return open;
    }
}
