package dev.shardlog.client;

import dev.shardlog.protocol.Routes;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Puts a question to the writers of some shards, again and again, until one has answered for each shard. */
final class WriterPoll<T> {
    /** For how many rounds a question stays open if the link may be long, or the writer slow. An answer counts after its round too. */
    static final int ROUNDS_FROM_AFAR = 4;

    static final Duration PAUSE = Duration.ofMillis(10);

    interface Question<T> {
        /** The answers by shard, for those that this writer can answer for. */
        CompletableFuture<Map<Integer, T>> ask(Address writer, List<Integer> shards);
    }

    private final Loop loop;
    private final Supplier<Routes> routes;
    private final BitSet open;
    private final String subject;
    private final Question<T> question;
    private final Map<Integer, T> found = new TreeMap<>();

    WriterPoll(Loop loop, Supplier<Routes> routes, BitSet shards, String subject, Question<T> question) {
        this.loop = loop;
        this.routes = routes;
        this.open = (BitSet) shards.clone();
        this.subject = subject;
        this.question = question;
    }

    CompletableFuture<Map<Integer, T>> run(long deadlineNs) {
        return loop.retry(PAUSE, () -> deadlineNs - loop.nowNs() > PAUSE.toNanos(), () -> round(deadlineNs));
    }

    /** Asks each writer once. */
    CompletableFuture<Map<Integer, T>> round(long deadlineNs) {
        Routes current = routes.get();
        Map<Integer, List<Integer>> byOwner = new TreeMap<>();
        open.stream()
                .filter(shard -> current.owners()[shard] >= 0)
                .forEach(shard -> byOwner.computeIfAbsent(current.owners()[shard], owner -> new ArrayList<>())
                        .add(shard));
        Duration timeout = Duration.ofNanos(Math.clamp(
                deadlineNs - loop.nowNs(), 1, loop.timings().writerLookup().toNanos()));
        List<CompletableFuture<Done>> asked = new ArrayList<>();
        byOwner.forEach((owner, shards) -> asked.add(loop.within(
                timeout,
                "asking a writer",
                question.ask(current.writers().get(owner), shards).thenApply(this::take))));
        return Futures.all(asked).thenApply(answered -> {
            if (!open.isEmpty()) {
                throw Failure.retryable("shard " + open.nextSetBit(0) + " has not confirmed " + subject + " in time");
            }
            return found;
        });
    }

    private Done take(Map<Integer, T> answers) {
        answers.forEach((shard, answer) -> {
            if (open.get(shard)) {
                open.clear(shard);
                found.put(shard, answer);
            }
        });
        return Done.DONE;
    }
}
