package dev.shardlog.bench.verdict;

import static dev.shardlog.bench.verdict.Promise.*;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.protocol.Write;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each check must fail on a history that breaks its promise, and on no other. */
class VerdictTest {
    private static final Write A = Write.upsert("p", "a", "{\"stock\": 5, \"title\": \"kettle\"}");
    private static final Write SALE = Write.add("p", "a", "{\"stock\": -1}");
    private static final Write B = Write.upsert("p", "b", "{}");

    private final Verdict verdict = new Verdict();
    private final Ledger ledger = new Ledger(0, 0, verdict);
    private final Replay replay = new Replay(ledger, verdict);
    private final Reading.Agreement agreement = new Reading.Agreement();

    @Test
    void aSoundHistoryPassesWhicheverSideComesFirst() {
        for (int position = 0; position < 5000; position += 2) {
            ledger.acked(send(A), position, position);
            read(position, position, A);
            Sent late = send(SALE);
            read(position + 1, position, SALE);
            ledger.acked(late, position + 1, position);
        }
        assertBroken();
    }

    @Test
    void aLogThatCouldBeReadOnlyInPartIsJudgedThatFar() {
        ledger.acked(send(A), 0, 1);
        ledger.acked(send(SALE), 1, 1);
        ledger.acked(send(B), 2, 1);
        read(0, 1, A);
        ledger.closeUnfinished();
        assertThat(verdict.brokenPromises()).isEmpty();
        assertThat(verdict.outcomes())
                .filteredOn(outcome -> outcome.promise() == ACKNOWLEDGED_WRITES_ARE_SAVED)
                .extracting(Verdict.Outcome::tested)
                .containsExactly(1L);
    }

    @Test
    void anInventedWriteIsCaughtInALogThatCouldBeReadOnlyInPart() {
        read(0, 1, B);
        ledger.closeUnfinished();
        assertThat(verdict.brokenPromises()).containsExactly(NOTHING_IS_DOUBLED_OR_INVENTED);
    }

    @Test
    void aLostWriteIsCaught() {
        ledger.acked(send(A), 0, 1);
        assertBroken(ACKNOWLEDGED_WRITES_ARE_SAVED);
    }

    @Test
    void anotherWriteAtAnAcknowledgedPositionIsCaught() {
        ledger.acked(send(A), 0, 1);
        read(0, 1, B);
        assertBroken(ACKNOWLEDGED_WRITES_ARE_SAVED);
    }

    @Test
    void aChangedTimestampIsCaught() {
        ledger.acked(send(A), 0, 1);
        read(0, 2, A);
        assertBroken(ACKNOWLEDGED_WRITES_ARE_SAVED);
    }

    @Test
    void aPositionGivenTwiceIsCaughtAfterItsPageIsFreed() {
        Sent slow = send(B);
        for (int position = 0; position < 2048; position++) {
            ledger.acked(send(A), position, 1);
            read(position, 1, A);
        }
        ledger.acked(slow, 7, 1);
        assertBroken(ACKNOWLEDGED_WRITES_ARE_SAVED);
    }

    @Test
    void aDoubledWriteIsCaught() {
        ledger.acked(send(SALE), 0, 1);
        read(0, 1, SALE);
        read(1, 1, SALE);
        assertBroken(NOTHING_IS_DOUBLED_OR_INVENTED);
    }

    @Test
    void anAbandonedWriteMayBeInTheLogOnce() {
        ledger.abandoned(send(SALE));
        ledger.abandoned(send(B));
        read(0, 1, SALE);
        assertBroken();
    }

    @Test
    void anAbandonedWriteMayNotBeInTheLogTwice() {
        ledger.abandoned(send(SALE));
        read(0, 1, SALE);
        read(1, 1, SALE);
        assertBroken(NOTHING_IS_DOUBLED_OR_INVENTED);
    }

    @Test
    void aProducersLaterWriteMayNotOvertake() {
        Sent first = send(A);
        Sent second = ledger.sending(new long[] {Hashes.of(B)}, first);
        ledger.acked(second, 0, 1);
        ledger.acked(first, 1, 1);
        read(0, 1, B);
        read(1, 1, A);
        assertBroken(PRODUCER_ORDER_HOLDS);
    }

    @Test
    void aWriteMayNotPrecedeOneAcknowledgedBeforeItWasSent() {
        ledger.acked(send(A), 1, 1);
        ledger.acked(send(B), 0, 1);
        read(0, 1, B);
        read(1, 1, A);
        assertBroken(REAL_TIME_ORDER_HOLDS);
    }

    @Test
    void aGapIsCaught() {
        consume("x", seen(0, 1, "s1", "brokers", A), seen(2, 1, "s1", "brokers", A));
        assertBroken(POSITIONS_ARE_DENSE);
    }

    @Test
    void aTimestampThatFallsAtAJoinIsCaught() {
        consume("x", seen(0, 9, "s1", "brokers", A), seen(1, 8, "s2", "objects", A));
        assertBroken(TIMESTAMPS_NEVER_FALL);
    }

    @Test
    void aSegmentOnTwoBackendsIsCaught() {
        consume("x", seen(0, 1, "s1", "brokers", A), seen(1, 1, "s1", "objects", A));
        assertBroken(A_POSITION_HAS_ONE_BACKEND);
    }

