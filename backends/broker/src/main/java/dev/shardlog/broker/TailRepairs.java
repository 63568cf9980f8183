package dev.shardlog.broker;

import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.SegmentId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Keeps one node's {@link TailRepair}s to one for each segment, however often its tail is asked for. */
final class TailRepairs {
    private record Running(TailRepair repair, CompletableFuture<Long> tail) {}

    private final BrokerPeers peers;
    private final Map<SegmentId, Running> running = new HashMap<>();
    private final Map<List<String>, RepairPace> paces = new HashMap<>();

    TailRepairs(BrokerPeers peers) {
        this.peers = peers;
    }

    /** Gives a tail that has been repaired. It joins a repair that is getting on, and takes the place of one that is not. */
    CompletableFuture<Long> repairedTail(SegmentId segment, Evidence evidence) {
        Running earlier = running.get(segment);
        if (earlier != null && evidence.needsRepair() && !earlier.repair().isStalled()) {
            return earlier.tail();
        }
        Running own = new Running(
                new TailRepair(peers, segment, evidence, this::paceFor),
                earlier == null ? new CompletableFuture<>() : earlier.tail());
        running.put(segment, own);
        if (earlier != null) {
            earlier.repair().stop();
        }
        peers.loop()
                .when(
                        own.repair().run(),
                        done -> {
                            if (running.remove(segment, own)) {
                                own.tail().complete(evidence.tail());
                            }
                        },
                        failure -> {
                            if (running.remove(segment, own)) {
                                own.tail().completeExceptionally(failure);
                            }
                        });
        return own.tail();
    }

    private RepairPace paceFor(List<Holder> targets) {
        return paces.computeIfAbsent(
                targets.stream().map(Holder::name).sorted().toList(), names -> new RepairPace(peers.loop()));
    }
}
