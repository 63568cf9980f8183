package dev.shardlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.log.Gap;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What {@code recover} brings back of the brokers' log when they are all lost. */
@Tag("slow")
class RecoverLostBrokersTest extends RecoverFixture {
    @Test
    void theBucketHasTheWritesThatAreOlderThanTheReportedLag() throws Exception {
        create(SMALL + " --backend brokers --object-logs 1");

        Map<Long, String> acked = write("early", 20);
        // The segment's end is then in the metadata, however late its writer's word is.
        keepToObjects();
        awaitCopyOfTheBrokersLog();
        loseAllButTheBucket();

        terminal.succeeds("recover --accept-loss");
        terminal.succeeds("up");

        assertThat(log(0, 20)).isEqualTo(acked);
        assertThat(write("anew", 1)).containsOnlyKeys(20 + Gap.AFTER_RECOVERY);
        assertThat(documents()).hasSize(21);
    }
}
