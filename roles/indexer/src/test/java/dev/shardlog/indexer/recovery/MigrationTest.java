package dev.shardlog.indexer.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.StoreOptions;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.Stores;
import dev.shardlog.indexer.snapshot.StoredFormatTest;
import dev.shardlog.query.messages.IndexerMessages;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.junit.jupiter.api.Test;

class MigrationTest {
    /** Stands for the end of the process, so that nothing is tidied on the way out. */
    private static final class Crash extends Error {
        private static final long serialVersionUID = 1;
    }

    /** The files are those that 0.1.0 wrote. Each round stops one change of the folder later, until one needs no more. */
    @Test
    void aCrashAtAnyStepLosesNothing() throws IOException {
        Rig rig = StoredFormatTest.withFixture();
        MemoryFolders old = StoredFormatTest.filesOfSnapshot(rig);
        AtomicInteger steps = new AtomicInteger(Integer.MAX_VALUE);
        IndexStore undisturbed =
                open(rig, crashing(old.copy(rig.world.random(), 0).open(0), steps));
        int needed = Integer.MAX_VALUE - steps.get();
        IndexerMessages.Digest expected = undisturbed.digest(0).compute();
        assertThat(expected.documents()).isEqualTo(2);

        for (int crashAt = 0; crashAt < needed; crashAt++) {
            MemoryFolders disk = old.copy(rig.world.random(), 0);
            steps.set(crashAt);
            assertThatThrownBy(() -> open(rig, crashing(disk.open(0), steps)).close())
                    .isNotNull();

            IndexStore store = open(rig, disk.open(0));
            assertThat(store.digest(0).compute())
                    .as("after a crash at step %d", crashAt)
                    .isEqualTo(expected);
            assertThat(store.positions()).isEqualTo(undisturbed.positions());
            assertThat(store.lineage()).isEqualTo(undisturbed.lineage()).isNotEqualTo(IndexStore.FROM_LOG);
            assertThat(store.isInherited()).isTrue();
            assertThat(disk.open(0).listAll()).noneMatch(name -> name.startsWith("_") || name.startsWith("segments"));
            store.close();
        }
    }

    private static IndexStore open(Rig rig, Directory disk) throws IOException {
        return Stores.open(rig, disk, StoreOptions.MOST_DOCUMENTS);
    }

    private static Directory crashing(Directory disk, AtomicInteger steps) {
        return new FilterDirectory(disk) {
            private void step() {
                if (steps.getAndDecrement() <= 0) {
                    throw new Crash();
                }
            }

            @Override
            public IndexOutput createOutput(String name, IOContext context) throws IOException {
                step();
                return super.createOutput(name, context);
            }

            @Override
            public void rename(String source, String target) throws IOException {
                step();
                super.rename(source, target);
            }

            @Override
            public void deleteFile(String name) throws IOException {
                step();
                super.deleteFile(name);
            }
        };
    }
}
