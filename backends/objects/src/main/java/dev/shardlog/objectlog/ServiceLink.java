package dev.shardlog.objectlog;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.ServiceMessages.ProbeUploader;
import dev.shardlog.objectlog.ServiceMessages.Progress;
import dev.shardlog.objectlog.ServiceMessages.UploadBlocks;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's traffic with one incarnation of one service. */
final class ServiceLink {
    private static final Duration FLUSH_GAP = Duration.ofMillis(2);
    private static final Duration APPEND_TIMEOUT = UploadIntake.PATIENCE.plusSeconds(1);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final int MESSAGE_BYTES = 1 << 20;
    private static final long MAX_IN_FLIGHT_BYTES = 128 << 20;
    private static final long MIN_WINDOW_BYTES = 4L * MESSAGE_BYTES;
    private static final int WINDOW_GROWTH_DIVISOR = 6;
    private static final int MIN_BACKOFF_MS = 10;
    private static final int MAX_BACKOFF_MS = 320;

    /** A block in a message. */
    private record Sent(ObjectAppender appender, long next, int pass) {}

    private final Loop loop;
    private final Network network;
    private final Placement.Holder holder;
    private final Reachability reachability = new Reachability();
    private final Set<ObjectAppender> appenders = new LinkedHashSet<>();
    private final LinkedHashSet<ObjectAppender> ready = new LinkedHashSet<>();
    private final Set<Consumer<Failure>> calls = new LinkedHashSet<>();
    private final Trigger flushing;
    private List<SegmentId> closed = new ArrayList<>();
    private Registry.@Nullable Server server;
    private long inFlightBytes;

    /** A refusal wastes every message behind it too, so the link then sends less, and slowly more again. */
    private long windowBytes = MAX_IN_FLIGHT_BYTES;

    private long progressNs = Long.MIN_VALUE;
    private int backoffMs = MIN_BACKOFF_MS;
    private boolean backingOff;
    private boolean over;

    ServiceLink(Loop loop, Network network, Placement.Holder holder) {
        this.loop = loop;
        this.network = network;
        this.holder = holder;
        this.flushing = new Trigger(loop, FLUSH_GAP, this::flush);
    }

    /** Whether new segments may be placed there. */
    boolean isUsable() {
        return !over && !reachability.isSilent();
    }

    /** When the service last confirmed a block of any segment. */
    long progressNs() {
        return progressNs;
    }

    boolean isWell() {
        return !over && reachability.isWell();
    }

    /** Whether nothing uses the link, and nothing that it has learned still matters. */
    boolean isSpent() {
        return appenders.isEmpty()
                && calls.isEmpty()
                && (server == null || !server.holder().equals(holder));
    }

    /** Takes note of the latest run under the holder's name. */
    void follow(List<Registry.Server> servers) {
        for (Registry.Server latest : servers) {
            if (latest.name().equals(holder.name()) && !latest.equals(server)) {
                boolean wasListed = server != null && server.holder().equals(holder);
                server = latest;
                if (wasListed && (!latest.holder().equals(holder) || latest.liveness() == Registry.Liveness.LOST)) {
                    over = true;
                }
                flushing.request();
            }
        }
    }

    Loglet.Appender open(SegmentId segment, Loglet.Listener listener) {
        ObjectAppender appender = new ObjectAppender(this, segment, listener);
        appenders.add(appender);
        flushing.request();
        return appender;
    }

    void hasWork(ObjectAppender appender) {
        ready.add(appender);
        flushing.request();
    }

    void detach(ObjectAppender appender) {
        appenders.remove(appender);
        ready.remove(appender);
    }

    void offerSeal(SegmentId segment) {
        closed.add(segment);
        flushing.request();
    }

    /** A call that may take long, but fails as soon as the service falls silent. */
    <R> CompletableFuture<R> call(Address address, Request<R> request, Duration timeout) {
        CompletableFuture<R> result = new CompletableFuture<>();
        Consumer<Failure> abort = result::completeExceptionally;
        calls.add(abort);
        loop.when(network.call(address, request, timeout), result::complete, failure -> {
            reachability.doubt();
            abort.accept(failure);
        });
        return result.whenComplete((answer, error) -> calls.remove(abort));
    }

