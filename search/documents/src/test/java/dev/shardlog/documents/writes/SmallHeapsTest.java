package dev.shardlog.documents.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.documents.mapping.Capacity;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Growth;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.MappingRooms;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.mapping.Shortages;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cluster's limit on fields follows its smallest heap, and no verdict does. */
class SmallHeapsTest {
    private final OneShard shard = new OneShard();

    private void limitTo(String node, long fields) {
        shard.state = shard.state.apply(MappingRooms.announce(shard.state, node, fields + Mapping.MAX_FIELDS)
                .orElseThrow());
    }

    private static Write with(String field) {
        return Write.upsert("shop", field, "{\"" + field + "\":1}");
    }

    private Command.Put declaring(String index, int fields) {
        Map<String, Field> all = IntStream.range(0, fields)
                .boxed()
                .collect(Collectors.toMap(n -> "f" + n, n -> Field.of(FieldType.KEYWORD)));
        return shard.mappings.extend(shard.state, index, new Declaration(all));
    }

    @Test
    void aLateReplicaGivesTheSameVerdictsAndReasonsHoweverTheLimitHasChanged() throws IOException {
        List<Outcome> first = new ArrayList<>();
        for (String field : List.of("a", "b", "c")) {
            first.add(shard.apply(with(field)));
        }
        limitTo("indexer-1", 2);
        first.add(shard.apply(with("a")));
        first.add(shard.apply(with("d")));
        limitTo("indexer-1", 4);
        first.add(shard.apply(with("d")));
        first.add(shard.apply(with("e")));
        limitTo("indexer-1", 1_000_000);
        first.add(shard.apply(with("e")));
        limitTo("indexer-1", 1);

        assertThat(first).map(Outcome::isRefusal).containsExactly(false, false, false, false, true, false, true, false);
        assertThat(first.get(4).reason()).contains("more than 2 fields", "larger heap");
        assertThat(first.get(6).reason()).contains("more than 4 fields");
        OneShard late = new OneShard();
        late.state = shard.state;
        assertThat(late.applyPage(shard.log)).usingRecursiveComparison().isEqualTo(first);
        assertThat(late.commits).isZero();
    }

    @Test
    void whatAnEarlierReleaseLoggedKeepsItsLimit() throws IOException {
        limitTo("indexer-1", 1);

        assertThat(shard.apply(LogRecord.BOUNDED_WRITES_RULES, List.of(with("a"), with("b"), with("c"))))
                .noneMatch(Outcome::isRefusal);
        assertThat(shard.apply(with("d")).isRefusal()).isTrue();
    }

    @Test
    void aShortageThatAnEarlierReleaseStoredKeepsItsReason() throws IOException {
        shard.apply(with("a"));
        Map<String, Long> stretch = Map.of("from", 1L, "to", 2L, "asOf", shard.state.version());
        shard.state = shard.state.apply(Command.Put.replacing(
                shard.state, "shortages/fields/0", Wire.encode(Map.of("stretches", List.of(stretch)))));
        limitTo("indexer-1", 5);

        assertThat(shard.apply(with("b")).reason())
                .isEqualTo("the cluster's indexes would have more than 400000 fields together, which is the limit;"
                        + " delete an index");
    }

    @Test
    void whatWasPlannedUnderAnotherLimitConflicts() {
        limitTo("indexer-1", 100);
        Command.Put growth = declaring("shop", 1);
        Growth shortage = new Growth(shard.state);
        shortage.refuse(Shortages.Kind.FIELDS, 0, 0, 1, LogRecord.LATEST_RULES);
        limitTo("indexer-1", 0);

        assertThatThrownBy(() -> shard.state.apply(growth)).hasMessageContaining("has changed");
        assertThatThrownBy(() -> shard.state.apply(shortage.command())).hasMessageContaining("has changed");
    }

    @Test
    void wideIndexesCannotPassALowLimitSideBySide() {
        limitTo("indexer-1", 1000);
        List<String> indexes = List.of("a", "b", "c");
        indexes.forEach(index -> shard.state = shard.state.apply(declaring(index, 0)));
        List<Command.Put> growths =
                indexes.stream().map(index -> declaring(index, 400)).toList();
        shard.state = shard.state.apply(growths.getFirst());

        assertThatThrownBy(() -> shard.state.apply(growths.getLast())).hasMessageContaining("has changed");
    }

    @Test
    void theSmallestNodeCountsUntilItIsRemoved() {
        Member small = new Member("indexer-2", Role.INDEXER, "", "", new Address("small", 1), "", 1, Liveness.UP);
        assertThat(MappingRooms.announce(shard.state, small.name(), 1)).isEmpty();
        shard.state = shard.state.apply(new MemberCommand.Join(small, 0));
        limitTo(small.name(), 10);
        limitTo("indexer-1", 20);
        assertThatThrownBy(() -> declaring("shop", 11)).hasMessageContaining("more than 10 fields");

        shard.state = shard.state.apply(new MemberCommand.Dismiss(small.name()));
        assertThat(Capacity.of(shard.state).mostFields()).isEqualTo(20);
    }

    @Test
    void deletedMappingsThatDoNotFitTakeRoomUntilTheyAreGone() {
        limitTo("indexer-1", 20_000);
        for (String index : List.of("a", "b")) {
            shard.state = shard.state.apply(declaring(index, 8_000));
            shard.state = shard.state.apply(Command.Put.replacing(shard.state, Names.RETIRED + index, Wire.encode(0L)));
        }

        assertThat(Capacity.of(shard.state).fields()).isEqualTo(16_000 - Mapping.MAX_FIELDS);
    }

    /** The serial collector leaves so much of a gibibyte. */
    @Test
    void heapsOfAGibibyteLowerNoLimit() {
        HeapPlan common = new HeapPlan(989L << 20);
        for (HeapPlan.Pooled plan : List.of(new HeapPlan.Writer(common), new HeapPlan.Indexer(common, 989L << 20))) {
            limitTo("indexer-1", plan.mostValues() - Mapping.MAX_FIELDS);
            assertThat(Capacity.of(shard.state).mostFields()).isEqualTo(Capacity.MAX_FIELDS);
        }
    }
}
