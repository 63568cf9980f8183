package dev.shardlog.cluster;

import dev.shardlog.runtime.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The timestamps that do not say when their writes were made. Timestamps never fall, so after the date has been set back they stay
 * ahead of it for a while. Once it has caught up, only this record shows that.
 *
 * @param spans in order, and apart
 */
public record WrongDates(List<Span> spans) {
    public static final WrongDates NONE = new WrongDates(List.of());

    private static final String KEY = ValueKey.WRONG_DATES.text();

    /** Beyond these, the earliest two become one. */
    private static final int MOST_SPANS = 64;

    /**
     * @param fromMicros the date when a shard was found to be ahead of it
     * @param untilMicros the date by which that shard's timestamps are right again
     */
    public record Span(long fromMicros, long untilMicros) {
        public boolean contains(long micros) {
            return fromMicros <= micros && micros <= untilMicros;
        }

        private Span through(Span later) {
            return new Span(fromMicros, Math.max(untilMicros, later.untilMicros));
        }
    }

    public static WrongDates of(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored == null ? NONE : Wire.decode(stored.bytes(), WrongDates.class);
    }

    public WrongDates with(List<Span> more) {
        List<Span> joined = new ArrayList<>();
        for (Span span : Stream.concat(spans.stream(), more.stream())
                .sorted(Comparator.comparingLong(Span::fromMicros))
                .toList()) {
            boolean overlaps = !joined.isEmpty() && joined.getLast().contains(span.fromMicros);
            joined.add(overlaps ? joined.removeLast().through(span) : span);
        }
        while (joined.size() > MOST_SPANS) {
            joined.addFirst(joined.removeFirst().through(joined.removeFirst()));
        }
        return new WrongDates(List.copyOf(joined));
    }

    public boolean covers(Span span) {
        return spans.stream().anyMatch(own -> own.contains(span.fromMicros) && own.contains(span.untilMicros));
    }

    /** Adds these to a state's. */
    public Command addingTo(ClusterState state) {
        return Command.Put.replacing(state, KEY, Wire.encode(of(state).with(spans)));
    }
}
