package dev.shardlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.log.Chain;
import dev.shardlog.log.Destination;
import dev.shardlog.log.Link;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Register;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Commands that give up a copy, and that commit in another state than the one in which they were decided. */
final class StaleGroundsTest {
    private static final long RETENTION = 20_000;
    private static final String LABEL = "buckets/backends/objects";
    private static final SegmentId ENDED = new SegmentId(0, 1, 0);
    private static final SegmentId OPEN = new SegmentId(0, 1, 1);
    private static final Command TRIM = new ChainCommand.Trim(List.of(OPEN), RETENTION);

    /** With more than the state machine reads, as an indexer's has. */
    record Pointer(String manifest, long[] positions, boolean damaged) {}

    private ClusterState state = ClusterState.UNCREATED;

    /** One shard, whose first ten writes are on brokers, and have been passed by both indexers. */
    @BeforeEach
    void switchToObjects() {
        apply(
                new Command.Create(
                        new Settings(
                                "test", 1, 2, RETENTION, new TreeMap<>(Map.of("i1", Role.INDEXER, "i2", Role.INDEXER))),
                        List.of(new BackendSpec("brokers", Role.BROKER)),
                        "brokers"),
                join("w1", Role.WRITER, ""),
                join("i1", Role.INDEXER, ""),
                join("i2", Role.INDEXER, ""),
                join("s1", Role.OBJECT_LOG, "objects"),
                join("a1", Role.OBJECT_LOG, "archive"),
                extend(new Link(null, new Segment.End(0, 0, 0), Segment.open(ENDED, "brokers", on("b1", "b2"), 0))),
                new OrderCommand.Switch(0, "objects", List.of(0)),
                new OrderCommand.Clear(1, List.of(0)));
        apply(linkAfter(ENDED, Segment.open(OPEN, "objects", on("s1"), 10)), pass("i1"), pass("i2"));
    }

    private Command pass(String indexer) {
        return new ConsumerCommand.Pass(
                indexer, requireNonNull(state.consumers().get(indexer)).generation(), Map.of(0, 10L));
    }

    private void apply(Command... commands) {
        for (Command command : commands) {
            state = state.apply(Wire.decode(Wire.encode(command), Command.class));
        }
    }

    private void assertRefused(Command command, String why) {
        assertThatThrownBy(() -> apply(command)).hasMessageContaining(why);
    }

    private Chain chain() {
        return state.shard(0).chain();
    }

    private static Command join(String name, Role role, String backend) {
        return new MemberCommand.Join(
                new Member(name, role, "a", backend, new Address(name, 1), "", 1, Liveness.UP), 0);
    }

    private static Placement on(String... names) {
        return new Placement(
                Stream.of(names).map(name -> new Placement.Holder(name, 1)).toList());
    }

    private static Command extend(Link link) {
        return new ChainCommand.Extend(List.of(link), List.of(link.next().id()));
    }

    private Command linkAfter(SegmentId last, Segment next) {
        return extend(
                new Link(last, new Segment.End(chain().segments().getLast().offsetOf(next.start()), 0, 0), next));
    }

    private Command snapshot(Partition partition, boolean damaged) {
        return Command.Put.replacing(
                state, SnapshotPointers.keyOf(partition), Wire.encode(new Pointer("m", new long[] {10}, damaged)));
    }

    private Partition partition() {
        return state.layout().partitionOf(0);
    }

    private static Command drain(String from, String to) {
        return new CopyCommand.StartDrain(from, to, 1);
    }

    @Test
    void aTrimByAShorterRetentionThanTheClustersIsRefused() {
        apply(new SettingsCommand.Configure(null, RETENTION + 1));
        assertRefused(TRIM, "retention has been raised");

        apply(new SettingsCommand.Configure(null, RETENTION - 1), TRIM);
        assertThat(chain().head()).isEqualTo(10);
    }

    @Test
    void theLogStaysWhileItsSnapshotIsDamagedWhateverIndexersHavePassed() {
        apply(snapshot(partition(), true), TRIM);
        assertThat(chain().head()).isZero();

        apply(snapshot(partition(), false), TRIM);
        assertThat(chain().head()).isEqualTo(10);
    }

    @Test
    void theLogStaysWhileEveryReplicaIsDown() {
        apply(new MemberCommand.Judge("i1", 1, Liveness.DOWN), new MemberCommand.Judge("i2", 1, Liveness.DOWN), TRIM);
        assertThat(chain().head()).isZero();

        apply(new MemberCommand.Judge("i2", 1, Liveness.UP), TRIM);
        assertThat(chain().head()).isEqualTo(10);
    }

    @Test
    void whatAnIndexerPassedCountsNoMoreOnceItHasRestarted() {
        Command late = pass("i1");
        apply(new MemberCommand.Join(requireNonNull(state.members().get("i1")).with(2, Liveness.UP), 1), TRIM);
        assertThat(chain().head()).isZero();
        assertRefused(late, "no consumer");

        apply(pass("i1"), TRIM);
        assertThat(chain().head()).isEqualTo(10);
    }

    @Test
    void aLatePassDoesNotUndoARewind() {
        Command late = pass("i1");
        apply(new ConsumerCommand.Rewind("i1", List.of(0)));
        assertRefused(late, "no consumer");
    }

    @Test
    void noReplicaGoesWhileTheSnapshotIsDamaged() {
        Command drop = new LayoutCommand.Rearrange(
                state.layout().withPartitions(List.of(partition().dropping(List.of("i2")))));
        apply(snapshot(partition(), true));
        assertRefused(drop, "is damaged");

        apply(snapshot(partition(), false), drop);
        assertThat(partition().replicas()).containsExactly("i1");
    }

