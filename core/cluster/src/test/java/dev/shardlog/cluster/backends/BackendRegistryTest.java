package dev.shardlog.cluster.backends;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackendRegistryTest {
    @ParameterizedTest
    @CsvSource({
        "abc, abc, true",
        "ab, abc, true",
        "abbc, abc, true",
        "bc, abc, false",
        "abc, aaa, false",
        "abbbbb, ab, false"
    })
    void aZoneKeepsItsWritesOnlyIfItsServersCanCarryThem(String servers, String writers, boolean expected) {
        assertThat(BackendRegistry.isSelfSufficient("a", List.of(servers.split("")), List.of(writers.split(""))))
                .isEqualTo(expected);
    }
}
