package dev.shardlog.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.Health;
import dev.shardlog.client.api.PlanList;
import dev.shardlog.client.api.PlanList.PlanView;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class UsualGuardTest {
    private static PlanList plans(String state) {
        return new PlanList(
                1,
                List.of(new PlanView(
                        1, "objects", state, 0, "", UsualGuard.PACE, Map.of(), List.of(), 0, 0, 0, "", "")));
    }

    @Test
    void aSwitchIsGuardedOnlyIfTheWayBackIsSound() {
        assertThat(UsualGuard.objection(plans("done"), "brokers", () -> Health.Color.GREEN))
                .isEmpty();
        assertThat(UsualGuard.objection(plans("done"), "brokers", () -> Health.Color.YELLOW))
                .isPresent();
    }

    @Test
    void aRepeatKeepsItsGuardAndABackOutGetsNone() {
        assertThat(UsualGuard.objection(plans("running"), "objects", () -> Health.Color.RED))
                .isEmpty();
        assertThat(UsualGuard.objection(plans("running"), "brokers", () -> Health.Color.GREEN))
                .isPresent();
    }
}
