package dev.shardlog.archive.mirror;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.LogCopy;
import dev.shardlog.loglet.ReleasedLog;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Deals the packs of busy shards among the services, so that the mirror grows with them as the log does. Only the run keeps count, so
 * a service that fails costs only a request, and perhaps a pack that overlaps another.
 */
final class PackCrew implements LogCopy.Packer {
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(30);

    /** @param since as in {@link Mirror#since}, so that the pack goes to no other bucket */
    @WireName("mirror.pack")
    record Pack(long since, SegmentId segment, long from, long limit) implements Request<LogCopy.Packed> {}

    private final MirrorContext context;
    private final LogCopy own;
    private final String self;
    private final long since;
    private final Set<Integer> busyShards = new HashSet<>();
    private final Map<String, Long> failedNs = new HashMap<>();

    PackCrew(MirrorContext context, LogCopy own, String self, long since) {
        this.context = context;
        this.own = own;
        this.self = self;
        this.since = since;
    }

    /** Another service's side. The state must be of the order that {@code copy} belongs to. */
    static CompletableFuture<LogCopy.Packed> serve(
            MirrorContext context, ClusterState state, LogCopy copy, Pack asked) {
        Segment segment = state.shard(asked.segment().shard()).chain().segments().reversed().stream()
                .filter(each -> each.storedAs().equals(asked.segment()))
                .findFirst()
                .orElseThrow(() -> Failure.retryable("the chain has no segment " + asked.segment()));
        return copy.pack(context.partOf(segment, asked.limit()), asked.from());
    }

    @Override
    public CompletableFuture<LogCopy.Packed> pack(ReleasedLog.Part part, long from) {
        int shard = part.id().shard();
        return helperOf(shard)
                .map(helper -> context.network()
                        .call(helper.address(), new Pack(since, part.id(), from, part.length()), PATIENCE)
                        .exceptionallyCompose(error -> {
                            var _ = Failure.of(error);
                            failedNs.put(helper.name(), context.loop().nowNs());
                            return own.pack(part, from);
                        }))
                .orElseGet(() -> own.pack(part, from))
                .thenApply(packed -> {
                    if (packed.large()) {
                        busyShards.add(shard);
                    } else if (from > 0) {
                        busyShards.remove(shard);
                    }
                    return packed;
                });
    }

    private Optional<Member> helperOf(int shard) {
        List<Member> able = Mirror.keepers(context.metadata().state()).stream()
                .filter(service -> Optional.ofNullable(failedNs.get(service.name()))
                        .map(atNs -> context.loop().hasElapsed(atNs, REST_AFTER_FAILURE))
                        .orElse(true))
                .toList();
        return able.isEmpty() || !busyShards.contains(shard)
                ? Optional.empty()
                : Optional.of(able.get(shard % able.size()))
                        .filter(service -> !service.name().equals(self));
    }
}