    @Test
    void noPartitionGivesWayToOneWhoseSnapshotIsDamaged() {
        Partition child = new Partition(1, List.of(0), List.of("i1", "i2"));
        apply(new LayoutCommand.Rearrange(state.layout().withNext(List.of(child))));
        apply(snapshot(child, true));
        assertRefused(new LayoutCommand.Rearrange(state.layout().cutOver()), "is damaged");
    }

    @Test
    void noHolderIsGivenUpForOneThatHasBeenLostSince() {
        apply(join("b2", Role.BROKER, "brokers"), new MemberCommand.Judge("b2", 1, Liveness.LOST));
        assertRefused(new ChainCommand.Relocate(ENDED, on("b1", "b2"), on("b2")), "has been lost");
    }

    @Test
    void aDrainsTargetIsNeitherDrainedNorLeftWithoutAServer() {
        apply(drain("brokers", "archive"));
        assertRefused(drain("archive", "objects"), "brokers is being drained into 'archive'");
        assertRefused(new MemberCommand.Dismiss("a1"), "brokers is being drained into it");

        apply(drain("brokers", "objects"), drain("archive", "objects"), new MemberCommand.Dismiss("a1"));
    }

    @Test
    void nothingIsDrainedIntoABackendWhoseServersHaveBeenRemoved() {
        apply(new MemberCommand.Dismiss("a1"));
        assertRefused(drain("brokers", "archive"), "too few servers");

        apply(join("a2", Role.OBJECT_LOG, "archive"), drain("brokers", "archive"));
    }

    @Test
    void aCopyDoesNotLandWhereItsDrainNoLongerAims() {
        SegmentId copy = Chain.copyId(0, 1);
        Command adopt = new CopyCommand.AdoptCopy(ENDED, copy, new Destination("archive", on("a1")));
        apply(drain("brokers", "archive"), new CopyCommand.BeginCopy(copy), drain("brokers", "objects"));
        assertRefused(adopt, "no longer drained to 'archive'");

        apply(drain("brokers", "archive"), adopt);
        assertThat(state.isInUse("brokers")).isFalse();
    }

    @Test
    void aBackendIsNotDrainedWhileAGuardMayRollBackToIt() {
        apply(
                new OrderCommand.Switch(1, "archive", List.of(0), new Pacing(0, 0, false, 10_000, 100, null)),
                new OrderCommand.Clear(2, List.of(0)));
        assertRefused(drain("objects", "archive"), "may still roll shards back");

        apply(new OrderCommand.Steer(2, 0, OrderCommand.Steer.Turn.ADVANCE, ""), drain("objects", "archive"));
    }

    @Test
    void theLastServiceStaysIfALateLinkHasPutASegmentOnItsBackend() {
        SegmentId late = new SegmentId(0, 1, 2);
        Command letGo = new MemberCommand.LetGo("a1");
        apply(new MemberCommand.Dismiss("a1"), linkAfter(OPEN, Segment.open(late, "archive", on("a1"), 20)));
        apply(linkAfter(late, Segment.open(new SegmentId(0, 1, 3), "objects", on("s1"), 30)), letGo);
        assertThat(state.hasLeft("a1")).isFalse();

        apply(join("a2", Role.OBJECT_LOG, "archive"), letGo);
        assertThat(state.hasLeft("a1")).isTrue();
    }

    /** The first segment is as old as the brokers keep it, and its packs have just been proved. */
    private Command proveSpare() {
        apply(Command.Put.replacing(state, LABEL, "1".getBytes(UTF_8)));
        apply(new SegmentAges(state, 1).commit());
        Command adopt = new CopyCommand.AdoptSpare(ENDED, state.version());
        apply(new SegmentAges(state, LogArchive.brokerRetentionMillis(state)).commit());
        assertRefused(adopt, "not due");
        apply(new SegmentAges(state, 1 + LogArchive.brokerRetentionMillis(state)).commit());
        assertThat(state.apply(adopt).isInUse("brokers")).isFalse();
        return adopt;
    }

    static Stream<Command> reasonsToStayOnBrokers() {
        return Stream.of(
                SettingsCommand.Configure.archiving(false),
                SettingsCommand.Configure.retainingOnBrokers(Long.MAX_VALUE / 2),
                new OrderCommand.Exclude("objects", true),
                join("lone-store", Role.OBJECT_STORE, ""));
    }

    @ParameterizedTest
    @MethodSource("reasonsToStayOnBrokers")
    void aSegmentStaysOnBrokersIfAReasonComesAfterItsProof(Command reason) {
        Command adopt = proveSpare();
        apply(reason);
        assertRefused(adopt, "not due");
    }

    @Test
    void noProofCountsWhileTheBucketIsMoved() {
        Command adopt = proveSpare();
        apply(Command.Put.replacing(state, LABEL, (Register.MOVING + 1).getBytes(UTF_8)));
        assertRefused(adopt, "label");
        assertRefused(new CopyCommand.AdoptSpare(ENDED, state.version()), "label");
    }

    @Test
    void aCopyThatTheBucketLacksIsAdoptedOnBrokersOnlyWhileTheArchiveIsOff() {
        SegmentId copy = Chain.copyId(0, 1);
        Command adopt = new CopyCommand.AdoptCopy(ENDED, copy, new Destination("east", on("e1")));
        apply(join("e1", Role.BROKER, "east"), drain("brokers", "east"), new CopyCommand.BeginCopy(copy));
        assertRefused(adopt, "lacks the copy");

        apply(SettingsCommand.Configure.archiving(false), adopt);
        assertThat(state.isInUse("brokers")).isFalse();
    }
}
