package dev.shardlog.log;

import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.ProducerId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tells new entries from resends in one shard. It covers pending entries too, and a checkpoint leaves those out.
 *
 * <p>An idempotency key is a producer with one request. Keys have a limit and a watermark of their own, so they can
 * neither crowd out producers nor expire them.
 *
 * <pre>
 * checkpoint: | as of position:8 | watermark:8 | producers:4 | producer... | keys' watermark:8, unless it is 0
 * producer:   | issued:8 | nonce:8 | receipts:4 | receipt...
 * receipt:    | sequence:8 | position:8 | timestamp:8 | checksum:4
 * </pre>
 */
final class ProducerTable {
    /** What an offered entry is. */
    sealed interface Match {}

    record Fresh() implements Match {}

    record Resend(Receipt original) implements Match {}

    record Refused(Verdict verdict) implements Match {}

    private static final Match FRESH = new Fresh();
    private static final int HEADER_BYTES = 20;
    private static final int PRODUCER_BYTES = 20;
    private static final int RECEIPT_BYTES = 28;

    private final Map<ProducerId, Receipts> histories = new HashMap<>();
    private final Map<ProducerId, Receipts> keys = new HashMap<>();
    private final LogTuning tuning;

    /** An unknown producer issued before this may be a forgotten one. */
    private long watermarkMicros;

    private long keyWatermarkMicros;

    ProducerTable(LogTuning tuning) {
        this.tuning = tuning;
    }

    /** The position that a checkpoint reflects everything below. */
    static long asOf(ByteBuffer checkpoint) {
        return checkpoint.getLong(0);
    }

    static ProducerTable restore(LogTuning tuning, ByteBuffer checkpoint) {
        ProducerTable table = new ProducerTable(tuning);
        table.watermarkMicros = checkpoint.position(Long.BYTES).getLong();

        for (int producers = checkpoint.getInt(); producers > 0; producers--) {
            Receipts history = table.historyOf(new ProducerId(checkpoint.getLong(), checkpoint.getLong()));
            for (int receipts = checkpoint.getInt(); receipts > 0; receipts--) {
                history.add(checkpoint.getLong(), checkpoint.getLong(), checkpoint.getLong(), checkpoint.getInt(), 0);
            }
        }
        table.keyWatermarkMicros = checkpoint.hasRemaining() ? checkpoint.getLong() : 0;
        return table;
    }

    Match match(Entry entry) {
        ProducerId producer = entry.producer();
        Receipts history = tableOf(producer).get(producer);
        if (history == null
                && (producer.isKey()
                        ? -producer.issuedMicros() < keyWatermarkMicros
                        : producer.issuedMicros() < watermarkMicros)) {
            return new Refused(Verdict.EXPIRED);
        }
        if (history == null || entry.sequence() > history.lastSequence()) {
            long last = history == null ? 0 : history.lastSequence();
            if (entry.window() > 0 && entry.sequence() != last + 1) {
                return new Refused(Verdict.OUT_OF_ORDER);
            }
            return history == null && isFull(producer) ? new Refused(Verdict.OVERLOADED) : FRESH;
        }
        Receipt original = history.find(entry);
        return original == null ? new Refused(Verdict.CONFLICT) : new Resend(original);
    }

    Receipt add(Entry entry, long position, long timestamp) {
        return historyOf(entry.producer()).add(entry.sequence(), position, timestamp, entry.checksum(), entry.window());
    }

    /** Whether enough producers are known that {@link #forget} should run before the table is full. */
    boolean isCrowded() {
        return hasManyProducers() || keys.size() > maxKeys() * 7L / 8;
    }

    private boolean hasManyProducers() {
        return histories.size() > tuning.producers() * 9L / 8;
    }

    private int maxKeys() {
        return tuning.producers() / 2;
    }

