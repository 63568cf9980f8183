package dev.shardlog.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Write;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each check has to catch the history that breaks its promise. */
class HistoryTest {
    private final History history = new History(1);
    private final Write first = history.newWrite(0, "a", 0);
    private final Write second = history.newWrite(0, "b", 0);

    @Test
    void catchesADoubledWrite() {
        history.acked(first, new Ack(0, 0, 5));
        assertThatThrownBy(() -> history.acked(first, new Ack(0, 1, 5))).hasMessageContaining("doubled");
    }

    @Test
    void catchesTwoWritesAtOnePosition() {
        history.acked(first, new Ack(0, 0, 5));
        assertThatThrownBy(() -> history.acked(second, new Ack(0, 0, 5))).hasMessageContaining("never changes");
    }

    @Test
    void catchesAFallingTimestamp() {
        history.acked(second, new Ack(0, 1, 5));
        assertThatThrownBy(() -> history.acked(first, new Ack(0, 0, 6))).hasMessageContaining("timestamps");
    }

    @Test
    void catchesAWriteThatGoesBeforeAnEarlierAck() {
        history.acked(first, new Ack(0, 1, 5));
        Write later = history.newWrite(1, "c", 0);
        assertThatThrownBy(() -> history.acked(later, new Ack(0, 0, 5))).hasMessageContaining("follows those");
    }

    @Test
    void catchesALostWrite() {
        history.acked(first, new Ack(0, 0, 5));
        assertThatThrownBy(() -> history.checkComplete(Map.of(0, 0L))).hasMessageContaining("lost");
        assertThatThrownBy(() -> history.checkComplete(Map.of(0, 1L))).hasMessageContaining("can be read");
    }
}
