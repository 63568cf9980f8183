package dev.shardlog.indexer.apply;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each read gives one write, a page holds ten, and a new epoch begins at position 4. */
class ReadAheadTest implements LogSource {
    private static final int PAGE_BYTES = 1000;

    private final List<Long> asked = new ArrayList<>();
    private final ReadAhead reads = new ReadAhead(new World(1).start("indexer"), this, 0, PAGE_BYTES, () -> {});
    private final Preview inHand = new Preview(reads.read(0).join());

    @Test
    void whatWasReadAheadIsJoinedWithinEachEpochAndNotReadAgain() {
        assertThat(upTo(6)).hasSize(6);

        assertThat(reads.read(1).join().records().get())
                .extracting(LogRecord::position)
                .containsExactly(1L, 2L, 3L);
        assertThat(reads.read(4).join().next()).isEqualTo(6);
        assertThat(asked).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
    }

    @Test
    void noMoreThanAPageIsHeldForAGetThatIsFarAhead() {
        assertThat(upTo(100)).isEmpty();
        assertThat(inHand.slice().bytes() + reads.bytes()).isLessThanOrEqualTo(PAGE_BYTES);
    }

    @Test
    void readingASliceAgainForgetsThoseAfterIt() {
        assertThat(upTo(3)).hasSize(3);

        assertThat(reads.read(0).join().next()).isEqualTo(1);
        assertThat(reads.bytes()).isZero();
    }

    private List<Preview> upTo(long tail) {
        List<Preview> previews = reads.upTo(inHand, tail);
        return previews != null ? previews : upTo(tail);
    }

    @Override
    public CompletableFuture<Slice> read(int shard, long from, int maxBytes) {
        asked.add(from);
        List<LogRecord> records = List.of(new LogRecord(from, 0, Write.upsert("shop", "a", "{}")));
        return completedFuture(new Slice(from + 1, () -> records, PAGE_BYTES / 10, from < 4 ? 1 : 2));
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards) {
        return completedFuture(Map.of());
    }
}