    @Test
    void onlyASegmentOnBrokersMayGoOnAsArchived() {
        consume("x", seen(0, 1, "s1", "brokers", A), seen(1, 1, "s1-archived", "objects", A));
        consume("y", seen(0, 1, "s1-archived", "objects", A), seen(1, 1, "s1-archived", "objects", A));
        assertThat(verdict.brokenPromises()).isEmpty();
        consume("z", seen(0, 1, "s2", "objects", A), seen(1, 1, "s2-archived", "objects", A));
        assertBroken(A_POSITION_HAS_ONE_BACKEND);
    }

    @Test
    void aSegmentThatReappearsIsCaught() {
        consume("x", seen(0, 1, "s1", "brokers", A), seen(1, 1, "s2", "objects", A), seen(2, 1, "s1", "brokers", A));
        assertBroken(A_POSITION_HAS_ONE_BACKEND);
    }

    @Test
    void consumersThatSeeAnotherOrderAreCaught() {
        consume("x", seen(0, 1, "s1", "brokers", A), seen(1, 1, "s1", "brokers", B));
        consume("y", seen(0, 1, "s1", "brokers", A), seen(1, 1, "s1", "brokers", B));
        assertThat(verdict.brokenPromises()).isEmpty();
        consume("z", seen(0, 1, "s1", "brokers", B), seen(1, 1, "s1", "brokers", A));
        assertBroken(CONSUMERS_AGREE);
    }

    @Test
    void consumersMayMeetADrainsCopyAtDifferentPositionsButNotWithOtherRecords() {
        consume("x", seen(0, 1, "0-1-1", "brokers", A), seen(1, 1, "0-1-1", "brokers", B));
        consume("y", seen(0, 1, "0-1-1", "brokers", A), seen(1, 1, "0-0-1", "objects", B));
        assertThat(verdict.brokenPromises()).isEmpty();
        consume("z", seen(0, 1, "0-1-1", "brokers", A), seen(1, 1, "0-0-1", "objects", A));
        assertBroken(CONSUMERS_AGREE);
    }

    /** The stock goes 5, 4, 3, 2. The get is called after the first sale is acknowledged, and returns before the third. */
    @ParameterizedTest
    @ValueSource(ints = {5, 4, 3, 2})
    void aGetMustMatchTheLogDuringTheCall(int stock) {
        ledger.acked(send(A), 0, 1);
        ledger.acked(send(SALE), 1, 1);
        Replay.Get get = replay.calling("a");
        Sent concurrent = send(SALE);
        AtomicBoolean right = new AtomicBoolean();
        replay.returned(get, fingerprint("{\"title\": \"kettle\", \"stock\": " + stock + ".0}"), () -> right.set(true));
        ledger.acked(concurrent, 2, 1);
        ledger.acked(send(SALE), 3, 1);
        replay.accept(List.of(step(0, A), step(1, SALE), step(2, SALE), step(3, SALE)), HashedDocument.NO_BITS);
        replay.close();
        assertThat(right.get()).isEqualTo(stock == 4 || stock == 3);
        assertThat(verdict.brokenPromises()).isEqualTo(stock == 4 || stock == 3 ? List.of() : List.of(GETS_ARE_FRESH));
    }

    @Test
    void theReplayFollowsTheFourOperations() {
        List<Write> writes = List.of(
                SALE,
                A,
                Write.set("p", "a", "{\"price\": 2.5, \"tags\": [\"x\", {\"y\": null}]}"),
                Write.add("p", "a", "{\"sold\": 2, \"stock\": -2}"),
                B,
                Write.delete("p", "b"),
                Write.set("p", "b", "{\"price\": 1}"));
        replay.accept(
                IntStream.range(0, writes.size())
                        .mapToObj(i -> step(i, writes.get(i)))
                        .toList(),
                HashedDocument.NO_BITS);
        String expected =
                "{\"sold\": 2, \"stock\": 3, \"price\": 2.50, \"title\": \"kettle\", \"tags\": [\"x\", {\"y\": null}]}";
        assertThat(replay.close()).isEqualTo(Map.of("a", fingerprint(expected)));
        assertThat(fingerprint(expected.replace("kettle", "kettles"))).isNotEqualTo(fingerprint(expected));
    }

    private static long fingerprint(String source) {
        return HashedDocument.fingerprintOfHit(ApiJson.MAPPER.readTree("{\"_source\": " + source + "}"));
    }

    private Sent send(Write write) {
        return ledger.sending(new long[] {Hashes.of(write)}, null);
    }

    private void read(long position, long timestamp, Write write) {
        ledger.read(position, timestamp, Hashes.of(write));
    }

    private static Seen step(long position, Write write) {
        return seen(position, 1, "s1", "brokers", write);
    }

    private static Seen seen(long position, long timestamp, String segment, String backend, Write write) {
        return new Seen(position, timestamp, segment, backend, write);
    }

    private void consume(String consumer, Seen... records) {
        Reading reading = new Reading(consumer, 0, 0, agreement, verdict);
        for (Seen record : records) {
            reading.accept(record, Hashes.of(record.write()));
        }
        reading.close(true);
    }

    private void assertBroken(Promise... promises) {
        ledger.close();
        assertThat(verdict.brokenPromises()).containsExactly(promises);
    }
}
