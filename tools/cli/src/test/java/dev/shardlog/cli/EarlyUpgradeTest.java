package dev.shardlog.cli;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first releases. */
@Tag("slow")
@Tag("longest")
class EarlyUpgradeTest extends ReleaseData {
    @ParameterizedTest
    @CsvSource({"0.1.0, false", "0.2.0, false", "0.3.0, true"})
    void everythingThatAReleaseStoredOpensWhole(String release, boolean recordsOwners) throws Exception {
        assertOpensWhole(release, recordsOwners);
    }
}
