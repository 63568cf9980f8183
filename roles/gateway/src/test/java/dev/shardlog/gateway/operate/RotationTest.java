package dev.shardlog.gateway.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.Status.NodeView;
import dev.shardlog.runtime.Condition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RotationTest {
    private static final long OLD = 100;
    private static final long NEW = 200;

    private static NodeView node(String name, long own, long newest) {
        Map<String, Long> figures = Map.of(Condition.OWN_AUTHORITY, own, Condition.NEWEST_AUTHORITY, newest);
        return new NodeView(name, "broker", "", "up", "", 0, "", 0, "", figures);
    }

    @Test
    void nodesAreNamedUntilEachStepIsFinished() {
        assertThat(Rotation.stragglers(List.of(node("a", OLD, NEW), node("b", OLD, OLD))))
                .containsExactly("the new authority is not trusted yet by b, so use no certificate of it");
        assertThat(Rotation.stragglers(List.of(node("a", OLD, NEW), node("b", OLD, NEW))))
                .isEmpty();
        assertThat(Rotation.stragglers(List.of(node("a", OLD, NEW), node("b", NEW, NEW), node("c", OLD, NEW))))
                .containsExactly("an old certificate is still used by a, c, so keep trusting the old authority");
        assertThat(Rotation.stragglers(List.of(node("a", NEW, NEW), node("b", NEW, NEW))))
                .isEmpty();
    }

    private static NodeView trusting(String name, long digest) {
        Map<String, Long> figures = Map.of(Condition.NEWEST_AUTHORITY, NEW, Condition.AUTHORITIES, digest);
        return new NodeView(name, "broker", "", "up", "", 0, "", 0, "", figures);
    }

    @Test
    void anAddedAuthorityCountsAlthoughItBeganEarlier() {
        assertThat(Rotation.stragglers(List.of(trusting("a", 1), trusting("b", 2), trusting("c", 1))))
                .containsExactly("the authorities in ca.pem of b are not those of the other nodes");
        assertThat(Rotation.stragglers(List.of(trusting("a", 1), trusting("b", 1))))
                .isEmpty();
    }
}
