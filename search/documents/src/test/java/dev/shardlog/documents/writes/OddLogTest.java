package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A log's verdicts may never change. These sums are from the code that read every source with a general parser, and they cover
 * which patches left the text alone, since that decides how much of a document is checked again.
 */
class OddLogTest {
    @ParameterizedTest
    @CsvSource({"1, 791869821", "2, 167477532", "3, 2059180116", "4, 1291914158", "5, 649975945", "6, 1571128885"})
    void oddWritesKeepTheirOutcomesAndDocuments(int rules, long sum) throws IOException {
        assertThat(sumOf(rules, 1, 20_000, false)).isEqualTo(sum);
    }

    /** Some writes have earlier rules, so documents hold what these would refuse. */
    static long sumOf(int rules, long seed, int count, boolean withReasons) throws IOException {
        OneShard shard = OddWrites.newShard();
        OddWrites writes = new OddWrites(seed);
        Random random = new Random(seed);
        CRC32 sum = new CRC32();
        for (int n = 0; n < count; n++) {
            Write write = writes.write("p" + random.nextInt(20));
            int own = random.nextInt(4) == 0 ? random.nextInt(LogRecord.FIRST_RULES, rules + 1) : rules;
            Outcome outcome = shard.apply(own, List.of(write)).getFirst();
            Document now = shard.find("shop", write.id());
            sum.update((outcome.kind() + " " + outcome.version() + " " + shard.amended).getBytes(UTF_8));
            sum.update(withReasons ? outcome.detail() : new byte[0]);
            if (now != null) {
                sum.update((now.version() + " " + now.seqNo()).getBytes(UTF_8));
                sum.update(now.source());
            }
        }
        return sum.getValue();
    }
}
