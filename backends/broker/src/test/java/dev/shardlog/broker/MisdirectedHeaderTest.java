package dev.shardlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.broker.store.StorageTuning;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.TestAppender;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class MisdirectedHeaderTest {
    private static final int SECTOR_BYTES = 512;

    private final Scene scene = new Scene(1, 3, BrokerTuning.SMALL);
    private final SimDisk disk = scene.brokers.disk("A");

    private String fileOf(TestAppender writer) {
        return scene.placesOf("A", writer.sentBelow(1).getFirst()).getFirst().file();
    }

    @Test
    void aFileWithTheHeaderOfTheJournalsNextIsMendedOnAnIdleBroker() {
        SegmentId ended = new SegmentId(1, 1, 0);
        TestAppender old = scene.written(ended, 1, StorageTuning.SMALL.fileBytes());
        scene.registry.end(ended, 1);
        scene.runMillis(8000);
        TestAppender latest = scene.written(new SegmentId(2, 1, 0), 1, StorageTuning.SMALL.fileBytes() * 2 / 3);
        scene.runMillis(100);
        List<String> prepared = disk.filesWithData().stream()
                .filter(name -> name.endsWith(".blocks")
                        && !List.of(fileOf(old), fileOf(latest)).contains(name))
                .toList();
        assertThat(prepared).hasSize(1);
        disk.overwrite(fileOf(old), 0, Arrays.copyOf(disk.peek(prepared.getFirst()), SECTOR_BYTES));

        scene.runMillis(60_000);
        assertThat(scene.registry.condition("A").figures().get("damaged_files_found"))
                .isPositive();
        assertThat(scene.registry.condition("A").problems()).isEmpty();
        scene.assertHolds("A", old, 1);
        scene.assertHolds("A", latest, 1);
    }
}
