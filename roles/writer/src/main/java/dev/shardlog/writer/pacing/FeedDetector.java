package dev.shardlog.writer.pacing;

import static dev.shardlog.protocol.Append.MOST_SMALL_WRITES;

import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.ProducerId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Tells feeds from small changes. One entry does not show which it is: a bulk over many shards has small entries, and they are
 * resent one by one.
 */
final class FeedDetector {
    private static final int MOST_FEEDS = 16_384;
    private static final long MEMORY_NS = Duration.ofSeconds(10).toNanos();

    /** A pipelining producer, whose sequence here is 0, or one request of any other. */
    private record Sender(ProducerId producer, long sequence) {
        static Sender of(Entry entry) {
            return new Sender(entry.producer(), entry.window() == 0 ? entry.sequence() : 0);
        }
    }

    /** When each was last seen to send much, the earliest first. */
    private final SequencedMap<Sender, Long> feeds = new LinkedHashMap<>();

    /** Takes the entries of one append. */
    void observe(List<Entry> entries, boolean fromFeeds, long nowNs) {
        Map<Sender, Long> writes = new LinkedHashMap<>();
        for (Entry entry : entries) {
            // The window counts a pipeline's unanswered entries, of at least a write each.
            Sender sender = Sender.of(entry);
            if (fromFeeds
                    || writes.merge(sender, (long) entry.count(), Long::sum) > MOST_SMALL_WRITES
                    || entry.window() > MOST_SMALL_WRITES) {
                feeds.putLast(sender, nowNs);
            }
        }
        while (feeds.size() > MOST_FEEDS
                || (!feeds.isEmpty() && nowNs - feeds.firstEntry().getValue() > MEMORY_NS)) {
            feeds.pollFirstEntry();
        }
    }

    boolean isFromFeed(Entry entry) {
        return feeds.containsKey(Sender.of(entry));
    }
}
