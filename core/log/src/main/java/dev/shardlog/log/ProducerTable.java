package dev.shardlog.log;

import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LastEntries.Last;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells new entries from resends in one shard. It covers pending entries too, and a checkpoint leaves those out.
 * Everything in it is bounded: producers, their receipts, what it knows of {@link ForgottenProducers forgotten ones},
 * and {@link KeyTable idempotency keys}, which can neither crowd out producers nor expire them.
 *
 * <pre>
 * | as of position:8 | -3:8 | producers:4 | {@link PackedProducers producer}... | forgotten producers | keys
 * | keys kept since:8 | keys lost until:8 | {@link Timeline} | {@link NamedProducers}?
 * </pre>
 *
 * The checkpoints of 0.3.0 and 0.4.0 have -2, and end with the keys.
 * In those of 0.2.0 and earlier, a watermark stands in its place: any producer issued before it may have
 * been forgotten. Their keys are among the producers, and nothing after those matters.
 */
final class ProducerTable {
    /** What an offered entry is. */
    sealed interface Match {}

    record Fresh() implements Match {}

    record Resend(Receipt original) implements Match {}

    /** @param forgottenSequence for an expired entry, the highest of its producer that may have been forgotten */
    record Refused(Verdict verdict, long forgottenSequence) implements Match {
        Refused(Verdict verdict) {
            this(verdict, 0);
        }
    }

    /** A producer's receipts besides its last. {@code drop} returns how many of them went. */
    private record Window(int spare, long lastPosition, long lastTimestamp, IntSupplier drop) {}

    private static final Match FRESH = new Fresh();
    private static final long LAYOUT = -3;
    private static final long LAYOUT_WITHOUT_TIMES = -2;
    private static final int FIXED_BYTES = 32;

    /** An id dated further ahead than this is kept until its time, and counts against a limit of its own. */
    private static final long AHEAD_MICROS = TimeUnit.SECONDS.toMicros(5);

    /** An id dated further ahead than this is refused, so one that an earlier release took is kept only until it is idle. */
    private static final long FAR_AHEAD_MICROS = TimeUnit.DAYS.toMicros(3650);

    /** All such ids are forgotten under this date, which no sound producer will ever have. */
    private static final long FAR_DATE = Long.MAX_VALUE;

    private static final long LIFETIME_MICROS = TimeUnit.MICROSECONDS.convert(Limits.KEY_LIFETIME);

    /** Once receipts are many, a producer that has sent this owner nothing for so long keeps only its last. */
    private static final Duration DONE_AFTER = Duration.ofMinutes(5);

    /** They are many at this fraction of their limit. */
    private static final int MANY_RECEIPTS_DIVISOR = 64;

    private static final long SWEEP_EVERY_MICROS = TimeUnit.MINUTES.toMicros(1);

    private final KnownProducers histories;
    private final ForgottenProducers forgotten = new ForgottenProducers();
    private final KeyTable keys = new KeyTable();
    private final NamedProducers named = new NamedProducers();
    private final Timeline times = new Timeline();
    private final LogTuning tuning;

    /** Keys with earlier timestamps have been dropped. */
    private long keysKeptSince;

    /** Keys with timestamps up to this one may be missing, so no new one is taken until they have expired. */
    private long keysLostUntil = -1;

    /** How many of the histories are dated ahead, as of the last sweep. */
    private int datedAhead;

    private int addedSinceSweep;
    private long firstSweepMicros = Long.MAX_VALUE;
    private long lastSweepMicros;

    ProducerTable(LogTuning tuning) {
        this(tuning, new PackedProducers());
        times.beginIfEmpty(0);
    }

    private ProducerTable(LogTuning tuning, PackedProducers producers) {
        this.tuning = tuning;
        this.histories = new KnownProducers(producers);
    }

    /** A table for a shard whose checkpoints are lost. It refuses every producer issued so far. */
    static ProducerTable forgetting(LogTuning tuning, long nowMicros) {
        ProducerTable table = new ProducerTable(tuning, new PackedProducers());
        table.forgotten.addAllUntil(nowMicros, nowMicros);
        return table;
    }

    /** For a table that lacks what an earlier release logged up to this timestamp. */
    void distrustUntil(long timestamp) {
        keysLostUntil = timestamp;
        forgotten.addUnmarkedUntil(timestamp);
    }

