package dev.shardlog.cluster.backends;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.log.EpochStart;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far some shards' logs are durable, by their writers' word. An end only ever rises. Those of earlier epochs stay beside it until
 * the {@link NoteAudit} has settled them.
 *
 * <pre>
 * 0        4       8          16
 * | shard  | epoch | position |     for each end
 * | ~shard | epoch | start    |     after each latest end. Notes from before 0.7.0 have none
 * </pre>
 */
public final class DurableEnds {
    /**
     * The owner of this epoch has heard from the backend that all below the position is durable.
     *
     * @param start the epoch's first position, or {@link #NO_START}
     */
    public record End(int epoch, long position, long start) {
        public static final End NONE = new End(0, 0);
        public static final Comparator<End> ORDER =
                Comparator.comparingInt(End::epoch).thenComparingLong(End::position);

        public End(int epoch, long position) {
            this(epoch, position, NO_START);
        }

        /** An epoch's start is certain only once it has a write. */
        public EpochStart certainStart() {
            return position > start ? new EpochStart(epoch, start) : EpochStart.UNKNOWN;
        }
    }

    private static final long NO_START = Long.MAX_VALUE;
    private static final int ENTRY_BYTES = 16;

    /** For one shard. Only a node that is cut off from the metadata gathers more than one. */
    private static final int MAX_EARLIER = 8;

    /** The latest, by shard. */
    private @Nullable End[] ends = new End[0];

    private int count;

    /** By shard, the position of each epoch. */
    private final NavigableMap<Integer, NavigableMap<Integer, Long>> earlier = new TreeMap<>();

    public End of(int shard) {
        return requireNonNullElse(latest(shard), End.NONE);
    }

    private @Nullable End latest(int shard) {
        return shard < ends.length ? ends[shard] : null;
    }

    public void raise(int shard, End end) {
        End known = latest(shard);
        if (known == null) {
            if (shard >= ends.length) {
                ends = Arrays.copyOf(ends, Math.max(shard + 1, 2 * ends.length));
            }
            ends[shard] = end;
            count++;
        } else if (end.epoch() == known.epoch()) {
            ends[shard] = new End(
                    end.epoch(), Math.max(end.position(), known.position()), Math.min(end.start(), known.start()));
        } else if (end.epoch() > known.epoch()) {
            ends[shard] = end;
            keepEarlier(shard, known);
        } else {
            keepEarlier(shard, end);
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
        Optional.ofNullable(latest(shard)).ifPresent(all::add);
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
        return covers(other) && (!other.covers(this) || earlierCount() >= other.earlierCount());
    }

    private boolean covers(DurableEnds other) {
        return IntStream.range(0, other.ends.length)
                .allMatch(shard -> End.ORDER.compare(of(shard), other.of(shard)) >= 0);
    }

    private int earlierCount() {
        return earlier.isEmpty()
                ? 0
                : earlier.values().stream().mapToInt(Map::size).sum();
    }

    /** Takes in what {@link #encode} gave, and returns itself. */
    public DurableEnds raise(byte[] encoded) {
        for (ByteBuffer in = ByteBuffer.wrap(encoded); in.remaining() >= ENTRY_BYTES; ) {
            int shard = in.getInt();
            int epoch = in.getInt();
            long position = in.getLong();
            if (shard >= 0) {
                raise(shard, new End(epoch, position));
            } else if (of(~shard).epoch() == epoch) {
                raise(~shard, new End(epoch, 0, position));
            }
        }
        return this;
    }

    DurableEnds only(Collection<Integer> shards) {
        DurableEnds some = new DurableEnds();
        shards.forEach(shard -> some.raise(shard, of(shard)));
        return some;
    }

    KnownEnds positions() {
        int last = IntStream.range(0, ends.length)
                .filter(shard -> ends[shard] != null)
                .max()
                .orElse(-1);
        return new KnownEnds(IntStream.rangeClosed(0, last)
                .mapToObj(shard -> of(shard).position())
                .toList());
    }

    public byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(ENTRY_BYTES * (2 * count + earlierCount()));
        earlier.forEach((shard, kept) -> kept.forEach(
                (epoch, position) -> out.putInt(shard).putInt(epoch).putLong(position)));
        for (int shard = 0; shard < ends.length; shard++) {
            End end = ends[shard];
            if (end != null) {
                put(out, shard, end);
            }
        }
        return out.array();
    }

    /** Encodes one end for each item, as {@link #encode} does. */
    public static <T> byte[] encode(Collection<T> items, ToIntFunction<T> shard, Function<T, End> end) {
        ByteBuffer out = ByteBuffer.allocate(2 * ENTRY_BYTES * items.size());
        items.forEach(item -> put(out, shard.applyAsInt(item), end.apply(item)));
        return out.array();
    }

    private static void put(ByteBuffer note, int shard, End end) {
        note.putInt(shard).putInt(end.epoch()).putLong(end.position());
        note.putInt(~shard).putInt(end.epoch()).putLong(end.start());
    }
}
