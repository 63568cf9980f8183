package dev.shardlog.indexer.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Partition;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.StoreOptions;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.Stores;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small writes to a large document cost what the document does. */
class RoundsTest {
    private static final int DOCUMENT_BYTES = 500_000;
    private static final int CHANGES = 60;

    @ParameterizedTest
    @ValueSource(ints = {0, Conditions.WITH_SOURCE})
    void aRoundEndsByTheBytesOfItsEditsAndOutcomesAndSkipsNothing(int flags) throws IOException {
        Rig rig = new Rig(1, 1, 1).startAll();
        rig.create("shop", "{\"manual\":{\"type\":\"text\"},\"note\":{\"type\":\"text\"}}");
        List<LogRecord> records = new ArrayList<>();
        records.add(new LogRecord(
                0, 0, Write.upsert("shop", "a", "{\"manual\":\"" + "boil ".repeat(DOCUMENT_BYTES / 5) + "\"}")));
        byte[] conditions = new Conditions(Conditions.Check.NONE, 0, 0, flags).encode();
        for (int n = 1; n <= CHANGES; n++) {
            byte[] change = ("{\"note\":\"" + n + "\"}").getBytes(UTF_8);
            records.add(new LogRecord(n, 0, new Write(Op.SET, "shop", "a", change, conditions)));
        }
        AtomicInteger decodings = new AtomicInteger();
        LogSource.Slice slice = new LogSource.Slice(records.size(), () -> {
            decodings.incrementAndGet();
            return records;
        });
        IndexStore store = Stores.open(rig, new ByteBuffersDirectory(), StoreOptions.MOST_DOCUMENTS);
        Applier applier = new Applier(rig.state.layout().partitions().getFirst(), store, new Mappings());

        for (long before = 0; before < records.size(); before = applier.position(0)) {
            applier.apply(rig.state, List.of(new Applier.Work(0, slice, Long.MAX_VALUE)), false);
            assertThat((applier.position(0) - before) * DOCUMENT_BYTES).isBetween(1L, 6L << 20);
        }

        assertThat(store.documents().find("shop", "a").version()).isEqualTo(1 + CHANGES);
        assertThat(decodings).hasValue(1);
    }

    @Test
    void shardsThatEndRoundsEarlyDoNotAllKeepTheirDecodedPages() throws IOException {
        Rig rig = new Rig(1, 4, 1, 1, 1).startAll();
        rig.create("shop", "{\"manual\":{\"type\":\"text\"},\"note\":{\"type\":\"text\"}}");
        Partition partition = rig.state.layout().partitions().getFirst();
        Applier applier = new Applier(
                partition,
                Stores.open(rig, new ByteBuffersDirectory(), StoreOptions.MOST_DOCUMENTS, partition.shards()),
                new Mappings());
        List<Applier.Work> works = new ArrayList<>();
        for (int shard : partition.shards()) {
            String id = IntStream.iterate(0, n -> n + 1)
                    .mapToObj(n -> "id-" + n)
                    .filter(each -> Write.shardOf("shop", each, 4) == shard)
                    .findFirst()
                    .orElseThrow();
            Write first = Write.upsert("shop", id, "{\"manual\":\"" + "boil ".repeat(20_000) + "\"}");
            List<LogRecord> page = IntStream.range(0, 10_000)
                    .mapToObj(n ->
                            new LogRecord(n, 0, n == 0 ? first : Write.set("shop", id, "{\"note\":\"" + n + "\"}")))
                    .toList();
            works.add(new Applier.Work(shard, new LogSource.Slice(page.size(), () -> page), Long.MAX_VALUE));
        }

        for (int round = 0; round < 8; round++) {
            applier.apply(rig.state, works, false);
            assertThat(applier.keptRecords()).isEqualTo(10_000);
        }
        assertThat(partition.shards()).allMatch(shard -> applier.position(shard) > 1);
    }
}