    void tick() {
        boolean busy = !calls.isEmpty() || appenders.stream().anyMatch(ObjectAppender::isWaiting);
        if (server == null || !(busy || (reachability.needsProbing() && RecoveryOwners.isUp(server)))) {
            return;
        }
        if (reachability.probed()) {
            abortCalls();
        }
        probe(server.address());
    }

    private void probe(Address address) {
        long startNs = loop.nowNs();
        loop.when(network.call(address, new ProbeUploader(), PROBE_TIMEOUT), reachability::heard, failure -> {
            if (failure.kind() == Failure.Kind.OVERLOADED || loop.hasElapsed(startNs, Reachability.TICK)) {
                return;
            }
            if (reachability.refused()) {
                abortCalls();
            } else {
                probe(address);
            }
        });
    }

    private void abortCalls() {
        Failure silence = Failure.unknown(holder.name() + " does not answer");
        List.copyOf(calls).forEach(abort -> abort.accept(silence));
    }

    private void flush() {
        if (over) {
            closed.clear();
            List.copyOf(appenders).forEach(appender -> appender.breakOff(UploadIntake.over()));
            return;
        }
        while (server != null && !backingOff && inFlightBytes < windowBytes && !(ready.isEmpty() && closed.isEmpty())) {
            sendMessage(server.address());
        }
    }

    private void sendMessage(Address address) {
        List<Block> blocks = new ArrayList<>();
        List<Sent> sent = new ArrayList<>();
        int bytes = 0;
        while (bytes < MESSAGE_BYTES && !ready.isEmpty()) {
            ObjectAppender appender = ready.getFirst();
            Block block = appender.nextToSend();
            if (block == null) {
                ready.removeFirst();
            } else {
                blocks.add(block);
                sent.add(new Sent(appender, block.nextOffset(), appender.pass()));
                bytes += block.size();
            }
        }
        if (!ready.isEmpty()) {
            ready.addLast(ready.getFirst());
        }
        UploadBlocks request = new UploadBlocks(holder.incarnation(), Block.join(blocks), closed);
        closed = new ArrayList<>();
        int charge = bytes;
        inFlightBytes += charge;
        loop.when(
                network.call(address, request, APPEND_TIMEOUT, part -> apply(sent, part)),
                progress -> {
                    backoffMs = MIN_BACKOFF_MS;
                    if (progress.missed().length == 0) {
                        windowBytes = Math.min(MAX_IN_FLIGHT_BYTES, windowBytes + charge / WINDOW_GROWTH_DIVISOR);
                    }
                    apply(sent, progress);
                    finish(sent, charge);
                },
                failure -> {
                    over |= failure.kind() == Failure.Kind.SEALED;
                    if (failure.kind() == Failure.Kind.OVERLOADED) {
                        windowBytes = Math.clamp(inFlightBytes - charge, MIN_WINDOW_BYTES, windowBytes);
                    }
                    backOff();
                    finish(sent, charge);
                });
    }

    private void apply(List<Sent> sent, Progress progress) {
        reachability.heard();
        if (progress.durable().length > 0) {
            progressNs = loop.nowNs();
        }
        forEach(sent, progress.crowded(), block -> block.appender().markFull());
        forEach(sent, progress.durable(), block -> block.appender().confirm(block.next()));
        forEach(sent, progress.durable(), block -> block.appender().report());
        forEach(
                sent,
                progress.sealed(),
                block -> block.appender().breakOff(new Failure(Failure.Kind.SEALED, "the segment is sealed")));
        forEach(sent, progress.missed(), ServiceLink::doubt);
    }

    private void finish(List<Sent> sent, int charge) {
        inFlightBytes -= charge;
        sent.forEach(ServiceLink::doubt);
        if (over || !ready.isEmpty() || !closed.isEmpty()) {
            flushing.request();
        }
    }

    private void backOff() {
        if (!backingOff) {
            backingOff = true;
            loop.schedule(Duration.ofMillis(backoffMs), () -> {
                backingOff = false;
                flush();
            });
            backoffMs = Math.min(MAX_BACKOFF_MS, backoffMs * 2);
        }
    }

    private static void doubt(Sent block) {
        block.appender().doubt(block.next(), block.pass());
    }

    private static void forEach(List<Sent> sent, long[] indexes, Consumer<Sent> action) {
        BitSet set = BitSet.valueOf(indexes);
        for (int index = set.nextSetBit(0); index >= 0; index = set.nextSetBit(index + 1)) {
            action.accept(sent.get(index));
        }
    }
}
