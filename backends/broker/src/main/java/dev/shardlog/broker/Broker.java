package dev.shardlog.broker;

import dev.shardlog.broker.store.BlockStore;
import dev.shardlog.broker.store.ReceiptFiles;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Erasure;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Presence;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The broker service. It has no leader: it stores what writers send, answers for what it holds, and mends itself. */
public final class Broker {
    private final Loop loop;
    private final Registry registry;
    private final Presence presence;
    private final AppendGuard gate;
    private final Lapses lapses;

    /** Starts serving once the disk has been read. Until then requests fail as retryable. */
    public Broker(Loop loop, Network network, Disk disk, Registry registry, Presence presence, BrokerTuning tuning) {
        this.loop = loop;
        this.registry = registry;
        this.presence = presence;
        this.gate = new AppendGuard(loop, registry);
        this.lapses = new Lapses(loop, registry, presence.name(), gate::lapsed);
        presence.report(Condition.STARTING);
        loop.when(
                BlockStore.open(loop, disk, tuning.store(), this::isDead, () -> Erasure.period(registry.retention()))
                        .thenCompose(store -> {
                            ReceiptFiles receipts = new ReceiptFiles(loop, disk, store, gate::isOpen, gate::recent);
                            return receipts.start(presence.incarnation()).thenRun(() -> {
                                serve(network, store, receipts);
                                new Reconciler(
                                                new BrokerPeers(loop, network, registry),
                                                presence,
                                                store,
                                                receipts,
                                                tuning)
                                        .start();
                            });
                        }),
                started -> {},
                loop::fail);
    }

    private void serve(Network network, BlockStore store, ReceiptFiles receipts) {
        network.serveInParts(AppendBlocks.class, (request, early) -> append(store, receipts, request, false, early));
        network.serve(StoreInReserve.class, request -> append(store, receipts, request.append(), true, part -> {}));
        DiskReturn returned = new DiskReturn(loop, registry, presence.name(), receipts::runsSinceEmpty);
        network.serve(SealSegment.class, request -> {
            requireMetadata();
            requireName(request.broker());
            lapses.hear(request.absences());
            returned.requireTold();
            return seal(store, receipts, request.segment());
        });
        network.serve(SealShard.class, request -> sealAll(store, receipts, request));
        network.serve(ReadBlocks.class, request -> read(store, request));
        RepairIntake repairs = new RepairIntake(store);
        network.serve(RepairBlocks.class, request -> {
            requireMetadata();
            requireName(request.broker());
            return repairs.store(request.blocks());
        });
    }

    /** A broker takes no metadata that lacks what it has seen. The caller may work under such, and mean other segments by the same ids. */
    private void requireMetadata() {
        if (registry.version() == 0) {
            throw Failure.retryable(presence.name() + " waits for the metadata store");
        }
    }

    /** These answers count as one holder's word. An append names an incarnation, and a block that is read names itself. */
    private void requireName(String wanted) {
        if (!wanted.equals(presence.name())) {
            throw Failure.retryable(presence.name() + " listens at the address of " + wanted);
        }
    }

    private CompletableFuture<AppendBlocks.Synced> append(
            BlockStore store,
            ReceiptFiles receipts,
            AppendBlocks request,
            boolean inReserve,
            Consumer<AppendBlocks.Synced> early) {
        // This is why a seal can live in memory: a broker that has forgotten one is another incarnation.
        if (request.incarnation() != presence.incarnation()) {
            throw Failure.conflict(presence.name() + " has restarted");
        }
        if (request.isProbe()) {
            gate.lapsed();
        }
        try {
            store.requireRoom(inReserve);
        } catch (Failure overloaded) {
            gate.lapsed();
            throw overloaded;
        }
        List<Block> blocks = Block.split(request.blocks());
        CompletableFuture<AppendBlocks.Synced> answer = new CompletableFuture<>();
        List<Block> kept = new ArrayList<>(blocks.size());
        Set<SegmentId> sealed = new LinkedHashSet<>();
        for (Block block : blocks) {
            if (gate.admit(block.segment(), answer)) {
                kept.add(block);
            } else {
                sealed.add(block.segment());
                // The slowest broker may hear of a segment's end before its last blocks, and would only refill them.
                if (registry.fate(block.segment()) instanceof Fate.Ended(long length) && block.offset() < length) {
                    kept.add(block);
                }
            }
        }
        request.closed().forEach(gate::seal);
        byte[] joined = kept.size() == blocks.size() ? request.blocks() : Block.join(kept);
        AppendBlocks.Synced synced = new AppendBlocks.Synced(List.copyOf(sealed));
        loop.when(
                inReserve
                        ? storeCheckpoint(store, receipts, joined, kept)
                        : store.write(joined, kept).thenCompose(done -> {
                            if (receipts.areSlow()) {
                                early.accept(synced);
                            }
                            return receipts.add(kept);
                        }),
                done -> answer.complete(synced),
                answer::completeExceptionally);
        return answer;
    }

    /** It can do without receipts: nothing relies on a checkpoint until the chain records it, and a takeover then insists on it. */
    private static CompletableFuture<Done> storeCheckpoint(
            BlockStore store, ReceiptFiles receipts, byte[] joined, List<Block> blocks) {
        return store.writeInReserve(joined, blocks)
                .thenCompose(done -> receipts.add(blocks).exceptionally(diskFull -> {
                    var _ = Failure.of(diskFull);
                    return done;
                }));
    }

    private CompletableFuture<SealSegment.Holding> seal(BlockStore store, ReceiptFiles receipts, SegmentId segment) {
        lapses.checkForPause();
        gate.seal(segment);
        return gate.settled(segment)
                .thenApply(done -> new SealSegment.Holding(
                        presence.incarnation(),
                        store.held(segment),
                        store.damaged(segment),
                        isDead(segment),
                        receipts.runsSinceEmpty(),
                        receipts.unsureFrom(segment),
                        gate.keptUp(segment)));
    }

    private CompletableFuture<SealShard.Holdings> sealAll(BlockStore store, ReceiptFiles receipts, SealShard request) {
        requireName(request.broker());
        requireMetadata();
        return Futures.all(store.segmentsOf(request.shard())
                        .filter(id -> request.asksFor(id) && !isDead(id))
                        .limit(SealShard.PAGE)
                        .map(id -> seal(store, receipts, id).thenApply(holding -> new SealShard.Held(id, holding)))
                        .toList())
                .thenApply(page ->
                        new SealShard.Holdings(page, !receipts.runsSinceEmpty().isEmpty()));
    }

    private CompletableFuture<ReadBlocks.Joined> read(BlockStore store, ReadBlocks request) {
        requireMetadata();
        if (isDead(request.segment())) {
            throw CopyReader.gone(request.segment());
        }
        CompletableFuture<byte[]> blocks = gate.isBeingTakenOver(request.segment())
                ? store.readUrgently(request.segment(), request.offset(), request.limit(), request.maxBytes())
                : store.read(request.segment(), request.offset(), request.limit(), request.maxBytes());
        return blocks.thenApply(ReadBlocks.Joined::new);
    }

    private boolean isDead(SegmentId segment) {
        return registry.fate(segment) instanceof Fate.Dead;
    }
}
