package dev.shardlog.node.roles;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MetadataRoleTest {
    private static final Address HERE = new Address("here", 9300);
    private static final Address BEFORE = new Address("before", 9300);
    private static final Condition WAITING = new Condition("a leader", Map.of());

    @Test
    void aMemberThatWaitsNamesAnEntryThatIsNotItsAddress() {
        assertThat(MetadataRole.explain(WAITING, HERE, BEFORE).problems())
                .singleElement()
                .asString()
                .contains("node.yaml is before:9300");
        assertThat(MetadataRole.explain(WAITING, HERE, HERE).problems()).isEmpty();
    }

    @Test
    void aSecondAddressThatWorksIsNoProblem() {
        assertThat(MetadataRole.explain(Condition.READY, HERE, BEFORE).problems())
                .isEmpty();
    }
}