    /**
     * Forgets the producers that have been idle too long, and the idlest others if the table is crowded. One with a
     * pending entry stays, and so does one issued by a clock that runs ahead, which would lock out its juniors.
     */
    void forget(long released, long nowMicros) {
        long idleSince = nowMicros - TimeUnit.MICROSECONDS.convert(tuning.producerIdle());
        forgetKeys(released, nowMicros);
        long crowdedBelow = hasManyProducers() ? lastPositionOfIdlestKept() : 0;
        histories.entrySet().removeIf(known -> {
            Receipt last = known.getValue().last();
            long issuedMicros = known.getKey().issuedMicros();
            boolean goes = (last.position < crowdedBelow || last.timestamp < idleSince)
                    && last.position < released
                    && issuedMicros < nowMicros;
            if (goes) {
                watermarkMicros = Math.max(watermarkMicros, issuedMicros + 1);
            }
            return goes;
        });
    }

    private long lastPositionOfIdlestKept() {
        long[] positions = histories.values().stream()
                .mapToLong(history -> history.last().position)
                .toArray();
        Arrays.sort(positions);
        return positions[positions.length - tuning.producers()];
    }

    /** A key is never forgotten early. A table that is full of them refuses new ones instead. */
    private void forgetKeys(long released, long nowMicros) {
        long loggedBefore = nowMicros - TimeUnit.MICROSECONDS.convert(Limits.KEY_LIFETIME);
        keys.entrySet().removeIf(known -> {
            Receipt receipt = known.getValue().last();
            long issuedMicros = -known.getKey().issuedMicros();
            // A claim has no issue time: once it is forgotten, its key is free again.
            boolean isClaim =
                    known.getKey().equals(ProducerId.claiming(known.getKey().nonce()));
            boolean isOver = receipt.position < released
                    && receipt.timestamp < loggedBefore
                    && (isClaim || issuedMicros < loggedBefore);
            if (isOver && !isClaim) {
                keyWatermarkMicros = Math.max(keyWatermarkMicros, issuedMicros + 1);
            }
            return isOver;
        });
    }

    /** The table as it was before the entry at {@code asOf}, which must not lie below a released one. */
    byte[] checkpoint(long asOf) {
        int size = HEADER_BYTES + Long.BYTES;
        List<Map.Entry<ProducerId, Receipts>> all = new ArrayList<>(histories.entrySet());
        all.addAll(keys.entrySet());
        for (Map.Entry<ProducerId, Receipts> known : all) {
            size += PRODUCER_BYTES + RECEIPT_BYTES * known.getValue().countBelow(asOf);
        }
        ByteBuffer out = ByteBuffer.allocate(size).position(HEADER_BYTES);
        int producers = 0;
        for (Map.Entry<ProducerId, Receipts> known : all) {
            if (known.getValue().first().position < asOf) {
                producers++;
                put(out, known.getKey(), known.getValue(), asOf);
            }
        }
        if (keyWatermarkMicros != 0) {
            out.putLong(keyWatermarkMicros);
        }
        size = out.position();
        out.rewind().putLong(asOf).putLong(watermarkMicros).putInt(producers);
        return Arrays.copyOf(out.array(), size);
    }

    private static void put(ByteBuffer out, ProducerId producer, Receipts history, long asOf) {
        out.putLong(producer.issuedMicros()).putLong(producer.nonce()).putInt(history.countBelow(asOf));
        for (Receipt receipt = history.first(); receipt != null && receipt.position < asOf; receipt = receipt.next) {
            out.putLong(receipt.sequence).putLong(receipt.position).putLong(receipt.timestamp);
            out.putInt(receipt.checksum);
        }
    }

    private boolean isFull(ProducerId newcomer) {
        return tableOf(newcomer).size() >= (newcomer.isKey() ? maxKeys() : tuning.producers() * 5L / 4);
    }

    private Map<ProducerId, Receipts> tableOf(ProducerId producer) {
        return producer.isKey() ? keys : histories;
    }

    private Receipts historyOf(ProducerId producer) {
        return tableOf(producer).computeIfAbsent(producer, unknown -> new Receipts());
    }
}
