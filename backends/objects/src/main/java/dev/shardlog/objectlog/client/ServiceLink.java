package dev.shardlog.objectlog.client;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.service.ServiceMessages;
import dev.shardlog.objectlog.service.ServiceMessages.Progress;
import dev.shardlog.objectlog.service.ServiceMessages.UploadBlocks;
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
public final class ServiceLink {
    private static final Duration FLUSH_GAP = Duration.ofMillis(2);

    /** For how long after a refusal the link's blocks count as queued. */
    private static final Duration PUSHED_BACK_FOR = Duration.ofSeconds(1);

    private static final Duration OVERLOADED_AFTER = Duration.ofSeconds(2);

    /** For how long after a verdict the shards that leave do so without a lead-in. */
    private static final Duration OVERTAKEN_FOR = Duration.ofMillis(500);

    private static final int MESSAGE_BYTES = 1 << 20;
    private static final long MAX_IN_FLIGHT_BYTES = 128 << 20;

    private static final int MIN_BACKOFF_MS = 10;
    private static final int MAX_BACKOFF_MS = 320;

    /** A block in a message. */
    private record Sent(ObjectAppender appender, long next, int pass) {}

    private final Loop loop;
    private final Network network;
    private final Placement.Holder holder;
    private final ServiceHealth health;
    private final UploadWaits waits;
    private final long sender;
    private final Set<ObjectAppender> appenders = new LinkedHashSet<>();
    private final LinkedHashSet<ObjectAppender> ready = new LinkedHashSet<>();
    private final Set<Consumer<Failure>> calls = new LinkedHashSet<>();
    private final Trigger flushing;
    private List<SegmentId> closed = new ArrayList<>();
    private Registry.@Nullable Server server;
    private long inFlightBytes;

    /** How much may be unanswered, by the service's last word. One message always may. */
    private long windowBytes = MAX_IN_FLIGHT_BYTES;

    private long progressNs = Long.MIN_VALUE;
    private int backoffMs = MIN_BACKOFF_MS;
    private long refusedAtNs;
    private long keptUpAtNs;
    private long overtakenNs;

    private long lastWaitNs;
    private boolean backingOff;
    private boolean over;

    public ServiceLink(Loop loop, Network network, ServiceHealth health, Placement.Holder holder) {
        this.health = health;
        this.sender = loop.random().nextLong();
        this.refusedAtNs = loop.nowNs() - PUSHED_BACK_FOR.toNanos();
        this.keptUpAtNs = loop.nowNs();
        this.overtakenNs = loop.nowNs() - OVERTAKEN_FOR.toNanos();
        this.waits = new UploadWaits(loop);
        this.loop = loop;
        this.network = network;
        this.holder = holder;
        this.flushing = new Trigger(loop, FLUSH_GAP, this::flush);
    }

    /** Whether the service answers, be it only to say that it cannot reach the store. */
    public boolean answers() {
        return !over && health.answers(holder);
    }

    /** When the service last confirmed a block of any segment. */
    long progressNs() {
        return progressNs;
    }

    /** Whether it answers, and can reach the store. */
    public boolean works() {
        return answers() && !health.isStalled(holder);
    }

    /** Whether it has worked for long enough to get its shards back. */
    public boolean isWell() {
        return works() && health.trusts(holder);
    }

    /** Whether the service has more to do than it can take. */
    boolean isPushedBack() {
        return inFlightBytes >= windowBytes || !loop.hasElapsed(refusedAtNs, PUSHED_BACK_FOR);
    }

    /** Whether that has lasted while the service went on confirming. An outage of the store does not count. */
    public boolean isOverloaded() {
        return loop.hasElapsed(keptUpAtNs, OVERLOADED_AFTER);
    }

    UploadWaits waits() {
        return waits;
    }

    void noteOvertaken() {
        overtakenNs = loop.nowNs();
    }

    boolean isOvertaken() {
        return !loop.hasElapsed(overtakenNs, OVERTAKEN_FOR);
    }

    /** Whether nothing uses the link, and nothing that it has learned still matters. */
    public boolean isSpent() {
        return appenders.isEmpty()
                && calls.isEmpty()
                && (server == null || !server.holder().equals(holder));
    }

    /** Takes note of the latest run under the holder's name. */
    public void follow(List<Registry.Server> servers) {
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

    public Loglet.Appender open(SegmentId segment, Loglet.Listener listener) {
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
    public <R> CompletableFuture<R> call(Address address, Request<R> request, Duration timeout) {
        CompletableFuture<R> result = new CompletableFuture<>();
        Consumer<Failure> abort = result::completeExceptionally;
        calls.add(abort);
        loop.when(
                network.call(address, request, timeout),
                answer -> {
                    health.answered(holder);
                    result.complete(answer);
                },
                failure -> {
                    health.doubt(holder);
                    abort.accept(failure);
                });
        return result.whenComplete((answer, error) -> calls.remove(abort));
    }

    public void tick() {
        boolean confirms = progressNs >= loop.nowNs() - PUSHED_BACK_FOR.toNanos();
        if (!confirms || !isPushedBack()) {
            keptUpAtNs = loop.nowNs();
        }
        health.tick(holder, !calls.isEmpty() || inFlightBytes > 0 || !ready.isEmpty());
        if (!health.answers(holder)) {
            abortCalls();
        }
    }

    public void abortCalls() {
        Failure silence = Failure.unknown(holder.name() + " does not answer");
        List.copyOf(calls).forEach(abort -> abort.accept(silence));
    }

    private void flush() {
        if (over) {
            closed.clear();
            List.copyOf(appenders).forEach(appender -> appender.breakOff(ServiceMessages.over()));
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
        Duration patience = patience();
        UploadBlocks request =
                new UploadBlocks(holder.incarnation(), sender, Block.join(blocks), closed, (int) patience.toMillis());
        closed = new ArrayList<>();
        int charge = bytes;
        long sentNs = loop.nowNs();
        long sentAwakeNs = waits.sent();
        inFlightBytes += charge;
        loop.when(
                network.call(
                        address, request, patience.multipliedBy(3).dividedBy(2), part -> apply(sent, sentNs, part)),
                progress -> {
                    backoffMs = MIN_BACKOFF_MS;
                    lastWaitNs = loop.nowNs() - sentNs;
                    waits.answered(sentAwakeNs, progress.durable().length > 0);
                    apply(sent, sentNs, progress);
                    windowBytes = Math.clamp(progress.windowBytes(), 1, MAX_IN_FLIGHT_BYTES);
                    finish(sent, charge);
                },
                failure -> {
                    waits.answered(sentAwakeNs, false);
                    over |= failure.kind() == Failure.Kind.SEALED;
                    if (failure.kind() == Failure.Kind.OVERLOADED) {
                        windowBytes = Math.clamp(inFlightBytes - charge, 1, windowBytes);
                        refusedAtNs = loop.nowNs();
                    } else if (!over) {
                        health.doubt(holder);
                    }
                    backOff();
                    finish(sent, charge);
                });
    }

    /** What is not answered in time is sent again. A service that is behind must not spend its time on such copies. */
    private Duration patience() {
        Duration least = loop.timings().serviceCall();
        return Duration.ofNanos(Math.clamp(4 * lastWaitNs, least.toNanos(), 8 * least.toNanos()));
    }

    private void apply(List<Sent> sent, long sentNs, Progress progress) {
        health.answered(holder);
        if (isPushedBack() || loop.hasElapsed(sentNs, loop.timings().slowAppend())) {
            health.noteBehind(holder);
        }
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