    /** The clock of a new owner. It goes on from the last batch, or from the checkpoint if the shard was idle until then. */
    ShardClock resumeClock(Loop loop, LogOwner owner, long lastTimestamp) {
        times.beginIfEmpty(lastTimestamp);
        long checkpointMicros = keysKeptSince == 0 ? 0 : keysKeptSince + KeyTable.KEPT_MICROS;
        return new ShardClock(loop, owner, Math.max(lastTimestamp, checkpointMicros), times.skippedMicros());
    }

    NamedProducers named() {
        return named;
    }

    Timeline times() {
        return times;
    }

    /** The position that a checkpoint reflects everything below. */
    static long asOf(ByteBuffer checkpoint) {
        return checkpoint.getLong(0);
    }

    static ProducerTable restore(LogTuning tuning, ByteBuffer checkpoint, long nowMicros) {
        long layout = checkpoint.position(Long.BYTES).getLong();
        ProducerTable table = new ProducerTable(tuning, PackedProducers.decode(checkpoint, checkpoint.getInt()));
        if (layout > 0) {
            table.forgotten.addAllUntil(layout - 1, nowMicros);
        }
        if (layout == LAYOUT || layout == LAYOUT_WITHOUT_TIMES) {
            table.forgotten.decode(checkpoint);
            table.keys.decode(checkpoint);
        } else {
            table.moveOldKeys();
        }
        if (layout == LAYOUT) {
            table.keysKeptSince = checkpoint.getLong();
            table.keysLostUntil = checkpoint.getLong();
            table.times.decode(checkpoint);
            table.named.decode(checkpoint);
        }
        return table;
    }

    private void moveOldKeys() {
        List<PackedProducers.Row> oldKeys = histories
                .packed()
                .filter(row -> row.producer().isKey())
                .sorted(Comparator.comparingLong(PackedProducers.Row::lastPosition))
                .toList();
        for (PackedProducers.Row row : oldKeys) {
            Receipt receipt = row.unpack().last();
            keys.add(row.producer(), receipt.position, receipt.timestamp, receipt.checksum)
                    .released();
        }
    }

    /** It asks for the time only if the producer is a key or unknown. */
    Match match(Entry entry, Supplier<Now> clock) {
        if (entry.isNamed()) {
            return named.match(entry);
        }
        ProducerId producer = entry.producer();
        if (producer.isKey()) {
            return matchKey(entry, clock.get());
        }
        Receipts history = histories.get(producer);
        if (history == null) {
            return matchUnknown(entry, clock.get().clusterMicros());
        }
        if (entry.sequence() > history.lastSequence()) {
            return entry.window() > 0 && entry.sequence() != history.lastSequence() + 1
                    ? new Refused(Verdict.OUT_OF_ORDER)
                    : FRESH;
        }
        Receipt original = history.find(entry);
        return original == null ? new Refused(Verdict.CONFLICT) : new Resend(original);
    }

    private Match matchUnknown(Entry entry, long nowMicros) {
        long issuedMicros = entry.producer().issuedMicros();
        boolean isAhead = isAhead(entry.producer(), nowMicros);
        long forgottenSequence = forgottenSequence(entry.producer(), nowMicros);
        if (entry.sequence() <= forgottenSequence) {
            return new Refused(Verdict.EXPIRED, forgottenSequence);
        }
        if (isAhead && (issuedMicros > nowMicros + FAR_AHEAD_MICROS || datedAhead >= tuning.producers() / 8)) {
            return new Refused(Verdict.DATED_AHEAD);
        }
        // A window of 1 says that every earlier entry has been acknowledged, so a forgotten pipeline can go on.
        if (entry.window() > 1 && entry.sequence() != 1) {
            return new Refused(Verdict.OUT_OF_ORDER);
        }
        return histories.size() - datedAhead >= tuning.producers() * 5L / 4 ? new Refused(Verdict.OVERLOADED) : FRESH;
    }

    private long forgottenSequence(ProducerId producer, long nowMicros) {
        long ofItsDate = forgotten.lastSequence(producer);
        if (producer.issuedMicros() <= nowMicros + FAR_AHEAD_MICROS) {
            return ofItsDate;
        }
        // Release 0.2.0 took such ids, and 0.3.0 dropped them without a trace.
        return times.reachesBackToStart() ? Math.max(ofItsDate, forgotten.lastSequence(FAR_DATE)) : Long.MAX_VALUE;
    }

    private static boolean isAhead(ProducerId producer, long nowMicros) {
        return isAhead(producer.issuedMicros(), nowMicros);
    }

