package dev.shardlog.broker;

import dev.shardlog.broker.store.BlockStore;
import dev.shardlog.broker.store.OffsetSet;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Stores each block of a repair once, however often it is sent. A slow disk would otherwise fall behind its own resends. */
final class RepairIntake {
    private record Place(SegmentId segment, long offset) {
        static Place of(Block block) {
            return new Place(block.segment(), block.offset());
        }
    }

    private final BlockStore store;
    private final Map<Place, CompletableFuture<Done>> queued = new HashMap<>();

    RepairIntake(BlockStore store) {
        this.store = store;
    }

    /** Completes once all of these blocks are synced here. */
    CompletableFuture<Done> store(byte[] joined) {
        Map<SegmentId, OffsetSet> held = new HashMap<>();
        List<CompletableFuture<Done>> awaited = new ArrayList<>();
        List<Block> fresh = new ArrayList<>();
        for (Block block : Block.split(joined)) {
            CompletableFuture<Done> earlier = queued.get(Place.of(block));
            if (earlier != null) {
                awaited.add(earlier);
            } else if (held.computeIfAbsent(block.segment(), store::held).reachFrom(block.offset())
                    < block.nextOffset()) {
                fresh.add(block);
            }
        }
        if (!fresh.isEmpty()) {
            store.requireRoom(true);
            List<Place> places = fresh.stream().map(Place::of).toList();
            CompletableFuture<Done> synced = store.write(Block.join(fresh), fresh);
            places.forEach(place -> queued.put(place, synced));
            awaited.add(synced.whenComplete((done, diskFull) -> places.forEach(queued::remove)));
        }
        return Futures.all(awaited).thenApply(all -> Done.DONE);
    }
}
