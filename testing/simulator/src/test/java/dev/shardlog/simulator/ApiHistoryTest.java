package dev.shardlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Write;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.MissingNode;

/** The checks on the HTTP API's answers, tried on bad histories. */
class ApiHistoryTest {
    private static final Http.Answer ANSWER = new Http.Answer("a request", 200, MissingNode.getInstance());

    private final History history = new History(1);
    private final ApiHistory ledger = new ApiHistory(1);
    private long tail;

    /** Returns the position. */
    private long log(String index, long write) {
        history.acked(Write.upsert(index, "a", "{\"n\":" + write + "}"), new Ack(0, tail, 5));
        return tail++;
    }

    private long logAndAck() {
        long write = ledger.newWrite();
        ledger.acked(write, 0, log(ApiClients.STOCK, write));
        return write;
    }

    private void check() {
        ledger.check(history, new IndexModel(history));
    }

    @Test
    void catchesADoubledWrite() {
        log(ApiClients.STOCK, logAndAck());
        assertThatThrownBy(this::check).hasMessageContaining("not doubled");
    }

    @Test
    void catchesALostWrite() {
        ledger.acked(ledger.newWrite(), 0, 0);
        assertThatThrownBy(this::check).hasMessageContaining("where it was acknowledged");
    }

    @Test
    void catchesARefusedWriteThatLands() {
        long write = ledger.newWrite();
        ledger.refused(write, ANSWER);
        log(ApiClients.STOCK, write);
        assertThatThrownBy(this::check).hasMessageContaining("never lands");
    }

    @Test
    void catchesAWriteToTheOldIndexOnlyIfItWasSentAfterTheSwap() {
        long before = ledger.newWrite();
        ledger.swappedTo(1);
        log("shop-0", before);
        assertThatCode(this::check).doesNotThrowAnyException();
        log("shop-0", ledger.newWrite());
        assertThatThrownBy(this::check).hasMessageContaining("goes to the new index");
    }

    @Test
    void aReadMaySeeEitherSideOfAWriteThatOverlapsItButNothingOlder() {
        long first = logAndAck();
        ApiHistory.Moment between = ledger.now();
        long second = logAndAck();
        ledger.read(ANSWER, between, ApiClients.STOCK, "a", Map.of("a", first));
        ledger.read(ANSWER, between, ApiClients.STOCK, "a", Map.of("a", second));
        assertThatCode(this::check).doesNotThrowAnyException();
        ledger.read(ANSWER, ledger.now(), ApiClients.STOCK, "a", Map.of("a", first));
        assertThatThrownBy(this::check).hasMessageContaining("a read is fresh");
    }

    @Test
    void catchesASearchThatLeavesADocumentOut() {
        long write = logAndAck();
        assertThat(new IndexModel(history).documents(ApiClients.STOCK, 0)).isEqualTo(Map.of("a", write));
        ledger.read(ANSWER, ledger.now(), ApiClients.STOCK, null, Map.of());
        assertThatThrownBy(this::check).hasMessageContaining("a read is fresh");
    }
}
