package dev.shardlog.gateway.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.LogPage;
import dev.shardlog.log.Batch;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.reader.Page;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StoredExcerptTest {
    private static final Segment SEGMENT = Segment.open(new SegmentId(0, 1, 0), "brokers", new Placement(List.of()), 0);

    /** Entries lie between the given positions. A write's id is its position, and the timestamp is that of the first. */
    private static Batch batch(int... edges) {
        ByteBuffer payload = ByteBuffer.allocate(4096);
        payload.put((byte) 1).putLong(edges[0]).putLong(-1).putInt(0);
        for (int edge = 1; edge < edges.length; edge++) {
            List<Write> writes = IntStream.range(edges[edge - 1], edges[edge])
                    .mapToObj(at ->
                            Write.of(Op.UPSERT, "shop", "" + at, "é".repeat(at).getBytes(UTF_8)))
                    .toList();
            Entry.of(0, writes).copyTo(payload);
        }
        byte[] bytes = Arrays.copyOf(payload.array(), payload.position());
        return new Batch(edges[0], Block.of(SEGMENT.id(), edges[0] + 1, edges[edges.length - 1] - edges[0], bytes));
    }

    @Test
    void packingWithoutDecodingGivesTheSameBytesWhereverThePageIsCut() {
        List<Batch> batches = List.of(batch(10, 13, 14, 16), batch(16, 17), batch(17, 19, 22));
        for (int from = 10; from < 16; from++) {
            Excerpt excerpt = new StoredExcerpt(new Page(from, batches, SEGMENT));
            for (int limit = 1; limit < 14; limit++) {
                LogPage page = excerpt.decode(limit);
                assertThat(page.next()).isEqualTo(Math.min(from + limit, 22));
                assertThat(page.records())
                        .hasSize((int) page.next() - from)
                        .allSatisfy(record -> assertThat(record.write().id()).isEqualTo("" + record.position()));
                assertThat(excerpt.pack(limit)).isEqualTo(page.pack());
            }
        }
    }

    @Test
    void anEmptyPageStaysWhereItWas() {
        assertThat(LogPage.unpack(new StoredExcerpt(new Page(7, List.of(), null)).pack(5)))
                .isEqualTo(new LogPage(List.of(), 7, "", ""));
    }
}
