package dev.shardlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class KnownBugTest {
    @Test
    @KnownBug(id = "example", failsWith = "the sum")
    void theExpectedFailurePasses() {
        assertThat(1 + 1).as("the sum").isEqualTo(3);
    }

    @Test
    void aPassFails() {
        assertThatThrownBy(() -> KnownBug.Expectation.check(example(), () -> null))
                .hasMessageContaining("example passes");
    }

    @Test
    void anotherFailureFails() {
        assertThatThrownBy(() -> KnownBug.Expectation.check(example(), () -> {
                    throw new IllegalStateException("a broken set-up");
                }))
                .hasMessage("a broken set-up");
    }

    private static KnownBug example() throws NoSuchMethodException {
        return KnownBugTest.class.getDeclaredMethod("theExpectedFailurePasses").getAnnotation(KnownBug.class);
    }
}
