package dev.shardlog.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Subjects;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.cluster.feed.MetadataProtocol.CommitCommand;
import dev.shardlog.cluster.feed.MetadataProtocol.Refusal;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A command acts at most once, however late or often its copies arrive. */
final class SessionsTest {
    private static final int CAPACITY = 16;

    private final Rig rig = Rig.running(1, 3, new MetadataTuning(16, 8, 2048, CAPACITY, Release.CURRENT));
    private final Wires wires = rig.world.wires();
    private final SimNode node = rig.world.start("node");
    private final MetadataClient client = rig.client(node);
    private final MetadataClient other = rig.client();
    private final List<CommitCommand> sent = new ArrayList<>();

    SessionsTest() {
        rig.world.await(client.sync());
        wires.drop(message -> message.from().equals("node")
                && message.request() instanceof CommitCommand commit
                && !sent.add(commit));
    }

    private static Command create(String key) {
        return new Command.Put(Map.of(key, 0L), Map.of(key, new byte[1]), List.of());
    }

    private static Command remove(String key) {
        return new Command.Put(Map.of(), Map.of(), List.of(key));
    }

    /** As of the version that the first client has. */
    private Command order(String subject, Command command) {
        return new Command.Ordered(client.state().version(), Subjects.of(subject), command);
    }

    private Command exclude(boolean excluded) {
        return order("objects", new OrderCommand.Exclude("objects", excluded));
    }

    private ClusterState commit(MetadataClient through, Command command) {
        return rig.world.await(through.commit(command));
    }

    /** Delivers the first command that the node sent, again. */
    private @Nullable Refusal lateCopy() {
        return rig.world
                .await(node.network().call(rig.addresses.get(rig.leader()), sent.getFirst(), Duration.ofSeconds(1)))
                .refusal();
    }

    private void giveUpOn(Command command) {
        Wires.Rule lost =
                wires.drop(message -> message.from().equals("node") && message.request() instanceof CommitCommand);
        assertThatThrownBy(() -> commit(client, command)).hasMessageContaining("did not answer");
        lost.lift();
    }

    private ClusterState state() {
        return rig.world.await(other.sync());
    }

    @Test
    void anOrderYieldsToOneWhoseSubjectIsForgotten() {
        Command late = order("index", create("late"));
        commit(client, order("index", Command.Put.NOTHING));
        List<String> many = IntStream.range(0, Sessions.MOST_SUBJECTS)
                .mapToObj(n -> "other" + n)
                .toList();
        commit(client, new Command.Ordered(Long.MAX_VALUE, new Subjects(many, List.of()), Command.Put.NOTHING));

        assertThatThrownBy(() -> commit(client, late)).hasMessageContaining("another order came first");
        assertThat(commit(client, order("index", create("new"))).values()).containsKey("new");
    }

    @Test
    void aLateCopyBringsNothingBackEvenAfterARestartOfEveryMember() {
        commit(client, create("token"));
        commit(other, remove("token"));
        rig.write(other, 0, 40);
        rig.all().forEach(rig::losePower);
        rig.all().forEach(member -> rig.start(member, member == 0 ? rig.emptyDisk() : rig.nodes[member].disk()));
        rig.settle();
        assertThat(lateCopy()).as("the first outcome").isNull();
        assertThat(Rig.valuesPut(state())).isEmpty();
    }

    @Test
    void aLateCopyOfARefusedCommandIsRefusedAgain() {
        commit(other, create("token"));
        assertThatThrownBy(() -> commit(client, create("token"))).hasMessage("'token' has changed");
        commit(other, remove("token"));
        assertThat(requireNonNull(lateCopy()).message()).isEqualTo("'token' has changed");
        assertThat(Rig.valuesPut(state())).isEmpty();
    }

    @Test
    void theSenderLearnsTheFirstOutcomeFromTheNextLeader() {
        Wires.Rule unheard = wires.drop(message -> message.answer() && message.request() instanceof CommitCommand);
        CompletableFuture<ClusterState> created = client.commit(create("index"), Duration.ofSeconds(10));
        rig.runMillis(3000);
        rig.nodes[rig.leader()].kill();
        unheard.lift();
        assertThat(Rig.valuesPut(rig.world.await(created))).containsOnlyKeys("index");
        assertThat(state().version()).isEqualTo(2);
    }