    private static boolean isAhead(long issuedMicros, long nowMicros) {
        return issuedMicros > nowMicros + AHEAD_MICROS;
    }

    private Match matchKey(Entry entry, Now now) {
        ProducerId key = entry.producer();
        Receipt original = keys.find(key, keysKeptSince(now));
        if (original != null) {
            return original.checksum == keyChecksum(entry) ? new Resend(original) : new Refused(Verdict.CONFLICT);
        }
        if (hasExpired(key, now)) {
            return new Refused(Verdict.EXPIRED);
        }
        if (keysLostUntil >= keysKeptSince(now)) {
            return new Refused(Verdict.OVERLOADED);
        }
        return keys.size() >= tuning.keys() ? new Refused(Verdict.TOO_MANY_KEYS) : FRESH;
    }

    private long keysKeptSince(Now now) {
        return Math.max(keysKeptSince, times.olderThan(KeyTable.KEPT, now));
    }

    private void expireKeys(Now now) {
        keysKeptSince = keysKeptSince(now);
        keys.expire(keysKeptSince);
    }

    /** A claim has no date: once it has expired, its key is free again. */
    private boolean hasExpired(ProducerId key, Now now) {
        // Another shard dated the claim, and this one's timestamps may lie ahead.
        long keptSinceMicros = Math.min(now.clusterMicros() - KeyTable.KEPT_MICROS, keysKeptSince(now));
        return !key.isClaim() && -key.issuedMicros() < keptSinceMicros + KeyTable.KEPT_MICROS - LIFETIME_MICROS;
    }

    /** A key has only one entry, so another sequence counts as other content. */
    private static int keyChecksum(Entry entry) {
        return entry.checksum() ^ Long.hashCode(entry.sequence() - 1);
    }

    Receipt add(Entry entry, long position, long timestamp, long nowMicros) {
        if (entry.isNamed()) {
            return named.add(entry, position, timestamp);
        }
        ProducerId producer = entry.producer();
        if (producer.isKey()) {
            return keys.add(producer, position, timestamp, keyChecksum(entry));
        }
        datedAhead += !knows(producer) && isAhead(producer, nowMicros) ? 1 : 0;
        addedSinceSweep++;
        return histories.add(entry, position, timestamp);
    }

    /** Whether a new entry of this producer would add only a receipt. */
    boolean knows(ProducerId producer) {
        return histories.get(producer) != null || named.lastReceipt(producer) != null;
    }

    private @Nullable Receipt lastReceipt(ProducerId producer, Now now) {
        Receipts history = histories.get(producer);
        return producer.isKey() ? keys.find(producer, keysKeptSince(now)) : history == null ? null : history.last();
    }

    /** Whether this entry's key, or its sequence, is taken by one that is not released. */
    boolean hasPendingRival(Entry entry, long released, Now now) {
        Receipt last = entry.isNamed() ? named.lastReceipt(entry.producer()) : lastReceipt(entry.producer(), now);
        return last != null
                && last.position >= released
                && (entry.producer().isKey() || last.sequence == entry.sequence());
    }

    /** A producer's last entry in this shard, or null until that is released. */
    @Nullable
    Last lastEntry(int shard, ProducerId producer, long released, Now now) {
        if (producer.isNamed()) {
            return named.lastEntry(shard, producer, released);
        }
        Receipt last = lastReceipt(producer, now);
        if (last != null) {
            return last.position < released
                    ? new Last(shard, last.sequence, last.checksum, last.position, false)
                    : null;
        }
        long atMost = producer.isKey()
                ? (hasExpired(producer, now) ? 1 : 0)
                : forgottenSequence(producer, now.clusterMicros());
        return new Last(shard, atMost, 0, 0, atMost > 0);
    }

    int keyCount() {
        return keys.size();
    }

    long producerBytes() {
        return histories.heapBytes() + named.heapBytes() + 2L * forgotten.encodedBytes();
    }

    long heapBytes() {
        return producerBytes() + keys.heapBytes();
    }

    /** Keeps the table within its limits. It is cheap unless it sweeps, and returns whether it has. */
    boolean tidy(long released, Now now) {
        expireKeys(now);
        if (hasManyProducers()
                || addedSinceSweep > tuning.receipts() / 4
                || now.runningMicros() - lastSweepMicros > SWEEP_EVERY_MICROS) {
            sweep(released, now);
            return true;
        }
        return false;
    }

    /** See {@link KnownProducers#packIfDue}. */
    boolean pack(long released, long leastBytes) {
        return histories.packIfDue(released, leastBytes);
    }

