package dev.shardlog.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shardlog.log.Gap;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.reader.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What clients have sent and been told. Each new fact is checked against all earlier ones, and against the promises. */
public final class History {
    /** Of writes to other indexes, only the place in the log is checked here. */
    static final String INDEX = "catalog";

    /** Padding of this size is meant to fill something, so it is noise, which no backend compresses and no indexer takes. */
    private static final int BULK_BYTES = 1 << 10;

    /**
     * A write, as its sender knew it.
     *
     * @param ackedBefore the shard's highest acknowledged position when it was first sent, or -1
     */
    private record Sent(int producer, int shard, long ackedBefore) {}

    private static final class Slot {
        final LogRecord record;

        @Nullable
        String label;

        int recoveriesAtLabel;

        Slot(LogRecord record) {
            this.record = record;
        }
    }

    private final int shards;
    private final List<Sent> sent = new ArrayList<>();
    private final Map<Integer, Long> positions = new HashMap<>();
    private final Map<SegmentId, String> backends = new HashMap<>();
    private final Set<Integer> acked = new HashSet<>();
    private final Map<Integer, Long> displacedBelow = new HashMap<>();
    private final Set<Integer> required = new HashSet<>();
    private final List<NavigableMap<Long, Slot>> logs = new ArrayList<>();
    private final Map<Integer, Set<Gap>> gaps = new HashMap<>();
    private final long[] ackedUntil;
    private int recoveries;

    public History(int shards) {
        this.shards = shards;
        this.ackedUntil = new long[shards];
        IntStream.range(0, shards).forEach(shard -> logs.add(new TreeMap<>()));
    }

    /** Makes a write that no other equals. Call it when the write is first sent. */
    public Write newWrite(int producer, String id, int padding) {
        int shard = Write.shardOf(INDEX, id, shards);
        sent.add(new Sent(producer, shard, ackedUntil[shard] - 1));
        String document = "{\"n\":" + (sent.size() - 1) + "}";
        byte[] padded = (document + " ".repeat(padding)).getBytes(UTF_8);
        if (padding >= BULK_BYTES) {
            byte[] noise = new byte[padding];
            new SplittableRandom(sent.size()).nextBytes(noise);
            System.arraycopy(noise, 0, padded, document.length(), padding);
        }
        return Write.of(Op.UPSERT, INDEX, id, padded);
    }

    public void acked(Write write, Ack ack) {
        place(write, ack.shard(), ack.position(), ack.timestamp());
        acked.add(numberOf(write));
        ackedUntil[ack.shard()] = Math.max(ackedUntil[ack.shard()], ack.position() + 1);
    }

    /** For a write that is said to be in the log, though its sender may have had no ack. */
    void requireLogged(Write write) {
        required.add(numberOf(write));
    }

    /** Records a page that a reader got when it asked for {@code from}. */
    public void read(int shard, long from, Page page, boolean labelled) {
        long expected = from;
        for (LogRecord record : page.records()) {
            check(record.position() == expected++, "a reader never skips", shard, record.position());
            Slot slot = place(record.write(), shard, record.position(), record.timestamp());
            if (labelled) {
                // A drain moves a segment under a new name. Its place in the chain stays, and so does each name's
                // backend.
                Segment segment = page.segment();
                String label = segment.id().toString();
                check(ChainWatch.keepsBackend(backends, segment), "one backend holds it", shard, record.position());
                check(
                        slot.label == null || slot.recoveriesAtLabel < recoveries || slot.label.equals(label),
                        "one segment holds it",
                        shard,
                        record.position());
                slot.label = label;
                slot.recoveriesAtLabel = recoveries;
            }
        }
    }

    private Slot place(Write write, int shard, long position, long timestamp) {
        NavigableMap<Long, Slot> log = logs.get(shard);
        Slot slot = log.computeIfAbsent(position, empty -> new Slot(new LogRecord(position, timestamp, write)));
        Write first = slot.record.write();
        check(
                first.id().equals(write.id())
                        && Arrays.equals(first.doc(), write.doc())
                        && slot.record.timestamp() == timestamp,
                "a position never changes",
                shard,
                position);
        if (write.index().equals(INDEX)) {
            int number = numberOf(write);
            Sent origin = sent.get(number);
            if (position < displacedBelow.getOrDefault(number, 0L)) {
                displacedBelow.remove(number);
                positions.remove(number);
            }
            check(origin.shard() == shard, "a write is in its own shard", shard, position);
            check(
                    positions.computeIfAbsent(number, unplaced -> position) == position,
                    "no write is doubled",
                    shard,
                    position);
            check(
                    position > origin.ackedBefore(),
                    "a write follows those acknowledged before it was sent",
                    shard,
                    position);
        }
        Map.Entry<Long, Slot> before = log.lowerEntry(position);
        Map.Entry<Long, Slot> after = log.higherEntry(position);
        check(
                (before == null || before.getValue().record.timestamp() <= timestamp)
                        && (after == null || after.getValue().record.timestamp() >= timestamp),
                "timestamps never fall",
                shard,
                position);
        return slot;
    }

