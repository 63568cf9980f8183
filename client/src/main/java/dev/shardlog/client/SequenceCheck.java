package dev.shardlog.client;

import dev.shardlog.protocol.LastEntries.Last;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Routes;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Asks the shards that a request does not write to whether its sequence has been used. It lives on the loop.
 *
 * <p>A broken shard must stop no other, so one that does not answer is passed over. It is then <em>away</em>, and later requests
 * hardly wait for it, until it answers again.
 */
final class SequenceCheck {
    private static final Duration WAIT_FOR_AWAY = Duration.ofMillis(20);

    /** A shard that no request has missed for this long may be back. */
    private static final Duration AWAY_FOR = Duration.ofSeconds(1);

    /** The check takes at most this part of the time that a request has left. */
    private static final int SHARE_OF_TIME = 4;

    private final Loop loop;
    private final Supplier<Routes> routes;
    private final Function<ProducerId, WriterPoll.Question<Last>> questions;
    private final Map<Integer, Long> missedNs = new HashMap<>();

    SequenceCheck(Loop loop, Supplier<Routes> routes, Function<ProducerId, WriterPoll.Question<Last>> questions) {
        this.loop = loop;
        this.routes = routes;
        this.questions = questions;
    }

    /** By shard, the producer's entries under the request's sequence or a later one. It never fails. */
    CompletableFuture<Map<Integer, Last>> findUses(Numbered request, BitSet shards) {
        Map<Integer, Last> uses = new TreeMap<>();
        BitSet silent = (BitSet) shards.clone();
        WriterPoll.Question<Last> question = (writer, asked) -> questions
                .apply(request.producer())
                .ask(writer, asked)
                .thenApply(answers -> {
                    answers.forEach((shard, last) -> {
                        silent.clear(shard);
                        missedNs.remove(shard);
                        // A shard that may have forgotten the producer gives only a bound, which other producers have
                        // set.
                        if (!last.forgotten() && last.sequence() >= request.sequence()) {
                            uses.put(shard, last);
                        }
                    });
                    return answers;
                });

        missedNs.values().removeIf(sinceNs -> loop.hasElapsed(sinceNs, AWAY_FOR));
        BitSet awaited = (BitSet) shards.clone();
        missedNs.keySet().forEach(awaited::clear);
        BitSet away = (BitSet) shards.clone();
        away.andNot(awaited);

        long deadlineNs = loop.nowNs() + (request.deadlineNs() - loop.nowNs()) / SHARE_OF_TIME;
        CompletableFuture<Map<Integer, Last>> result = new CompletableFuture<>();
        loop.after(
                CompletableFuture.allOf(
                        poll(awaited, question).run(deadlineNs),
                        loop.within(
                                WAIT_FOR_AWAY,
                                "asking a writer",
                                poll(away, question).round(deadlineNs))),
                () -> {
                    silent.stream().forEach(shard -> missedNs.put(shard, loop.nowNs()));
                    result.complete(new TreeMap<>(uses));
                });
        return result;
    }

    private WriterPoll<Last> poll(BitSet shards, WriterPoll.Question<Last> question) {
        return new WriterPoll<>(loop, routes, shards, "the sequence", question);
    }
}
