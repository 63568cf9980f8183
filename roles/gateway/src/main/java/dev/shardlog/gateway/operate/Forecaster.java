package dev.shardlog.gateway.operate;

import static java.util.stream.Collectors.toSet;

import dev.shardlog.client.api.Bill;
import dev.shardlog.client.api.SwitchOrder.Forecast;
import dev.shardlog.client.api.SwitchOrder.Outlook;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Economy;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.loglet.PutPace;
import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates what a switch does to the writes' wait and to the month's bill, at the last second's rates. The shards on one backend
 * count as equally busy. journal/bill.md holds its sums against measured runs.
 */
final class Forecaster {
    /** What frames and answers add to the log's bytes. */
    private static final double SENT_PER_BYTE = 1.03;

    /** That of the retail catalog. */
    private static final double COMPRESSION_RATIO = 2.4;

    /** The same in objects, where each shard's few milliseconds are compressed alone. */
    private static final double BUNDLE_RATIO = 2.1;

    /** What marks and misses leave of the indexers' bytes between zones, where they read from the bucket. */
    private static final double STILL_FROM_WRITERS = 0.05;

    /** In each other zone. An object is put twice, and a late get is made again. */
    private static final double GETS_FOR_A_PUT = 0.6;

    private static final double PACK_BYTES = 8 << 20;
    private static final double WINDOW_OBJECT_BYTES = 16 << 20;

    private final ClusterState state;
    private final Map<String, Condition> conditions;

    Forecaster(ClusterState state, Map<String, Condition> conditions) {
        this.state = state;
        this.conditions = conditions;
    }

    /** @param trialMicros a typical trial append on the target */
    Forecast of(OrderCommand.Switch order, long trialMicros) {
        Bill before = Bill.NONE;
        Bill after = Bill.NONE;
        Traffic moving = Traffic.NONE;
        double writesPerS = 0;
        double bytesPerS = 0;
        for (String backend : state.backends().keySet()) {
            Traffic traffic = Traffic.of(state, conditions, backend);
            double moved = shareThatMoves(order, backend);
            double onTarget = backend.equals(order.to()) ? 1 : moved;
            double writes = (double) traffic.writes();
            double bytes = (double) traffic.bytes();
            before = before.plus(bill(backend, writes, bytes));
            after = after.plus(bill(backend, (1 - onTarget) * writes, (1 - onTarget) * bytes));
            writesPerS += onTarget * writes;
            bytesPerS += onTarget * bytes;
            moving = moved > 0 ? moving.and(traffic) : moving;
        }
        after = after.plus(bill(order.to(), writesPerS, bytesPerS));
        Traffic there = Traffic.of(state, conditions, order.to());
        return new Forecast(
                new Outlook(known(moving.p50Micros()), known(moving.p99Micros()), before.rounded()),
                new Outlook(
                        known(there.p50Micros() > 0 ? there.p50Micros() : trialMicros),
                        known(there.p99Micros()),
                        after.rounded()));
    }

    private static @Nullable Long known(long micros) {
        return micros == 0 ? null : micros;
    }

    private double shareThatMoves(OrderCommand.Switch order, String backend) {
        return (double) countOn(backend, order.shards()) / (double) Math.max(1, countOn(backend, state.shardNumbers()));
    }

    private long countOn(String backend, List<Integer> shards) {
        return shards.stream()
                .filter(shard -> state.shard(shard).target().equals(backend))
                .count();
    }

    private Bill bill(String backend, double writesPerS, double bytesPerS) {
        // A byte comes from its client, and goes once to each zone that has a copy of its partition.
        boolean isOnObjects = state.backend(backend).servedBy() != Role.BROKER;
        return transfer(bytesPerS * shareAbroad(), !Economy.neverCompresses(state))
                .plus(transfer(
                        bytesPerS
                                * readingZones()
                                * shareAbroad()
                                * (isOnObjects && !Economy.readsFromWriters(state) ? STILL_FROM_WRITERS : 1),
                        Economy.compresses(state, isOnObjects)))
                .plus(!isOnObjects ? ofBrokers(backend, bytesPerS) : ofServices(backend, writesPerS, bytesPerS));
    }

