package dev.shardlog.writer.names;

import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LastEntries.Notice;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Loop;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The highest {@link Notice} of each recent producer. They are only in memory, so what this writer knows is complete only for a
 * producer that was issued since it started, or once a gateway has said so. It lives on the loop.
 *
 * <p>A notice also <em>bars</em> its sequence from all other shards, so that their answers stay true while a rival is on its way.
 */
final class SequenceNotices {
    static final int MOST_PRODUCERS = 4096;

    /** How many of a producer's sequences keep their bars, since an entry may be late by several requests. */
    private static final int MOST_CONTESTED = 8;

    /** The shards that may take one sequence. See testing/model/rivals.pml. */
    private static final class Bars {
        private BitSet open;
        private long promised;
        private boolean isContested;

        Bars(BitSet first) {
            this.open = first;
        }

        void take(Notice notice) {
            BitSet shards = BitSet.valueOf(notice.shards());
            isContested |= !shards.equals(open);
            if (!notice.admits()) {
                promised = Math.max(promised, notice.ballot());
                open.and(shards);
            } else if (notice.ballot() == Notice.BEYOND_ALL) {
                open.or(shards);
            } else if (notice.ballot() >= promised) {
                promised = notice.ballot();
                open = shards;
            }
        }
    }

    private record Known(Notice notice, NavigableMap<Long, Bars> bars) {}

    private final LinkedHashMap<ProducerId, Known> notices = new LinkedHashMap<>();
    private final Loop loop;
    private final LongSupplier nowMicros;
    private final long startNs;

    /** No forgotten producer was issued later. */
    private long forgottenMicros;

    SequenceNotices(Loop loop, LongSupplier nowMicros) {
        this.loop = loop;
        this.nowMicros = nowMicros;
        this.startNs = loop.nowNs();
    }

    /**
     * Returns what was known before, with the ballot to beat if the sequence has a rival.
     *
     * @param setsBars whether all gateways lift them
     */
    Notice take(ProducerId producer, Notice notice, boolean setsBars) {
        Known known = notices.get(producer);
        Notice before = known != null ? known.notice : new Notice(0, new long[0], isNew(producer));
        NavigableMap<Long, Bars> bars = known != null ? known.bars : new TreeMap<>();
        long toBeat = 0;
        if (setsBars) {
            Bars own = bars.computeIfAbsent(notice.sequence(), first -> new Bars(BitSet.valueOf(notice.shards())));
            own.take(notice);
            toBeat = own.isContested ? Math.max(1, own.promised) : 0;
            bars.headMap(notice.sequence()).values().removeIf(earlier -> !earlier.isContested);
            if (bars.size() > MOST_CONTESTED) {
                bars.pollFirstEntry();
            }
        }
        notices.putLast(producer, new Known(merge(before, notice), bars));
        if (notices.size() > MOST_PRODUCERS) {
            long issuedMicros = notices.pollFirstEntry().getKey().issuedMicros();
            forgottenMicros = Math.max(forgottenMicros, Math.min(issuedMicros, nowMicros.getAsLong()));
        }
        return new Notice(before.sequence(), before.shards(), before.complete(), toBeat, false);
    }

    boolean bars(Entry entry) {
        Known known = notices.isEmpty() ? null : notices.get(entry.producer());
        Bars bars = known == null ? null : known.bars.get(entry.sequence());
        return bars != null && !bars.open.get(entry.shard());
    }

    private boolean isNew(ProducerId producer) {
        long startMicros = nowMicros.getAsLong() - (loop.nowNs() - startNs) / 1000;
        return producer.issuedMicros() > Math.max(startMicros, forgottenMicros);
    }

    private static Notice merge(Notice before, Notice notice) {
        BitSet shards = new BitSet();
        long sequence = Math.max(before.sequence(), notice.sequence());
        for (Notice each : new Notice[] {before, notice}) {
            if (each.sequence() == sequence) {
                shards.or(BitSet.valueOf(each.shards()));
            }
        }
        return new Notice(sequence, shards.toLongArray(), before.complete() || notice.complete());
    }
}
