package dev.shardlog.client;

import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Detour;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.LastEntries;
import dev.shardlog.protocol.ReleaseNames;
import dev.shardlog.protocol.Routes;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.PeerHealth;
import dev.shardlog.runtime.PeerHealth.Standing;
import dev.shardlog.runtime.Request;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends requests to a writer through another one while only this process's own link to it is cut, as by a firewall or a stale
 * name. The cluster sees no fault then, and moves no shard. Detours are safe, since the owner drops duplicates and refuses gaps.
 */
final class Detours {
    private static final Duration FIRST_PROBATION = Duration.ofSeconds(1);
    private static final Duration LONGEST_PROBATION = Duration.ofSeconds(8);

    /** A writer that wakes from a pause answers everyone at once, so one answer through another proves nothing. */
    private static final int PROOFS = 2;

    private final Loop loop;
    private final Network network;
    private final Supplier<Routes> routes;
    private final Consumer<Address> onDetour;
    private final PeerHealth<Address> health;
    private final Map<Address, Address> through = new HashMap<>();
    private final Set<Address> searching = new HashSet<>();

    /** {@code onDetour} hears of a writer whose open calls had better be sent again. */
    Detours(Loop loop, Network network, Supplier<Routes> routes, Consumer<Address> onDetour) {
        this.loop = loop;
        this.network = network;
        this.routes = routes;
        this.onDetour = onDetour;
        this.health = new PeerHealth<>(
                loop,
                new PeerHealth.Policy(
                        loop.timings().coldPath(), 2, loop.timings().knockGap(), FIRST_PROBATION, LONGEST_PROBATION),
                this::probe);
        health.onChange(this::changed);
    }

    CompletableFuture<Append.Answers> call(
            Address writer, Append append, Duration timeout, Consumer<Append.Answers> earlyParts) {
        return call(writer, append, new Detour(writer, append), timeout, earlyParts);
    }

    CompletableFuture<Aliases.Page> call(Address writer, Aliases.Lookup lookup, Duration timeout) {
        return call(writer, lookup, new Detour.ForAliases(writer, lookup), timeout, part -> {});
    }

    CompletableFuture<LastEntries.Found> call(Address writer, LastEntries question, Duration timeout) {
        return call(writer, question, new Detour.ForLastEntries(writer, question), timeout, part -> {});
    }

    CompletableFuture<HoldNames.Held> call(Address writer, HoldNames hold, Duration timeout) {
        return call(writer, hold, new Detour.ForHold(writer, hold), timeout, part -> {});
    }

    CompletableFuture<ReleaseNames.Released> call(Address writer, ReleaseNames release, Duration timeout) {
        return call(writer, release, new Detour.ForRelease(writer, release), timeout, part -> {});
    }

    private <R> CompletableFuture<R> call(
            Address writer, Request<R> direct, Request<R> detour, Duration timeout, Consumer<R> earlyParts) {
        Address helper = through.get(writer);
        Address first = helper == null ? writer : helper;
        return health.watch(first, network.call(first, helper == null ? direct : detour, timeout, part -> {
                    health.answered(first);
                    earlyParts.accept(part);
                }))
                .whenComplete((answers, error) -> {
                    if (error != null && helper != null && through.remove(writer, helper)) {
                        search(writer);
                    }
                });
    }

    private CompletableFuture<?> probe(Address writer) {
        if (!ownsShards(writer) && !through.containsValue(writer)) {
            through.remove(writer);
            health.forget(writer);
            return CompletableFuture.completedFuture(writer);
        }
        return network.call(writer, new Detour(writer, null), loop.timings().linkSilence());
    }

    private boolean ownsShards(Address writer) {
        int place = routes.get().writers().indexOf(writer);
        return place >= 0 && Arrays.stream(routes.get().owners()).anyMatch(owner -> owner == place);
    }

    private void changed(Address writer, Standing standing) {
        if (standing == Standing.TRUSTED) {
            through.remove(writer);
        } else if (standing == Standing.SUSPECT) {
            search(writer);
        }
    }

    private void search(Address writer) {
        if (!through.containsKey(writer) && searching.add(writer)) {
            tryLater(writer, loop.random().nextInt(1 << 16), 0);
        }
    }

    /** The first pause gives a writer that only waits for its backend the time to answer a probe. */
    private void tryLater(Address writer, int turn, int proofs) {
        loop.schedule(
                loop.timings().knockGap().multipliedBy(proofs == 0 ? 3 : 1).dividedBy(2), () -> {
                    List<Address> others = routes.get().writers().stream()
                            .filter(other -> !other.equals(writer) && health.standingOf(other) != Standing.SUSPECT)
                            .toList();
                    if (health.standingOf(writer) != Standing.SUSPECT) {
                        searching.remove(writer);
                    } else if (others.isEmpty()) {
                        tryLater(writer, turn, 0);
                    } else {
                        Address helper = others.get(turn % others.size());
                        loop.when(
                                network.call(
                                        helper,
                                        new Detour(writer, null),
                                        loop.timings().coldPath()),
                                answers -> proved(writer, helper, turn, proofs + 1),
                                failure -> tryLater(writer, turn + 1, 0));
                    }
                });
    }

    private void proved(Address writer, Address helper, int turn, int proofs) {
        if (proofs < PROOFS || health.standingOf(writer) != Standing.SUSPECT) {
            tryLater(writer, turn, proofs);
        } else {
            searching.remove(writer);
            through.put(writer, helper);
            onDetour.accept(writer);
        }
    }
}
