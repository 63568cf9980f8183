package dev.shardlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class UpgradeDoubtsTest {
    private static ClusterState storedAt(int format) {
        Draft draft = new Draft(ClusterState.UNCREATED, true);
        new Command.Create(
                        new Settings("test", 4, 1, 0, new TreeMap<>(Map.of("i1", Role.INDEXER))), List.of(), "brokers")
                .applyTo(draft);
        draft.format = format;
        return draft.finish();
    }

    @Test
    void anOldClusterHoldsItsDoubtsFromItsFirstStateUntilTheyAreAccepted() {
        ClusterState old = storedAt(Release.FIRST_FORMAT);
        Command accept = SettingsCommand.Configure.holdingDoubts(false);

        for (ClusterState state : List.of(old, old.apply(Command.Put.NOTHING))) {
            assertThat(UpgradeDoubts.areHeld(state)).isTrue();
            assertThat(UpgradeDoubts.areHeld(state.apply(accept).apply(Command.Put.NOTHING)))
                    .isFalse();
        }
    }

    @Test
    void aClusterThatHasListedItsDoubtsBeforeHoldsNone() {
        assertThat(UpgradeDoubts.areHeld(storedAt(2).apply(Command.Put.NOTHING)))
                .isFalse();
    }
}
