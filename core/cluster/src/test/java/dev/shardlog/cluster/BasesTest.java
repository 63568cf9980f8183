package dev.shardlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class BasesTest {
    private static final long RETENTION = Duration.ofHours(1).toMillis();

    @Test
    void aYoungerBaseThatIsBehindReplacesNoBase() {
        Base parents = new Base(0, List.of(0, 1), new long[] {900, 900}, "snapshots/0/a/manifest", 1000, 0, false);
        Base first = new Base(1, List.of(0), new long[] {500}, "snapshots/1/a/manifest", 2000, 0, false);
        Base second = new Base(2, List.of(1), new long[] {500}, "snapshots/2/a/manifest", 2000, 0, false);
        Settings settings = new Settings("test", 2, 1, RETENTION, new TreeMap<>(Map.of("i1", Role.INDEXER)));
        ClusterState state = ClusterState.UNCREATED.apply(new Command.Create(settings, List.of(), "brokers"));
        for (Base base : List.of(parents, first, second)) {
            state = state.apply(Command.Put.replacing(state, base.key(), Wire.encode(base)));
        }

        Bases later = new Bases(state, RETENTION + 3000);

        assertThat(new Bases(state, RETENTION + 1500).needed(0)).isEqualTo(900);
        assertThat(later.upkeep(0).map(Command.Put::removals).orElse(List.of())).doesNotContain(parents.key());
    }
}
