package dev.shardlog.indexer.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.log.LogSource.Slice;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.messages.ChangeMessages;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A consumer reads every shard's changes from the start, on an indexer whose replays are slow. */
class ChangeReplaysTest {
    private static final int SHARDS = 20;
    private static final String INDEXER = "indexer-1";

    private record Kept(long fromNs, long untilNs) {}

    private static Rig filled() {
        Rig rig = new Rig(1, SHARDS, 1, 1, 4);
        rig.keepsWholeLog = true;
        rig.startAll().create("shop", "{}");
        rig.appendAll(IntStream.range(0, 10 * SHARDS)
                .mapToObj(n -> Write.upsert("shop", "p" + n, "{}"))
                .toList());
        rig.slowWorkers.put(INDEXER, "changes");
        return rig;
    }

    private static void readEveryShard(Rig rig) {
        List<CompletableFuture<ChangeMessages.Page>> pages = IntStream.range(0, SHARDS)
                .mapToObj(shard -> rig.gateway.retry(Duration.ofMillis(20), () -> true, () -> ask(rig, shard)))
                .toList();
        rig.world.runUntil(
                Duration.ofMinutes(3),
                "a page of each shard",
                () -> pages.stream().allMatch(CompletableFuture::isDone));
        for (int shard = 0; shard < SHARDS; shard++) {
            assertThat(pages.get(shard).join().changes().getFirst().id())
                    .isEqualTo(rig.log.get(shard).getFirst().write().id());
        }
    }

    private static CompletableFuture<ChangeMessages.Page> ask(Rig rig, int shard) {
        return rig.gateway
                .network()
                .call(
                        rig.nodes.get(INDEXER).address(),
                        new ChangeMessages.Read(shard, 0, 1, true),
                        Duration.ofSeconds(10))
                .thenApply(page -> {
                    if (page.next() == 0) {
                        throw Failure.retryable("not there yet");
                    }
                    return page;
                });
    }

    @Test
    void fewReadsOfTheLogAreUnderWayAtOnce() {
        Rig rig = filled();
        int[] underWay = {0};
        int[] most = {0};
        rig.replayed = read -> {
            most[0] = Math.max(most[0], ++underWay[0]);
            return read.whenComplete((slice, error) -> underWay[0]--);
        };

        readEveryShard(rig);

        assertThat(most[0]).isBetween(1, 2);
    }

    @Test
    void blocksThatExceedTheirRoomWaitForTheWorkerOneAtATime() {
        Rig rig = filled();
        List<Kept> kept = new ArrayList<>();
        rig.replayed = read -> read.thenApply(slice -> {
            long arrivedNs = rig.world.nowNs();
            return new Slice(
                    slice.next(),
                    () -> {
                        kept.add(new Kept(arrivedNs, rig.world.nowNs()));
                        return slice.records().get();
                    },
                    14 << 20,
                    slice.epoch());
        });

        readEveryShard(rig);

        long mostAtOnce = kept.stream()
                .mapToLong(one -> kept.stream()
                        .filter(other -> other.fromNs() <= one.fromNs() && one.fromNs() < other.untilNs())
                        .count())
                .max()
                .orElseThrow();
        assertThat(mostAtOnce).isOne();
    }
}
