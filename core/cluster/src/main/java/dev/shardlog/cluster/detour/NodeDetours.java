package dev.shardlog.cluster.detour;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.detour.DetourMessages.Forward;
import dev.shardlog.cluster.detour.DetourMessages.Ping;
import dev.shardlog.cluster.detour.DetourMessages.Wrapped;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Levels;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Lets a node ask a writer or an indexer through a third node while this node's own link to it is cut. The cluster sees no fault then, and
 * moves nothing. The answers are still that node's own, so they are as fresh as direct ones. Calls that are open when the way
 * changes are sent again, and the caller sees one answer. Where a refusal must prove that nothing happened, use {@link #sendingOnce}.
 *
 * <pre>
 * SOUND     -> PINGING     calls have waited in silence, or one has been lost
 * PINGING   -> SEARCHING   a ping by the present way is not answered, so all other ways are pinged too
 * any       -> SOUND       something is answered. If that is a ping by another way, calls take that way from now on
 * </pre>
 *
 * A peer that is merely slow is slow by every way, and each ping and repeated call slows it further. So a detour must be far quicker
 * than the present way, and each needless search makes the next wait twice as long, for a while.
 *
 * <p>A detour ends once the direct link has answered several pings in a row. A peer that has no calls costs no timer.
 */
public final class NodeDetours implements Network {
    /** Those that run a {@link NodeDetourServer}. */
    private static final Set<Role> FORWARDERS = EnumSet.of(Role.WRITER, Role.INDEXER, Role.COORDINATOR);

    /** They are tried at once, since a link between zones cuts off many. */
    private static final int MOST_CANDIDATES = 8;

    private static final int PINGS_TO_RETURN = 10;
    private static final int MOST_WARINESS = 16;
    private static final Duration WARINESS_HALVES = Duration.ofSeconds(10);
    private static final Ping PING = new Ping();

    private enum Stage {
        SOUND,
        PINGING,
        SEARCHING
    }

    private final Loop loop;
    private final Network network;
    private final Metadata metadata;
    private final Duration tick;
    private final Map<Address, Route> routes = new HashMap<>();

    public NodeDetours(Loop loop, Network network, Metadata metadata) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
        this.tick = loop.timings().knockGap();
    }

    @Override
    public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
        return routes.computeIfAbsent(to, Route::new).call(request, timeout, earlyParts, true);
    }

    /** For requests that no node serves by a detour. */
    public Network direct() {
        return network;
    }

    /** The same ways, for a caller that counts its copies. A call that is open when the way changes fails as {@code UNKNOWN}. */
    public Network sendingOnce() {
        return new Network() {
            @Override
            public <R> CompletableFuture<R> call(
                    Address to, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
                return routes.computeIfAbsent(to, Route::new).call(request, timeout, earlyParts, false);
            }

            @Override
            public <Q extends Request<R>, R> void serveInParts(Class<Q> type, Handler<Q, R> handler) {
                network.serveInParts(type, handler);
            }
        };
    }

    @Override
    public <Q extends Request<R>, R> void serveInParts(Class<Q> type, Handler<Q, R> handler) {
        network.serveInParts(type, handler);
    }

    @SuppressWarnings("unchecked") // The bytes are decoded as the request's own type of answer.
    private static <R> R answerTo(Request<R> request, byte[] bytes) {
        return (R) Wire.decode(bytes, 0, bytes.length, Wire.answerType(request.getClass()));
    }

    /** The way to one peer. */
    private final class Route {
        private final Address peer;
        private final Set<Call<?>> open = new LinkedHashSet<>();

        /** The peer itself, or the node in between. */
        private Address way;

        private Stage stage = Stage.SOUND;

        /** By {@link Loop#awakeNs}, the latest of an answer, a ping, and the first call after none was open. */
        private long sinceNs;

        private boolean hasLostCall;
        private boolean ticking;
        private int directPings;
        private boolean triesDirectLink;

        /** How many times as long as usual a silence must last. */
        private int wariness = 1;

        private long waryNs;

        Route(Address peer) {
            this.peer = peer;
            this.way = peer;
        }

        <R> CompletableFuture<R> call(Request<R> request, Duration timeout, Consumer<R> earlyParts, boolean resends) {
            if (open.isEmpty() && !hasLostCall) {
                sinceNs = loop.awakeNs();
            }
            if (!ticking) {
                ticking = true;
                loop.schedule(tick, this::tick);
            }
            Call<R> call = new Call<>(request, loop.nowNs() + timeout.toNanos(), earlyParts, resends);
            open.add(call);
            call.send();
            return call.result;
        }

        private void tick() {
            // Under light use, a call has ended by the tick that it began.
            if (!way.equals(peer) && !triesDirectLink) {
                tryDirectLink();
            }
            ticking = !open.isEmpty() || hasLostCall;
            if (!ticking) {
                return;
            }
            loop.schedule(tick, this::tick);
            while (wariness > 1 && loop.hasBeenAwake(waryNs, WARINESS_HALVES)) {
                wariness /= 2;
                waryNs += WARINESS_HALVES.toNanos();
            }
            if (loop.hasBeenAwake(sinceNs, tick.multipliedBy(wariness * (stage == Stage.PINGING ? 1L : 2L)))) {
                sinceNs = loop.awakeNs();
                hasLostCall &= stage == Stage.SOUND;
                stage = stage == Stage.SOUND ? Stage.PINGING : Stage.SEARCHING;
                ping(way);
                if (stage == Stage.SEARCHING) {
                    otherWays().forEach(this::ping);
                }
            }
        }

        private void ping(Address by) {
            long sentNs = loop.awakeNs();
            loop.when(
                    send(by, PING, loop.timings().tailSilence(), part -> {}),
                    answer -> {
                        if (by.equals(way)) {
                            heard();
                        } else if (stage == Stage.SEARCHING) {
                            takeUnlessHeard(by, Duration.ofNanos(loop.awakeNs() - sentNs));
                        }
                    },
                    failure -> {});
        }

        private void takeUnlessHeard(Address by, Duration took) {
            loop.schedule(took.multipliedBy(2).plus(tick.multipliedBy(wariness - 1)), () -> {
                if (stage == Stage.SEARCHING) {
                    take(by);
                    List.copyOf(open).forEach(Call::changeWay);
                }
            });
        }

        private void tryDirectLink() {
            triesDirectLink = true;
            loop.when(
                    send(peer, PING, loop.timings().linkSilence(), part -> {}),
                    answer -> {
                        triesDirectLink = false;
                        if (++directPings >= PINGS_TO_RETURN && !way.equals(peer)) {
                            take(peer);
                        }
                    },
                    failure -> {
                        triesDirectLink = false;
                        directPings = 0;
                    });
        }

        private void take(Address by) {
            way = by;
            directPings = 0;
            stage = Stage.SOUND;
            heard();
        }

        private void heard() {
            if (stage == Stage.SEARCHING) {
                wariness = Math.min(2 * wariness, MOST_WARINESS);
                waryNs = loop.awakeNs();
            }
            stage = Stage.SOUND;
            sinceNs = loop.awakeNs();
            hasLostCall = false;
        }

        /** A peer that the metadata has as down is sought through nobody. */
        private List<Address> otherWays() {
            List<Address> running = new ArrayList<>(metadata.state().members().values().stream()
                    .filter(member -> member.up() && FORWARDERS.contains(member.role()))
                    .map(Member::address)
                    .toList());
            List<Address> ways = new ArrayList<>(List.of(peer));
            if (running.remove(peer)) {
                Collections.shuffle(running, loop.random());
                ways.addAll(running.subList(0, Math.min(running.size(), MOST_CANDIDATES)));
            }
            ways.remove(way);
            return ways;
        }

        private <R> CompletableFuture<R> send(
                Address by, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
            if (by.equals(peer)) {
                return network.call(peer, request, timeout, earlyParts);
            }
            // No handshake tells what the peer knows, but every node knows the cluster's level.
            int level = Math.max(metadata.state().format(), Levels.OWN.least());
            Forward forward;
            try {
                forward = new Forward(peer, Wrapped.of(request, level), timeout.toMillis());
            } catch (Failure tooNew) {
                return loop.sleep(Duration.ZERO).thenCompose(later -> CompletableFuture.failedFuture(tooNew));
            }
            return network.call(by, forward, timeout, part -> earlyParts.accept(answerTo(request, part)))
                    .thenApply(answer -> answerTo(request, answer));
        }

        /** It ends with the first answer by any way, or when its latest attempt is lost. */
        private final class Call<R> {
            private final CompletableFuture<R> result = new CompletableFuture<>();
            private final Request<R> request;
            private final long deadlineNs;
            private final Consumer<R> earlyParts;
            private final boolean resends;
            private int attempts;

            Call(Request<R> request, long deadlineNs, Consumer<R> earlyParts, boolean resends) {
                this.resends = resends;
                this.earlyParts = earlyParts;
                this.request = request;
                this.deadlineNs = deadlineNs;
            }

            void changeWay() {
                if (resends) {
                    send();
                } else {
                    open.remove(this);
                    result.completeExceptionally(Failure.unknown("the link to " + peer + " has failed"));
                }
            }

            void send() {
                int attempt = ++attempts;
                Address by = way;
                loop.when(
                        Route.this.send(by, request, Duration.ofNanos(Math.max(1, deadlineNs - loop.nowNs())), part -> {
                            if (!result.isDone()) {
                                earlyParts.accept(part);
                            }
                        }),
                        answer -> {
                            if (by.equals(way)) {
                                heard();
                            }
                            open.remove(this);
                            result.complete(answer);
                        },
                        failure -> {
                            boolean lost = failure.kind() == Failure.Kind.UNKNOWN;
                            if (!lost && by.equals(way)) {
                                heard();
                            }
                            if (!lost || attempt == attempts) {
                                hasLostCall |= lost;
                                open.remove(this);
                                result.completeExceptionally(failure);
                            }
                        });
            }
        }
    }
}
