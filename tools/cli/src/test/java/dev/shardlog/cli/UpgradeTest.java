package dev.shardlog.cli;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The latest releases. Those before them have a class of their own, so that the two run side by side. */
@Tag("slow")
@Tag("longest")
class UpgradeTest extends ReleaseData {
    @ParameterizedTest
    @CsvSource({"0.4.0, true", "0.5.0, true", "0.6.0, true", "0.7.0, true"})
    void everythingThatAReleaseStoredOpensWhole(String release, boolean recordsOwners) throws Exception {
        assertOpensWhole(release, recordsOwners);
    }
}
