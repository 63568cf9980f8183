package dev.shardlog.broker;

import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** One round of sealing a segment on all of its brokers. It ends as soon as the answers are enough for its caller. */
final class Poll {

    private final BrokerPeers peers;
    private final SegmentId segment;
    private final List<Holder> holders;
    private final Map<Holder, SealSegment.Holding> answers = new LinkedHashMap<>();
    private final Map<Holder, String> excuses = new LinkedHashMap<>();
    private Runnable onProgress = () -> {};

    Poll(BrokerPeers peers, SegmentId segment, Placement placement) {
        this.peers = peers;
        this.segment = segment;
        this.holders = placement.holders();
        for (Holder holder : holders) {
            peers.loop()
                    .when(
                            peers.call(
                                    holder.name(),
                                    new SealSegment(
                                            holder.name(),
                                            segment,
                                            peers.registry().absences(holder.name())),
                                    Loglet.SEAL_TIMEOUT),
                            answer -> {
                                answers.put(holder, answer);
                                onProgress.run();
                            },
                            failure -> {
                                excuses.put(holder, holder.name() + " (" + failure.getMessage() + ")");
                                onProgress.run();
                            });
        }
    }

    /** What is known so far. */
    Evidence evidence() {
        List<Holder> lost = holders.stream()
                .filter(holder -> peers.is(holder.name(), Liveness.LOST))
                .toList();
        List<Holder> givenUp = holders.stream()
                .filter(holder -> peers.registry().lostRuns(holder.name()).contains(holder.incarnation()))
                .toList();
        return new Evidence(holders, new LinkedHashMap<>(answers), lost, givenUp);
    }

    /** Gives the first evidence that is enough, or fails transiently once no more can come. One wait at a time. */
    CompletableFuture<Evidence> until(Predicate<Evidence> enough) {
        CompletableFuture<Evidence> result = new CompletableFuture<>();
        onProgress = () -> {
            Evidence evidence = evidence();
            if (enough.test(evidence)) {
                result.complete(evidence);
            } else if (answers.size() + excuses.size() == holders.size()) {
                result.completeExceptionally(obstacle(evidence));
            }
        };
        onProgress.run();
        return result;
    }

    private Failure obstacle(Evidence evidence) {
        List<String> silent = excuses.entrySet().stream()
                .filter(excuse -> !evidence.lost().contains(excuse.getKey()))
                .map(Map.Entry::getValue)
                .toList();
        return silent.isEmpty()
                ? waitFor("a sound copy of " + peers.registry().describe(segment, evidence.tail(), evidence.tail() + 1)
                                + ", which may have been acknowledged (" + evidence.testimony() + "). "
                                + evidence.remedy())
                        .as(Loglet.SHORTFALL)
                : waitFor(String.join(" or ", silent));
    }

    private Failure waitFor(String what) {
        return Failure.unknown("segment " + segment + " waits for " + what);
    }
}
