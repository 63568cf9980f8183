package dev.shardlog.cluster.client;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.PlannedHosts;
import dev.shardlog.cluster.Role;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's time: the median of five members' wall clocks, read once a second and carried on by this node's
 * monotonic clock. Whatever is dated goes by it, so one wrong clock changes nothing, not even on its own node.
 *
 * <p>All nodes read the same members, so they agree. No leader takes part. A source that is silent or missing votes for
 * the last median, so it takes three clocks to move a node's time, however few of them answer. Only where every one of three or more
 * hosts has answered does a missing source vote as they do.
 *
 * <p>A source is read at some moment of a round trip, so the readings give bounds for the median. A node moves its time only to keep
 * within them. Two nodes thus come to differ by at most their quickest trips to a source, which is less than a write takes. The same
 * holds for their {@link OrderClock}s, which travel with the readings.
 */
public final class ClusterClock {
    /**
     * To any node.
     *
     * @param orderMicros the {@link OrderClock} of a node that logs writes, and otherwise unset
     */
    @WireName("node.read-clock")
    public record ReadClock(long orderMicros) implements Request<Times> {}

    /**
     * @param clusterMicros the cluster's time, if that node has had it from a majority of clocks
     * @param orderMicros that node's {@link OrderClock}
     */
    public record Times(long wallMicros, @Nullable Long clusterMicros, long orderMicros) {}

    private static final int SOURCES = 5;

    /** The fewest clocks that outvote a wrong one. */
    private static final int QUORUM = 3;

    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration PERIOD_WHILE_UNSET = Duration.ofMillis(50);

    /** A reading is off by at most half its round trip. */
    private static final Duration LONGEST_ROUND_TRIP = Duration.ofSeconds(2);

    /** How long a node that reaches only two clocks, which differ, waits for a third, in a cluster of one or two hosts. */
    private static final Duration TIE_PATIENCE = Duration.ofSeconds(3);

    /** How long the first takeovers after a full stop wait for a node that does not answer. */
    private static final Duration ORDER_PATIENCE = Duration.ofMillis(250);

    /** Clocks this close agree. */
    private static final long AGREES_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** Either of two clocks this close will do: idempotency keys are kept twice this much past their promise. */
    private static final long HARMLESS_MICROS = TimeUnit.SECONDS.toMicros(5);

    private static final Duration REPORTED_SKEW = Duration.ofSeconds(3);
    private static final long UNSET = Long.MIN_VALUE;

    private final Loop loop;
    private final Network network;
    private final Supplier<ClusterState> state;
    private final OrderClock order;
    private volatile boolean logsWrites;

    /** The cluster's time less the monotonic clock's. Readings are kept in the same form, so they do not age. */
    private volatile long offsetMicros = UNSET;

    /** The last median of a quorum. */
    private long medianMicros = UNSET;

    private String self = "";
    private long startedNs;

    ClusterClock(Loop loop, Network network, Supplier<ClusterState> state) {
        this.loop = loop;
        this.network = network;
        this.state = state;
        this.order = new OrderClock(loop);
    }

    /** Begins to read the others' clocks, and to show this one's. */
    void start(String node) {
        if (self.isEmpty()) {
            self = node;
            startedNs = loop.nowNs();
            network.serve(ReadClock.class, asked -> {
                order.hear(asked.orderMicros());
                return CompletableFuture.completedFuture(times());
            });
            loop.execute(this::read);
        }
    }

    /** For a cluster within one process, which has no other clock. */
    public void trustOwn() {
        offsetMicros = ownOffset();
    }

    boolean isSet() {
        return offsetMicros != UNSET;
    }

    long nowMicros() {
        long offset = offsetMicros;
        return offset == UNSET ? loop.wallMicros() : offset + loop.nowNs() / 1000;
    }

    long orderMicros(long atLeastMicros) {
        long known = order.nowMicros();
        if (!logsWrites) {
            logsWrites = true;
        }
        if (known != OrderClock.UNSET && known >= atLeastMicros) {
            return known;
        }
        order.raiseTo(known == OrderClock.UNSET ? Math.max(atLeastMicros, nowMicros()) : atLeastMicros);
        loop.execute(() -> loop.detach(shareOrder()));
        return order.nowMicros();
    }

    long heardOrderMicros() {
        return order.nowMicros();
    }

    void hearOrder(long orderMicros) {
        order.hear(orderMicros);
    }

    /** Other writers would otherwise hear of a jump only after two rounds of readings. */
    CompletableFuture<Done> shareOrder() {
        ClusterState known = state.get();
        List<CompletableFuture<Done>> calls = Stream.concat(
                        sources(known).stream(), known.members(Role.WRITER).stream())
                .filter(member -> !member.name().equals(self))
                .distinct()
                .map(this::shareOrderWith)
                .toList();
        return Futures.all(calls).thenApply(all -> Done.DONE);
    }

