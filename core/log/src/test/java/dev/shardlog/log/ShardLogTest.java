package dev.shardlog.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardLogTest extends ShardInMemory {
    private void assertBroken(String cause) {
        assertThatThrownBy(this::takeOver).isInstanceOf(Failure.class).hasMessageContaining(cause);
    }

    @Test
    void aLargeCheckpointAsksForANewSegmentAndSpansItsFirstBlocks() {
        List<ProducerId> producers = appendFromMany();
        assertThat(log.isSegmentFull()).isTrue();
        log.roll();
        link();
        assertThat(log.segment().openingLength()).isEqualTo(Segment.MAX_OPENING_BLOCKS);
        producers.add(ProducerId.issue(node));
        append(producers.getLast());
        assertThat(open().blocks).allMatch(block -> block.size() < 512);
        takeOver();
        assertRemembers(producers);
    }

    /** A pipeline that hears {@code STALE} sends the entry's writes to other shards. */
    @Test
    void aPipelinesLoggedEntryIsNeverCalledStale() {
        tuning = new LogTuning(1000, Duration.ofDays(1), 1, 10, 1024, 256);
        takeOver();
        ProducerId producer = ProducerId.issue(node);
        for (int sequence = 1; sequence <= 4; sequence++) {
            append(producer, sequence, sequence);
        }

        assertThat(append(producer, 1, 1, Verdict.STALE).verdict()).isEqualTo(Verdict.CONFLICT);
    }

    @Test
    void partOfACheckpointCountsAsNone() {
        List<ProducerId> producers = appendFromMany();
        log.roll();
        link();
        open().blocks.subList(5, open().blocks.size()).clear();
        SegmentId partial = log.segment().id();
        takeOver();
        assertThat(requireNonNull(chain.find(partial)).checkpointed()).isFalse();
        assertRemembers(producers);
    }

    @Test
    void aSegmentThatComesBackEmptyStopsOnlyItsShardUntilItReturns() {
        ProducerId producer = ProducerId.issue(node);
        append(producer);
        chain = chain.checkpointed(requireNonNull(log.newCheckpoint()));
        List<Block> kept = List.copyOf(open().blocks);
        open().blocks.clear();
        assertBroken("backend 'memory' has 0 offsets of it");
        open().blocks.addAll(kept);
        takeOver();
        assertRemembers(List.of(producer));
    }

    @Test
    void nonsenseFromABackendFailsTheTakeover() {
        append(ProducerId.issue(node));
        Block sound = open().blocks.getLast();
        open().blocks.set(1, Block.of(sound.segment(), 1, 1, new byte[] {9, 9}));
        assertBroken("a log that can be decoded");
        open().blocks.set(1, sound.movedTo(new SegmentId(5, 5, 5), 1));
        assertBroken("answered a read of segment");
        open().isBuggy = true;
        assertBroken("a broken invariant");
    }

    @Test
    void aTailThatWasNeverAppendedBreaksTheSegmentAndReleasesNothing() {
        open().listener.durable(99);
        assertThat(log.current().isBroken()).isTrue();
        assertThat(log.tail()).isZero();
    }

    @Test
    void aProbeFailsABackendThatReturnsOtherBytes() {
        SegmentId spare = log.newSegmentId();
        CompletableFuture<Duration> probe = Probe.run(node, this, spare, Duration.ofSeconds(1));
        segments.get(spare).blocks.set(0, Block.of(spare, 0, 1, new byte[64]));
        segments.get(spare).confirm();
        assertThatThrownBy(() -> world.await(probe)).hasMessageContaining("other bytes");
    }

    @Test
    void aShardWhoseOnlyCheckpointWasCleanedUpGoesOnOnceItsKeysHaveExpired() {
        ProducerId producer = ProducerId.issue(node);
        append(producer);
        for (int emptied = 0; emptied < 2; emptied++) {
            takeOver();
            open().blocks.clear();
        }
        chain = new Chain(chain.epoch(), 0, chain.segments().subList(1, 3));
        assertBroken("no checkpoint");
        world.runFor(Duration.ofMinutes(6));
        takeOver();
        world.runFor(Duration.ofMillis(1));
        assertThat(append(producer).verdict()).isEqualTo(Verdict.EXPIRED);
        assertThat(append(ProducerId.issue(node)).position()).isEqualTo(1);

        assertThat(append(ProducerId.claiming(7)).verdict())
                .as("a key, since the date may have leapt")
                .isEqualTo(Verdict.OVERLOADED);
        world.runFor(Duration.ofMinutes(6));
        assertThat(append(ProducerId.claiming(7)).verdict()).isEqualTo(Verdict.LOGGED);
    }

    @Test
    void anHeirWhoseDateLiesBehindAnIdleShardsCheckpointKeepsNewKeys() {
        append(ProducerId.claiming(6));
        world.runFor(Duration.ofHours(1));
        log.roll();
        link();
        open().confirm();
        aheadMicros = -TimeUnit.DAYS.toMicros(1);
        takeOver();
        Answer claim = append(ProducerId.claiming(7));
        assertThat(append(ProducerId.claiming(7))).isEqualTo(claim);
    }

    @Test
    void aShardThatWasDatedAheadStillAgesItsKeysAndCatchesUp() {
        aheadMicros = TimeUnit.DAYS.toMicros(1);
        long last = append(ProducerId.claiming(-1)).timestamp();
        aheadMicros = 0;
        takeOver();
        for (int key = 0; key < 3 * tuning.keys(); key++) {
            Answer answer = append(ProducerId.claiming(key));
            assertThat(answer.verdict()).isEqualTo(Verdict.LOGGED);
            assertThat(answer.timestamp()).isGreaterThanOrEqualTo(last);
            last = answer.timestamp();
            world.runFor(Duration.ofMinutes(5));
            assertThat(append(ProducerId.claiming(key))).isEqualTo(answer);
        }
        world.runFor(Duration.ofDays(2));
        assertThat(append(ProducerId.issue(node)).timestamp()).isEqualTo(node.wallMicros());
    }

    /** With and without a checkpoint, a write and a new owner after each change of the date. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void keysAndProducersAgeByRunningTimeWhateverTheDate(int events) {
        ProducerId producer = ProducerId.issue(node);
        Answer numbered = append(producer);
        Answer claim = append(ProducerId.claiming(7));
        for (int change = 1; change <= 58; change++) {
            aheadMicros = TimeUnit.DAYS.toMicros(change % 3 == 0 ? -change : 2 * change);
            if ((events & 1) != 0) {
                append(ProducerId.issue(node, nowMicros()));
            }
            if ((events & 2) != 0) {
                log.roll();
                link();
                open().confirm();
            }
            if ((events & 4) != 0) {
                takeOver();
                open().confirm();
            }
            world.runFor(Duration.ofSeconds(5));
            assertThat(append(ProducerId.claiming(7))).isEqualTo(claim);
            assertThat(append(producer)).isEqualTo(numbered);
        }
        ProducerId rest = ProducerId.claimed(7, claim.timestamp());
        assertThat(append(rest).verdict()).isEqualTo(Verdict.LOGGED);

        world.runFor(KeyTable.KEPT.plusSeconds(1));
        log.tidy();
        assertThat(log.keyCount()).isZero();
        assertThat(append(producer)).isEqualTo(numbered);
        world.runFor(tuning.producerIdle());
        log.roll();
        link();
        open().confirm();
        takeOver();
        assertThat(append(producer).verdict()).isEqualTo(Verdict.EXPIRED);
        assertThat(append(rest).verdict()).isEqualTo(Verdict.EXPIRED);
    }

    /** A hundredth of the default limits, and two jobs, a key and a made-up id in every quarter of an hour. */
    @Test
    void aYearOfChurnLeavesTheCheckpointBoundedAndASteadyProducerAlone() {
        tuning = new LogTuning(164, Duration.ofDays(1), 2621, 2621, 1 << 10, 40 << 10);
        takeOver();
        ProducerId monthly = ProducerId.issue(node);
        world.runFor(Duration.ofDays(1));
        int largest = 0;
        for (int step = 0; step < 365 * 96; step++) {
            world.runFor(Duration.ofMinutes(15));
            for (int job = 0; job < 2; job++) {
                ProducerId producer = ProducerId.issue(node);
                for (int sequence = node.random().nextInt(1, 40), sent = 1; sent <= sequence; sent++) {
                    assertThat(append(producer, sent, sent).verdict()).isEqualTo(Verdict.LOGGED);
                }
            }
            assertThat(append(ProducerId.claiming(step)).verdict()).isEqualTo(Verdict.LOGGED);
            append(new ProducerId(node.wallMicros() + TimeUnit.DAYS.toMicros(1 + step % 5000), step));
            if (step % (30 * 96) == 0) {
                assertThat(append(monthly, 100 + step, 0).verdict()).isEqualTo(Verdict.LOGGED);
            }
            if (step % (7 * 96) == 0) {
                takeOver();
            } else if (step % 4 == 0) {
                log.roll();
                link();
                largest = Math.max(largest, Block.join(open().blocks).length);
                chain = chain.trim(log.segment().id(), Long.MAX_VALUE);
                segments.keySet().removeIf(id -> chain.find(id) == null);
            }
        }
        assertThat(largest).isLessThan(40 << 10);
    }
}
