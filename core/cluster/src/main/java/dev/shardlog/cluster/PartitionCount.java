package dev.shardlog.cluster;

import java.math.BigInteger;
import java.util.Collections;
import java.util.Map;
import java.util.Set;

/**
 * Chooses how many partitions a cluster has. A search pays for each node that it asks, so there are as few as the
 * documents and the writes allow, and further indexers become further replicas.
 */
public final class PartitionCount {
    /** A search of so many takes a few milliseconds, and a new replica downloads them in a minute. */
    private static final long DOCUMENTS_EACH = 2_500_000;

    /** A search numbers a partition's documents with 31 bits. Some are dead, and one partition may be twice another. */
    private static final long MOST_DOCUMENTS_EACH = 500_000_000;

    private static final long BYTES_EACH = 4L << 30;

    /** One thread applies a partition's writes. So many keep it under half busy, and gets and prices wait little for it. */
    private static final long WRITES_PER_SECOND_EACH = 30_000;

    /** A new cluster has no load yet. Its writers are all that it has been told of the load to come. */
    private static final int WRITERS_EACH = 2;

    /** One zone is usually one machine, where a further copy brings no cores, and applies every write once more. */
    private static final int COPIES_IN_ONE_ZONE = 4;

    /**
     * Until the load calls for more partitions, so many zones each get a copy of every one. Searches then stay in their
     * zone, and the loss of a zone leaves two copies.
     */
    private static final int ZONES_WITH_A_COPY = 3;

    /** Up to this many, a partition costs a search little, so nothing needs to be measured first. */
    private static final int MOST_UNMEASURED = 8;

    /** A large cluster starts wider than that: a partition for each three writers, while each can have three machines. */
    private static final int MACHINES_EACH = 3;

    /** What the whole cluster holds and takes, counting one replica. */
    public record Load(long documents, long bytes, long writesPerSecond) {
        public static final Load NONE = new Load(0, 0, 0);

        public Load doubled() {
            return new Load(2 * documents, 2 * bytes, 2 * writesPerSecond);
        }
    }

    private PartitionCount() {}

    /**
     * @param zones the zone of each indexer
     * @param hosts the host of each whose address is known
     */
    public static int wanted(Settings settings, Map<String, String> zones, Map<String, String> hosts, Load load) {
        return Math.max(preferred(settings, zones, Set.copyOf(hosts.values()).size(), load), toHold(settings, load));
    }

    /** With fewer, a partition could outgrow what can be searched. No setting overrules this. */
    public static int toHold(Settings settings, Load load) {
        return Math.clamp(Math.ceilDiv(load.documents(), MOST_DOCUMENTS_EACH), 1, settings.shards());
    }

    private static int preferred(Settings settings, Map<String, String> zones, int machines, Load load) {
        if (settings.partitions() != Settings.AUTO) {
            return Math.min(settings.partitions(), settings.shards());
        }
        int zoneCount = Math.clamp(Set.copyOf(zones.values()).size(), 1, ZONES_WITH_A_COPY);
        int writers = settings.expected(Role.WRITER).size();
        int expected = Math.max(
                Math.min(Math.ceilDiv(writers, WRITERS_EACH), Math.ceilDiv(zones.size(), zoneCount)),
                zoneCount == 1 ? Math.ceilDiv(zones.size(), COPIES_IN_ONE_ZONE) : 1);
        int guess = Math.max(Math.min(expected, MOST_UNMEASURED), Math.min(writers, machines) / MACHINES_EACH);
        int count = settings.replicas() == Settings.AUTO
                ? Math.clamp(guess, needed(settings, zones, load), most(settings, zones))
                : Math.max(least(settings, zones), evenCount(zones.size(), settings.replicas()));
        return Math.min(count, settings.shards());
    }

    /** What the load alone calls for, if both numbers are left to the cluster; otherwise 1. */
    public static int needed(Settings settings, Map<String, String> zones, Load load) {
        if (settings.replicas() != Settings.AUTO || settings.partitions() != Settings.AUTO) {
            return 1;
        }
        long count = Math.max(
                nearest(load.writesPerSecond(), WRITES_PER_SECOND_EACH),
                Math.max(nearest(load.documents(), DOCUMENTS_EACH), nearest(load.bytes(), BYTES_EACH)));
        return Math.clamp(count, 1, most(settings, zones));
    }

    /** More would put several on one indexer, which spreads nothing. */
    private static int most(Settings settings, Map<String, String> zones) {
        return Math.clamp(zones.size() / ReplicaPlacement.LEAST_REPLICAS, 1, settings.shards());
    }

    /** With fewer, a fixed number of replicas would leave an indexer idle, or a partition in one zone. */
    public static int least(Settings settings, Map<String, String> zones) {
        if (settings.replicas() == Settings.AUTO || settings.partitions() != Settings.AUTO) {
            return 1;
        }
        int replicas = Math.min(settings.replicas(), zones.size());
        int largestZone = zones.values().stream()
                .distinct()
                .mapToInt(zone -> Collections.frequency(zones.values(), zone))
                .max()
                .orElse(0);
        int count = Math.ceilDiv(zones.size(), replicas);
        if (replicas > 1 && largestZone < zones.size()) {
            count = Math.max(count, Math.ceilDiv(largestZone, replicas - 1));
        }
        return Math.min(count, settings.shards());
    }

    /** The fewest that give every indexer the same share, if that is few. */
    private static int evenCount(int indexers, int replicas) {
        int count = indexers
                / BigInteger.valueOf(indexers)
                        .gcd(BigInteger.valueOf(Math.min(indexers, replicas)))
                        .intValue();
        return count <= MOST_UNMEASURED ? count : 1;
    }

    private static long nearest(long amount, long each) {
        return (amount + each / 2) / each;
    }
}
