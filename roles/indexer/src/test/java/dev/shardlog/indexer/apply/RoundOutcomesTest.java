package dev.shardlog.indexer.apply;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import org.junit.jupiter.api.Test;

class RoundOutcomesTest {
    /** See security-2001. */
    @Test
    void whatANodeLogsOfAFailedWriteQuotesNothingOfIt() {
        RoundOutcomes outcomes = new RoundOutcomes();
        outcomes.add(
                0,
                3,
                new LogRecord(7, 0, Write.upsert("shop", "a", "{\"cost\":\"secret\"}")),
                Outcome.refused(Outcome.Kind.REJECTED, "[secret] is no number"));

        assertThat(outcomes.lastFailure).isEqualTo("shard 3, position 7");
    }
}
