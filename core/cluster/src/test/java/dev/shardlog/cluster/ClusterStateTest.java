package dev.shardlog.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.MemberCommand.Assign.Move;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Link;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

final class ClusterStateTest {
    private static final Placement HERE = new Placement(List.of(new Placement.Holder("b1", 1)));
    private static final Placement THERE = new Placement(List.of(new Placement.Holder("b2", 2)));
    private static final Command.Create CREATE = new Command.Create(
            new Settings(
                    "test", 4, 2, 0, new TreeMap<>(Map.of("i1", Role.INDEXER, "i2", Role.INDEXER, "i3", Role.INDEXER))),
            List.of(new BackendSpec("brokers", Role.BROKER), new BackendSpec("objects", Role.OBJECT_LOG)),
            "brokers");

    private ClusterState state = ClusterState.UNCREATED.apply(CREATE).apply(join("w1", 1, 0));

    private static Command join(String name, long incarnation, long replaces) {
        return new MemberCommand.Join(
                new Member(name, Role.WRITER, "a", "", new Address(name, 1), "", incarnation, Liveness.UP), replaces);
    }

    /** Applies commands as a member would, after a trip through their stored form. */
    private void apply(Command... commands) {
        for (Command command : commands) {
            state = state.apply(Wire.decode(Wire.encode(command), Command.class));
        }
    }

    @Test
    void aShardsReplicasAreInDifferentZonesHoweverTheIndexersAreNumbered() {
        TreeMap<String, Role> indexers = new TreeMap<>();
        TreeMap<String, String> zones = new TreeMap<>();
        for (int number = 0; number < 120; number++) {
            indexers.put("indexer-" + number, Role.INDEXER);
            zones.put("indexer-" + number, "zone-" + number / 42);
        }
        state = ClusterState.UNCREATED;
        apply(new Command.Create(new Settings("test", 256, 2, 0, indexers), CREATE.backends(), "brokers", zones));
        assertThat(state.shards())
                .allSatisfy(shard -> assertThat(state.layout().replicasOf(shard.number()).stream()
                                .map(zones::get)
                                .distinct())
                        .hasSize(2));
    }

