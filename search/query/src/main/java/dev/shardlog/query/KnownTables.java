package dev.shardlog.query;

import dev.shardlog.documents.writes.TokenTable;
import dev.shardlog.query.hits.PackedSource;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The tables that this gateway can unpack sources by. Each request lists those of its partition, and any other source comes whole, so
 * a table that is lacking costs only bytes. It lives on a loop. See journal/packed-answers.md.
 */
final class KnownTables {
    /** A table is as large as some ten sources, so only one request in this many may bring one. */
    private static final int REQUESTS_PER_LESSON = 16;

    private static final int MOST_OF_PARTITION = 32;

    /** Merges replace tables all the time. */
    private static final Duration KEPT_UNUSED = Duration.ofSeconds(30);

    private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(1);

    private static final class Known {
        final TokenTable table;
        long usedNs;

        Known(TokenTable table, long usedNs) {
            this.table = table;
            this.usedNs = usedNs;
        }
    }

    private static final class OfPartition {
        /** Offers share both, so they are replaced and never changed. */
        List<Known> tables = List.of();

        long[] ids = {};
        int sinceLesson;

        void keep(List<Known> kept) {
            tables = kept;
            ids = kept.stream().mapToLong(known -> known.table.id()).toArray();
        }
    }

    private final Loop loop;
    private final long mostTables;
    private final Map<Integer, OfPartition> partitions = new HashMap<>();
    private int count;
    private long sweptNs;

    KnownTables(Loop loop, long mostBytes) {
        this.loop = loop;
        this.mostTables = mostBytes / TokenTable.HEAP_BYTES;
        this.sweptNs = loop.nowNs();
    }

    /** For one request to the replicas of a partition. */
    Offer offerFor(int partition) {
        OfPartition own = partitions.computeIfAbsent(partition, unseen -> new OfPartition());
        own.sinceLesson = (own.sinceLesson + 1) % REQUESTS_PER_LESSON;
        if (own.sinceLesson == 0 && loop.hasElapsed(sweptNs, BETWEEN_SWEEPS)) {
            sweep();
        }
        return new Offer(own, own.sinceLesson == 0 && hasRoomIn(own));
    }

    private boolean hasRoomIn(OfPartition own) {
        return count < mostTables && own.ids.length < MOST_OF_PARTITION;
    }

    private void sweep() {
        sweptNs = loop.nowNs();
        count = 0;
        for (OfPartition each : partitions.values()) {
            each.keep(each.tables.stream()
                    .filter(known -> !loop.hasElapsed(known.usedNs, KEPT_UNUSED))
                    .toList());
            count += each.ids.length;
        }
    }

    /** The tables of one request, which it keeps whatever is forgotten meanwhile. */
    final class Offer {
        final PackedSource.Wanted wanted;
        private final OfPartition own;
        private final List<Known> tables;

        private Offer(OfPartition own, boolean learns) {
            this.own = own;
            this.tables = own.tables;
            this.wanted = new PackedSource.Wanted(own.ids, learns);
        }

        void learn(byte[] encoded) {
            try {
                TokenTable table = TokenTable.decode(encoded);
                if (hasRoomIn(own) && own.tables.stream().noneMatch(known -> known.table.id() == table.id())) {
                    List<Known> more = new ArrayList<>(own.tables);
                    more.add(new Known(table, loop.nowNs()));
                    own.keep(more);
                    count++;
                }
            } catch (IOException malformed) {
                throw unreadable(malformed);
            }
        }

        byte[] unpack(PackedSource source) {
            Known known = tables.get(source.table());
            known.usedNs = loop.nowNs();
            try {
                return source.unpack(known.table);
            } catch (IOException malformed) {
                throw unreadable(malformed);
            }
        }
    }

    private static Failure unreadable(IOException cause) {
        return new Failure(Failure.Kind.INTERNAL, "an indexer's answer cannot be unpacked: " + cause.getMessage());
    }
}
