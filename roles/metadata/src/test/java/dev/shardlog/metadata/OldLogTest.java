package dev.shardlog.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Release;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Gates;
import dev.shardlog.runtime.Levels;
import dev.shardlog.testkit.SimDisk;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each release wrote its two fixtures with its own classes: a log of 600 random commands of every kind, refused ones
 * too, and the state that it made of them. If a change to a command fails this, keep the old rule for old logs.
 */
final class OldLogTest {
    private static byte[] fixture(String release, String kind) throws IOException {
        try (InputStream in =
                requireNonNull(OldLogTest.class.getResourceAsStream("/release-" + release + "." + kind + ".log"))) {
            return in.readAllBytes();
        }
    }

    private static SimDisk diskWith(Rig rig, byte[] file, int frames) throws IOException {
        int end = StoreFormat.HEADER_BYTES;
        for (int frame = 0; frame < frames && end < file.length; frame++) {
            end += StoreFormat.HEADER_BYTES + Bytes.getInt(file, end);
        }
        SimDisk disk = rig.emptyDisk();
        disk.replace(MemberStore.FILE, Arrays.copyOf(file, end));
        return disk;
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0"})
    void logsOfDifferentLengthsOpenToTheStateOfTheirReleaseThroughAPowerLossAtAnyStep(String release)
            throws IOException {
        byte[] log = fixture(release, "commands");
        ClusterState expected = MemberStore.read(
                        diskWith(new Rig(0, 1), fixture(release, "snapshot"), 1), Release.CURRENT)
                .image()
                .latest();
        assertThat(expected.version()).isGreaterThan(400);
        int crashes = 0;
        for (int steps = 0; steps < 20; steps++) {
            Rig rig = new Rig(steps, 3);
            rig.testifyAs(expected.members().keySet().toArray(String[]::new));
            for (int member = 0; member < 3; member++) {
                int frames = List.of(Integer.MAX_VALUE, 20, 5).get((member + steps) % 3);
                rig.start(member, diskWith(rig, log, frames), rig.addresses, MetadataTuning.DEFAULT);
                // The first write comes once the gate is passed, so some members have migrated and some have not.
                rig.nodes[member].disk().losePowerAfter(steps + member);
            }
            rig.runMillis(300);
            crashes +=
                    (int) rig.all().filter(member -> !rig.nodes[member].alive()).count();
            for (int member = 0; member < 3; member++) {
                rig.nodes[member].disk().losePowerAfter(-1);
                rig.losePower(member);
                rig.start(member, rig.nodes[member].disk(), rig.addresses, MetadataTuning.DEFAULT);
            }
            rig.settle();
            assertThat(rig.world.await(rig.client().sync())).isEqualTo(expected);
            rig.settle();
            assertThat(rig.members).allMatch(member -> member.state().equals(expected));
        }
        assertThat(crashes).isGreaterThan(10);
    }

    private static StoreFormat.Contents read(byte[] file) throws IOException {
        SimDisk disk = new Rig(0, 1).emptyDisk();
        disk.replace(MemberStore.FILE, file);
        return MemberStore.read(disk, Release.CURRENT);
    }

    @Test
    void anOldFileLosesOnlyItsTornEndAndDamageBeforeThatIsReported() throws IOException {
        byte[] file = diskWith(new Rig(0, 1), fixture("0.2.0", "commands"), 8).peek(MemberStore.FILE);
        for (int start = StoreFormat.HEADER_BYTES, end; start < file.length; start = end) {
            end = start + StoreFormat.HEADER_BYTES + Bytes.getInt(file, start);
            Image before = read(Arrays.copyOf(file, start)).image();
            boolean first = start == StoreFormat.HEADER_BYTES;
            for (int at : List.of(start + 1, start + 5, start + 9, (start + end) / 2, end - 1)) {
                byte[] torn = Arrays.copyOf(file, at);
                assertThat(read(torn)).isEqualTo(new StoreFormat.Contents(before, first));
                byte[] flipped = file.clone();
                flipped[at] ^= 1;
                assertThat(read(flipped)).isEqualTo(new StoreFormat.Contents(before, end < file.length));
            }
        }
    }

    @Test
    void theFirstCommandRaisesAnOldClusterToALevelThatEarlierReleasesRefuse() throws IOException {
        Rig rig = new Rig(1, 3);
        byte[] file = fixture("0.2.0", "snapshot");
        for (int member = 0; member < 3; member++) {
            rig.start(member, diskWith(rig, file, 1));
        }
        ClusterState old =
                MemberStore.read(rig.nodes[0].disk(), Release.CURRENT).image().latest();
        assertThat(old.format()).isEqualTo(Release.FIRST_FORMAT);
        rig.testifyAs(old.members().keySet().toArray(String[]::new));
        rig.settle();
        rig.write(rig.client(), 0, 1);
        rig.settle();

        assertThatThrownBy(
                        () -> MemberStore.read(rig.nodes[0].disk(), new Release(Release.FIRST_FORMAT, Gates::levelOf)))
                .hasMessageContaining("this cluster is at format " + Levels.OWN.least());
    }

    @Test
    void anOldMemberOfThreeDoesNotStartAlone() throws IOException {
        Rig rig = new Rig(1, 1);
        rig.start(0, diskWith(rig, fixture("0.2.0", "commands"), 2));
        rig.runMillis(5000);
        assertThat(rig.waitingFor(0)).contains("names most of the cluster's 3");
    }

    /** Nodes of different releases compare it, and files store it. */
    @Test
    void theChecksumOfAStateNeverChanges() throws IOException {
        Image image = MemberStore.read(diskWith(new Rig(0, 1), fixture("0.2.0", "snapshot"), 1), Release.CURRENT)
                .image();
        assertThat(image.snapshot().ledger().checked().checksum()).isEqualTo(-4137447415898493947L);
    }
}
