package dev.shardlog.simulator.switching;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.broker.SealSegment;
import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.log.Link;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Append;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two owners of a shard try to end the same segment at once, and disagree about where. */
class RivalOwnersTest {
    /** The one broker that gets the disputed write. */
    private static final String HOLDER = "broker-3";

    /** A segment's length counts its opening checkpoint. */
    private static final long WITHOUT_THE_WRITE = 1;

    private static final long WITH_THE_WRITE = 2;

    private final Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 3, 3, 2), BROKERS);
    private final Wires wires = scene.world.wires();
    private final String old = scene.owner(0);
    private final SegmentId disputed = scene.open(0).id();
    private final List<String> rivals = scene.cluster.names().stream()
            .filter(name -> name.startsWith("writer") && !name.equals(old))
            .toList();
    private final String loser = rivals.getFirst();
    private final String winner = rivals.getLast();
    private final List<Link> heldLinks = new ArrayList<>();

    @Test
    @Tag("trap-3")
    void aWriteThatOnlyTheWinningSealerFindsIsNotWrittenAgain() {
        Scene.Call call = strandOnOneBroker();
        Wires.Rule losersView = wires.drop(scene.between(loser, HOLDER, false));
        Wires.Rule losingLink = holdLinksOf(loser);
        assign(loser);
        scene.until("the loser has found a tail", () -> losingLink.hits() > 0);
        assertThat(heldLinks.getFirst().end().length()).isEqualTo(WITHOUT_THE_WRITE);
        CompletableFuture<Append.Answers> atLoser = call.sendTo(loser);

        Wires.Rule winnersView = wires.drop(scene.between(winner, "broker-1", false));
        assign(winner);
        scene.awaitTakeover(0, loser);
        List.of(losersView, winnersView, losingLink).forEach(Wires.Rule::lift);
        scene.runMillis(100);
        assertThat(recordedLength()).isEqualTo(WITH_THE_WRITE);
        assertThat(scene.world.await(atLoser).verdict(0)).isEqualTo(Append.Verdict.MOVED);
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        assertThat(call.await().position()).isZero();
        scene.cluster.reboot(old);
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    @Tag("trap-3")
    @Tag("trap-29")
    void aWriteThatOnlyTheLosingSealerFindsIsWrittenAgain() {
        Scene.Call call = strandOnOneBroker();
        Wires.Rule lateSeals = wires.hold(scene.between(loser, "broker", false));
        Wires.Rule losingLink = holdLinksOf(loser);
        assign(loser);
        scene.until("the loser is sealing", () -> lateSeals.hits() > 0);
        Wires.Rule deaf = wires.drop(scene.between(loser, "metadata", true));

        Wires.Rule winnersView = wires.drop(scene.between(winner, HOLDER, false));
        assign(winner);
        scene.awaitTakeover(0, loser);
        assertThat(recordedLength()).isEqualTo(WITHOUT_THE_WRITE);

        Wires.Rule losersView = wires.drop(scene.between(loser, "broker-1", false));
        lateSeals.lift();
        scene.until("the loser has found a tail", () -> losingLink.hits() > 0);
        assertThat(heldLinks.getFirst().end().length()).isEqualTo(WITH_THE_WRITE);
        CompletableFuture<Append.Answers> atLoser = call.sendTo(loser);
        losingLink.lift();
        scene.runMillis(100);
        assertThat(atLoser)
                .as("nothing is answered from an end that has not won")
                .isNotDone();
        assertThat(recordedLength()).isEqualTo(WITHOUT_THE_WRITE);

        List.of(losersView, winnersView, deaf).forEach(Wires.Rule::lift);
        assertThat(scene.world.await(atLoser).verdict(0)).isEqualTo(Append.Verdict.MOVED);
        assertThat(scene.call(0).await().position()).isZero();
        assertThat(call.await().position()).isEqualTo(1);
        scene.cluster.reboot(old);
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    @Tag("trap-43")
    void aLinkThatArrivesWhileTheNextOwnerSealsLosesNoBridgedWrite() {
        Wires.Rule cut = holdLinksOf(old);
        scene.order(OBJECTS);
        scene.until("the cut's link is held", () -> cut.hits() > 0);
        Link stale = heldLinks.getFirst();
        // An object log that heard of the new epoch would refuse the stale segment, and nothing would be acknowledged.
        Wires.Rule deaf = wires.drop(message -> message.answer()
                && message.from().startsWith("metadata")
                && (message.to().equals(old) || message.to().startsWith("object-log")));
        Wires.Rule seals = wires.hold(message -> message.request() instanceof SealSegment);
        assign(winner);
        scene.until("the next owner is sealing", () -> seals.hits() > 0);

        Scene.Call call = scene.call(0);
        assertThat(scene.world.await(call.sendTo(old)).verdict(0)).isEqualTo(Append.Verdict.LOGGED);
        assertThat(stale.end().length()).isEqualTo(WITHOUT_THE_WRITE);
        cut.lift();
        scene.runMillis(50);
        assertThat(scene.open(0).id()).as("the link came too late").isEqualTo(disputed);

        seals.lift();
        scene.awaitTakeover(0, old);
        assertThat(recordedLength()).isEqualTo(WITH_THE_WRITE);
        deaf.lift();
        assertThat(scene.call(0).await().position()).isEqualTo(1);
        Ack resent = call.await();
        assertThat(resent.position()).isZero();
        assertThat(scene.verify()).isEqualTo(2);
    }

    /** Leaves an unacknowledged write on {@link #HOLDER} alone, for good. */
    private Scene.Call strandOnOneBroker() {
        Wires.Rule others = wires.drop(
                scene.between(old, "broker", false).and(message -> !message.to().equals(HOLDER)));
        Wires.Rule stored = wires.drop(scene.between(old, HOLDER, true));
        Scene.Call call = scene.call(0);
        CompletableFuture<Append.Answers> original = call.sendTo(old);
        scene.until("one broker has the write", () -> stored.hits() > 0);
        assertThat(original).isNotDone();
        scene.cluster.node(old).kill();
        List.of(others, stored).forEach(Wires.Rule::lift);
        return call;
    }

    private Wires.Rule holdLinksOf(String writer) {
        return wires.hold(message -> !message.answer()
                && message.from().equals(writer)
                && message.request() instanceof MetadataProtocol.CommitCommand commit
                && commit.command() instanceof ChainCommand.Extend extend
                && heldLinks.addAll(extend.links()));
    }

    private void assign(String writer) {
        scene.world.await(scene.clients.commit(new MemberCommand.Assign(
                List.of(new MemberCommand.Assign.Move(0, scene.shard(0).chain().epoch(), writer)))));
    }

    private long recordedLength() {
        return scene.shard(0).chain().find(disputed).end().length();
    }
}
