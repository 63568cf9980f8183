package dev.shardlog.client;

import static java.util.Objects.requireNonNull;

import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One call's writes, split into an entry for each shard, and the acks that have come back. */
final class Submission {
    /** The writes of one shard, on their way. */
    final class Part {
        final int shard;
        final int count;
        final int bytes;
        /** The part that follows it in its entry. */
        @Nullable
        Part next;

        /** A shard in the high half and a write's place in the low half, so that sorting groups them and keeps their order. */
        private final long[] order;

        private final int from;
        /** Saves a look into {@link #order}, which by the time of the answer is seldom in the processor's cache. */
        private final int firstPlace;

        private @Nullable Entry entry;

        private Part(Entry entry, long[] order, int from) {
            this.entry = entry;
            this.shard = entry.shard();
            this.count = entry.count();
            this.bytes = entry.size();
            this.order = order;
            this.from = from;
            this.firstPlace = (int) order[from];
        }

        Submission submission() {
            return Submission.this;
        }

        /** The place in the call of one of its writes. */
        int placeOf(int write) {
            return write == 0 ? firstPlace : (int) order[from + write];
        }

        /** Known until the entry is taken. */
        boolean matches(int fingerprint) {
            return requireNonNull(entry).matches(fingerprint);
        }

        /** Called once. The bytes then live no longer than the taker needs them. */
        Entry takeEntry() {
            Entry taken = requireNonNull(entry);
            entry = null;
            return taken;
        }

        void acknowledge(long position, long timestamp) {
            for (int i = 0; i < count; i++) {
                int place = placeOf(i);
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

    /** Its place among its producer's calls. */
    long number;

    private final String[] names;
    private final Ack[] acks;
    private final AckListener listener;
    private int unacked;

    Submission(List<Write> writes, AckListener listener) {
        this.listener = listener;
        this.names = new String[writes.size()];
        this.acks = new Ack[writes.size()];
        this.unacked = writes.size();
        int place = 0;
        for (Write write : writes) {
            names[place++] = write.index();
        }
        if (writes.isEmpty()) {
            result.complete(List.of());
        }
    }

    /** Encodes writes, by their places in the call, and leaves out the null ones. Any thread may call. */
    List<Part> split(@Nullable Write[] writes, int shards) {
        return encode(writes, shards, Entry::of);
    }

    /** The same, and each entry names the whole, so that a shard can tell its part of one request from the same part of another. */
    List<Part> splitAsRequest(@Nullable Write[] writes, int shards, long epoch) {
        List<Part> parts = encode(
                writes,
                shards,
                epoch == 0 ? Entry::partOfRequest : (shard, part) -> Entry.partOfNamedRequest(shard, part, epoch));
        ByteBuffer content = ByteBuffer.allocate(Integer.BYTES * (2 * parts.size() + writes.length));
        for (Part part : parts) {
            content.putInt(requireNonNull(part.entry).checksum()).putInt(part.count);
            for (int write = 0; write < part.count; write++) {
                content.putInt(part.placeOf(write));
            }
        }
        long hash = Bytes.getLong(Bytes.newSha256().digest(content.array()), 0);
        parts.forEach(part -> requireNonNull(part.entry).setRequest(hash, parts.size()));
        return parts;
    }

    private List<Part> encode(@Nullable Write[] writes, int shards, BiFunction<Integer, List<Write>, Entry> encoder) {
        long[] order = new long[writes.length];
        int count = 0;
        for (int place = 0; place < writes.length; place++) {
            Write write = writes[place];
            if (write != null) {
                order[count++] = ((long) write.shard(shards) << 32) | place;
            }
        }
        Arrays.sort(order, 0, count);
        List<Part> parts = new ArrayList<>();
        List<Write> ofShard = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            int shard = (int) (order[i] >>> 32);
            ofShard.add(requireNonNull(writes[(int) order[i]]));
            if (i + 1 == count || order[i + 1] >>> 32 != shard) {
                parts.add(new Part(encoder.apply(shard, ofShard), order, i + 1 - ofShard.size()));
                ofShard.clear();
            }
        }
        return parts;
    }

    /** Throws {@code TOO_LARGE} if a writer would refuse one of the parts. Call before any is sent. */
    static void checkSizes(List<Part> parts) {
        parts.forEach(part -> WriteRules.checkEntry(part.count, part.bytes));
    }

    /** For a call that is logged in part, and so cannot be refused as too large. */
    static Failure restTooLarge(Failure cause) {
        return Failure.conflict("some of the writes went to an index that has been deleted since, and the others do not"
                + " fit under the new one's name: " + cause.getMessage());
    }

    int size() {
        return names.length;
    }

    /** The index or alias that the caller gave a write. */
    String nameOf(int place) {
        return names[place];
    }

    Set<String> names() {
        Set<String> distinct = new HashSet<>(2);
        Collections.addAll(distinct, names);
        return distinct;
    }

    boolean hasAcks() {
        return unacked < acks.length;
    }
}
