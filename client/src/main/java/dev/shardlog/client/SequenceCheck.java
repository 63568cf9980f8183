package dev.shardlog.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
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
 * <p>A notice bars the sequence from all other shards, so rivals bar each other. A request that hears of one is checked again with a
 * higher ballot, and only then has its own bars lifted, unless a writer has heard a still higher one. So at most one gets through.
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
     * @param wasBarred whether a shard has barred an earlier attempt
     * @param delivery is given, by other shard, the producer's entries under the request's sequence or a later one
     */
    CompletableFuture<Done> run(
            Numbered request,
            BitSet own,
            boolean wasBarred,
            Function<Map<Integer, Last>, CompletableFuture<Done>> delivery) {
        return new Round(request, own, 0, wasBarred)
                .check()
                .thenCompose(
                        first -> first.toBeat == 0 || !first.uses.isEmpty() ? completedFuture(first) : outbid(first))
                .thenCompose(round -> delivery.apply(new TreeMap<>(round.uses)).thenApply(done -> {
                    round.completeNotices();
                    return done;
                }));
    }

    /** The pause keeps two from outbidding each other for ever. A ballot's low half is random, so that no two are equal. */
    private CompletableFuture<Round> outbid(Round first) {
        long ballot = ((first.toBeat >>> Integer.SIZE) + 1) << Integer.SIZE
                | loop.random().nextLong(1L << Integer.SIZE);
        return loop.sleep(Duration.ofNanos(loop.random().nextLong(LONGEST_PAUSE.toNanos())))
                .thenCompose(paused -> new Round(first.request, first.own, ballot, true).check())
                .thenCompose(round -> round.admit().thenApply(done -> round));
    }

    /** Lifts the bars on the rest of a request of which a part is logged. If a message is lost, the next resend does. */
    void admitRest(Numbered request, BitSet shards) {
        Notice notice = new Notice(request.sequence(), shards.toLongArray(), false, Notice.BEYOND_ALL, true);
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

        private final long ballot;
        private final boolean expectsRival;

        /** The highest ballot of a rival, or 0 if no writer knows of one. */
        private long toBeat;

        private boolean hasPassed;

        private final BitSet silent = new BitSet();

        /** The shards that some writer has heard may have the sequence. */
        private final BitSet suspects = new BitSet();

        private final Set<Address> told = new LinkedHashSet<>();
        private final Set<Address> incomplete = new LinkedHashSet<>();
        private boolean isVouchedFor;

        Round(Numbered request, BitSet own, long ballot, boolean expectsRival) {
            this.request = request;
            this.own = own;
            this.ballot = ballot;
            this.expectsRival = expectsRival;
            silent.set(0, routes.get().shards());
            silent.andNot(own);
        }

        CompletableFuture<Round> check() {
            return askAll().thenCompose(asked -> awaitSuspects()).thenApply(answered -> this);
        }

        /** It never fails. */
        private CompletableFuture<Done> askAll() {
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
            return own.cardinality() == routes.get().shards() && !expectsRival ? Done.now() : answered;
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

        /** If that is refused or lost, a shard bars the request, which then starts again. */
        CompletableFuture<Done> admit() {
            hasPassed = uses.isEmpty();
            return hasPassed ? tell(owners(), request.deadlineNs()) : Done.now();
        }

        private CompletableFuture<Done> awaitSuspects() {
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
                    new Notice(request.sequence(), own.toLongArray(), complete, ballot, hasPassed));
        }

        private void hear(Address writer, Notice heard) {
            isVouchedFor |= heard.complete();
            toBeat = Math.max(toBeat, heard.ballot());
            if (!heard.complete()) {
                incomplete.add(writer);
            }
            if (heard.sequence() > request.sequence()) {
                suspects.or(silent);
            } else if (heard.sequence() == request.sequence()) {
                suspects.or(BitSet.valueOf(heard.shards()));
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
