package dev.shardlog.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.shardlog.protocol.LastEntries;
import dev.shardlog.protocol.LastEntries.Last;
import dev.shardlog.protocol.LastEntries.Notice;
import dev.shardlog.protocol.Routes;
import dev.shardlog.protocol.UsedNames;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Asks the shards that a request does not write to whether its sequence has been used. It lives on the loop.
 *
 * <p>The question also gives every writer a {@link Notice}. A broken shard must stop no other, so one that does not answer is passed
 * over, if some writer's notices are complete and none has the sequence going there. A silent shard is <em>away</em>, and later
 * requests hardly wait for it, until it answers again.
 *
 * <p>A shard that has answered takes nothing under the sequence until a notice sends it there. Of two rivals that are sent at once, each
 * may lift the other's bar, but then one of them has heard of the other, and asks that one's shards again.
 */
final class SequenceCheck {
    private static final Duration WAIT_FOR_AWAY = Duration.ofMillis(20);

    private static final Duration LONGEST_PAUSE = Duration.ofMillis(100);

    /** A shard that no request has missed for this long may be back. */
    private static final Duration AWAY_FOR = Duration.ofSeconds(1);

    /** A shard that can be passed over takes at most this part of the time that a request has left. */
    private static final int SHARE_OF_TIME = 4;

    private final Loop loop;
    private final Supplier<Routes> routes;
    private final BiFunction<Address, LastEntries, CompletableFuture<LastEntries.Found>> writers;
    private final Map<Integer, Long> missedNs = new HashMap<>();

    SequenceCheck(
            Loop loop,
            Supplier<Routes> routes,
            BiFunction<Address, LastEntries, CompletableFuture<LastEntries.Found>> writers) {
        this.loop = loop;
        this.routes = routes;
        this.writers = writers;
    }

    /**
     * It fails retryably, and delivers nothing, while a shard that may have the sequence is away.
     *
     * @param own the shards that the request writes to
     * @param delivery is given, by other shard, the producer's entries under the request's sequence or a later one
     */
    CompletableFuture<Done> run(
            Numbered request, BitSet own, Function<Map<Integer, Last>, CompletableFuture<Done>> delivery) {
        Round round = new Round(request, own);
        return round.askAll()
                .thenCompose(asked -> round.awaitSuspects())
                .thenCompose(answered -> round.askRivalsAgain())
                .thenCompose(answered -> delivery.apply(new TreeMap<>(round.uses)))
                .thenApply(done -> {
                    round.completeNotices();
                    return done;
                });
    }

    /** Lifts the bars on the rest of a request of which a part is logged. If a message is lost, the next resend does. */
    void admitRest(Numbered request, BitSet shards) {
        Notice notice = new Notice(request.sequence(), shards.toLongArray(), false);
        routes.get()
                .writers()
                .forEach(writer -> loop.detach(writers.apply(
                        writer, new LastEntries(request.producer(), List.of(), UsedNames.NONE, null, notice))));
    }

    /** The check of one request. */
    private final class Round {
        final Map<Integer, Last> uses = new TreeMap<>();

        private final Numbered request;
        private final BitSet own;

        /** What the next question says that the sequence is sent to. */
        private long[] sentTo;

        private final BitSet silent = new BitSet();

        /** The shards that some writer has heard may have the sequence. */
        private final BitSet suspects = new BitSet();

        /** The shards that some writer has heard are sent this very sequence. */
        private final BitSet rivals = new BitSet();

        private final Set<Address> told = new LinkedHashSet<>();
        private final Set<Address> incomplete = new LinkedHashSet<>();
        private boolean isVouchedFor;

        Round(Numbered request, BitSet own) {
            this.request = request;
            this.own = own;
            this.sentTo = own.toLongArray();
            silent.set(0, routes.get().shards());
            silent.andNot(own);
        }

        /** It never fails. */
        CompletableFuture<Done> askAll() {
            missedNs.values().removeIf(sinceNs -> loop.hasElapsed(sinceNs, AWAY_FOR));
            BitSet awaited = (BitSet) silent.clone();
            missedNs.keySet().forEach(awaited::clear);
            BitSet away = (BitSet) silent.clone();
            away.andNot(awaited);

            long deadlineNs = loop.nowNs() + (request.deadlineNs() - loop.nowNs()) / SHARE_OF_TIME;
            CompletableFuture<?> polled = CompletableFuture.allOf(
                    poll(awaited).run(deadlineNs),
                    loop.within(WAIT_FOR_AWAY, "asking a writer", poll(away).round(deadlineNs)));

            CompletableFuture<Done> result = new CompletableFuture<>();
            loop.after(CompletableFuture.allOf(polled, tellOthers(deadlineNs)), () -> {
                silent.stream().forEach(shard -> missedNs.put(shard, loop.nowNs()));
                result.complete(Done.DONE);
            });
            return result;
        }

