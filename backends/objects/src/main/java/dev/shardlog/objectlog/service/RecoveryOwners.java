package dev.shardlog.objectlog.service;

import dev.shardlog.loglet.Registry;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Who answers for an incarnation's objects. Any service can. Agreeing on one only means that a single catalog and cache
 * serve its readers, its sealers and its cleanup.
 */
public final class RecoveryOwners {
    private RecoveryOwners() {}

    public static boolean isUp(Registry.Server server) {
        return server.liveness() == Registry.Liveness.UP;
    }

    /** Every service, in the order to turn to them: those that are up first, led by the incarnation itself. */
    public static List<Registry.Server> of(long incarnation, List<Registry.Server> servers) {
        return servers.stream()
                .sorted(Comparator.comparing((Registry.Server server) -> !isUp(server))
                        .thenComparing(server -> server.incarnation() != incarnation)
                        .thenComparingLong(server ->
                                new SplittableRandom(incarnation ^ server.name().hashCode()).nextLong()))
                .toList();
    }
}
