package dev.shardlog.cli.levels;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WireSchemaTest {
    enum Verdict {
        YES
    }

    enum GatedVerdict {
        YES,
        @Since(5)
        MAYBE
    }

    enum WiderVerdict {
        YES,
        MAYBE
    }

    @WireName("ask")
    record Ask(int size, List<String> ids) implements Request<Verdict> {}

    @WireName("ask")
    record Gated(int size, @Since(5) boolean profile, List<String> ids) implements Request<GatedVerdict> {}

    @Since(5)
    @WireName("another")
    record Another() implements Request<Verdict> {}

    @WireName("ask")
    record Added(int size, List<String> ids, boolean profile) implements Request<Verdict> {}

    @WireName("ask")
    record Renamed(int count, List<String> ids) implements Request<Verdict> {}

    @WireName("ask")
    record Reordered(List<String> ids, int size) implements Request<Verdict> {}

    @WireName("ask")
    record Retyped(int size, List<Long> ids) implements Request<Verdict> {}

    @WireName("ask")
    record Loosened(int size, @Nullable List<String> ids) implements Request<Verdict> {}

    @Compact
    @WireName("ask")
    record Compacted(int size, List<String> ids) implements Request<Verdict> {}

    @WireName("ask")
    record Widened(int size, List<String> ids) implements Request<WiderVerdict> {}

    private static String at(int level, Class<?>... roots) {
        return WireSchema.withoutClassNames(WireSchema.of(List.of(roots), level));
    }

    @Test
    void neitherAMarkedChangeNorAClassesNameChangesTheEarlierLevel() {
        assertThat(at(4, Gated.class, Another.class)).isEqualTo(at(4, Ask.class));
        assertThat(at(5, Gated.class, Another.class)).contains("profile", "MAYBE", "another");
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                Added.class,
                Renamed.class,
                Reordered.class,
                Retyped.class,
                Loosened.class,
                Compacted.class,
                Widened.class
            })
    void anyOtherChangeDoes(Class<?> changed) {
        assertThat(at(4, changed)).isNotEqualTo(at(4, Ask.class));
    }
}
