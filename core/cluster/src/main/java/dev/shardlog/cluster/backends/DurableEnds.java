package dev.shardlog.cluster.backends;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * How far some shards' logs are durable, by their writers' word. An end only ever rises. Those of earlier epochs stay beside it until
 * the {@link NoteAudit} has settled them.
 *
 * <pre>
 * 0       4       8          16
 * | shard | epoch | position |     for each end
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

    /** For one shard. Only a node that is cut off from the metadata gathers more than one. */
    private static final int MAX_EARLIER = 8;

    private final NavigableMap<Integer, End> ends = new TreeMap<>();

    /** By shard, the position of each epoch. */
    private final NavigableMap<Integer, NavigableMap<Integer, Long>> earlier = new TreeMap<>();

    public End of(int shard) {
        return ends.getOrDefault(shard, End.NONE);
    }

    public void raise(int shard, End end) {
        End known = ends.getOrDefault(shard, end);
        boolean isLater = End.ORDER.compare(end, known) >= 0;
        if (isLater) {
            ends.put(shard, end);
        }
        if (end.epoch() != known.epoch()) {
            keepEarlier(shard, isLater ? known : end);
        }
    }

    /** The oldest stay. A node that goes on getting notes can also answer the takeovers that follow them. */
    private void keepEarlier(int shard, End end) {
        NavigableMap<Integer, Long> kept = earlier.computeIfAbsent(shard, _ -> new TreeMap<>());
        kept.merge(end.epoch(), end.position(), Math::max);
        if (kept.size() > MAX_EARLIER) {
            kept.pollLastEntry();
        }
    }

    /** A shard's earlier ends, and then its latest. */
    List<End> allOf(int shard) {
        List<End> all = new ArrayList<>();
        earlier.getOrDefault(shard, Collections.emptyNavigableMap())
                .forEach((epoch, position) -> all.add(new End(epoch, position)));
        Optional.ofNullable(ends.get(shard)).ifPresent(all::add);
        return all;
    }

    /** Forgets an end, unless it is the shard's latest. */
    void settle(int shard, End end) {
        NavigableMap<Integer, Long> kept = earlier.get(shard);
        if (kept != null && kept.remove(end.epoch(), end.position()) && kept.isEmpty()) {
            earlier.remove(shard);
        }
    }

    /** Whether this can stand in for the other, which was encoded before or after it. */
    boolean isAsNewAs(DurableEnds other) {
        return ends.equals(other.ends)
                ? earlierCount() >= other.earlierCount()
                : other.ends.entrySet().stream()
                        .allMatch(theirs -> End.ORDER.compare(of(theirs.getKey()), theirs.getValue()) >= 0);
    }

    private int earlierCount() {
        return earlier.isEmpty()
                ? 0
                : earlier.values().stream().mapToInt(Map::size).sum();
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
        ByteBuffer out = ByteBuffer.allocate(ENTRY_BYTES * (ends.size() + earlierCount()));
        earlier.forEach((shard, kept) -> kept.forEach(
                (epoch, position) -> out.putInt(shard).putInt(epoch).putLong(position)));
        ends.forEach((shard, end) -> out.putInt(shard).putInt(end.epoch()).putLong(end.position()));
        return out.array();
    }
}