    private boolean hasManyProducers() {
        return histories.size() - datedAhead > tuning.producers() * 9L / 8;
    }

    /** Forgets the producers that have been idle too long, and the idlest others if there are many. */
    void sweep(long released, Now now) {
        expireKeys(now);
        firstSweepMicros = Math.min(firstSweepMicros, now.runningMicros());
        lastSweepMicros = now.runningMicros();
        addedSinceSweep = 0;
        // By the shard's time, which never falls: these leave no trace at their own date, so they must stay refused.
        long farMicros = now.shardMicros() + FAR_AHEAD_MICROS;
        long idleSince = times.olderThan(tuning.producerIdle(), now);
        histories.pack(released);
        histories
                .packed()
                .filter(row -> row.issuedMicros() > farMicros && row.lastTimestamp() < idleSince)
                .forEach(row -> {
                    forgotten.add(FAR_DATE, FAR_DATE, row.lastSequence());
                    row.remove();
                });
        datedAhead = histories.count(issuedMicros -> isAhead(issuedMicros, now.clusterMicros()));

        long crowdedBelow = hasManyProducers() ? lastPositionOfIdlestKept(now.clusterMicros()) : 0;
        histories
                .packed()
                .filter(row -> row.lastPosition() < crowdedBelow || row.lastTimestamp() < idleSince)
                // One whose date has not come stays, or producers that are still to be issued might be taken for it.
                .filter(row -> row.issuedMicros() < now.clusterMicros())
                .forEach(row -> {
                    forgotten.add(row.issuedMicros(), row.issuedMicros(), row.lastSequence());
                    row.remove();
                });
        forgotten.compact(now.clusterMicros());
        dropReceipts(released, now);
        histories.pack(released);
    }

    private long lastPositionOfIdlestKept(long nowMicros) {
        long[] positions = LongStream.concat(
                        histories
                                .packed()
                                .filter(row -> !isAhead(row.issuedMicros(), nowMicros))
                                .mapToLong(PackedProducers.Row::lastPosition),
                        histories.active().stream()
                                .filter(known -> !isAhead(known.getKey(), nowMicros))
                                .mapToLong(known -> known.getValue().last().position))
                .sorted()
                .toArray();
        return positions[positions.length - tuning.producers()];
    }

    /** A pipeline that stops leaves its whole window behind. The idlest lose theirs, and a resend is then refused. */
    private void dropReceipts(long released, Now now) {
        List<Window> windows = Stream.concat(
                        histories
                                .packed()
                                .filter(row -> row.receipts() > 1)
                                .map(row -> new Window(
                                        row.receipts() - 1, row.lastPosition(), row.lastTimestamp(), row::keepLast)),
                        histories.active().stream()
                                .map(Map.Entry::getValue)
                                .map(history -> new Window(
                                        history.size() - 1,
                                        history.last().position,
                                        history.last().timestamp,
                                        () -> history.keepLastBelow(released))))
                .sorted(Comparator.comparingLong(Window::lastPosition))
                .toList();
        long spare = windows.stream().mapToLong(Window::spare).sum();
        boolean hasWaited = now.runningMicros() - firstSweepMicros > TimeUnit.MICROSECONDS.convert(DONE_AFTER);
        long doneBefore = hasWaited ? times.olderThan(DONE_AFTER, now) : 0;
        for (Window window : windows) {
            boolean isDone = window.lastTimestamp() < doneBefore;
            if (spare <= (isDone ? tuning.receipts() / MANY_RECEIPTS_DIVISOR : tuning.receipts())) {
                return;
            }
            spare -= window.drop().getAsInt();
        }
    }

    /** At least the size of a checkpoint made now. */
    int maxCheckpointBytes() {
        return FIXED_BYTES
                + times.encodedBytes()
                + named.maxEncodedBytes()
                + histories.maxEncodedBytes()
                + forgotten.encodedBytes()
                + keys.maxEncodedBytes();
    }

    /** The table as it was before the entry at {@code asOf}, which must not lie below a released one. */
    byte[] checkpoint(long asOf) {
        ByteBuffer out = ByteBuffer.allocate(maxCheckpointBytes()).putLong(asOf).putLong(LAYOUT);
        histories.encode(out, asOf);
        forgotten.encode(out);
        keys.encode(out, asOf);
        times.encode(out.putLong(keysKeptSince).putLong(keysLostUntil));
        named.encode(out, asOf);
        return Arrays.copyOf(out.array(), out.position());
    }
}
