package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Address;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SuccessorsTest {
    private final World world = new World(1);
    private final List<FlushTimes> disks =
            Stream.generate(FlushTimes::new).limit(3).toList();
    private final List<Address> addresses = IntStream.range(0, 3)
            .mapToObj(member -> World.addressOf("m" + member))
            .toList();
    private final List<Successors> members = IntStream.range(0, 3)
            .mapToObj(member -> new Successors(world.start("m" + member), disks.get(member)))
            .toList();
    private int leader;

    /** A second in which one member's disk is slow. Returns whether the lead has passed. */
    private boolean passesWhileSlow(int slow) {
        world.runFor(Duration.ofSeconds(1));
        for (int member = 0; member < 3; member++) {
            for (int flush = 0; flush < 3; flush++) {
                disks.get(member)
                        .add(Duration.ofMillis(member == slow ? 200 : 1).toNanos());
            }
            if (member != leader) {
                members.get(leader)
                        .answered(addresses.get(member), members.get(member).usualFlushNs());
            }
        }
        int before = leader;
        leader = members.get(leader).better().map(addresses::indexOf).orElse(leader);
        return leader != before;
    }

    @Test
    void membersThatAreSlowInTurnDoNotPassTheLeadRound() {
        assertThat(IntStream.range(0, 120).filter(second -> passesWhileSlow(second % 3)))
                .hasSizeLessThan(3);
    }

    @Test
    void aLeaderThatStaysSlowHandsOverOnceTheOthersHaveRecovered() {
        passesWhileSlow(1);
        passesWhileSlow(2);
        assertThat(IntStream.range(0, 35).filter(second -> passesWhileSlow(0))).hasSize(1);
    }
}