        /** It waits only for those with a shard of this request, since a rival has asked them. */
        private CompletableFuture<?> tellOthers(long deadlineNs) {
            List<Address> owners =
                    owners().stream().filter(writer -> !told.contains(writer)).toList();
            CompletableFuture<?> answered = tell(owners, deadlineNs);
            routes.get().writers().stream()
                    .filter(writer -> !told.contains(writer))
                    .toList()
                    .forEach(writer -> loop.detach(ask(writer, List.of())));
            return own.cardinality() == routes.get().shards() ? Done.now() : answered;
        }

        private List<Address> owners() {
            Routes known = routes.get();
            return own.stream()
                    .map(shard -> known.owners()[shard])
                    .filter(owner -> owner >= 0)
                    .distinct()
                    .mapToObj(known.writers()::get)
                    .toList();
        }

        /** It never fails. */
        private CompletableFuture<Done> tell(List<Address> some, long deadlineNs) {
            if (some.isEmpty()) {
                return Done.now();
            }
            CompletableFuture<?> all = Futures.all(
                    some.stream().map(writer -> ask(writer, List.of())).toList());
            return loop.within(Duration.ofNanos(Math.max(1, deadlineNs - loop.nowNs())), "asking a writer", all)
                    .handle((answers, silence) -> Done.DONE);
        }

        /** It lifts its own bars first and none after that, so two cannot both pass. The pause keeps them from barring each other for ever. */
        CompletableFuture<?> askRivalsAgain() {
            rivals.andNot(own);
            if (rivals.isEmpty() || !uses.isEmpty()) {
                return Done.now();
            }
            BitSet asked = (BitSet) rivals.clone();
            return loop.sleep(Duration.ofNanos(loop.random().nextLong(LONGEST_PAUSE.toNanos())))
                    .thenCompose(paused -> tell(owners(), request.deadlineNs()))
                    .thenCompose(lifted -> {
                        sentTo = new long[0];
                        return poll(asked).run(request.deadlineNs());
                    });
        }

        CompletableFuture<Done> awaitSuspects() {
            long deadlineNs = request.deadlineNs();
            return loop.retry(
                    WriterPoll.PAUSE,
                    () -> deadlineNs - loop.nowNs() > WriterPoll.PAUSE.toNanos(),
                    () -> needed().isEmpty()
                            ? Done.now()
                            : poll(needed()).round(deadlineNs).handle((answers, silence) -> requireNoneNeeded()));
        }

        /** The shards that cannot be passed over. Once a use has been found, nothing new is logged whatever they have. */
        private BitSet needed() {
            BitSet needed = uses.isEmpty() ? (BitSet) silent.clone() : new BitSet();
            if (isVouchedFor) {
                needed.and(suspects);
            }
            return needed;
        }

        private Done requireNoneNeeded() {
            int shard = needed().nextSetBit(0);
            if (shard >= 0) {
                throw Failure.retryable("shard " + shard + " does not answer, and may have sequence "
                        + request.sequence() + " or a later one from this producer");
            }
            return Done.DONE;
        }

        /** Call once the request is logged. By then its own shards have shown too that they have no later sequence. */
        void completeNotices() {
            if (uses.isEmpty() && (isVouchedFor || silent.isEmpty())) {
                incomplete.forEach(writer -> loop.detach(writers.apply(writer, question(List.of(), true))));
            }
        }

        private WriterPoll<Last> poll(BitSet shards) {
            return new WriterPoll<>(loop, routes, shards, "the sequence", this::ask);
        }

        private CompletableFuture<Map<Integer, Last>> ask(Address writer, List<Integer> shards) {
            told.add(writer);
            return writers.apply(writer, question(shards, false)).thenApply(found -> {
                hear(writer, requireNonNull(found.heard()));
                found.shards().forEach(this::hear);
                return found.shards().stream().collect(toMap(Last::shard, last -> last));
            });
        }

        private LastEntries question(List<Integer> shards, boolean complete) {
            return new LastEntries(
                    request.producer(),
                    shards,
                    UsedNames.NONE,
                    null,
                    new Notice(request.sequence(), complete ? own.toLongArray() : sentTo, complete));
        }

        private void hear(Address writer, Notice heard) {
            isVouchedFor |= heard.complete();
            if (!heard.complete()) {
                incomplete.add(writer);
            }
            if (heard.sequence() > request.sequence()) {
                suspects.or(silent);
            } else if (heard.sequence() == request.sequence()) {
                suspects.or(BitSet.valueOf(heard.shards()));
                rivals.or(BitSet.valueOf(heard.shards()));
            }
        }

        private void hear(Last last) {
            silent.clear(last.shard());
            missedNs.remove(last.shard());
            // A shard that may have forgotten the producer gives only a bound, which other producers have set.
            if (!last.forgotten() && last.sequence() >= request.sequence()) {
                uses.put(last.shard(), last);
            }
        }
    }
}
