package dev.shardlog.cluster.client;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Hedge;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.PeerHealth;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds a metadata member that will serve a request. Any follower passes a request on to the leader, so one that this node can
 * reach is enough. The leader is asked first only because that saves a hop.
 */
final class MemberSeeker {
    /** An answer, and the member that gave it. */
    record Served<R>(Address member, R answer) {}

    private static final Duration LEAST_RETRY = Duration.ofMillis(10);
    private static final Duration MOST_RETRY = Duration.ofMillis(30);

    /** A copy of a request ends up at the same leader, which may be slow only because it is busy. */
    private static final int REQUESTS_PER_HEDGE = 4;

    private final Loop loop;
    private final Network network;
    private final Timings timings;
    private final PeerHealth<Address> health;
    private final Hedge<Address> requests;
    private final Hedge<Address> polls;

    /** Rotated at random, which spreads the nodes' polls over the members. */
    private List<Address> members = List.of();

    private @Nullable Address leader;

    MemberSeeker(Loop loop, Network network, List<Address> members) {
        this.loop = loop;
        this.network = network;
        this.timings = loop.timings();
        Duration hedge = timings.metadataHedge();
        Duration poll = timings.feedPoll().plus(hedge);
        this.health = new PeerHealth<>(
                loop,
                new PeerHealth.Policy(
                        timings.heartbeat().multipliedBy(2), 2, hedge, timings.election(), timings.metadataCall()));
        this.requests = new Hedge<>(
                loop,
                new Hedge.Policy(hedge, hedge.multipliedBy(2), REQUESTS_PER_HEDGE, LEAST_RETRY, MOST_RETRY),
                health);
        this.polls = new Hedge<>(loop, new Hedge.Policy(poll, poll, 1, LEAST_RETRY, hedge), health);
        setMembers(members);
    }

    void setMembers(List<Address> now) {
        if (now.size() != members.size() || !members.containsAll(now)) {
            members.stream().filter(member -> !now.contains(member)).forEach(health::forget);
            List<Address> rotated = new ArrayList<>(now);
            Collections.rotate(rotated, loop.random().nextInt(now.size()));
            members = rotated;
        }
    }

    /** Notes whom a member has named as its leader. */
    void noteLeader(@Nullable Address named) {
        leader = named == null ? leader : named;
    }

    /** For the leader. It fails as {@code UNKNOWN} after {@code limit}. */
    <R> CompletableFuture<Served<R>> call(Request<R> request, Duration limit) {
        List<Address> order = new ArrayList<>(members);
        Collections.rotate(order, -Math.max(0, order.indexOf(leader)));
        return seek(requests, order, request, timings.election(), limit);
    }

    /** Like {@link #call}, but through this node's own choice of member. */
    <R> CompletableFuture<Served<R>> callAny(Request<R> request, Duration limit) {
        return seek(requests, members, request, timings.election(), limit);
    }

    /** See {@link dev.shardlog.cluster.Metadata#askMembers}. */
    <R> CompletableFuture<List<R>> callAll(Request<R> request, Duration grace) {
        return gather(request, grace, new LinkedHashMap<>());
    }

    /** See {@link dev.shardlog.cluster.Metadata#askMembersAfter}. */
    <R> CompletableFuture<List<R>> callAllAfter(CompletableFuture<?> event, Request<R> request, Duration grace) {
        Map<Address, R> early = new LinkedHashMap<>();
        CompletableFuture<List<R>> rollCall = gather(request, grace, early);
        return event.thenCompose(happened -> {
            Map<Address, R> answers = new LinkedHashMap<>();
            CompletableFuture<List<R>> result = gather(request, grace, answers);
            loop.after(rollCall.thenCombine(loop.sleep(grace.dividedBy(4)), (heard, slept) -> heard), () -> {
                if (early.size() >= majority() && answers.keySet().containsAll(early.keySet())) {
                    result.complete(List.copyOf(answers.values()));
                }
            });
            return result;
        });
    }

    private int majority() {
        return members.size() / 2 + 1;
    }

    /** Adds each answer to {@code answers} as it comes, even after the result is given. */
    private <R> CompletableFuture<List<R>> gather(Request<R> request, Duration grace, Map<Address, R> answers) {
        CompletableFuture<List<R>> result = new CompletableFuture<>();
        int majority = majority();
        Runnable enough = () -> result.complete(List.copyOf(answers.values()));
        List<CompletableFuture<Done>> calls = members.stream()
                .map(member -> network.call(
                                member, request, timings.metadataCall().dividedBy(4))
                        .thenApply(answer -> {
                            answers.put(member, answer);
                            if (answers.size() == majority && grace.isZero()) {
                                enough.run();
                            } else if (answers.size() == majority) {
                                loop.schedule(grace, enough);
                            }
                            return Done.DONE;
                        }))
                .toList();
        loop.after(Futures.all(calls), () -> {
            if (answers.isEmpty()) {
                result.completeExceptionally(Failure.unknown("no metadata member has answered"));
            } else {
                enough.run();
            }
        });
        return result;
    }

    /** A long poll, for any member. */
    <R> CompletableFuture<Served<R>> poll(Request<R> request) {
        return seek(polls, members, request, timings.metadataSilence(), timings.metadataCall());
    }

    /** For one member, which answers at once if it is well. */
    <R> CompletableFuture<R> ping(Address member, Request<R> request) {
        return health.watch(member, network.call(member, request, timings.nodeSilence()));
    }

    /** A request or its answer may be lost, so a silent member is asked again, ever more seldom. Its first attempt may still win. */
    private <R> CompletableFuture<Served<R>> seek(
            Hedge<Address> hedge, List<Address> order, Request<R> request, Duration resendAfter, Duration limit) {
        CompletableFuture<Served<R>> result = new CompletableFuture<>();
        long startNs = loop.nowNs();
        Hedge.Attempt<Address, Served<R>> attempt = (member, again) -> {
            if (result.isDone()) {
                return result;
            }
            CompletableFuture<Served<R>> call = network.call(member, request, timings.metadataCall())
                    .thenApply(answer -> new Served<>(member, answer));
            loop.when(call, result::complete, failure -> {});
            return loop.within(resendAfter.plusNanos((loop.nowNs() - startNs) / 2), "the call", call);
        };
        loop.when(
                hedge.within(limit, order, attempt),
                result::complete,
                failure -> result.completeExceptionally(
                        failure.isTransient()
                                ? Failure.unknown("the metadata store did not answer: " + failure.getMessage())
                                : failure));
        return result;
    }
}
