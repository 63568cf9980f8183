package dev.shardlog.index.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.files.PageCache;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

final class RegroupTest {
    /** Joins parents of one shard each. */
    private static String lineageOfJoined(String... parents) throws IOException {
        CheckedFolder folder = new CheckedFolder(new ByteBuffersDirectory(), new PageCache(1 << 20));
        for (int shard = 0; shard < parents.length; shard++) {
            new Checkpoint(
                            "test",
                            parents[shard],
                            false,
                            Map.of(shard, new Checkpoint.Shard(1, 0, 0)),
                            List.of(),
                            List.of())
                    .write(folder, Checkpoint.nameOf(1, "of" + shard));
        }
        List<Integer> shards = IntStream.range(0, parents.length).boxed().toList();
        IndexStore store = IndexStore.regroup(
                folder, new StoreOptions("test", shards, scope -> null, 1, 1 << 20, 1 << 20, 1 << 20, 1 << 20));
        store.close();
        return store.lineage();
    }

    @Test
    void copiesOfAJoinedPartitionHaveOneLineageOnlyIfEveryParentHad() throws IOException {
        assertThat(lineageOfJoined("a", "b"))
                .isEqualTo(lineageOfJoined("a", "b"))
                .isNotEqualTo(lineageOfJoined("a", "c"))
                .isNotEqualTo(lineageOfJoined("a", IndexStore.FROM_LOG));
        assertThat(lineageOfJoined(IndexStore.FROM_LOG, IndexStore.FROM_LOG)).isEqualTo(IndexStore.FROM_LOG);
    }
}
