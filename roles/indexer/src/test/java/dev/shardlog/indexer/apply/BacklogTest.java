package dev.shardlog.indexer.apply;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Condition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A leader and its followers replay a log that rewrites every document several times, with merges, transfers and snapshots. */
@Tag("slow")
class BacklogTest {
    private static final int DOCUMENTS = 4000;
    private static final int REWRITES = 6;
    private static final Duration STEP = Duration.ofMillis(100);

    private final Rig rig = new Rig(1, 2, 3, 3, 1);
    private final Random random = new Random(1);

    @Test
    void noDiskGrowsWithTheBacklog() throws IOException {
        rig.tuning = new IndexerTuning(Duration.ofMillis(250), 1 << 20, 1 << 20, 2, 1 << 20);
        rig.startAll().create("shop", "{\"about\":{\"type\":\"text\",\"index\":false},\"round\":{\"type\":\"long\"}}");
        writeAll(0);
        rig.refresh("shop");
        rig.world.runFor(Duration.ofSeconds(20));
        long live = copyOf("indexer-1").bytes();

        // So the 15 s for which fresh segments stay on offer are a small part of the backlog.
        rig.disks.keySet().forEach(indexer -> rig.slowWorkers.put(indexer, "invert"));
        IntStream.rangeClosed(1, REWRITES).forEach(this::writeAll);

        double most = 0;
        for (int step = 0; rig.disks.keySet().stream().anyMatch(this::isBehind); step++) {
            assertThat(STEP.multipliedBy(step)).isLessThan(Duration.ofMinutes(5));
            rig.world.runFor(STEP);
            for (String indexer : rig.disks.keySet()) {
                most = Math.max(most, (double) bytesOn(indexer) / live);
            }
        }
        assertThat(most).isBetween(1.5, 3.0);
        assertThat(rig.count("shop", "{\"term\":{\"round\":" + REWRITES + "}}")).isEqualTo(DOCUMENTS);
    }

    private void writeAll(int round) {
        List<Write> writes = new ArrayList<>();
        for (int n = 0; n < DOCUMENTS; n++) {
            String about = random.longs(250).mapToObj(Long::toHexString).collect(Collectors.joining());
            writes.add(Write.upsert(
                    "shop",
                    "id-" + (round % REWRITES == 0 ? n : random.nextInt(DOCUMENTS)),
                    "{\"round\":" + round + ",\"about\":\"" + about + "\"}"));
        }
        rig.appendAll(writes);
    }

    private Condition.Copy copyOf(String indexer) {
        return rig.conditions.get(indexer).copies().getFirst();
    }

    private boolean isBehind(String indexer) {
        return copyOf(indexer).writes() < (1 + REWRITES) * DOCUMENTS;
    }

    private long bytesOn(String indexer) throws IOException {
        MemoryFolders disk = rig.disks.get(indexer);
        long bytes = 0;
        for (Directory folder : disk.folders.values()) {
            for (String name : folder.listAll()) {
                bytes += folder.fileLength(name);
            }
        }
        // It would keep every file that was ever written.
        disk.contents.clear();
        return bytes;
    }
}
