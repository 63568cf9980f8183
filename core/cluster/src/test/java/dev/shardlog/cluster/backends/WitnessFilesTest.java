package dev.shardlog.cluster.backends;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.client.SeenEnds;
import dev.shardlog.log.EpochStart;
import dev.shardlog.runtime.Disk;
import dev.shardlog.testkit.SimDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WitnessFilesTest {
    private static final int SHARDS = 64;

    private static byte[] allAt(long position) {
        DurableEnds ends = new DurableEnds();
        IntStream.range(0, SHARDS).forEach(shard -> ends.raise(shard, new DurableEnds.End(1, position)));
        return ends.encode();
    }

    private static WitnessFiles loaded(SimDisk disk) throws IOException {
        WitnessFiles files = new WitnessFiles(disk);
        files.load();
        return files;
    }

    @Test
    void tornWritesCostNoConfirmedNote() throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            SimDisk disk = new SimDisk(new SplittableRandom(seed));
            WitnessFiles files = loaded(disk);
            long confirmed = 1L + seed % 3;
            for (int position = 1; position <= confirmed; position++) {
                files.store(allAt(position));
            }
            for (int crash = 1; crash <= 2; crash++) {
                WitnessFiles next = loaded(disk);
                byte[] torn = allAt(confirmed + crash);
                disk.losePowerAfter(1);
                assertThatThrownBy(() -> next.store(torn)).isInstanceOf(RuntimeException.class);
                assertThat(WitnessFiles.positionsOn(disk).of(SHARDS - 1)).isBetween(confirmed, confirmed + crash);
            }
        }
    }

    /** The older file is the longer one then. */
    @Test
    void aTornWriteCostsNoConfirmedNoteAfterAnEarlierEpochWasSettled() throws IOException {
        for (int seed = 0; seed < 50; seed++) {
            SimDisk disk = new SimDisk(new SplittableRandom(seed));
            WitnessFiles files = loaded(disk);
            DurableEnds ends = new DurableEnds();
            ends.raise(0, new DurableEnds.End(1, 5));
            ends.raise(0, new DurableEnds.End(2, 6));
            for (int stores = 0; stores <= seed % 2; stores++) {
                files.store(ends.encode());
            }
            assertThat(new WitnessFiles(disk).load().allOf(0)).hasSize(2);
            ends.settle(0, new DurableEnds.End(1, 5));
            ends.raise(0, new DurableEnds.End(2, 7));
            files.store(ends.encode());

            ends.raise(0, new DurableEnds.End(2, 8));
            byte[] torn = ends.encode();
            WitnessFiles next = loaded(disk);
            disk.losePowerAfter(1);
            assertThatThrownBy(() -> next.store(torn)).isInstanceOf(RuntimeException.class);
            assertThat(WitnessFiles.positionsOn(disk).of(0)).isGreaterThanOrEqualTo(7);
        }
    }

    @Test
    void theLatestEpochsStartOutlastsAPowerLossAndLateNotes() throws IOException {
        SimDisk disk = new SimDisk(new SplittableRandom(1));
        DurableEnds ends = new DurableEnds();
        ends.raise(0, new DurableEnds.End(2, 7, 5));
        ends.raise(1, new DurableEnds.End(2, 5, 5));
        DurableEnds late = new DurableEnds();
        late.raise(0, new DurableEnds.End(1, 9, 0));
        loaded(disk).store(ends.raise(late.encode()).encode());
        disk.losePower();

        DurableEnds kept = new WitnessFiles(disk).load();
        assertThat(kept.of(0).certainStart()).isEqualTo(new EpochStart(2, 5));
        assertThat(kept.of(1).certainStart()).isEqualTo(EpochStart.UNKNOWN);
    }

    @Test
    void aNoteOfAnEarlierReleaseNamesNoStart() {
        byte[] old = ByteBuffer.allocate(16).putInt(3).putInt(2).putLong(7).array();
        DurableEnds.End end = new DurableEnds().raise(old).of(3);
        assertThat(end).isEqualTo(new DurableEnds.End(2, 7));
        assertThat(end.certainStart()).isEqualTo(EpochStart.UNKNOWN);
    }

    @Test
    void theNextNoteOutlastsTheDeletionOfBothOpenFiles() throws IOException {
        SimDisk disk = new SimDisk(new SplittableRandom(1));
        WitnessFiles files = loaded(disk);
        for (int position = 1; position <= 6; position++) {
            files.store(allAt(position));
        }
        WitnessFiles.NAMES.forEach(disk::loseFile);
        files.store(allAt(7));
        disk.losePower();
        assertThat(WitnessFiles.positionsOn(disk).of(0)).isEqualTo(7);
    }

    @Test
    void anUnreadableFileIsMadeAnew() throws IOException {
        SimDisk disk = new SimDisk(new SplittableRandom(1));
        WitnessFiles files = loaded(disk);
        files.store(allAt(1));
        files.store(allAt(2));
        disk.makeUnreadable(WitnessFiles.NAMES.getFirst(), 0);

        loaded(disk);
        assertThat(disk.list()).containsExactly(WitnessFiles.NAMES.getLast());
    }

    @Test
    void theFileDoesNotPassForSeenEnds() throws IOException {
        SimDisk disk = new SimDisk(new SplittableRandom(1));
        loaded(disk).store(allAt(1));
        try (Disk.File file = disk.open(SeenEnds.FILE)) {
            file.write(0, ByteBuffer.wrap(disk.peek(WitnessFiles.NAMES.getLast())));
        }

        assertThat(SeenEnds.read(disk)).isEqualTo(KnownEnds.NONE);
    }

    @Test
    void damageNeverMakesAWitnessKnowMore() throws IOException {
        SimDisk disk = new SimDisk(new SplittableRandom(1));
        WitnessFiles files = loaded(disk);
        files.store(allAt(1));
        files.store(allAt(2));
        for (String name : WitnessFiles.NAMES) {
            for (int at = 0; at < disk.peek(name).length; at++) {
                disk.flipBit(name, at);
                assertThat(WitnessFiles.positionsOn(disk).positions())
                        .hasSize(SHARDS)
                        .isSubsetOf(1L, 2L);
                disk.flipBit(name, at);
            }
        }
    }
}
