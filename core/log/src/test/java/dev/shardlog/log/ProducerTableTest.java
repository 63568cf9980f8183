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
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
    private static final LogTuning TUNING = new LogTuning(8, Duration.ofHours(1), 1024);
    private static final ProducerId PRODUCER = new ProducerId(100, 1);

    private final ProducerTable table = new ProducerTable(TUNING);

    private static Entry entry(ProducerId producer, long sequence, int window) {
        Entry entry = Entry.of(0, List.of(Write.delete("p", "id-" + sequence)));
        entry.number(producer, sequence, window);
        return entry;
    }

    private ProducerTable restored(long asOf) {
        return ProducerTable.restore(TUNING, ByteBuffer.wrap(table.checkpoint(asOf)));
    }

    @Test
    @Tag("trap-29")
    @Tag("trap-38")
    void aCheckpointLeavesOutWhatIsPendingAndKeepsWhatCameBefore() {
        long position = 1L << 32;
        table.add(entry(PRODUCER, 1, 0), position - 1, 10).released();
        table.add(entry(PRODUCER, 2, 0), position, 11);
        ProducerTable after = restored(position);
        assertThat(after.match(entry(PRODUCER, 2, 0))).isInstanceOf(ProducerTable.Fresh.class);
        assertThat(after.match(entry(PRODUCER, 1, 0)))
                .isInstanceOfSatisfying(
                        ProducerTable.Resend.class,
                        resend -> assertThat(resend.original().position).isEqualTo(position - 1));
    }

    @Test
    void aPipelineKeepsItsWindowAndShowsItsGaps() {
        for (int sequence = 1; sequence <= 5; sequence++) {
            table.add(entry(PRODUCER, sequence, Math.min(sequence, 3)), sequence, 0)
                    .released();
        }
        assertThat(table.match(entry(PRODUCER, 2, 1))).isEqualTo(new ProducerTable.Refused(Verdict.CONFLICT));
        assertThat(table.match(entry(PRODUCER, 3, 1))).isInstanceOf(ProducerTable.Resend.class);
        assertThat(table.match(entry(PRODUCER, 7, 1))).isEqualTo(new ProducerTable.Refused(Verdict.OUT_OF_ORDER));
    }

    @Test
    @Tag("trap-45")
    void anIdleProducerExpiresForGoodButOneFromAFastClockLocksNobodyOut() {
        long later = TimeUnit.HOURS.toMicros(2);
        table.add(entry(PRODUCER, 1, 0), 0, 200).released();
        table.add(entry(new ProducerId(10 * later, 2), 1, 0), 1, 200).released();
        table.forget(2, later);
        ProducerTable after = restored(2);
        assertThat(after.match(entry(PRODUCER, 1, 0))).isEqualTo(new ProducerTable.Refused(Verdict.EXPIRED));
        assertThat(after.match(entry(new ProducerId(later, 3), 1, 0))).isInstanceOf(ProducerTable.Fresh.class);
    }

    @Test
    void keysFillATableOfTheirOwnAndExpireNoProducer() {
        long later = 2 * TimeUnit.MICROSECONDS.convert(Limits.KEY_LIFETIME);
        for (int key = 0; key < 2; key++) {
            table.add(entry(ProducerId.claiming(key), 1, 0), 2L * key, 500).released();
            table.add(entry(ProducerId.claimed(key, 500), 1, 0), 2L * key + 1, 500)
                    .released();
        }
        table.forget(4, 600);
        ProducerTable full = restored(4);
        assertThat(full.match(entry(ProducerId.claiming(1), 1, 0))).isInstanceOf(ProducerTable.Resend.class);
        assertThat(full.match(entry(ProducerId.claiming(2), 1, 0)))
                .isEqualTo(new ProducerTable.Refused(Verdict.OVERLOADED));
        assertThat(full.match(entry(PRODUCER, 1, 0))).isInstanceOf(ProducerTable.Fresh.class);

        table.forget(4, later);
        ProducerTable after = restored(4);
        assertThat(after.match(entry(ProducerId.claiming(1), 1, 0))).isInstanceOf(ProducerTable.Fresh.class);
        assertThat(after.match(entry(ProducerId.claimed(1, 500), 1, 0)))
                .isEqualTo(new ProducerTable.Refused(Verdict.EXPIRED));
        assertThat(after.match(entry(PRODUCER, 1, 0))).isInstanceOf(ProducerTable.Fresh.class);
    }

    @Test
    void theLatestProducersUpToTheLimitAreAlwaysRemembered() {
        for (int made = 0; made < 30; made++) {
            table.add(entry(new ProducerId(made, made), 1, 0), made, 200).released();
            table.forget(made + 1, 300);
            for (int latest = Math.max(0, made + 1 - TUNING.producers()); latest <= made; latest++) {
                assertThat(table.match(entry(new ProducerId(latest, latest), 1, 0)))
                        .isInstanceOf(ProducerTable.Resend.class);
            }
        }
        assertThat(table.match(entry(new ProducerId(19, 19), 1, 0)))
                .isEqualTo(new ProducerTable.Refused(Verdict.EXPIRED));
    }

    @Test
    void aTableFullOfPendingProducersRefusesNewOnes() {
        IntStream.range(0, 10).forEach(n -> table.add(entry(new ProducerId(n, n), 1, 0), n, 200));
        table.forget(0, 300);
        assertThat(table.match(entry(PRODUCER, 1, 0))).isEqualTo(new ProducerTable.Refused(Verdict.OVERLOADED));
    }

    @Test
    void aBatchShowsTheRulesThatItWasLoggedUnder() {
        table.add(entry(PRODUCER, 1, 0), 4, 10).released();
        byte[] array = Batch.encode(200, 11, 5, table.checkpoint(5), List.of(entry(PRODUCER, 2, 0)));
        Batch batch = new Batch(5, Block.frame(new SegmentId(0, 1, 2), 6, 1, array));
        List<LogRecord> records = new ArrayList<>();
        batch.decode(0, records);
        assertThat(records).extracting(LogRecord::rules).containsExactly(200);
        assertThat(batch.checkpoint()).isEqualTo(ByteBuffer.wrap(table.checkpoint(5)));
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
        batch.decode(0, records);
        assertThat(records).singleElement().satisfies(record -> {
            assertThat(record.timestamp()).isEqualTo(11);
            assertThat(record.rules()).isEqualTo(LogRecord.FIRST_RULES);
            assertThat(record.write().id()).isEqualTo("id-2");
        });
        assertThat(ProducerTable.restore(TUNING, batch.checkpoint()).match(entry(PRODUCER, 1, 0)))
                .isInstanceOf(ProducerTable.Resend.class);
    }
}
