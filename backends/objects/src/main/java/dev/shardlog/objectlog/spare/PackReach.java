package dev.shardlog.objectlog.spare;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.Block;
import dev.shardlog.objectlog.format.Keys.Pack;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.spare.SpareStore.Sized;
import dev.shardlog.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** How far the spare packs of one segment go. */
final class PackReach {
    private PackReach() {}

    /** The pack that goes furthest beyond {@code from} with no hole between them, going by the keys. */
    static Optional<Sized> last(List<Sized> packs, long from) {
        Sized last = null;
        for (Sized each : packs.stream()
                .sorted(Comparator.comparingLong(one -> one.pack().offset()))
                .toList()) {
            long length = last == null ? from : last.pack().next();
            if (each.pack().offset() <= length && length < each.pack().next()) {
                last = each;
            }
        }
        return Optional.ofNullable(last);
    }

    /**
     * How many offsets they hold, but no fewer than {@code least}. A pack is put only once all before it have been read back, so
     * only the last may have been damaged on arrival.
     *
     * @param read gives the offset up to which a pack is sound
     */
    static CompletableFuture<Long> length(
            List<Sized> packs, long least, Function<Sized, CompletableFuture<Long>> read) {
        return last(packs, least)
                .map(last -> read.apply(last)
                        .thenCompose(sound -> length(
                                packs.stream()
                                        .filter(pack -> !pack.equals(last))
                                        .toList(),
                                sound > last.pack().offset() ? Math.max(least, sound) : least,
                                read)))
                .orElseGet(() -> completedFuture(least));
    }

    /**
     * How many offsets they hold, by reading each that a reader needs beyond {@code from}, up to {@code limit}.
     *
     * @param read gives the offset up to which a pack is sound
     */
    static CompletableFuture<Long> soundLength(
            Loop loop, List<Sized> packs, long from, long limit, Function<Sized, CompletableFuture<Long>> read) {
        CompletableFuture<Long> walked = new CompletableFuture<>();
        new Runnable() {
            private final Deque<Sized> ahead = packs.stream()
                    .sorted(Comparator.comparingLong(one -> one.pack().offset()))
                    .collect(Collectors.toCollection(ArrayDeque::new));
            private final Queue<Sized> begun = new PriorityQueue<>(
                    Comparator.comparingLong(one -> -one.pack().next()));
            private long length = from;

            @Override
            public void run() {
                while (!ahead.isEmpty() && ahead.getFirst().pack().offset() <= length) {
                    begun.add(ahead.removeFirst());
                }
                Sized furthest = begun.poll();
                if (length >= limit || furthest == null || furthest.pack().next() <= length) {
                    walked.complete(length);
                    return;
                }
                loop.when(
                        read.apply(furthest),
                        sound -> {
                            length = Math.max(length, sound);
                            run();
                        },
                        walked::completeExceptionally);
            }
        }.run();
        return walked;
    }

    /** The offset of the first block that a pack lacks or has damaged, or else its end. */
    static long soundUntil(Pack pack, Table table, byte[] contents) {
        int at = table.bytes();
        long offset = pack.offset();
        for (Table.Run run : table.runs()) {
            int end = at + run.bytes();
            boolean follows = run.segment().equals(pack.first()) && run.offset() == offset;
            while (follows && at < Math.min(end, contents.length)) {
                Block block = Block.parse(contents, at, Math.min(end, contents.length));
                if (block == null
                        || block.offset() != offset
                        || !block.segment().equals(pack.first())) {
                    break;
                }
                at += block.size();
                offset = block.nextOffset();
            }
            if (at != end || offset != run.next()) {
                break;
            }
        }
        return offset;
    }
}
