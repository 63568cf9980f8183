package dev.shardlog.broker;

import dev.shardlog.broker.store.OffsetSet;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Gives a second copy to every block below a tail that the evidence shows on only one broker. */
final class TailRepair {
    private static final int STEP_BYTES = 1 << 20;

    /** A lossy network leaves many small holes, and one lost message must not hold up the filling of all the others. */
    private static final int WORKERS = 16;

    /** A read or a copy that has had no answer yet. */
    private record Call(CompletableFuture<?> answer, RepairPace pace, Duration patience) {}

    private final BrokerPeers peers;
    private final SegmentId segment;
    private final Evidence evidence;
    private final Function<List<Holder>, RepairPace> paces;
    private final List<Call> calls = new ArrayList<>();
    private long progressNs;
    private boolean stopped;

    TailRepair(BrokerPeers peers, SegmentId segment, Evidence evidence, Function<List<Holder>, RepairPace> paces) {
        this.peers = peers;
        this.segment = segment;
        this.evidence = evidence;
        this.paces = paces;
    }

    /** Whether a message may have been lost. A repair that waits for its turn has none under way. */
    boolean isStalled() {
        return calls.stream().anyMatch(this::isOverdue);
    }

    private boolean isOverdue(Call call) {
        return peers.loop().hasElapsed(progressNs, call.pace().patience());
    }

    /** It gives up its room, begins no further step, and fails. */
    void stop() {
        stopped = true;
        calls.stream()
                .filter(this::isOverdue)
                .toList()
                .forEach(call -> call.pace().ranOut(call.patience()));
        List.copyOf(calls).forEach(call -> call.answer().completeExceptionally(replaced()));
    }

    private static Failure replaced() {
        return Failure.retryable("another repair has taken over");
    }

    private <T> CompletableFuture<T> call(RepairPace pace, Supplier<CompletableFuture<T>> send) {
        if (stopped) {
            return CompletableFuture.failedFuture(replaced());
        }
        CompletableFuture<T> answer = new CompletableFuture<>();
        Call call = new Call(answer, pace, pace.patience());
        calls.add(call);
        progressNs = peers.loop().nowNs();
        peers.loop().when(send.get(), answer::complete, answer::completeExceptionally);
        return answer.whenComplete((value, failure) -> calls.remove(call));
    }

    /** Fails transiently if a broker does. What was copied by then stays, so the next attempt has less to do. */
    CompletableFuture<Done> run() {
        List<CompletableFuture<Done>> workers = new ArrayList<>(Collections.nCopies(WORKERS, Done.now()));
        int turn = 0;
        for (Holder source : evidence.answers().keySet()) {
            for (OffsetSet.Span span : evidence.onlyOn(source).spans()) {
                int worker = turn++ % WORKERS;
                workers.set(worker, workers.get(worker).thenCompose(done -> copy(source, span.from(), span.to())));
            }
        }
        return Futures.all(workers).thenApply(all -> Done.DONE);
    }

    private CompletableFuture<Done> copy(Holder source, long from, long to) {
        CompletableFuture<Done> copied = new CompletableFuture<>();
        step(source, from, to, copied);
        return copied;
    }

    private void step(Holder source, long from, long to, CompletableFuture<Done> copied) {
        if (from >= to) {
            copied.complete(Done.DONE);
            return;
        }
        List<Holder> targets = targets(source);
        RepairPace pace = paces.apply(targets);
        peers.loop()
                .when(
                        pace.window.use(
                                () -> call(
                                        pace,
                                        () -> peers.read(
                                                List.of(source), new ReadBlocks(segment, from, to, STEP_BYTES))),
                                blocks -> blocks.stream().mapToLong(Block::size).sum(),
                                blocks -> call(pace, () -> storeElsewhere(source, targets, pace, blocks))
                                        .thenApply(done -> blocks.getLast().nextOffset())),
                        next -> step(source, next, to, copied),
                        copied::completeExceptionally);
    }

    /** The other holders; or, if they are lost, the spares that will take their places once the segment has ended. */
    private List<Holder> targets(Holder source) {
        List<Holder> others = evidence.holders().stream()
                .filter(holder -> !holder.equals(source) && !evidence.lost().contains(holder))
                .toList();
        return others.isEmpty()
                ? Placements.spares(
                        segment.shard(), List.of(source), peers.registry().servers())
                : others;
    }

    /** Offers the blocks to each target, and is content with the first. */
    private CompletableFuture<Done> storeElsewhere(
            Holder source, List<Holder> targets, RepairPace pace, List<Block> blocks) {
        byte[] joined = Block.join(blocks);
        if (targets.isEmpty()) {
            return CompletableFuture.failedFuture(Failure.unknown("segment " + segment + " is only on " + source.name()
                    + ", and waits for another broker to be added"));
        }
        List<String> excuses = new ArrayList<>();
        CompletableFuture<Done> stored = new CompletableFuture<>();
        long sentNs = peers.loop().nowNs();
        for (Holder target : targets) {
            peers.loop()
                    .when(
                            peers.call(target.name(), new RepairBlocks(target.name(), joined), pace.timeout()),
                            done -> {
                                if (!stored.isDone()) {
                                    pace.stepTook(peers.loop().nowNs() - sentNs);
                                    stored.complete(done);
                                }
                            },
                            failure -> {
                                excuses.add(target.name() + " (" + failure.getMessage() + ")");
                                if (excuses.size() == targets.size()) {
                                    stored.completeExceptionally(Failure.unknown("segment " + segment
                                            + " waits for a second copy on " + String.join(" or ", excuses)));
                                }
                            });
        }
        return stored;
    }
}
