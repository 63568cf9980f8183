package dev.shardlog.coordinator;

import static dev.shardlog.cluster.Settings.AUTO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ReplicaMoverTest {
    private static final int SHARDS = 16;
    private static final Duration STEP = Duration.ofSeconds(20);
    private static final Duration SOON = Duration.ofMinutes(3);

    private final Set<String> behind = new HashSet<>();
    private final Set<String> starved = new HashSet<>();
    private ClusterState state = ClusterState.UNCREATED;
    private long nowNs;
    private ReplicaMover mover = new ReplicaMover(() -> nowNs);
    private boolean durable = true;
    private BiPredicate<Partition, String> opens = (partition, name) -> true;
    private long documents;
    private long freeFields = Long.MAX_VALUE;
    private long freeBytes = Long.MAX_VALUE;
    private long writesPerSecond;
    private long writes;

    private void create(int indexers, int replicas, boolean byAnOldRelease) {
        NavigableMap<String, Role> expected = new TreeMap<>();
        NavigableMap<String, String> zones = new TreeMap<>();
        for (int nth = 0; nth < indexers; nth++) {
            expected.put("i" + nth, Role.INDEXER);
            zones.put("i" + nth, "zone-" + nth % 3);
        }
        Command create = new Command.Create(new Settings("test", SHARDS, replicas, 0, expected), List.of(), "", zones);
        state = byAnOldRelease ? state.replay(create) : state.apply(create);
        join(0, indexers);
    }

    private void join(int from, int to) {
        IntStream.range(from, to)
                .mapToObj(nth -> new Member(
                        "i" + nth, Role.INDEXER, "zone-" + nth % 3, "", new Address("i" + nth, 1), "", 1, Liveness.UP))
                .forEach(member -> state = state.apply(new MemberCommand.Join(member, 0)));
    }

    private void judge(String name, Liveness liveness) {
        state = state.apply(new MemberCommand.Judge(name, 1, liveness));
    }

    private void set(int replicas, int partitions) {
        state = state.apply(new SettingsCommand.Configure(null, null, replicas, partitions));
    }

    private Layout after(Duration period) {
        for (long step = period.dividedBy(STEP); step > 0; step--) {
            nowNs += STEP.toNanos();
            writes += writesPerSecond * STEP.toSeconds();
            Map<String, Condition> conditions = new HashMap<>();
            for (String name : state.members().keySet()) {
                List<Condition.Copy> copies = state.layout().heldBy(name).stream()
                        .filter(partition -> opens.test(partition, name))
                        .map(partition -> report(partition, name))
                        .toList();
                conditions.put(
                        name,
                        new Condition(
                                "",
                                Map.of(
                                        Condition.LOOP_DELAY_MILLIS,
                                        starved.contains(name) ? 50L : 0L,
                                        Condition.FREE_BYTES,
                                        freeBytes,
                                        Condition.SEGMENT_FIELDS,
                                        1000L,
                                        Condition.FREE_FIELDS,
                                        freeFields),
                                List.of(),
                                List.of(),
                                copies));
            }
            state = mover.plan(state, conditions).map(state::apply).orElse(state);
        }
        return state.layout();
    }

    private Condition.Copy report(Partition partition, String name) {
        int shards = partition.shards().size();
        return new Condition.Copy(
                partition.id(),
                !behind.contains(name),
                durable,
                documents * shards / SHARDS,
                1000 * documents * shards / SHARDS,
                writes * shards / SHARDS,
                0);
    }

    private static void assertShape(Layout layout, int partitions, int replicas) {
        assertThat(layout.isChanging()).isFalse();
        assertThat(layout.partitions())
                .hasSize(partitions)
                .allMatch(each -> each.replicas().size() == replicas);
    }

    @Test
    void aClusterOfTwoUsesANinthIndexerAndGrowsNoWider() {
        create(2, AUTO, false);
        join(2, 9);
        assertShape(after(Duration.ofHours(1)), 1, 9);
    }

    @Test
    void aFixedNumberOfReplicasSplitsToUseNewIndexers() {
        create(2, 2, false);
        join(2, 12);
        assertShape(after(SOON), 6, 2);
    }

    @Test
    void widthFollowsTheDocumentsUpAtOnceAndDownAfterADay() {
        create(24, AUTO, false);
        documents = 10_000_000;
        assertShape(after(SOON), 4, 6);
        documents = 12_000_000;
        assertShape(after(Duration.ofHours(1)), 4, 6);
        documents = 6_000_000;
        assertShape(after(Duration.ofDays(2)), 4, 6);
        documents = 1_000_000;
        assertShape(after(Duration.ofHours(23)), 4, 6);
        assertShape(after(Duration.ofHours(2)), 1, 24);
    }

    @Test
    void aSplitThatWouldNotFitOnADiskDoesNotBeginAndSoHoldsBackNoCleanup() {
        create(4, AUTO, false);
        freeBytes = 1L << 30;
        documents = 5_000_000;
        assertShape(after(SOON), 1, 4);
        assertThat(mover.problems())
                .containsExactly("going to 2 partitions needs 7152 MiB of disk on i0, which has 1024 free");

        freeBytes = 8L << 30;
        assertShape(after(SOON), 2, 2);
        assertThat(mover.problems()).isEmpty();
    }

    @Test
    void aSplitWhoseFieldsWouldNotFitInAHeapDoesNotBegin() {
        create(4, AUTO, false);
        freeFields = 999;
        documents = 5_000_000;
        assertShape(after(SOON), 1, 4);
        assertThat(mover.problems()).singleElement().asString().contains("waits for memory");

        freeFields = 1000;
        assertShape(after(SOON), 2, 2);
    }

    @Test
    void widthFollowsLastingWritesAndNoBurst() {
        create(24, AUTO, false);
        writesPerSecond = 240_000;
        after(Duration.ofMinutes(1));
        writesPerSecond = 0;
        assertShape(after(Duration.ofHours(1)), 1, 24);
        writesPerSecond = 90_000;
        assertShape(after(Duration.ofHours(1)), 3, 8);
    }

    @Test
    void indexersThatShareMachinesGetNoCopiesWhileTheyJoinOneByOne() {
        NavigableMap<String, Role> expected = new TreeMap<>();
        NavigableMap<String, String> zones = new TreeMap<>();
        NavigableMap<String, String> hosts = new TreeMap<>();
        for (int nth = 0; nth < 9; nth++) {
            expected.put("i" + nth, Role.INDEXER);
            zones.put("i" + nth, "zone-" + nth / 3);
            hosts.put("i" + nth, "host-" + nth / 3);
        }
        state = state.apply(
                new Command.Create(new Settings("test", SHARDS, AUTO, 0, expected), List.of(), "", zones, hosts, 0));
        Layout first = state.layout();
        assertShape(first, 1, 3);
        hosts.forEach((name, host) -> {
            Address address = new Address(host, name.charAt(1));
            state = state.apply(new MemberCommand.Join(
                    new Member(name, Role.INDEXER, zones.get(name), "", address, "", 1, Liveness.UP), 0));
            assertThat(after(STEP.multipliedBy(2))).isEqualTo(first);
        });
    }

    @Test
    void anOldClusterJoinsItsNarrowPartitionsByItself() {
        create(12, 2, true);
        assertThat(state.layout().partitions()).hasSize(SHARDS);
        documents = 5_000_000;
        assertShape(after(SOON), 2, 6);
        assertThat(state.layout().partitions()).allMatch(partition -> partition.id() >= SHARDS);
    }

    @Test
    void aShortOutageMovesNothingAndALongOneOrALossIsMadeUpFor() {
        create(6, 2, false);
        Layout before = after(SOON);
        judge("i0", Liveness.DOWN);
        assertThat(after(Duration.ofMinutes(9))).isEqualTo(before);
        judge("i0", Liveness.UP);
        assertThat(after(Duration.ofMinutes(9))).isEqualTo(before);

        judge("i1", Liveness.LOST);
        assertThat(after(SOON).heldBy("i1")).isEmpty();
        judge("i0", Liveness.DOWN);
        assertThat(after(Duration.ofMinutes(12)).heldBy("i0")).isEmpty();
        assertShape(state.layout(), 3, 2);
        assertThat(state.consumers()).doesNotContainKeys("i0", "i1");
    }

    @Test
    void nothingIsGivenUpUntilItsReplacementIsCaughtUpAndDurable() {
        create(4, 2, false);
        List<Partition> before = after(SOON).partitions();
        behind.add("i3");
        set(2, 4);
        assertThat(after(SOON).partitions()).isEqualTo(before);
        behind.clear();
        durable = false;
        assertThat(after(SOON).partitions()).isEqualTo(before);
        durable = true;
        assertShape(after(SOON), 4, 2);

        durable = false;
        set(1, 4);
        assertThat(after(SOON).partitions()).allMatch(each -> each.replicas().size() == 2);
        durable = true;
        assertShape(after(SOON), 4, 1);
    }

    @Test
    void aSplitEndsEvenIfOldAndNewCopiesAllLag() {
        create(4, AUTO, false);
        behind.addAll(state.members().keySet());
        set(AUTO, 2);
        assertShape(after(SOON), 2, 2);
    }

    @Test
    void whatAnIndexerPassedBeforeItGainedAPartitionNoLongerCounts() {
        create(1, AUTO, false);
        Command early = new ConsumerCommand.Pass("i0", 0, Map.of(0, 100L));
        state = state.apply(early);
        assertThat(state.needed(0)).isEqualTo(100);

        set(AUTO, 2);
        assertThat(after(STEP).next()).hasSize(2);
        assertThat(state.needed(0)).isZero();
        assertThatThrownBy(() -> state.apply(early)).hasMessageContaining("no consumer");
    }

    @Test
    void anOldClusterJoinsNothingUntilEveryReplicaHasBeenCompared() {
        create(2, 2, true);
        opens = (partition, name) -> name.equals("i0");
        assertThat(after(SOON).next()).isEmpty();
        opens = (partition, name) -> true;
        assertShape(after(SOON), 1, 2);
    }

    @Test
    void aBuildThatStallsLetsCleanupGoOnAndIsTriedAgainWithMorePatience() {
        create(4, AUTO, false);
        opens = (partition, name) -> partition.id() == 0 || !name.equals("i3");
        set(AUTO, 2);
        assertThat(after(Duration.ofMinutes(19)).next()).hasSize(2);

        assertThat(after(Duration.ofMinutes(3)).next()).isEmpty();
        assertThat(mover.problems())
                .containsExactly("going to 2 partitions was given up after 20 minutes, and will be tried again");
        state.consumers()
                .forEach((name, hold) ->
                        state = state.apply(new ConsumerCommand.Pass(name, hold.generation(), Map.of(0, 100L))));
        assertThat(after(Duration.ofMinutes(7)).isChanging()).isTrue();
        assertThat(state.needed(0)).isEqualTo(100);

        assertThat(after(Duration.ofMinutes(39)).next()).hasSize(2);
        opens = (partition, name) -> true;
        assertShape(after(SOON), 2, 2);
        assertThat(mover.problems()).isEmpty();
    }

    @Test
    void anOrderEndsThePauseAfterABuildThatStalled() {
        create(4, AUTO, false);
        opens = (partition, name) -> partition.id() == 0;
        set(AUTO, 2);
        assertThat(after(Duration.ofMinutes(22)).next()).isEmpty();
        opens = (partition, name) -> true;
        set(AUTO, 2);
        assertShape(after(SOON), 2, 2);
    }

    @Test
    void partitionsSplitBeforeASearchCouldNotNumberTheirDocumentsWhateverWasSet() {
        create(2, 2, false);
        set(2, 1);
        documents = 500_000_000;
        assertShape(after(SOON), 1, 2);
        documents = 900_000_000;
        assertShape(after(Duration.ofDays(2)), 2, 2);
    }

    @Test
    void anIndexerThatWasGivenUpGetsNothingBackFromANewCoordinator() {
        create(6, AUTO, false);
        after(SOON);
        judge("i0", Liveness.DOWN);
        assertThat(after(Duration.ofMinutes(15)).heldBy("i0")).isEmpty();

        mover = new ReplicaMover(() -> nowNs);
        assertThat(after(SOON).heldBy("i0"))
                .as("copies given back to a dead indexer")
                .isEmpty();
    }

    @Test
    void coordinatorsThatKeepRestartingStillGiveUpADeadIndexerAndAStalledBuild() {
        create(4, AUTO, false);
        opens = (partition, name) -> partition.id() == 0 || !name.equals("i3");
        set(AUTO, 2);
        int first = after(SOON).next().getFirst().id();
        judge("i0", Liveness.DOWN);
        for (int run = 0; run < 8; run++) {
            mover = new ReplicaMover(() -> nowNs);
            after(Duration.ofMinutes(4));
        }
        assertThat(state.layout().next())
                .noneMatch(each -> each.id() == first || each.holders().contains("i0"));
    }

    /** Returns the first of three replicas, of which each has one spare in its zone. */
    private String oneWithASpare() {
        create(6, 3, false);
        set(3, 1);
        return after(SOON).replicasOf(0).getFirst();
    }

    @Test
    void aCopyLeavesAStarvedIndexerForTheSpareOfItsZoneAndDoesNotComeBack() {
        String first = oneWithASpare();
        starved.add(first);
        List<String> relieved = after(SOON).replicasOf(0);
        assertThat(relieved)
                .doesNotContain(first)
                .extracting(state::zoneOf)
                .hasSize(3)
                .doesNotHaveDuplicates();

        starved.clear();
        starved.addAll(relieved.stream()
                .filter(name -> state.zoneOf(name).equals(state.zoneOf(first)))
                .toList());
        assertThat(after(Duration.ofMinutes(30)).replicasOf(0)).isEqualTo(relieved);
    }

    @Test
    void nothingMovesForAShortSpellOrIfTheSparesAreStarvedToo() {
        String first = oneWithASpare();
        Layout before = state.layout();
        starved.add(first);
        after(STEP.multipliedBy(2));
        starved.clear();
        assertThat(after(SOON)).isEqualTo(before);

        starved.addAll(state.members().keySet());
        assertThat(after(SOON)).isEqualTo(before);
    }
}
