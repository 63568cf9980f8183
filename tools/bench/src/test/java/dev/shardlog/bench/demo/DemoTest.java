package dev.shardlog.bench.demo;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DemoTest {
    @Test
    void itClaimsARoundTripOnlyIfBothSwitchesFinished() {
        assertThat(Demo.conclusion(true, true)).contains("there and back");
        assertThat(Demo.conclusion(true, false)).contains("NOT finished").doesNotContain("there and back");
        assertThat(Demo.conclusion(false, true)).contains("BROKEN").doesNotContain("there and back");
    }
}
