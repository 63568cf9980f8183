package dev.shardlog.client;

import static java.util.Objects.requireNonNull;

import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call's writes, split into an entry for each shard, and the acks that have come back. */
final class Submission {
    /** The writes of one shard, on their way. */
    final class Part {
        final int shard;
        final int count;
        final int bytes;

        /** The part that follows it in its shipment. */
        @Nullable
        Part next;

        private final int from;
        /** Saves a look into {@link #order}, which by the time of the answer is seldom in the processor's cache. */
        private final int firstPlace;

        private @Nullable Entry entry;

        private Part(Entry entry, int from) {
            this.entry = entry;
            this.shard = entry.shard();
            this.count = entry.count();
            this.bytes = entry.size();
            this.from = from;
            this.firstPlace = placeOf(from);
        }

        /** Called once. The bytes then live no longer than the taker needs them. */
        Entry takeEntry() {
            Entry taken = requireNonNull(entry);
            entry = null;
            return taken;
        }

        void acknowledge(long position, long timestamp) {
            for (int i = 0; i < count; i++) {
                int place = i == 0 ? firstPlace : placeOf(from + i);
                Ack ack = new Ack(shard, position + i, timestamp);
                acks[place] = ack;
                listener.acked(place, ack);
            }
            unacked -= count;
            if (unacked == 0) {
                result.complete(List.of(acks));
            }
        }

        void fail(Failure failure) {
            result.completeExceptionally(failure);
        }
    }

    final CompletableFuture<List<Ack>> result = new CompletableFuture<>();
    final List<Part> parts = new ArrayList<>();
    final long bytes;

    /** A shard in the high half and a write's place in the low half, so that sorting groups them and keeps their order. */
    private final long[] order;

    private final Ack[] acks;
    private final AckListener listener;
    private int unacked;

    /** Encodes writes that have passed {@link WriteRules}, on the caller's thread. */
    Submission(List<Write> writes, int shards, AckListener listener) {

        this.listener = listener;
        this.acks = new Ack[writes.size()];
        this.unacked = writes.size();
        this.order = new long[writes.size()];
        Write[] indexed = writes.toArray(Write[]::new);
        Arrays.setAll(order, place -> ((long) indexed[place].shard(shards) << 32) | place);
        Arrays.sort(order);
        long size = 0;
        List<Write> ofShard = new ArrayList<>();
        for (int i = 0; i < order.length; i++) {
            ofShard.add(indexed[placeOf(i)]);
            if (i + 1 == order.length || shardOf(i + 1) != shardOf(i)) {
                parts.add(new Part(Entry.of(shardOf(i), ofShard), i + 1 - ofShard.size()));
                size += parts.getLast().bytes;
                ofShard.clear();
            }
        }
        this.bytes = size;
        if (writes.isEmpty()) {
            result.complete(List.of());
        }
    }

    private int shardOf(int sorted) {
        return (int) (order[sorted] >>> 32);
    }

    private int placeOf(int sorted) {
        return (int) order[sorted];
    }
}
