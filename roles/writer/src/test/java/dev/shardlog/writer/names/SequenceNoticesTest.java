package dev.shardlog.writer.names;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.LastEntries.Notice;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SequenceNoticesTest {
    private final World world = new World(1);
    private final SimNode writer = world.start("writer");
    private final SequenceNotices notices = new SequenceNotices(writer, writer::wallMicros);

    private ProducerId issue() {
        world.runFor(Duration.ofMillis(1));
        return ProducerId.issue(writer);
    }

    private Notice tell(ProducerId producer, long sequence, int shard) {
        return notices.take(producer, new Notice(sequence, new long[] {1L << shard}, false), true);
    }

    @Test
    void theHighestSequenceKeepsEveryShardThatItWasSentTo() {
        ProducerId producer = issue();
        tell(producer, 1, 0);
        tell(producer, 2, 1);
        tell(producer, 2, 2);
        tell(producer, 1, 3);

        Notice known = tell(producer, 3, 0);

        assertThat(known.sequence()).isEqualTo(2);
        assertThat(known.shards()).containsExactly(0b110);
        assertThat(known.complete()).isTrue();
    }

    @Test
    void aProducerThatWasCrowdedOutIsNotTakenForANewOne() {
        ProducerId first = issue();
        tell(first, 1, 0);
        for (int other = 0; other < SequenceNotices.MOST_PRODUCERS; other++) {
            tell(issue(), 1, 0);
        }

        assertThat(tell(first, 1, 1).complete()).isFalse();
        assertThat(tell(first, 1, 1).complete()).as("at its resend").isFalse();
        assertThat(tell(issue(), 1, 1).complete()).isTrue();
    }
}