    private Bill ofBrokers(String backend, double bytesPerS) {
        Duration kept = Duration.ofMillis(LogArchive.keptMillisOn(state, backend));
        Bill copies = transfer(bytesPerS * Bill.COPIES_ON_BROKERS * shareAbroad(), Economy.compresses(state, false))
                .plus(Bill.ofStorage(bytesPerS / Bill.STORED_PER_BYTE, kept, Duration.ZERO));
        return LogArchive.covers(state, backend) ? copies.plus(ofPacks(bytesPerS)) : copies;
    }

    private Bill ofPacks(double bytesPerS) {
        Duration kept = Duration.ofMillis(state.settings().retentionMillis());
        return rewrites(bytesPerS / PACK_BYTES)
                .plus(Bill.ofStorage(bytesPerS / Bill.STORED_PER_BYTE, Duration.ZERO, kept));
    }

    private Bill ofServices(String backend, double writesPerS, double bytesPerS) {
        List<Member> services = up(Role.OBJECT_LOG)
                .filter(service -> service.backend().equals(backend))
                .toList();
        int uploaders = uploadersAmong(services, bytesPerS);
        double putsPerS = uploaders
                * services.stream()
                        .map(service -> PutPace.of(conditions.getOrDefault(service.name(), Condition.STARTING)))
                        .mapToDouble(pace -> pace.putsPerS(
                                writesPerS / uploaders, bytesPerS / uploaders, bytesPerS / uploaders / BUNDLE_RATIO))
                        .average()
                        .orElse(0);
        Set<String> served = zonesOf(services.stream());
        double unserved = up(Role.WRITER)
                .mapToInt(writer -> served.contains(writer.zone()) ? 0 : 1)
                .average()
                .orElse(0);
        return Bill.ofTraffic(
                        0,
                        putsPerS,
                        Economy.readsFromWriters(state)
                                ? 0
                                : putsPerS * Math.max(0, served.size() - 1) * GETS_FOR_A_PUT)
                .plus(rewrites(bytesPerS / BUNDLE_RATIO / WINDOW_OBJECT_BYTES))
                .plus(ofPacks(bytesPerS / BUNDLE_RATIO))
                .plus(transfer(bytesPerS * unserved, Economy.compresses(state, true)));
    }

    private int uploadersAmong(List<Member> services, double bytesPerS) {
        Set<String> zones = zonesOf(services.stream());
        boolean isThrifty = Economy.isThrifty(state);
        double eachWriter = bytesPerS / Math.max(1, up(Role.WRITER).count());
        return zones.size() < 2
                ? PutPace.uploadersOfAll(services.size(), bytesPerS, isThrifty)
                : zones.stream()
                        .mapToInt(zone -> PutPace.uploadersOfZone(
                                countIn(zone, services.stream()),
                                eachWriter * countIn(zone, up(Role.WRITER)),
                                isThrifty))
                        .sum();
    }

    private static int countIn(String zone, Stream<Member> members) {
        return (int) members.filter(member -> member.zone().equals(zone)).count();
    }

    /** An object that replaces others is put, listed and read back. */
    private static Bill rewrites(double objectsPerS) {
        return Bill.ofTraffic(0, 2 * objectsPerS, objectsPerS);
    }

    private static Bill transfer(double bytesPerS, boolean isCompressed) {
        return Bill.ofTraffic(bytesPerS * SENT_PER_BYTE / (isCompressed ? COMPRESSION_RATIO : 1), 0, 0);
    }

    /** How likely a shard's writer is to be in another zone than some node. */
    private double shareAbroad() {
        return 1 - 1.0 / Math.max(1, zonesOf(up(Role.WRITER)).size());
    }

    private double readingZones() {
        return state.layout().partitions().stream()
                .mapToInt(partition -> zonesOf(partition.replicas().stream()
                                .map(state.members()::get)
                                .filter(Objects::nonNull))
                        .size())
                .average()
                .orElse(0);
    }

    private Stream<Member> up(Role role) {
        return state.members(role).stream().filter(Member::up);
    }

    private static Set<String> zonesOf(Stream<Member> members) {
        return members.map(Member::zone).collect(toSet());
    }
}