    private void assertRefused(Command command, Failure.Kind kind) {
        assertThatThrownBy(() -> apply(command))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.kind()).isEqualTo(kind));
    }

    private Chain chain() {
        return state.shard(0).chain();
    }

    /** Ends shard 0's open segment at a position, and links a checkpointed one. */
    private ChainCommand.Extend roll(long at) {
        Segment last = chain().open();
        SegmentId id =
                new SegmentId(0, chain().epoch(), last == null ? 0 : last.id().number() + 1);
        Segment.End end = new Segment.End(last == null ? 0 : last.offsetOf(at), 0, 0);
        return new ChainCommand.Extend(
                List.of(new Link(last == null ? null : last.id(), end, Segment.open(id, "brokers", HERE, at))),
                List.of(id));
    }

    private Command trimAll() {
        return new ChainCommand.Trim(
                List.of(requireNonNull(chain().open()).id()), state.settings().retentionMillis());
    }

    private void indexersPass(long position) {
        for (String name : state.settings().expected(Role.INDEXER)) {
            apply(new MemberCommand.Join(
                    new Member(name, Role.INDEXER, "a", "", new Address(name, 1), "", 1, Liveness.UP), 0));
        }
        state.layout().replicasOf(0).forEach(name -> apply(new ConsumerCommand.Pass(name, 0, Map.of(0, position))));
    }

    @Test
    void creationComesFirstAndOnce() {
        assertThatThrownBy(() -> ClusterState.UNCREATED.apply(new MemberCommand.Fence(1)))
                .hasMessageContaining("not been created");
        assertRefused(CREATE, Failure.Kind.CONFLICT);
        assertThat(state.shards()).hasSize(4).allSatisfy(shard -> {
            assertThat(state.layout().replicasOf(shard.number())).hasSize(2).doesNotHaveDuplicates();
            assertThat(state.needed(shard.number())).isZero();
        });
    }

    @Test
    void aStateSurvivesTheWire() {
        apply(roll(0));
        apply(roll(5), new ConsumerCommand.Subscribe("reader"), new MemberCommand.Fence(3));
        assertThat(Wire.decode(Wire.encode(state), ClusterState.class)).isEqualTo(state);
    }

    @Test
    void aRestartRaisesTheEpochOnceAndALateJoinLoses() {
        int epoch = chain().epoch();
        apply(join("w1", 2, 1), join("w1", 2, 1));
        assertThat(chain().epoch()).isEqualTo(epoch + 1);
        assertRefused(join("w1", 1, 0), Failure.Kind.CONFLICT);
    }

    @Test
    void aDeadWritersShardsAreSpreadOverTheLiving() {
        apply(join("w2", 2, 0), join("w3", 3, 0), new MemberCommand.Judge("w1", 99, Liveness.DOWN));
        assertThat(state.shards()).extracting(Shard::owner).containsOnly("w1");
        apply(new MemberCommand.Judge("w1", 1, Liveness.DOWN));
        assertThat(state.shards()).extracting(Shard::owner).containsExactlyInAnyOrder("w2", "w2", "w3", "w3");
    }

    @Test
    void aLostRunStaysLostAndGetsNoShards() {
        apply(
                join("w2", 2, 0),
                new MemberCommand.Judge("w2", 2, Liveness.LOST),
                new MemberCommand.Judge("w2", 2, Liveness.UP));
        apply(new MemberCommand.Assign(List.of(new Move(0, chain().epoch(), "w2"))));
        assertThat(state.members(Role.WRITER)).extracting(Member::liveness).containsExactly(Liveness.UP, Liveness.LOST);
        assertThat(state.shard(0).owner()).isEqualTo("w1");
    }

    @Test
    @Tag("trap-13")
    void aLinkThatLandsAfterATakeoverDoesNothing() {
        apply(roll(0), join("w2", 2, 0));
        Command late = roll(10);
        Command move = new MemberCommand.Assign(List.of(new Move(0, chain().epoch(), "w2")));
        apply(move);
        Chain taken = chain();
        apply(late, move);
        assertThat(chain()).isEqualTo(taken);
        assertThat(chain().segments()).hasSize(1);
    }

    @Test
    @Tag("trap-33")
    void aConsumerThatRegistersWhileATrimIsInFlightKeepsItsData() {
        apply(roll(0));
        apply(roll(10));
        indexersPass(10);
        Command decided = trimAll();
        assertThat(state.apply(decided).shard(0).chain().head()).isEqualTo(10);
        assertThat(state.apply(decided)
                        .apply(new ConsumerCommand.Subscribe("reader"))
                        .needed(0))
                .isEqualTo(10);

        apply(new ConsumerCommand.Subscribe("reader"), decided);
        assertThat(chain().head()).isZero();
    }

    @Test
    @Tag("trap-36")
    void aStaleStateCallsNoLivingSegmentAnOrphan() {
        List<ClusterState> stale = new ArrayList<>(List.of(ClusterState.UNCREATED.apply(CREATE)));
        for (int run = 1; run < 4; run++) {
            apply(roll(10L * (run - 1)));
            stale.add(state);
            apply(join("w1", run + 1, run));
            stale.add(state);
        }
        assertThat(chain().segments())
                .hasSize(3)
                .allSatisfy(segment -> assertThat(stale)
                        .noneMatch(old -> old.shard(0).chain().fate(segment.id()) instanceof Fate.Dead));
        assertThat(chain().fate(new SegmentId(0, 1, 7))).isInstanceOf(Fate.Dead.class);
    }

    @Test
    @Tag("trap-38")
    void positionsPassTwoToTheThirtyTwo() {
        for (long at : List.of(0L, (1L << 31) + 1, (1L << 32) + 1, (1L << 32) + 9)) {
            apply(roll(at));
        }
        indexersPass((1L << 32) + 5);
        apply(trimAll());
        assertThat(chain().segments()).extracting(Segment::start).containsExactly((1L << 32) + 1, (1L << 32) + 9);
    }

    @Test
    @Tag("trap-47")
    void anOrderAndItsClearanceCannotOutliveTheNextOrder() {
        Command there = new OrderCommand.Switch(0, "objects", List.of(0));
        apply(there, there, new OrderCommand.Switch(1, "brokers", List.of(0)));
        assertRefused(there, Failure.Kind.CONFLICT);
        apply(new OrderCommand.Switch(2, "objects", List.of(0)), new OrderCommand.Clear(1, List.of(0)));
        assertThat(state.shard(0).target()).isEqualTo("brokers");
        apply(new OrderCommand.Clear(3, List.of(0)));
        assertThat(state.shard(0).target()).isEqualTo("objects");
    }

    @Test
    void anOrderNamesKnownShardsAndBackends() {
        assertRefused(new OrderCommand.Switch(0, "tape", List.of(0)), Failure.Kind.INVALID);
        assertRefused(new OrderCommand.Switch(0, "objects", List.of(0, 4)), Failure.Kind.NOT_FOUND);
        assertThat(state.shard(0).desired()).isEqualTo("brokers");
    }

    @Test
    void aConsumersPositionsOnlyRiseAndBelongToOneRegistration() {
        indexersPass(100);
        apply(new ConsumerCommand.Subscribe("reader"));
        long first = state.version();
        apply(
                new ConsumerCommand.Pass("reader", first, Map.of(0, 7L)),
                new ConsumerCommand.Pass("reader", first, Map.of(0, 3L)),
                new ConsumerCommand.Subscribe("reader"));
        assertThat(state.needed(0)).isEqualTo(7);

        Command leave = new ConsumerCommand.Unsubscribe("reader", first);
        apply(leave, new ConsumerCommand.Subscribe("reader"), leave);
        assertRefused(new ConsumerCommand.Pass("reader", first, Map.of(0, 9L)), Failure.Kind.NOT_FOUND);
        assertThat(state.needed(0)).isZero();
    }

    @Test
    void onlyAnEndedSegmentIsRelocated() {
        apply(roll(0));
        Command relocate =
                new ChainCommand.Relocate(chain().segments().getFirst().id(), HERE, THERE);
        apply(relocate, roll(5));
        assertThat(chain().segments()).extracting(Segment::placement).containsExactly(HERE, HERE);
        apply(relocate);
        assertThat(chain().segments()).extracting(Segment::placement).containsExactly(THERE, HERE);
    }

    @Test
    void aPutIsAllOrNothingAndLeavesEarlierStatesAlone() {
        apply(new Command.Put(Map.of("a/1", 0L), Map.of("a/1", new byte[1]), List.of()));
        ClusterState earlier = state;
        assertRefused(new Command.Put(Map.of("a/1", 0L), Map.of("b", new byte[1]), List.of()), Failure.Kind.CONFLICT);
        apply(new Command.Put(
                Map.of("a/1", state.version()), Map.of("a/2", new byte[1], "b", new byte[1]), List.of("a/1")));
        assertThat(state.values("a/")).containsOnlyKeys("a/2");
        assertThat(earlier.values()).containsOnlyKeys("a/1");
    }

    @Test
    void aNodeThatIsRemovedBeforeItFirstJoinsStaysOut() {
        ClusterState removed = ClusterState.UNCREATED
                .apply(new Command.Create(
                        new Settings("test", 1, 0, 0, new TreeMap<>(Map.of("early", Role.WRITER, "late", Role.WRITER))),
                        List.of(),
                        ""))
                .apply(new MemberCommand.Dismiss("late"));
        Member late = new Member("late", Role.WRITER, "", "", new Address("late", 1), "", 1, Liveness.UP);
        assertThatThrownBy(() -> removed.apply(new MemberCommand.Join(late, 0))).hasMessageContaining("was removed");
    }
}
