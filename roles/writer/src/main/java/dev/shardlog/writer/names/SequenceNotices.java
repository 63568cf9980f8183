package dev.shardlog.writer.names;

import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LastEntries.Notice;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Loop;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The highest {@link Notice} of each recent producer. They are only in memory, so what this writer knows is complete only for a
 * producer that was issued since it started, or once a gateway has said so. It lives on the loop.
 *
 * <p>A shard that is asked about a sequence which goes elsewhere is <em>barred</em> for it, until a notice sends it there. So its answer
 * stays true while a rival request is on its way.
 */
final class SequenceNotices {
    static final int MOST_PRODUCERS = 4096;

    /** Gateways lift a bar from this level on. */
    static final int BARS_LEVEL = 6;

    private record Known(Notice notice, BitSet barred) {}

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

    /** Returns what was known before. */
    Notice take(ProducerId producer, Notice notice, List<Integer> asked) {
        Known known = notices.get(producer);
        Notice before = known != null ? known.notice : new Notice(0, new long[0], isNew(producer));
        BitSet barred = known == null || notice.sequence() > before.sequence() ? new BitSet() : known.barred;
        if (notice.sequence() >= before.sequence()) {
            asked.forEach(barred::set);
            barred.andNot(BitSet.valueOf(notice.shards()));
        }
        notices.putLast(producer, new Known(merge(before, notice), barred));
        if (notices.size() > MOST_PRODUCERS) {
            long issuedMicros = notices.pollFirstEntry().getKey().issuedMicros();
            forgottenMicros = Math.max(forgottenMicros, Math.min(issuedMicros, nowMicros.getAsLong()));
        }
        return before;
    }

    boolean bars(Entry entry) {
        Known known = notices.isEmpty() ? null : notices.get(entry.producer());
        return known != null && known.notice.sequence() == entry.sequence() && known.barred.get(entry.shard());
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
