package dev.shardlog.metadata;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.backends.StoredTails;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a sealer waits for the last member to tell of stored tails. A sleep stands for the fence. Time is virtual. */
class LastWitnessTest {
    private static final SegmentId SEGMENT = new SegmentId(0, 1, 0);

    private final Rig rig = Rig.running(1, 3);
    private final SimNode sealer = rig.world.start("sealer");
    private final MetadataClient metadata = rig.client(sealer);
    private final SimNode last = rig.nodes[rig.follower(1)];

    private CompletableFuture<Map<SegmentId, Long>> askWithAFenceOf(long millis) {
        rig.world.await(metadata.sync());
        return StoredTails.vouchedBefore(metadata, sealer.sleep(ofMillis(millis)));
    }

    private void tellOnlyTheLast() {
        var vouch = new StoredTails.Vouch(StoredTails.encode(Map.of(SEGMENT, 7L)));
        rig.world.await(sealer.network().call(last.address(), vouch, ofMillis(100)));
    }

    private void delayTheLastBy(long millis) {
        rig.world
                .wires()
                .setExtraDelay(
                        message -> message.from().equals(last.name()) && message.request() instanceof StoredTails.Ask
                                ? ofMillis(millis)
                                : Duration.ZERO);
    }

    @Test
    void theWaitForASilentMemberPassesWhileTheFenceIsStored() {
        var _ = rig.world.wires().isolate(last.name());
        var tails = askWithAFenceOf(120);
        rig.world.runFor(ofMillis(190));
        assertThat(tails).isNotDone();
        rig.world.runFor(ofMillis(30));
        assertThat(tails).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1000})
    void aSlowMemberTellsWhatItAloneHeardWhileTheFenceWasStored(int fenceMillis) {
        delayTheLastBy(190);
        var tails = askWithAFenceOf(fenceMillis);
        rig.world.runFor(ofMillis(90));
        tellOnlyTheLast();
        assertThat(rig.world.await(tails)).containsEntry(SEGMENT, 7L);
    }

    @Test
    void aMemberThatReturnsWhileTheFenceIsStoredIsHeard() {
        Wires.Rule cut = rig.world
                .wires()
                .drop(message -> message.to().equals(last.name()) && message.request() instanceof StoredTails.Ask);
        delayTheLastBy(40);
        var tails = askWithAFenceOf(1000);
        rig.world.runFor(ofMillis(900));
        cut.lift();
        tellOnlyTheLast();
        assertThat(rig.world.await(tails)).containsEntry(SEGMENT, 7L);
    }
}
