package dev.shardlog.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.api.PlanList;
import dev.shardlog.client.api.PlanList.PlanView;
import dev.shardlog.client.api.SwitchOrder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which order a {@code rollback} takes when it names none. */
final class SteerCommandTest {
    private static PlanView plan(long order, String state) {
        SwitchOrder.Pace pace = new SwitchOrder.Pace(0, 0, false, 0L, 0, null);
        return new PlanView(order, "objects", state, 0, "", pace, Map.of(), List.of(), 0, 0, 0, "", "");
    }

    private static long chosen(long latestOrder, PlanView... plans) {
        return new SteerCommand.Rollback()
                .byDefault(new PlanList(latestOrder, List.of(plans)))
                .order();
    }

    @Test
    void aRepeatedRollbackTakesNoOtherOrder() {
        assertThat(chosen(2, plan(1, "paused"), plan(2, "done"))).isEqualTo(1);
        assertThat(chosen(3, plan(1, "rolled_back"), plan(2, "done"))).isEqualTo(1);
    }

    @Test
    void aRollbackThatAGuardWasAheadOfTakesNoOtherOrder() {
        assertThatThrownBy(() -> chosen(3, plan(1, "paused"), plan(2, "rolled_back")))
                .hasMessageContaining("--order");
    }
}
