package dev.shardlog.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Routes;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Trigger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Sends every lane's entries to their shards' writers, one message for each writer at a time. It lives on a loop. */
public final class Router {
    /** Under load, entries gather for this long. A lone one leaves at once. */
    private static final Duration LINGER = Duration.ofMillis(1);

    /** After a round of this many lanes, the next gathers twice as long, which spares the writers half the messages. */
    private static final int BUSY_LANES = 64;

    /** How many of its timeouts a call stays open for. */
    private static final int LONGEST_TIMEOUTS = 4;

    /** What a writer had no room for stays in its window this long, which paces even producers with no backoff. */
    private static final Duration REFUSAL_COUNTS_FOR = Duration.ofMillis(200);

    private static final int MESSAGE_BYTES = 1 << 20;
    private static final Duration SLOW_ANSWER = Duration.ofMillis(300);
    private static final ProducerOptions NUMBERED = ProducerOptions.DEFAULT
            .withTimeout(Duration.ofSeconds(2))
            .withBackoff(Duration.ofMillis(10), Duration.ofMillis(100), true);

    /** One message. Its entries share a writer and a timeout. */
    private final class Call {
        final Address writer;
        final Window window;
        final Duration timeout;
        final List<ShardQueue.Attempt> attempts = new ArrayList<>();
        final BitSet answered = new BitSet();
        long sentNs;
        int bytes;
        Loop.Timer timer = () -> {};

        Call(Address writer, Window window, Duration timeout) {
            this.writer = writer;
            this.window = window;
            this.timeout = timeout;
        }

        void add(ShardQueue.Attempt attempt) {
            attempts.add(attempt);
            bytes += attempt.shipment().bytes();
            window.take(attempt);
        }

        void send() {
            ByteBuffer entries = ByteBuffer.allocate(bytes);
            attempts.forEach(attempt -> attempt.shipment().entry().copyTo(entries));
            sentNs = loop.nowNs();
            calls.add(this);
            timer = loop.schedule(timeout, this::timeOut);
            loop.when(
                    network.call(
                            writer, new Append(entries.array()), timeout.multipliedBy(LONGEST_TIMEOUTS), this::hear),
                    answers -> {
                        hear(answers);
                        finish(Failure.unknown("part of an answer was lost"));
                    },
                    this::finish);
        }

        /** While the writer works through what was sent before, this is only queued, and a resend would lengthen the queue. */
        void timeOut() {
            long leftNs = timeout.toNanos() - (loop.nowNs() - window.movedUpNs(sentNs));
            if (leftNs > 0) {
                timer = loop.schedule(Duration.ofNanos(leftNs), this::timeOut);
            } else {
                finish(Failure.unknown(writer + " did not answer in time"));
            }
        }