    private CompletableFuture<Done> shareOrderWith(Member member) {
        CompletableFuture<Done> waited = new CompletableFuture<>();
        Runnable end = () -> waited.complete(Done.DONE);
        loop.after(
                network.call(member.address(), new ReadClock(order.nowMicros()), LONGEST_ROUND_TRIP)
                        .thenAccept(times -> order.hear(times.orderMicros())),
                end);
        loop.schedule(member.up() ? ORDER_PATIENCE : Duration.ZERO, end);
        return waited;
    }

    private Times times() {
        return new Times(loop.wallMicros(), medianMicros == UNSET ? null : nowMicros(), order.nowMicros());
    }

    /** What health should say of this node's own clock. */
    Optional<String> problem() {
        Duration skew = Duration.of(loop.wallMicros() - nowMicros(), ChronoUnit.MICROS);
        return skew.abs().compareTo(REPORTED_SKEW) < 0
                ? Optional.empty()
                : Optional.of("its clock is " + skew.abs().plusMillis(500).toSeconds() + " s "
                        + (skew.isNegative() ? "behind" : "ahead of") + " the cluster's time");
    }

    private long ownOffset() {
        return loop.wallMicros() - loop.nowNs() / 1000;
    }

    private void read() {
        new Round(state.get()).begin();
    }

    /**
     * Processes on one machine share its clock, so the sources are spread over hosts and zones. Unless there is only
     * one host, none gives a quorum, even while the others are down. Between two, the last median decides.
     */
    static List<Member> sources(ClusterState state) {
        List<Member> left = new ArrayList<>(
                state.members().values().stream().filter(Member::up).toList());
        List<Member> chosen = new ArrayList<>();
        boolean spansHosts = countHosts(state) > 1;
        Comparator<Member> preferred = Comparator.comparing((Member member) -> member.role() != Role.METADATA)
                .thenComparingLong(member -> sharing(chosen, member, ClusterClock::hostOf))
                .thenComparingLong(member -> sharing(chosen, member, Member::zone))
                .thenComparing(Member::name);
        while (chosen.size() < SOURCES && !left.isEmpty()) {
            chosen.add(left.stream().min(preferred).orElseThrow());
            left.remove(chosen.getLast());
            left.removeIf(member -> spansHosts && sharing(chosen, member, ClusterClock::hostOf) >= QUORUM - 1);
        }
        return chosen;
    }

    /** A host whose nodes are down may return to outvote the others. So may one that has yet to join, but not one whose nodes are removed or lost. */
    private static long countHosts(ClusterState state) {
        Set<String> joined = new HashSet<>();
        Set<String> left = new HashSet<>();
        for (Member member : state.members().values()) {
            joined.add(hostOf(member));
            if (member.liveness() != Liveness.LOST) {
                left.add(hostOf(member));
            }
        }
        return (long) left.size() + Math.max(0, PlannedHosts.of(state) - joined.size());
    }

    private static String hostOf(Member member) {
        return member.address().host();
    }

    private static long sharing(List<Member> chosen, Member member, Function<Member, String> place) {
        return chosen.stream().map(place).filter(place.apply(member)::equals).count();
    }

    /** One reading of each source. */
    private final class Round {
        private final List<Member> sources;
        private final List<Long> readings = new ArrayList<>();
        private final List<Long> lowest = new ArrayList<>();
        private final List<Long> highest = new ArrayList<>();

        /** By host, the place of its first reading. */
        private final Map<String, Integer> byHost = new HashMap<>();

        private final List<Long> othersTimes = new ArrayList<>();
        private final long hosts;
        private boolean includesOwn;
        private int open = 1;

        /** The state may have this node on a host that it has left, so its own clock has no vote among hosts. */
        Round(ClusterState state) {
            this.hosts = countHosts(state);
            this.sources = sources(state).stream()
                    .filter(source -> hosts < QUORUM
                            || medianMicros != UNSET
                            || !source.name().equals(self))
                    .toList();
        }

        void begin() {
            for (Member source : sources) {
                if (source.name().equals(self)) {
                    includesOwn = true;
                    long beforeNs = loop.nowNs();
                    note(source, times(), beforeNs);
                } else {
                    ask(source);
                }
            }
            closeOne();
        }

