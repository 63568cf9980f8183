package dev.shardlog.simulator.recovery;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Voters;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every member's configuration still has the first list. */
@Tag("slow")
class RecoveryOfChangedMembersTest {
    private static final Declarations NOTHING = new Declarations(Set.of(), Set.of(), false);

    private Scene scene;
    private List<String> first;

    private void start(int members, int added) {
        scene = new Scene(1, new SimCluster.Shape(1, members, 1, 1, 3, 1), BROKERS);
        first = scene.cluster.names(Role.METADATA);
        scene.call(0).await();
        for (int n = 0; n < added; n++) {
            scene.cluster.add(Role.METADATA);
            settle();
        }
    }

    private void settle() {
        scene.runMillis(4000);
        scene.cluster.awaitGreen();
    }

    private StoppedCluster stopAllBut(List<String> silent) {
        StoppedCluster stopped = ClusterRecoveryTest.stopAllBut(scene, silent.toArray(String[]::new));
        stopped.keepList(first);
        return stopped;
    }

    private void recoverOnEmptyDisks(StoppedCluster stopped) {
        scene.cluster.names(Role.METADATA).forEach(stopped::wipe);
        stopped.recover(NOTHING);
        ClusterRecoveryTest.start(scene, stopped);
        settle();
        assertThat(scene.cluster.state().shard(0).chain().open().start()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"5, 2, 3", "3, 1, 2", "1, 1, 1"})
    void sparesDoNotHideAMajorityThatIsOutOfReach(int members, int spares, int silent) {
        start(members, spares);
        StoppedCluster stopped =
                stopAllBut(Voters.of(scene.cluster.state()).names().subList(0, silent));
        assertThatThrownBy(() -> stopped.recover(NOTHING)).hasMessageContaining("may still be running");
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "1, 2, 3", "3, 1, 3", "3, 3, 5"})
    void aClusterThatHasGrownComesBack(int members, int added, int seats) {
        start(members, added);
        recoverOnEmptyDisks(stopAllBut(List.of()));
        assertThat(Voters.of(scene.cluster.state()).names()).hasSize(seats);
        assertThat(Voters.membersIn(scene.cluster.state())).hasSize(members + added);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClusterWhoseMembersWereAllReplacedComesBackAgainAndAgain(boolean keepsOldFolders) {
        start(3, 0);
        for (String old : first) {
            scene.cluster.add(Role.METADATA);
            settle();
            scene.world.await(scene.clients.commit(new MemberCommand.Dismiss(old)));
            settle();
        }
        if (!keepsOldFolders) {
            scene.cluster.turnOffRemoved();
        }
        for (int round = 0; round < 2; round++) {
            recoverOnEmptyDisks(stopAllBut(List.of()));
            assertThat(Voters.of(scene.cluster.state()).names()).hasSize(3).doesNotContainAnyElementsOf(first);
            scene.cluster.turnOffRemoved();
        }
    }

    @Test
    void aMemberIsNotSeatedAtTheAddressThatItHasLeft() {
        start(1, 2);
        StoppedCluster stopped = stopAllBut(List.of());
        stopped.moveWithoutItsEntry(first.getFirst());
        assertThatThrownBy(() -> stopped.recover(NOTHING)).hasMessageContaining("its own entry under 'metadata'");
    }

    @Test
    void aVoterThatNoListNamesNeedsItsFolderToo() {
        start(1, 2);
        StoppedCluster stopped = stopAllBut(List.of());
        stopped.hide(scene.cluster.names(Role.METADATA).getLast());
        assertThatThrownBy(() -> stopped.recover(NOTHING)).hasMessageContaining("needs its folder");
    }
}
