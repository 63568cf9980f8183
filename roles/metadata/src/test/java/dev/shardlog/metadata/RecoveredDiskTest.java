package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.TimelineJump;
import dev.shardlog.testkit.SimDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class RecoveredDiskTest {
    @Test
    void aRecoveredLogBeginsWhereRaftWouldHaveTakenASnapshot() throws IOException {
        ClusterState found = ClusterState.UNCREATED.apply(new Command.Create(
                new Settings("shop", 1, 0, 1000, new TreeMap<>()),
                List.of(new BackendSpec("brokers", Role.BROKER)),
                "brokers"));
        TimelineJump jump = new TimelineJump(found, 1, 7, Set.of(), Map.of(), Set.of());
        ClusterState first = jump.firstState(Command.Put.NOTHING);
        SimDisk disk = new SimDisk(new SplittableRandom(1));
        new MemberDisks(Map.of("metadata-1", disk), MetadataTuning.DEFAULT).write(first, jump.firstTerm());
        Image image = MemberStore.read(disk, Release.CURRENT).image();
        assertThat(image.latest().version()).isEqualTo(first.version());
        assertThat(image.tip().index() % MetadataTuning.DEFAULT.snapshotEvery()).isZero();
    }
}
