package dev.shardlog.log;

import dev.shardlog.log.ProducerTable.Match;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LastEntries.Last;
import dev.shardlog.protocol.ProducerId;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard's last entry of each named producer. Unlike others, these are never forgotten until their names are deleted, and
 * the metadata bounds how many there are.
 *
 * <pre>
 * | lost until:8 | producers:4 | producer...
 * producer: | id:8 | nonce:8 | sequence:8 | position:8 | timestamp:8 | fingerprint:4 | request's shards:4 | previous sequence:8
 * </pre>
 */
final class NamedProducers {
    private static final int ROW_BYTES = 56;
    private static final int ROW_HEAP_BYTES = 240;

    private record Logged(Receipt receipt, int requestShards, long previous) {}

    /** A producer's last released entry, and those that are pending. */
    private static final class History implements Receipt.Keeper {
        final ArrayDeque<Logged> entries = new ArrayDeque<>(2);

        @Override
        public void released(Receipt receipt) {
            while (entries.getFirst().receipt().sequence < receipt.sequence) {
                entries.removeFirst();
            }
        }
    }

    private final Map<ProducerId, History> histories = new HashMap<>();

    /** Producers with ids up to this may have had entries in a gap. */
    private long lostUntil;

    void loseUntil(long id) {
        lostUntil = Math.max(lostUntil, id);
    }

    private boolean isLost(ProducerId producer) {
        return producer.issuedMicros() <= lostUntil;
    }

    private @Nullable Logged last(ProducerId producer) {
        History history = histories.get(producer);
        return history == null ? null : history.entries.getLast();
    }

    @Nullable
    Receipt lastReceipt(ProducerId producer) {
        Logged last = last(producer);
        return last == null ? null : last.receipt();
    }

    Match match(Entry entry) {
        if (isLost(entry.producer())) {
            return new ProducerTable.Refused(Verdict.EXPIRED, Long.MAX_VALUE);
        }
        Receipt last = lastReceipt(entry.producer());
        if (last == null || entry.sequence() > last.sequence) {
            return new ProducerTable.Fresh();
        }
        return last.sequence == entry.sequence() && last.checksum == entry.fingerprint()
                ? new ProducerTable.Resend(last)
                : new ProducerTable.Refused(Verdict.CONFLICT);
    }

    Receipt add(Entry entry, long position, long timestamp) {
        Receipt before = lastReceipt(entry.producer());
        History history = histories.computeIfAbsent(entry.producer(), unseen -> new History());
        Receipt receipt = new Receipt(history, entry.sequence(), position, timestamp, entry.fingerprint(), 0);
        history.entries.addLast(new Logged(receipt, entry.requestShards(), before == null ? 0 : before.sequence));
        return receipt;
    }

    /** Null until it is released. */
    @Nullable
    Last lastEntry(int shard, ProducerId producer, long released) {
        if (isLost(producer)) {
            return new Last(shard, Long.MAX_VALUE, 0, 0, true);
        }
        Logged last = last(producer);
        if (last == null) {
            return new Last(shard, 0, 0, 0, false);
        }
        Receipt receipt = last.receipt();
        return receipt.position < released
                ? new Last(
                        shard,
                        receipt.sequence,
                        receipt.checksum,
                        receipt.position,
                        false,
                        last.requestShards(),
                        last.previous())
                : null;
    }

    /** Takes a test of a {@link dev.shardlog.protocol.ProducerEpoch#id}. */
    void forget(LongPredicate isDeleted) {
        histories.keySet().removeIf(producer -> isDeleted.test(producer.issuedMicros()));
    }

    long heapBytes() {
        return (long) ROW_HEAP_BYTES * histories.size();
    }

    int maxEncodedBytes() {
        return isBlank() ? 0 : Long.BYTES + Integer.BYTES + ROW_BYTES * histories.size();
    }

    private boolean isBlank() {
        return histories.isEmpty() && lostUntil == 0;
    }

    /** As they were before {@code asOf}, which must not lie below a released entry. With nothing to tell, it writes nothing. */
    void encode(ByteBuffer out, long asOf) {
        if (isBlank()) {
            return;
        }
        int countAt = out.putLong(lostUntil).position();
        out.putInt(0);
        histories.forEach((producer, history) -> history.entries.reversed().stream()
                .filter(logged -> logged.receipt().position < asOf)
                .findFirst()
                .ifPresent(logged -> {
                    Receipt receipt = logged.receipt();
                    out.putLong(producer.issuedMicros()).putLong(producer.nonce());
                    out.putLong(receipt.sequence).putLong(receipt.position).putLong(receipt.timestamp);
                    out.putInt(receipt.checksum).putInt(logged.requestShards()).putLong(logged.previous());
                }));
        out.putInt(countAt, (out.position() - countAt - Integer.BYTES) / ROW_BYTES);
    }

    void decode(ByteBuffer in) {
        if (!in.hasRemaining()) {
            return;
        }
        lostUntil = in.getLong();
        for (int left = in.getInt(); left > 0; left--) {
            History history = new History();
            histories.put(new ProducerId(in.getLong(), in.getLong()), history);
            Receipt receipt = new Receipt(history, in.getLong(), in.getLong(), in.getLong(), in.getInt(), 0);
            history.entries.addLast(new Logged(receipt, in.getInt(), in.getLong()));
        }
    }
}
