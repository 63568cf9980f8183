package dev.shardlog.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.World;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerTableTest {
    private static final LogTuning TUNING = new LogTuning(8, Duration.ofHours(1), 640, 4, 1024, 1024);
    private static final ProducerId PRODUCER = new ProducerId(100, 1);

    private static final ProducerTable.Match FRESH = new ProducerTable.Fresh();
    private static final ProducerTable.Match EXPIRED = new ProducerTable.Refused(Verdict.EXPIRED);
    private static final long DAY = TimeUnit.DAYS.toMicros(1);

    private static final String PRODUCERS_AND_KEYS = "0000000100000000000000640000000000000001000000010000000000"
            + "0000010000000000000001000000141dd760006880a30f00000000000000000000000100000000000000320000"
            + "000000000032000000000000000300000001800000000000000100000000000000070000000000000002000000"
            + "141dd760006880a30f";

    private ProducerTable table = new ProducerTable(TUNING);
    private long nowMicros = 1000;
    private long next;

    private static Entry entry(ProducerId producer, long sequence, int window) {
        Entry entry = Entry.of(0, List.of(Write.delete("p", "id-" + sequence)));
        entry.number(producer, sequence, window);
        return entry;
    }

    private Receipt add(Entry entry, long position, long timestamp) {
        return table.add(entry, position, timestamp, nowMicros);
    }

    private ProducerTable.Match match(ProducerTable in, Entry entry) {
        ProducerTable.Match match = in.match(entry, () -> new Now(nowMicros, nowMicros, 0));
        return match instanceof ProducerTable.Refused refused ? new ProducerTable.Refused(refused.verdict()) : match;
    }

    private void sweep(long released, long atMicros) {
        nowMicros = atMicros;
        table.sweep(released, new Now(atMicros, atMicros, 0));
    }

    /** Offers an entry now, as a shard would, and releases it if it is new. */
    private ProducerTable.Match offer(Entry entry) {
        ProducerTable.Match match = match(table, entry);
        if (match instanceof ProducerTable.Fresh) {
            add(entry, next++, nowMicros).released();
            table.tidy(next, new Now(nowMicros, nowMicros, 0));
            table.pack(next, 300);
        }
        return match;
    }

    /** Short-lived producers, each issued a little after the last. */
    private void churn(int producers, int entries) {
        for (int made = 0; made < producers; made++) {
            ProducerId producer = new ProducerId(nowMicros, made);
            nowMicros += 1000 + made % 97;
            for (int sequence = 1; sequence <= entries; sequence++) {
                assertThat(offer(entry(producer, sequence, sequence))).isEqualTo(FRESH);
            }
        }
    }

    private ProducerTable restored(long asOf) {
        return ProducerTable.restore(TUNING, ByteBuffer.wrap(table.checkpoint(asOf)), nowMicros);
    }

    @Test
    @Tag("trap-29")
    @Tag("trap-38")
    void aCheckpointLeavesOutWhatIsPendingAndKeepsWhatCameBefore() {
        long position = 1L << 32;
        add(entry(PRODUCER, 1, 0), position - 1, 10).released();
        add(entry(PRODUCER, 2, 0), position, 11);
        ProducerTable after = restored(position);
        assertThat(match(after, entry(PRODUCER, 2, 0))).isInstanceOf(ProducerTable.Fresh.class);
        assertThat(match(after, entry(PRODUCER, 1, 0)))
                .isInstanceOfSatisfying(
                        ProducerTable.Resend.class,
                        resend -> assertThat(resend.original().position).isEqualTo(position - 1));
    }

    @Test
    void aPipelineKeepsItsWindowAndShowsItsGaps() {
        for (int sequence = 1; sequence <= 5; sequence++) {
            add(entry(PRODUCER, sequence, Math.min(sequence, 3)), sequence, 0).released();
        }
        assertThat(match(table, entry(PRODUCER, 2, 1))).isEqualTo(new ProducerTable.Refused(Verdict.CONFLICT));
        assertThat(match(table, entry(PRODUCER, 3, 1))).isInstanceOf(ProducerTable.Resend.class);
        assertThat(match(table, entry(PRODUCER, 7, 1))).isEqualTo(new ProducerTable.Refused(Verdict.OUT_OF_ORDER));
    }

    @Test
    @Tag("trap-45")
    void anIdleProducerExpiresForGoodButOneFromAFastClockLocksNobodyOut() {
        long later = TimeUnit.HOURS.toMicros(2);
        add(entry(PRODUCER, 1, 0), 0, 200).released();
        add(entry(new ProducerId(10 * later, 2), 1, 0), 1, 200).released();
        sweep(2, later);
        ProducerTable after = restored(2);
        assertThat(match(after, entry(PRODUCER, 1, 0))).isEqualTo(new ProducerTable.Refused(Verdict.EXPIRED));
        assertThat(match(after, entry(new ProducerId(later, 3), 1, 0))).isInstanceOf(ProducerTable.Fresh.class);
    }

    @Test
    void keysFillATableOfTheirOwnAndExpireNoProducer() {
        long later = 2 * TimeUnit.MICROSECONDS.convert(Limits.KEY_LIFETIME);
        for (int key = 0; key < 2; key++) {
            add(entry(ProducerId.claiming(key), 1, 0), 2L * key, 500).released();
            add(entry(ProducerId.claimed(key, 500), 1, 0), 2L * key + 1, 500).released();
        }
        sweep(4, 600);
        ProducerTable full = restored(4);
        assertThat(match(full, entry(ProducerId.claiming(1), 1, 0))).isInstanceOf(ProducerTable.Resend.class);
        assertThat(match(full, entry(ProducerId.claiming(2), 1, 0)))
                .isEqualTo(new ProducerTable.Refused(Verdict.TOO_MANY_KEYS));
        assertThat(match(full, entry(PRODUCER, 1, 0))).isInstanceOf(ProducerTable.Fresh.class);

        sweep(4, later);
        ProducerTable after = restored(4);
        assertThat(match(after, entry(ProducerId.claiming(1), 1, 0))).isInstanceOf(ProducerTable.Fresh.class);
        assertThat(match(after, entry(ProducerId.claimed(1, 500), 1, 0)))
                .isEqualTo(new ProducerTable.Refused(Verdict.EXPIRED));
        assertThat(match(after, entry(PRODUCER, 1, 0))).isInstanceOf(ProducerTable.Fresh.class);
    }

    @Test
    void theLatestProducersUpToTheLimitAreAlwaysRemembered() {
        for (int made = 0; made < 30; made++) {
            add(entry(new ProducerId(made, made), 1, 0), made, 200).released();
            sweep(made + 1, 300);
            for (int latest = Math.max(0, made + 1 - TUNING.producers()); latest <= made; latest++) {
                assertThat(match(table, entry(new ProducerId(latest, latest), 1, 0)))
                        .isInstanceOf(ProducerTable.Resend.class);
            }
        }
        assertThat(match(table, entry(new ProducerId(19, 19), 1, 0)))
                .isEqualTo(new ProducerTable.Refused(Verdict.EXPIRED));
    }

    @Test
    void aTableFullOfPendingProducersRefusesNewOnes() {
        IntStream.range(0, 10).forEach(n -> add(entry(new ProducerId(n, n), 1, 0), n, 200));
        sweep(0, 300);
        assertThat(match(table, entry(PRODUCER, 1, 0))).isEqualTo(new ProducerTable.Refused(Verdict.OVERLOADED));
    }

    @Test
    void churnExpiresNoProducerThatItCanBeToldFrom() {
        ProducerId silentSoFar = new ProducerId(1, 1);
        ProducerId pipeline = new ProducerId(2, 2);
        offer(entry(pipeline, 1, 1));
        nowMicros += DAY / 100;
        churn(1000, 3);
        ProducerId busy = new ProducerId(nowMicros++, -1);
        IntStream.rangeClosed(1, 50).forEach(sequence -> offer(entry(busy, sequence, 0)));
        churn(5000, 3);
        table = restored(next);

        assertThat(table.checkpoint(next).length).isLessThan(4000);
        assertThat(offer(entry(pipeline, 1, 1))).isEqualTo(EXPIRED);
        assertThat(offer(entry(pipeline, 3, 2))).isEqualTo(new ProducerTable.Refused(Verdict.OUT_OF_ORDER));
        assertThat(offer(entry(pipeline, 2, 1))).isEqualTo(FRESH);
        assertThat(offer(entry(silentSoFar, 1, 0))).isEqualTo(FRESH);
        assertThat(offer(entry(busy, 50, 0))).isEqualTo(EXPIRED);
        assertThat(offer(entry(busy, 51, 0))).isEqualTo(FRESH);
    }

    @Test
    void noResendIsEverTakenForNew() {
        Random random = new Random(1);
        List<Entry> logged = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            nowMicros += random.nextInt(1_000_000);
            Entry earlier = logged.isEmpty() ? null : logged.get(random.nextInt(logged.size()));
            Entry entry = earlier == null || random.nextBoolean()
                    ? entry(new ProducerId(random.nextLong(nowMicros + 6_000_000), step), 1 + random.nextInt(300), 0)
                    : entry(earlier.producer(), earlier.sequence() + 1 + random.nextInt(3), 0);
            if (offer(entry).equals(FRESH)) {
                logged.add(entry);
            }
            if (step % 1000 == 0) {
                table = restored(next);
                sweep(next, nowMicros);
            }
        }
        assertThat(logged)
                .hasSizeGreaterThan(1000)
                .allSatisfy(entry -> assertThat(match(table, entry)).isNotEqualTo(FRESH));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 300, 1_000_000})
    void idsDatedAheadCloseTheShardToNobodyElse(long days) {
        for (int made = 0; made < 100; made++) {
            assertThat(offer(entry(new ProducerId(days * DAY + made, made), 1, 0)))
                    .isIn(FRESH, new ProducerTable.Refused(Verdict.DATED_AHEAD));
        }
        churn(100, 1);
    }

    /** 3,000 short jobs have each written once to each of 1,024 shards. */
    @Test
    void theTablesOfAllShardsFitInHalfOfASmallWritersHeap() {
        for (int job = 0; job < 3000; job++) {
            add(entry(new ProducerId(job + 1, job), 1, 0), next++, 0).released();
        }
        ByteBuffer checkpoint = ByteBuffer.wrap(table.checkpoint(next));
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        table = ProducerTable.restore(LogTuning.DEFAULT, checkpoint, nowMicros);

        assertThat(1024 * (threads.getCurrentThreadAllocatedBytes() - before))
                .as("the heap that an heir needs")
                .isLessThan(256L << 20);
    }

    @Test
    void aTableThatAnEarlierReleaseFilledWithIdsDatedAheadOpensAgain() {
        for (int made = 0; made < 20; made++) {
            add(entry(new ProducerId(made < 10 ? DAY + made : Long.MAX_VALUE - made, made), 1, 0), next++, 0)
                    .released();
        }
        table = restored(next);
        sweep(next, nowMicros);
        churn(100, 1);
        assertThat(offer(entry(new ProducerId(DAY, 0), 1, 0))).isInstanceOf(ProducerTable.Resend.class);
        Entry farAhead = entry(new ProducerId(Long.MAX_VALUE - 10, 10), 1, 0);
        assertThat(offer(farAhead)).isInstanceOf(ProducerTable.Resend.class);
        nowMicros += 2 * DAY;
        sweep(next, nowMicros);
        table = restored(next);
        assertThat(offer(farAhead)).isEqualTo(EXPIRED);
        assertThat(offer(entry(new ProducerId(Long.MAX_VALUE - 10, 10), 2, 0)))
                .isEqualTo(new ProducerTable.Refused(Verdict.DATED_AHEAD));
        assertThat(offer(entry(new ProducerId(nowMicros, 1), 1, 0))).isEqualTo(FRESH);
    }

    /** Release 0.2.0 logged the entry at position 0, and the checkpoint of 0.3.0 after it has no producer. */
    @Test
    void aResendOfAMadeUpProducerThatWasDroppedWithoutATraceIsNotCalledUnlogged() {
        long layoutWithoutTimes = -2;
        next = 1;
        ByteBuffer swept = ByteBuffer.wrap(table.checkpoint(next)).putLong(Long.BYTES, layoutWithoutTimes);
        table = ProducerTable.restore(TUNING, swept, nowMicros);

        Entry resend = entry(new ProducerId(Long.MAX_VALUE - 10, 10), 1, 0);
        assertThat(offer(resend)).isEqualTo(EXPIRED);

        table.times().beginIfEmpty(nowMicros);
        table = restored(next);
        assertThat(offer(resend)).as("after a later release's checkpoint").isEqualTo(EXPIRED);
    }

    @Test
    void aClusterWhoseTimeFallsBackByDecadesForgetsNoProducer() {
        long rightMicros = 20_000 * DAY;
        nowMicros = rightMicros;
        Entry entry = entry(new ProducerId(rightMicros - 1, 1), 1, 0);
        offer(entry);
        table.sweep(next, new Now(0, rightMicros, 0));
        assertThat(offer(entry)).isInstanceOf(ProducerTable.Resend.class);
    }

    /** An earlier owner told it to count past some forgotten producers, whom this one has summed up otherwise. */
    @Test
    void aRenumberedPipelineGoesOnWithAnOwnerThatHasNothingAgainstIt() {
        assertThat(offer(entry(PRODUCER, 9, 2))).isEqualTo(new ProducerTable.Refused(Verdict.OUT_OF_ORDER));
        assertThat(offer(entry(PRODUCER, 8, 1))).isEqualTo(FRESH);
    }

    /** Release 0.2.0 wrote this checkpoint after a clock that was two days ahead had raised both of its watermarks. */
    private void restoreMisdated() {
        byte[] old = HexFormat.of()
                .parseHex("0000000000000005000000283baec0010000000300000000000000320000000000000002000000010000000000"
                        + "0000030000000000000004000000000000038489bbd3f8fffffffffffffc7c0000000000000007000000010000"
                        + "000000000001000000000000000300000000000003846880a30f80000000000000010000000000000007000000"
                        + "010000000000000001000000000000000200000000000003846880a30f0000002823d73c01");
        table = ProducerTable.restore(TUNING, ByteBuffer.wrap(old), nowMicros);
        next = 5;
        table = restored(next);
    }

    @Test
    void aForgottenProducerThatTheWrongClockIssuedIsRefusedWhileItsDateLiesAhead() {
        restoreMisdated();
        ProducerId misdated = new ProducerId(2 * DAY, 1);
        nowMicros += DAY;
        assertThat(offer(entry(misdated, 1, 0))).isEqualTo(EXPIRED);
        assertThat(table.lastEntry(0, misdated, next, new Now(nowMicros, nowMicros, 0))
                        .forgotten())
                .isTrue();
        assertThat(offer(entry(issuedAt(nowMicros + 2_000_000), 1, 0))).isEqualTo(FRESH);
    }

    /** By then a right clock gives the same date to new producers. */
    @Test
    void aForgottenProducerThatTheWrongClockIssuedIsStillRefusedOnceItsDateHasCome() {
        restoreMisdated();
        nowMicros += 2 * DAY;
        assertThat(offer(entry(new ProducerId(2 * DAY, 1), 1, 0)))
                .as("a resend of a forgotten producer")
                .isEqualTo(EXPIRED);
        ProducerId issuedNow = issuedAt(2 * DAY);
        assertThat(offer(entry(issuedNow, 1, 0))).isEqualTo(FRESH);
        assertThat(offer(entry(issuedNow.continued(1, 2 * DAY), 1, 0))).isEqualTo(FRESH);
    }

    private static ProducerId issuedAt(long micros) {
        return ProducerId.issue(new World(1).start("client"), micros);
    }

    @Test
    void aWatermarkThatAWrongClockRaisedRefusesOnlyWhatWasIssuedBeforeNow() {
        restoreMisdated();
        assertThat(List.of(
                        entry(ProducerId.ownerlessClaim(7), 1, 0),
                        entry(ProducerId.claimed(7, 900), 1, 0),
                        entry(new ProducerId(50, 2), 3, 0)))
                .map(resend -> ((ProducerTable.Resend) offer(resend)).original().position)
                .containsExactly(2L, 3L, 4L);
        assertThat(offer(entry(PRODUCER, 9, 0))).isEqualTo(EXPIRED);
        assertThat(offer(entry(issuedAt(++nowMicros), 1, 0))).isEqualTo(FRESH);
        assertThat(offer(entry(ProducerId.claimed(1, nowMicros), 1, 0))).isEqualTo(FRESH);
    }

    @Test
    void theWindowsThatShortJobsLeaveBehindAreBounded() {
        churn(8, 600);
        assertThat(table.checkpoint(next).length).isLessThan(28 * 640 * 3 / 2);
        ProducerId last = new ProducerId(nowMicros++, 0);
        IntStream.rangeClosed(1, 600).forEach(sequence -> offer(entry(last, sequence, sequence)));
        sweep(next, nowMicros + 1);
        assertThat(offer(entry(last, 1, 1))).isInstanceOf(ProducerTable.Resend.class);
        sweep(next, nowMicros + TimeUnit.MINUTES.toMicros(6));
        assertThat(table.checkpoint(next).length).isLessThan(1000);
        assertThat(offer(entry(last, 1, 1))).isEqualTo(new ProducerTable.Refused(Verdict.CONFLICT));
    }

    @Test
    void aKeyThatIsUsedAgainIsTheSameToTheOwnerThatReplaysIt() {
        Entry again = Entry.of(0, List.of(Write.delete("p", "other")));
        again.number(ProducerId.claiming(7), 1, 0);
        offer(entry(ProducerId.claiming(7), 1, 0));
        ProducerTable heir = restored(next);
        nowMicros += KeyTable.KEPT_MICROS;
        assertThat(List.of(table, heir))
                .allSatisfy(owner ->
                        assertThat(match(owner, again)).isEqualTo(new ProducerTable.Refused(Verdict.CONFLICT)));
        nowMicros++;
        assertThat(match(heir, again)).isEqualTo(FRESH);
        assertThat(offer(again)).isEqualTo(FRESH);
        heir.add(again, 1, nowMicros, nowMicros).released();
        assertThat(match(heir, again))
                .isInstanceOfSatisfying(
                        ProducerTable.Resend.class,
                        resend -> assertThat(resend.original().position).isEqualTo(1));
    }

    @Test
    void aShardTakesEightHundredKeysASecondForEverAndKnowsEachForFiveMinutes() {
        table = new ProducerTable(LogTuning.DEFAULT);
        int keys = 800 * 700;
        for (int key = 0; key < keys; key++) {
            assertThat(offer(entry(ProducerId.claiming(key), 1, 0))).isEqualTo(FRESH);
            nowMicros += 1_000_000 / 800;
        }
        table = ProducerTable.restore(LogTuning.DEFAULT, ByteBuffer.wrap(table.checkpoint(next)), nowMicros);
        for (int key = keys - 800 * 300; key < keys; key++) {
            assertThat(((ProducerTable.Resend) offer(entry(ProducerId.claiming(key), 1, 0))).original().position)
                    .isEqualTo(key);
        }
    }

    @Test
    void aBatchShowsTheRulesThatItWasLoggedUnder() {
        add(entry(PRODUCER, 1, 0), 4, 10).released();
        byte[] array = Batch.encode(
                200, new Now(11, 11, 4), 9, 5, new byte[] {2}, table.checkpoint(5), List.of(entry(PRODUCER, 2, 0)));
        Batch batch = new Batch(5, Block.frame(new SegmentId(0, 1, 2), 6, 1, array));
        List<LogRecord> records = new ArrayList<>();
        batch.decode(0, batch.next(), records);
        assertThat(records).extracting(LogRecord::rules).containsExactly(200);
        assertThat(records).extracting(LogRecord::runningMicros).containsExactly(7L);
        assertThat(records).extracting(LogRecord::orderMicros).containsExactly(9L);
        assertThat(batch.checkpoint()).isEqualTo(ByteBuffer.wrap(table.checkpoint(5)));

        byte[] third = Arrays.copyOf(array, array.length - Long.BYTES);
        System.arraycopy(
                array, Block.HEADER_BYTES + 40, third, Block.HEADER_BYTES + 32, array.length - Block.HEADER_BYTES - 40);
        third[Block.HEADER_BYTES] = 3;
        List<LogRecord> earlier = new ArrayList<>();
        new Batch(5, Block.frame(new SegmentId(0, 1, 2), 6, 1, third)).decode(0, batch.next(), earlier);
        assertThat(earlier).extracting(LogRecord::runningMicros).containsExactly(7L);
        assertThat(earlier).extracting(LogRecord::orderMicros).containsExactly(11L);
    }

    /** These bytes are in stored logs: a producer, a forgotten one that had counted to 3, and a key. */
    @Test
    void aCheckpointKeepsItsLayout() {
        offer(entry(new ProducerId(50, 2), 3, 0));
        sweep(next, DAY);
        offer(entry(PRODUCER, 1, 0));
        offer(entry(ProducerId.ownerlessClaim(7), 1, 0));
        assertThat(HexFormat.of().formatHex(table.checkpoint(next)))
                .isEqualTo("0000000000000003fffffffffffffffd" + PRODUCERS_AND_KEYS
                        + "000000140b5d2680ffffffffffffffff00000001" + "0".repeat(32));
    }

    @Test
    void whatAnEarlierReleaseStoredAgesFromTheUpgradeWhateverTheDate() {
        byte[] stored = HexFormat.of().parseHex("0000000000000003fffffffffffffffe" + PRODUCERS_AND_KEYS);
        nowMicros = 9 * DAY;
        table = ProducerTable.restore(TUNING, ByteBuffer.wrap(stored), nowMicros);
        sweep(3, nowMicros);
        table.times().beginIfEmpty(nowMicros);

        sweep(3, nowMicros + KeyTable.KEPT_MICROS);
        assertThat(match(table, entry(ProducerId.ownerlessClaim(7), 1, 0))).isInstanceOf(ProducerTable.Resend.class);
        sweep(3, nowMicros + 1);
        assertThat(match(table, entry(ProducerId.ownerlessClaim(7), 1, 0))).isEqualTo(FRESH);
        assertThat(match(table, entry(PRODUCER, 1, 0))).isInstanceOf(ProducerTable.Resend.class);
        assertThat(match(table, entry(new ProducerId(50, 2), 3, 0))).isEqualTo(EXPIRED);
    }

    /** These bytes are in stored logs. They must always decode to the same thing. */
    @Test
    void aStoredBatchOpens() {
        byte[] made = HexFormat.of()
                .parseHex("e7caf960000000b60100000000000000010000000200000000000000060000000101000000000000000b000000"
                        + "000000000500000044000000000000000500000000000000000000000100000000000000640000000000000001"
                        + "0000000100000000000000010000000000000004000000000000000a6880a30f0000003c010000000000000000"
                        + "000000640000000000000001000000000000000200000000000000017bd050fb04010004000000000000706964"
                        + "2d32");
        Batch batch = new Batch(5, Block.split(made).getFirst());
        List<LogRecord> records = new ArrayList<>();
        batch.decode(0, batch.next(), records);
        assertThat(records).singleElement().satisfies(record -> {
            assertThat(record.timestamp()).isEqualTo(11);
            assertThat(record.rules()).isEqualTo(LogRecord.FIRST_RULES);
            assertThat(record.write().id()).isEqualTo("id-2");
        });
        assertThat(match(ProducerTable.restore(TUNING, batch.checkpoint(), nowMicros), entry(PRODUCER, 1, 0)))
                .isInstanceOf(ProducerTable.Resend.class);
    }
}