    @Test
    void aForgottenSessionsLateCopyIsRefusedAndItsNextCommandIsNot() {
        commit(client, create("token"));
        commit(other, remove("token"));
        for (int fence = 0; fence < 10 * CAPACITY; fence++) {
            commit(rig.client(), new MemberCommand.Fence(fence));
        }
        assertThat(requireNonNull(lateCopy()).kind()).isEqualTo(Failure.Kind.UNKNOWN);
        commit(client, create("next"));
        assertThat(requireNonNull(lateCopy()).kind()).isEqualTo(Failure.Kind.UNKNOWN);
        assertThat(Rig.valuesPut(state())).containsOnlyKeys("next");
    }

    @Test
    void sessionsThatOnlyEverFailLeaveRoomForOthers() {
        commit(other, create("taken"));
        for (int attempt = 0; attempt < 2 * CAPACITY; attempt++) {
            assertThatThrownBy(() -> commit(rig.client(), create("taken"))).hasMessage("'taken' has changed");
        }
        assertThat(commit(rig.client(), create("free")).values()).containsKey("free");
    }

    @Test
    @Tag("trap-47")
    void aCommandThatWasGivenUpDoesNotLandAfterItsSendersNext() {
        giveUpOn(create("token"));
        commit(client, remove("token"));
        assertThat(lateCopy()).isNotNull();
        assertThat(Rig.valuesPut(state())).isEmpty();
    }

    @Test
    @Tag("trap-47")
    void anOrderThatWasGivenUpDoesNotLandAfterAnOrderThroughAnotherNode() {
        giveUpOn(exclude(true));
        commit(other, exclude(false));
        assertThat(lateCopy()).isNotNull();
        assertThat(state().backend("objects").excluded()).isFalse();
    }

    @Test
    @Tag("trap-47")
    void anOrderThatWasGivenUpDoesNotLandAfterItsSendersNextWhileAnEarlierCommandIsAwaited() {
        Wires.Rule slow = wires.drop(message ->
                message.request() instanceof CommitCommand commit && commit.command() instanceof MemberCommand.Fence);
        CompletableFuture<ClusterState> earlier = client.commit(new MemberCommand.Fence(1), Duration.ofMinutes(1));
        Command givenUp = exclude(true);
        giveUpOn(givenUp);
        commit(client, exclude(false));
        sent.removeIf(commit -> !commit.command().equals(givenUp));
        assertThat(lateCopy()).isNotNull();
        slow.lift();
        assertThat(rig.world.await(earlier).backend("objects").excluded()).isFalse();
    }

    @Test
    void aStreamOfOrdersAboutSomethingElseDoesNotHoldUpAnOrder() {
        Rig roomy = Rig.running(1, 3, MetadataTuning.DEFAULT);
        SimNode busy = roomy.world.start("busy");
        MetadataClient tenant = roomy.client(busy);
        busy.every(
                Duration.ofNanos(200_000),
                () -> busy.detach(
                        tenant.commit(new Command.Ordered(Long.MAX_VALUE, Subjects.of("index"), remove("index")))));
        roomy.runMillis(50);
        MetadataClient operator = roomy.client();
        roomy.world.await(operator.commit(exclude(true)));
        roomy.world.await(operator.commit(order("reader", new ConsumerCommand.Subscribe("reader"))));
        ClusterState state = roomy.world.await(operator.commit(order("token", create("token"))));
        assertThat(state.backend("objects").excluded()).isTrue();
        assertThat(state.consumers()).containsOnlyKeys("reader");
        assertThat(Rig.valuesPut(state)).containsOnlyKeys("token");
    }

    @Test
    void aConsumerOrAValueThatWasGivenUpDoesNotComeAfterItsRemoval() {
        Map.<Command, Command>of(
                        new ConsumerCommand.Subscribe("reader"),
                        new ConsumerCommand.Unsubscribe("reader", 0),
                        new Command.Signed("operator", 0, new Command.Noted("created", create("token"))),
                        remove("token"))
                .forEach((givenUp, removal) -> {
                    sent.clear();
                    giveUpOn(order("it", givenUp));
                    commit(other, order("it", removal));
                    assertThat(requireNonNull(lateCopy()).overtaken()).isTrue();
                });
        assertThat(state().consumers()).isEmpty();
        assertThat(Rig.valuesPut(state())).isEmpty();
    }

    @Test
    void ofOrdersThatAreGivenAsOfOneVersionOnlyTheFirstLands() {
        Command order = exclude(true);
        commit(client, order);
        assertThatThrownBy(() -> commit(other, order)).hasMessageContaining("another order came first");
        assertThat(state().version()).isEqualTo(2);
    }
}
