package dev.shardlog.cluster.backends;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/**
 * How far some shards' logs are durable, by their writers' word. An end only ever rises.
 *
 * <pre>
 * 0       4       8          16
 * | shard | epoch | position |     for each shard
 * </pre>
 */
public final class DurableEnds {
    /** The owner of this epoch has heard from the backend that all below the position is durable. */
    public record End(int epoch, long position) {
        public static final End NONE = new End(0, 0);
        public static final Comparator<End> ORDER =
                Comparator.comparingInt(End::epoch).thenComparingLong(End::position);
    }

    private static final int ENTRY_BYTES = 16;

    private final NavigableMap<Integer, End> ends = new TreeMap<>();

    public End of(int shard) {
        return ends.getOrDefault(shard, End.NONE);
    }

    public void raise(int shard, End end) {
        ends.merge(shard, end, BinaryOperator.maxBy(End.ORDER));
    }

    /** Takes in what {@link #encode} gave, and returns itself. */
    public DurableEnds raise(byte[] encoded) {
        for (ByteBuffer in = ByteBuffer.wrap(encoded); in.remaining() >= ENTRY_BYTES; ) {
            raise(in.getInt(), new End(in.getInt(), in.getLong()));
        }
        return this;
    }

    DurableEnds only(Collection<Integer> shards) {
        DurableEnds some = new DurableEnds();
        shards.forEach(shard -> some.raise(shard, of(shard)));
        return some;
    }

    KnownEnds positions() {
        return new KnownEnds(IntStream.range(0, ends.isEmpty() ? 0 : ends.lastKey() + 1)
                .mapToObj(shard -> of(shard).position())
                .toList());
    }

    public byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(ENTRY_BYTES * ends.size());
        ends.forEach((shard, end) -> out.putInt(shard).putInt(end.epoch()).putLong(end.position()));
        return out.array();
    }
}
