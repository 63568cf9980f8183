package dev.shardlog.objectlog.client;

import dev.shardlog.loglet.PutPace;
import dev.shardlog.loglet.Registry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The services among which a writer deals its shards. Each service that has some makes its own requests, so only the first few do,
 * and the rest stand by.
 *
 * @param line those of the writer's zone, where that has enough of them, since bytes between zones cost money
 * @param active how many of them upload
 */
public record Uploaders(List<Registry.Server> line, int active, boolean isNear) {
    private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

    /** The backend must have a service. The bytes are those of all writers. */
    public static Uploaders of(Registry registry, String zone, double bytesPerS) {
        List<String> writers = registry.writersZones();
        double share = (double) Collections.frequency(writers, zone) / Math.max(1, writers.size());
        List<Registry.Server> all = registry.servers();
        List<Registry.Server> near = all.stream()
                .filter(server -> server.zone().equals(zone) && !server.isRetiring())
                .toList();
        return near.isEmpty()
                        || all.stream().allMatch(server -> server.zone().equals(zone))
                        || !registry.isSelfSufficient(zone)
                ? new Uploaders(all, PutPace.uploadersOfAll(all.size(), bytesPerS, registry.isThrifty()), false)
                : new Uploaders(
                        near, PutPace.uploadersOfZone(near.size(), share * bytesPerS, registry.isThrifty()), true);
    }

    public Uploaders withNoneStandingBy() {
        return new Uploaders(line, line.size(), isNear);
    }

    public Registry.Server firstChoice(int shard) {
        return line.get(slotOf(shard));
    }

    /** In the order in which they take this shard, should its first choice fail. One takes all shards of that service. */
    public List<Registry.Server> standbys(int shard) {
        List<Registry.Server> standbys = new ArrayList<>(line.subList(active, line.size()));
        Collections.rotate(standbys, -slotOf(shard));
        return standbys;
    }

    /** A zone's writers may own every third shard, which a remainder would give to one service of three. */
    private int slotOf(int shard) {
        return isNear ? (int) (shard * GOLDEN_RATIO % 1 * active) : shard % active;
    }
}
