package dev.shardlog.index.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.shardlog.documents.writes.Documents;
import dev.shardlog.protocol.Write;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Work is counted as the heap that it takes, which no busy core changes. */
class DropCostTest {
    @Test
    void aDropTakesNoWorkInSegmentsThatHaveNothingOfItsIndexAndShard() throws Exception {
        long besideOne = workOfDropsBeside(1);
        assertThat(workOfDropsBeside(20)).isLessThan(2 * besideOne);
    }

    private static long workOfDropsBeside(int segments) throws Exception {
        History history = new History();
        Copy copy = new Copy(history, History.SHARDS, new Random(1), 1 << 20, List.of());
        Write write = Write.upsert("shop", "lamp", "{}");
        int shard = write.shard(History.SHARDS.size());
        for (int n = 0; n < segments; n++) {
            history.append(Write.upsert("other-" + n, "lamp", "{}"));
            history.append(write);
            copy.apply(Integer.MAX_VALUE);
            copy.store.install(copy.store.jobs().freeze(0).build().get());
            while (copy.store.installSome()) {
                copy.store.publish(copy.applied);
            }
        }
        Documents documents = copy.store.documents();
        documents.purge(1 - shard, "shop", Documents.EVERYTHING);

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        for (int n = 0; n < 100; n++) {
            documents.purge(1 - shard, "shop", Documents.EVERYTHING);
            documents.purge(shard, "absent", Documents.EVERYTHING);
        }
        long work = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(documents.find("shop", "lamp")).isNotNull();
        documents.purge(shard, "shop", Documents.EVERYTHING);
        assertThat(documents.find("shop", "lamp")).isNull();
        return work;
    }
}