        /** An answer that comes after the timeout still saves a resend. */
        void hear(Append.Answers answers) {
            boolean open = calls.contains(this);
            boolean logged = false;
            List<ShardQueue.Attempt> refused = new ArrayList<>();
            for (int i = 0; i < answers.count(); i++) {
                if (!answered.get(answers.entry(i))) {
                    answered.set(answers.entry(i));
                    ShardQueue.Attempt attempt = attempts.get(answers.entry(i));
                    Verdict verdict = answers.verdict(i);
                    logged |= verdict == Verdict.LOGGED;
                    if (open && (verdict == Verdict.OVERLOADED || verdict == Verdict.OUT_OF_ORDER)) {
                        refused.add(attempt);
                    } else if (open) {
                        release(attempt);
                    }
                    attempt.lane().answered(attempt, verdict, answers.position(i), answers.timestamp(i));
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
            if (!calls.remove(this)) {
                return;
            }
            for (ShardQueue.Attempt attempt : unanswered()) {
                release(attempt);
                attempt.lane().failed(attempt, failure);
            }
        }

        void release(ShardQueue.Attempt attempt) {
            window.release(attempt);
            if (window.isWaitedFor()) {
                flush.request();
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

    private record Target(int writer, Duration timeout) {}

    private final Loop loop;
    private final Network network;
    private final Trigger flush;
    private final ArrayDeque<ShardQueue> scheduled = new ArrayDeque<>();
    private final Set<ShardQueue> paused = new LinkedHashSet<>();
    private final Set<Call> calls = new LinkedHashSet<>();
    private final Map<Address, Window> windows = new LinkedHashMap<>();
    private volatile Routes routes;
    private long lastPauseNs;

    public Router(Loop loop, Network network, Routes routes) {
        this.loop = loop;
        this.network = network;
        this.routes = routes;
        this.flush = new Trigger(loop, LINGER, this::flush);
        this.lastPauseNs = loop.nowNs() - SLOW_ANSWER.toNanos();
    }

    /** Any thread may call. */
    public Routes routes() {
        return routes;
    }

    /** Takes newer routes, and at once resends what is waiting on shards that have been taken over. */
    public void update(Routes latest) {
        Routes before = routes;
        if (latest.version() <= before.version()) {
            return;
        }
        routes = latest;
        if (Arrays.equals(before.epochs(), latest.epochs()) || before.shards() == 0) {
            return;
        }
        Set<ShardQueue> waiting = new LinkedHashSet<>(paused);
        calls.forEach(call -> call.unanswered().forEach(attempt -> waiting.add(attempt.lane())));
        windows.values().forEach(window -> waiting.addAll(window.waiting()));
        for (ShardQueue lane : waiting) {
            if (before.epochs()[lane.shard] != latest.epochs()[lane.shard]) {
                lane.ownerChanged();
            }
        }
    }

    /**
     * Appends one request of a producer that numbers its own, and sends one at a time. It fails transiently after
     * {@code patience}, and the caller may then send the same request again, through any node.
     */
    public CompletableFuture<List<Ack>> appendNumbered(
            ProducerId producer, long sequence, List<Write> writes, Duration patience) {
        long startNs = loop.nowNs();
        try {
            WriteRules.check(writes);
        } catch (Failure refusal) {
            return failedFuture(refusal);
        }
        return appendChecked(producer, sequence, writes, left(patience, startNs), (write, ack) -> {});
    }

    /** Like {@link #appendNumbered}, for a caller that has checked the writes, and wants each shard's acks as they come. */
    public CompletableFuture<List<Ack>> appendChecked(
            ProducerId producer, long sequence, List<Write> writes, Duration patience, AckListener listener) {
        long startNs = loop.nowNs();
        Submission submission;
        try {
            submission = submit(writes, listener);
        } catch (Failure refusal) {
            return failedFuture(refusal);
        }
        Flow flow = new Flow(NUMBERED);
        loop.execute(() -> {
            submission.parts.forEach(part -> flow.lane(loop, this, part.shard).addNumbered(part, producer, sequence));
            Loop.Timer timer = loop.schedule(
                    left(patience, startNs),
                    () -> flow.fail(Failure.retryable("a shard has not acknowledged the request in time")));
            loop.after(submission.result, timer::cancel);
        });
        return submission.result;
    }

    /** Checking, encoding and the wait for the loop all count, and on a cold node they can take a second. */
    private Duration left(Duration patience, long startNs) {
        return Duration.ofNanos(Math.max(0, patience.toNanos() - (loop.nowNs() - startNs)));
    }

    Submission submit(List<Write> writes, AckListener listener) {
        int shards = routes.shards();
        if (shards == 0) {
            throw Failure.retryable("the cluster's shards are not known yet");
        }
        return new Submission(writes, shards, listener);
    }

    /** Whether anything suggests that the routes may be stale. */
    boolean isTroubled() {
        return !paused.isEmpty()
                || !loop.hasElapsed(lastPauseNs, SLOW_ANSWER)
                || (!calls.isEmpty() && loop.hasElapsed(calls.iterator().next().sentNs, SLOW_ANSWER));
    }

    void schedule(ShardQueue lane) {
        if (!lane.scheduled) {
            lane.scheduled = true;
            scheduled.addLast(lane);
            // With nothing under way, the caller is most likely waiting for this answer before it sends more.
            if (calls.isEmpty()) {
                flush.hurry();
            }
            flush.request();
        }
    }

    void paused(ShardQueue lane) {
        paused.add(lane);
        lastPauseNs = loop.nowNs();
    }

    void resumed(ShardQueue lane) {
        paused.remove(lane);
        schedule(lane);
    }

    private void flush() {
        if (scheduled.size() >= BUSY_LANES) {
            flush.restFor(LINGER.multipliedBy(2));
        }
        Map<Target, Call> filling = new LinkedHashMap<>();
        for (Window window : List.copyOf(windows.values())) {
            for (ShardQueue lane = window.letIn(); lane != null; lane = window.letIn()) {
                drain(lane, filling);
            }
        }
        for (int remaining = scheduled.size(); remaining > 0; remaining--) {
            ShardQueue lane = scheduled.removeFirst();
            lane.scheduled = false;
            drain(lane, filling);
        }
        filling.values().forEach(Call::send);
    }

    private void drain(ShardQueue lane, Map<Target, Call> filling) {
        Routes current = routes;
        int owner = current.owners()[lane.shard];
        if (owner < 0) {
            ShardQueue.Attempt attempt = lane.next();
            if (attempt != null) {
                lane.failed(attempt, Failure.retryable("shard " + lane.shard + " has no writer yet"));
            }
            return;
        }
        Address writer = current.writers().get(owner);
        Window window = windows.computeIfAbsent(writer, unseen -> new Window(current.shards()));
        Target target = new Target(owner, lane.flow.options.timeout());
        while (window.admits(lane)) {
            ShardQueue.Attempt attempt = lane.next();
            if (attempt == null) {
                return;
            }
            Call call = filling.computeIfAbsent(target, unused -> new Call(writer, window, unused.timeout()));
            call.add(attempt);
            if (call.bytes >= MESSAGE_BYTES) {
                filling.remove(target);
                call.send();
            }
        }
        if (lane.hasMore()) {
            window.keepWaiting(lane, lane.oldestNs());
        }
    }
}