        private void ask(Member source) {
            long askedNs = loop.nowNs();
            open++;
            ReadClock request = new ReadClock(logsWrites ? order.nowMicros() : OrderClock.UNSET);
            loop.when(
                    network.call(source.address(), request, LONGEST_ROUND_TRIP),
                    times -> {
                        order.hear(times.orderMicros());
                        // If this node was paused, the answer can come before the timeout and yet be old.
                        if (!loop.hasElapsed(askedNs, LONGEST_ROUND_TRIP)) {
                            long readAtMicros = note(source, times, askedNs);
                            if (times.clusterMicros() != null) {
                                othersTimes.add(times.clusterMicros() - readAtMicros);
                            }
                        }
                        closeOne();
                    },
                    silent -> closeOne());
        }

        /** Takes a clock that was read between then and now, and gives the middle of that time. */
        private long note(Member source, Times times, long askedNs) {
            if (medianMicros != UNSET || !source.name().equals(self)) {
                byHost.putIfAbsent(hostOf(source), readings.size());
            }
            long wallMicros = times.wallMicros();
            long nowNs = loop.nowNs();
            long readAtMicros = (askedNs + (nowNs - askedNs) / 2) / 1000;
            readings.add(wallMicros - readAtMicros);
            lowest.add(wallMicros - nowNs / 1000 - 1);
            highest.add(wallMicros - askedNs / 1000 + 1);
            return readAtMicros;
        }

        private void adoptReadings() {
            long low = medianWith(lowest, offsetMicros);
            long high = medianWith(highest, offsetMicros);
            medianMicros = medianWith(readings, medianMicros);
            boolean isNear = isSet() && allAgree(List.of(offsetMicros, medianMicros));
            offsetMicros = Math.clamp(isNear ? offsetMicros : ownOffset(), low, high);
        }

        /** Sources that all answer and agree need no tie broken, and each node would break it in its own way. */
        private long medianWith(List<Long> cast, long forSilent) {
            List<Long> votes = new ArrayList<>(cast);
            boolean unanimous = readings.size() == sources.size() && allAgree(readings);
            if (!unanimous && hosts >= QUORUM && byHost.size() == hosts) {
                votes.addAll(Collections.nCopies(SOURCES - sources.size(), lowerMedian(oneForEachHost(cast))));
            }
            while (medianMicros != UNSET && !unanimous && votes.size() < SOURCES) {
                votes.add(forSilent);
            }
            return lowerMedian(votes);
        }

        private List<Long> oneForEachHost(List<Long> cast) {
            return byHost.values().stream().map(cast::get).toList();
        }

        private void closeOne() {
            open--;
            // A node that has no time yet does not wait for a silent source, since its takeovers wait for the time.
            if (!isSet() && readings.size() >= QUORUM && allAgree(readings)) {
                adoptReadings();
            } else if (open == 0
                    && medianMicros == UNSET
                    && (hosts >= QUORUM || (hosts > 1 && !othersTimes.isEmpty()))) {
                settleByHosts();
            } else if (open == 0 && readings.size() >= QUORUM) {
                adoptReadings();
            } else if (open == 0 && !isSet()) {
                settleForLess();
            }
            if (open == 0) {
                loop.schedule(isSet() ? PERIOD : PERIOD_WHILE_UNSET, ClusterClock.this::read);
            }
        }

        /**
         * With no last median to break a tie, each host has one vote. Either of two that differ may be the wrong one. Nodes
         * that were running before know which, and without them this node waits for a third host.
         */
        private void settleByHosts() {
            List<Long> heard = oneForEachHost(readings);
            List<Long> votes = heard.size() >= QUORUM
                            || (heard.size() == 2 && Math.abs(heard.getFirst() - heard.getLast()) <= HARMLESS_MICROS)
                    ? heard
                    : othersTimes;
            if (!votes.isEmpty()) {
                medianMicros = lowerMedian(votes);
                adopt(votes);
            }
        }

        /** With this node's clock as one more vote. Of two that differ it takes the earlier, which expires nothing. */
        private void settleForLess() {
            List<Long> votes = new ArrayList<>(readings);
            if (!includesOwn) {
                votes.add(ownOffset());
            }
            if (votes.size() >= QUORUM
                    || (votes.size() == 2 && (allAgree(votes) || loop.hasElapsed(startedNs, TIE_PATIENCE)))) {
                adopt(votes);
            }
        }
    }

    /** For a first time, which the next round with a quorum makes exact. */
    private void adopt(List<Long> votes) {
        long median = lowerMedian(votes);
        if (votes.size() >= QUORUM) {
            medianMicros = median;
        }
        long own = ownOffset();
        offsetMicros = allAgree(List.of(median, own)) ? own : median;
    }

    private static boolean allAgree(List<Long> readings) {
        return Collections.max(readings) - Collections.min(readings) <= AGREES_MICROS;
    }

    private static long lowerMedian(List<Long> readings) {
        return readings.stream().sorted().toList().get((readings.size() - 1) / 2);
    }
}
