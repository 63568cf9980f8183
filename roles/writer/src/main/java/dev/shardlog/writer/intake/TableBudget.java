package dev.shardlog.writer.intake;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.ShardLog;
import dev.shardlog.protocol.Entry;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Failure;
import dev.shardlog.writer.shard.OwnedShard;
import dev.shardlog.writer.shard.OwnedShards;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps the tables of producers and idempotency keys of all a writer's shards within one budget. Nothing is forgotten early
 * for that: what would add to them is refused retryably, and a takeover waits. A writer that may inherit another's shards
 * keeps half of it free. In 32nds of the budget, with that writer's figures in brackets:
 *
 * <table>
 * <caption>What stops when</caption>
 * <tr><td>producers take 27 (13)</td><td>new producers, but for those of gateways, which all stock clients share</td></tr>
 * <tr><td>all takes 29 (14)</td><td>new keys</td></tr>
 * <tr><td>30 (15)</td><td>all new producers</td></tr>
 * <tr><td>30</td><td>planned moves to this writer</td></tr>
 * <tr><td>32</td><td>takeovers</td></tr>
 * <tr><td>34</td><td>a pipeline's entries, but for one at a time</td></tr>
 * </table>
 */
public final class TableBudget {
    private record Limits(double producerParts, double keyParts, double newcomerParts) {
        /** The writers that run take the parts of those that are down, so the cluster as a whole holds no more than before. */
        Limits withSharesOf(double writers) {
            return new Limits(
                    Math.min(ALONE.producerParts, writers * producerParts),
                    Math.min(ALONE.keyParts, writers * keyParts),
                    Math.min(ALONE.newcomerParts, writers * newcomerParts));
        }
    }

    /** Evenly loaded shards are all due at once, so one turn of the loop packs or sweeps tables of only about this size. */
    public static final long WORK_BYTES = 4 << 20;

    private static final int PARTS = 32;
    private static final Limits ALONE = new Limits(27, 29, 30);
    private static final Limits AS_AN_HEIR = new Limits(13, 14, 15);
    private static final int FULL_PARTS = 30;
    private static final int OVERDRAWN_PARTS = 34;

    /** At least what a new producer or key adds while its entry is pending. */
    private static final int NEWCOMER_BYTES = 200;

    private static final int RECEIPT_BYTES = 64;

    /** A shard whose producers in use take less than this never pays for packing them. */
    private static final int SLACK_BYTES = 64 << 10;

    private final OwnedShards shards;
    private final long partBytes;
    private Limits limits = ALONE;

    /** How many writers' parts this one has. After an inheritance it falls only as shards leave, since their tables do. */
    private double shares = 1;

    private List<Shard> shardsSeen = List.of();
    private Set<String> owners = Set.of();
    private long producerBytes;
    private long usedBytes;
    private long checkpointRoomBytes;

    public TableBudget(OwnedShards shards, long limitBytes) {
        this.shards = shards;
        this.partBytes = limitBytes / PARTS;
    }

    /** Call it once a tick. In between, the counts only grow. */
    public void recount(ClusterState state) {
        List<Member> writers = state.members(Role.WRITER).stream()
                .filter(writer -> !state.hasLeft(writer.name()) && !state.isLeaving(writer.name()))
                .toList();
        long running = writers.stream().filter(Member::up).count();
        boolean mayInherit = running > 1 && shards.all().size() < state.shards().size();
        shares = Math.max(sharesAmongOwners(state, writers), Math.min(shares, sharesOwned(state, writers)));
        limits = mayInherit ? AS_AN_HEIR.withSharesOf(shares) : ALONE;
        long packableBytes = WORK_BYTES;
        producerBytes = 0;
        usedBytes = 0;
        for (OwnedShard shard : shards.all()) {
            ShardLog log = shard.log();
            if (log != null
                    && packableBytes > 0
                    && log.pack(Math.min(SLACK_BYTES, partBytes / shards.all().size()))) {
                packableBytes -= log.producerBytes();
            }
            producerBytes += log == null ? 0 : log.producerBytes();
            usedBytes += log == null ? shard.claimedBytes : log.tableBytes();
        }
        checkpointRoomBytes = partBytes / 2;
    }

    @SuppressWarnings("ReferenceEquality") // States share the list until a shard changes.
    private double sharesAmongOwners(ClusterState state, List<Member> writers) {
        if (state.shards() != shardsSeen) {
            shardsSeen = state.shards();
            owners = shardsSeen.stream().map(Shard::owner).collect(Collectors.toSet());
        }
        long owning = writers.stream()
                .filter(writer -> writer.up() && owners.contains(writer.name()))
                .count();
        return Math.max(1, (double) writers.size() / Math.max(1, owning));
    }

    private double sharesOwned(ClusterState state, List<Member> writers) {
        return (double) shards.all().size()
                / Math.ceilDiv(Math.max(1, state.shards().size()), Math.max(1, writers.size()));
    }

    /** Whether a new entry may be logged. The cluster's own always may, since a deletion waits for them. */
    public boolean admits(Entry entry, boolean isProducerKnown) {
        boolean isKey = entry.producer().isKey();
        boolean fits;
        if (isProducerKnown) {
            fits = entry.window() <= 1 || usedBytes < OVERDRAWN_PARTS * partBytes;
        } else if (isKey) {
            fits = usedBytes < limits.keyParts() * partBytes;
        } else {
            // A gateway's sequences are times.
            fits = hasRoomForProducer(entry.sequence() >= entry.producer().issuedMicros());
        }
        if (!fits && entry.writesTo(index -> true)) {
            return false;
        }
        usedBytes += isProducerKnown ? RECEIPT_BYTES : NEWCOMER_BYTES;
        producerBytes += isProducerKnown || isKey ? 0 : NEWCOMER_BYTES;
        return true;
    }

    /** Shards under an even load are all due at once, and their checkpoints together are as large as their tables. */
    public boolean admitsCheckpoint(int bytes) {
        boolean fits = checkpointRoomBytes > 0;
        checkpointRoomBytes -= fits ? bytes : 0;
        return fits;
    }

    /** Counts so much for a shard's takeover, in place of its last claim; or throws a transient {@link Failure}. */
    public void claim(OwnedShard shard, long bytes) {
        release(shard);
        shard.wantedBytes = bytes;
        if (usedBytes >= PARTS * partBytes) {
            throw new Failure(
                    Failure.Kind.OVERLOADED,
                    "memory for its producers and idempotency keys: add a writer, or give this one a larger heap");
        }
        shard.claimedBytes = bytes;
        usedBytes += bytes;
    }

    public void release(OwnedShard shard) {
        usedBytes -= shard.log() == null ? shard.claimedBytes : 0;
        shard.claimedBytes = 0;
    }

    private boolean hasRoomForProducer(boolean isGateways) {
        return usedBytes < limits.newcomerParts() * partBytes
                && (isGateways || producerBytes < limits.producerParts() * partBytes);
    }

    public long usedBytes() {
        return usedBytes;
    }

    /** Adds its figures, and returns its problems. */
    public List<String> report(Map<String, Long> figures) {
        figures.put("producer_table_bytes", usedBytes);
        if (usedBytes >= FULL_PARTS * partBytes) {
            figures.put(Condition.TABLES_FULL, 1L);
        }
        return hasRoomForProducer(false)
                ? List.of()
                : List.of("it refuses new producers, since the producers and idempotency keys that it remembers fill"
                        + " their share of its heap: add a writer, or give it a larger heap");
    }
}
