package dev.shardlog.cluster.client;

import dev.shardlog.cluster.feed.MetadataProtocol.AskList;
import dev.shardlog.cluster.feed.MetadataProtocol.AskWaitingFor;
import dev.shardlog.cluster.feed.MetadataProtocol.DeclareMemberLost;
import dev.shardlog.cluster.feed.MetadataProtocol.LocateMember;
import dev.shardlog.cluster.feed.MetadataProtocol.MemberList;
import dev.shardlog.cluster.feed.MetadataProtocol.ProbeMember;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Timings;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Questions to every metadata member, which need no leader. */
record MemberQueries(Network network, Timings timings, List<Address> members) {
    CompletableFuture<Map<Address, String>> waitingFor() {
        return askAll(new AskWaitingFor(), reason -> reason, "it does not answer")
                .thenApply(reasons -> {
                    reasons.values().removeIf(String::isEmpty);
                    return reasons;
                });
    }

    CompletableFuture<List<Address>> declareLost(Address member) {
        return askAll(new ProbeMember(member), timings.metadataCall().dividedBy(2), sound -> sound, false)
                .thenCompose(found -> {
                    if (found.containsValue(true)) {
                        throw Failure.conflict("the metadata member at " + member
                                + " is up; only a node that is down can be declared lost");
                    }
                    return askAll(new DeclareMemberLost(member), done -> true, false);
                })
                .thenApply(told -> members.stream()
                        .filter(address -> told.getOrDefault(address, false))
                        .toList());
    }

    CompletableFuture<Optional<Address>> locate(String member) {
        return askAll(new LocateMember(member), Optional::of, Optional.<Address>empty())
                .thenApply(found ->
                        found.values().stream().flatMap(Optional::stream).findFirst());
    }

    /** The members that any of them runs with. */
    CompletableFuture<List<Address>> listed() {
        return askAll(new AskList(), MemberList::members, List.<Address>of())
                .thenApply(
                        lists -> lists.values().stream().flatMap(List::stream).toList());
    }

    private <R, T> CompletableFuture<Map<Address, T>> askAll(Request<R> request, Function<R, T> read, T ifSilent) {
        return askAll(request, timings.metadataCall().dividedBy(4), read, ifSilent);
    }

    private <R, T> CompletableFuture<Map<Address, T>> askAll(
            Request<R> request, Duration timeout, Function<R, T> read, T ifSilent) {
        List<CompletableFuture<T>> answers = members.stream()
                .map(member -> network.call(member, request, timeout)
                        .handle((answer, error) -> error == null ? read.apply(answer) : ifSilent))
                .toList();
        return Futures.all(answers).thenApply(all -> {
            Map<Address, T> byMember = new LinkedHashMap<>();
            for (int member = 0; member < all.size(); member++) {
                byMember.put(members.get(member), all.get(member));
            }
            return byMember;
        });
    }
}