    /** Checks what only the whole log shows. Every position below each tail must have been read, labelled. */
    public void checkComplete(Map<Integer, Long> tails) {
        for (int number : required) {
            check(
                    positions.containsKey(number),
                    "a named producer skips nothing",
                    sent.get(number).shard(),
                    -1);
        }
        for (int shard = 0; shard < shards; shard++) {
            NavigableMap<Long, Slot> log = new TreeMap<>(logs.get(shard));
            long tail = requireNonNull(tails.get(shard));
            long skipped = removeGaps(shard, log);
            check(
                    log.size() + skipped == tail && log.ceilingKey(tail) == null,
                    "nothing released is lost",
                    shard,
                    tail);
            Map<Integer, Integer> lastOfProducer = new HashMap<>();
            for (Map.Entry<Long, Slot> slot : log.entrySet()) {
                Write write = slot.getValue().record.write();
                if (write.index().equals(INDEX)) {
                    int number = numberOf(write);
                    Integer earlier = lastOfProducer.put(sent.get(number).producer(), number);
                    check(
                            earlier == null || earlier < number,
                            "a producer's writes keep their order",
                            shard,
                            slot.getKey());
                }
                check(slot.getValue().label != null, "every write can be read", shard, slot.getKey());
            }
        }
    }

    /** Returns how many positions they have. A later recovery may have widened one. */
    private long removeGaps(int shard, NavigableMap<Long, Slot> log) {
        long skipped = 0;
        long reached = 0;
        for (Gap gap : gaps.getOrDefault(shard, Set.of())) {
            log.subMap(gap.from(), gap.to()).clear();
            skipped += Math.max(0, gap.to() - Math.max(reached, gap.from()));
            reached = Math.max(reached, gap.to());
        }
        return skipped;
    }

    /** Where two segments have the same writes, a rebuild cannot know which link had won, and may choose the other. */
    void noteRecovery() {
        recoveries++;
    }

    /** Excuses the positions of a gap from being read. Returns whether it is a new one. */
    public boolean skip(int shard, Gap gap) {
        return gaps.computeIfAbsent(
                        shard,
                        none -> new TreeSet<>(
                                Comparator.comparingLong(Gap::from).thenComparingLong(Gap::to)))
                .add(gap);
    }

    /** Lets other writes take the positions from here to a gap. The writes that lay there, or in it, may be among those. */
    void forget(int shard, long from, Gap gap) {
        Map<Long, Slot> lost = logs.get(shard).subMap(from, gap.to());
        lost.values().stream()
                .map(slot -> slot.record.write())
                .filter(write -> write.index().equals(INDEX))
                .forEach(write -> displacedBelow.put(numberOf(write), gap.from()));
        lost.clear();
    }

    /** One past the last position that a reader has got from a segment. */
    long readUntil(Segment segment) {
        String label = segment.id().toString();
        return logs.get(segment.id().shard()).tailMap(segment.start()).values().stream()
                .filter(slot -> label.equals(slot.label))
                .mapToLong(slot -> slot.record.position() + 1)
                .reduce(segment.start(), Math::max);
    }

    /** All that has been seen of a shard, in order. */
    public List<LogRecord> records(int shard) {
        return logs.get(shard).values().stream().map(slot -> slot.record).toList();
    }

    /** What has been seen below these positions, for an {@link IndexModel}. */
    History below(IntToLongFunction ends) {
        History cut = new History(shards);
        IntStream.range(0, shards)
                .forEach(shard -> cut.logs.get(shard).putAll(logs.get(shard).headMap(ends.applyAsLong(shard))));
        return cut;
    }

    /** One past the shard's highest acknowledged position. */
    public long ackedUntil(int shard) {
        return ackedUntil[shard];
    }

    public int ackedWrites() {
        return acked.size();
    }

    public int shards() {
        return shards;
    }

    private static int numberOf(Write write) {
        String doc = new String(write.doc(), UTF_8);
        return Integer.parseInt(doc, doc.indexOf(':') + 1, doc.indexOf('}'), 10);
    }

    static void check(boolean holds, String promise, int shard, long position) {
        if (!holds) {
            throw new AssertionError("broken at shard " + shard + ", position " + position + ": " + promise);
        }
    }
}
