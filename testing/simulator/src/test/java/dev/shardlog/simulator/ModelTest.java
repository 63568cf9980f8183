package dev.shardlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the model in {@code testing/model}, and that it can fail. It needs {@code spin} and {@code gcc}. */
@Tag("outside")
@Tag("longest")
@Execution(ExecutionMode.CONCURRENT)
class ModelTest {
    private static final Path MODEL = Path.of("../model/shard.pml").toAbsolutePath();
    private static final Path OUTAGE = MODEL.resolveSibling("outage.pml");
    private static final Path WITNESS = MODEL.resolveSibling("witness.pml");
    private static final Path OVERLAP = MODEL.resolveSibling("overlap.pml");
    private static final Path QUORUMS = MODEL.resolveSibling("quorums.pml");
    private static final Path LATE_WITNESS = MODEL.resolveSibling("late-witness.pml");

    /** The sizes that are searched in full. */
    enum Bounds {
        TWO_CUTS("POSITIONS=3 OWNERS=2 WRITERS=1 CUTS=2 FIRST=CONTRACT LATER=CONTRACT"),
        WITHDRAWN_CUTS("POSITIONS=3 OWNERS=2 WRITERS=1 CUTS=2 FIRST=CONTRACT LATER=CONTRACT WITHDRAW"),
        TWO_TAKEOVERS("POSITIONS=3 OWNERS=3 WRITERS=2 CUTS=1 FIRST=CONTRACT LATER=CONTRACT"),
        ANNOUNCED("POSITIONS=2 OWNERS=3 WRITERS=2 CUTS=1 FIRST=CONTRACT LATER=CONTRACT ANNOUNCE"),
        GUESSED_ROLLS("POSITIONS=3 OWNERS=2 WRITERS=1 CUTS=2 FIRST=CONTRACT LATER=CONTRACT WITHDRAW GUESS"),
        GUESSED_AND_ANNOUNCED("POSITIONS=2 OWNERS=3 WRITERS=2 CUTS=1 FIRST=CONTRACT LATER=CONTRACT ANNOUNCE GUESS"),
        THREE_TAKEOVERS("POSITIONS=2 OWNERS=4 WRITERS=3 CUTS=0 FIRST=CONTRACT LATER=CONTRACT ANNOUNCE"),
        REBUILT_CUTS("POSITIONS=3 OWNERS=2 WRITERS=1 CUTS=2 FIRST=CONTRACT LATER=CONTRACT WITHDRAW REBUILD"),
        REBUILT_TAKEOVERS("POSITIONS=2 OWNERS=3 WRITERS=2 CUTS=1 FIRST=CONTRACT LATER=CONTRACT ANNOUNCE REBUILD"),
        BROKERS_TO_OBJECTS("POSITIONS=2 OWNERS=2 WRITERS=1 CUTS=1 FIRST=BROKERS LATER=OBJECTS"),
        OBJECTS_TO_BROKERS("POSITIONS=2 OWNERS=2 WRITERS=1 CUTS=1 FIRST=OBJECTS LATER=BROKERS"),
        ROLL_ON_BROKERS("POSITIONS=1 OWNERS=2 WRITERS=1 CUTS=1 FIRST=BROKERS LATER=BROKERS"),
        TWO_SEALERS_ON_BROKERS("POSITIONS=2 OWNERS=3 WRITERS=1 CUTS=0 FIRST=BROKERS LATER=CONTRACT"),
        TWO_SEALERS_ON_OBJECTS("POSITIONS=2 OWNERS=3 WRITERS=2 CUTS=1 FIRST=OBJECTS LATER=OBJECTS"),
        WINDOWS("POSITIONS=3 OWNERS=3 WRITERS=1 CUTS=0 FIRST=OBJECTS LATER=CONTRACT WINDOWS");

        private final String definitions;

        Bounds(String definitions) {
            this.definitions = definitions;
        }
    }

    @TempDir
    Path folder;

    @ParameterizedTest
    @EnumSource
    void noOrderOfEventsBreaksAPromise(Bounds bounds) throws Exception {
        assertThat(search(bounds.definitions, "-O2"))
                .contains("errors: 0")
                .doesNotContain("Search not completed", "too small");
    }

    @ParameterizedTest
    @CsvSource({
        "OLD_HALF, TWO_CUTS",
        "NEW_HALF, TWO_CUTS",
        "MARK_AT_CUT, TWO_CUTS",
        "MARK_AT_ROLL, WITHDRAWN_CUTS",
        "ROLL_WAIT, TWO_CUTS",
        "FINISHING_ROLLS, TWO_CUTS",
        "KEEPING_ROLLED, TWO_CUTS",
        "WITHHOLDING, TWO_CUTS",
        "SURE_ROLLS, WITHDRAWN_CUTS",
        "NAMING_ROLL, ANNOUNCED",
        "SEALING_GUESS, GUESSED_ROLLS",
        "LINK_EPOCH, ANNOUNCED",
        "LINK_ONCE, TWO_CUTS",
        "SEAL, TWO_CUTS",
        "FINAL_REFUSAL, WITHDRAWN_CUTS",
        "ANNOUNCEMENT, ANNOUNCED",
        "OPENING_WAIT, ANNOUNCED",
        "KEEPING_ANNOUNCED, ANNOUNCED",
        "ADOPTION, ANNOUNCED",
        "SEALING_ANNOUNCED, ANNOUNCED",
        "JOIN, REBUILT_CUTS",
        "BROKER_SEAL, BROKERS_TO_OBJECTS",
        "SEAL_QUORUM, BROKERS_TO_OBJECTS",
        "INCARNATION, BROKERS_TO_OBJECTS",
        "DOUBT, BROKERS_TO_OBJECTS",
        "REPAIR, BROKERS_TO_OBJECTS",
        "FENCE_CHECK, OBJECTS_TO_BROKERS",
        "CHECK_AFTER_PUT, OBJECTS_TO_BROKERS",
        "FENCE_BEFORE_LIST, OBJECTS_TO_BROKERS",
        "GETS_PAST_LISTING, OBJECTS_TO_BROKERS",
        "BOTH_FENCES, OBJECTS_TO_BROKERS",
        "NAMING, WINDOWS",
        "SYNC_AFTER_SCAN, WINDOWS"
    })
    void removingAGuardBreaksAPromise(String guard, Bounds bounds) throws Exception {
        assertThat(search(bounds.definitions + " WITHOUT_" + guard, "-O0")).contains("assertion violated");
    }

    @ParameterizedTest
    @CsvSource({
        "BRIDGED_TAKEOVER, BROKERS_TO_OBJECTS",
        "SECOND_SEGMENT, BROKERS_TO_OBJECTS",
        "ADOPTION, ANNOUNCED",
        "ANNOUNCED_AFTER_ROLL, ANNOUNCED",
        "FINISHED_ROLL, TWO_CUTS"
    })
    void theSearchReachesTheHardCases(String situation, Bounds bounds) throws Exception {
        assertThat(search(bounds.definitions + " REACH_" + situation, "-O0")).contains("assertion violated");
    }

    @Test
    void aReadWithoutTheMetadataMissesNothingThatAClientWasShown() throws Exception {
        assertThat(search(OUTAGE, "ALL_GUARDS", "-O2"))
                .contains("errors: 0")
                .doesNotContain("Search not completed", "too small");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITHOUT_ASKING_ALL",
                "WITHOUT_ABSTAINING",
                "WITHOUT_SAME_LIST",
                "WITHOUT_INTRODUCTION",
                "WITHOUT_HANDING_OVER",
                "REACH_ADOPTION"
            })
    void aReadWithoutTheMetadataNeedsEachGuard(String definition) throws Exception {
        assertThat(search(OUTAGE, definition, "-O0")).contains("assertion violated");
    }

    @Test
    void aTakeoverWaitsForLostWritesAndForNoOthers() throws Exception {
        assertThat(search(WITNESS, "ALL_GUARDS", "-O2"))
                .contains("errors: 0")
                .doesNotContain("Search not completed", "too small");
    }

    @ParameterizedTest
    @ValueSource(strings = {"WITHOUT_COPIES_FIRST", "WITHOUT_SYNC", "WITHOUT_SECOND_WITNESS"})
    void witnessesNeedEachGuard(String definition) throws Exception {
        assertThat(search(WITNESS, definition, "-O0")).contains("assertion violated");
    }

    @Test
    void aTakeoverThatOpensHasHeardOfEveryReleasedWrite() throws Exception {
        assertThat(search(QUORUMS, "ALL_GUARDS", "-O2"))
                .contains("errors: 0")
                .doesNotContain("Search not completed", "too small");
    }

    @ParameterizedTest
    @ValueSource(strings = {"WITHOUT_WRITERS_WAIT", "WITHOUT_TAKEOVERS_WAIT", "WITHOUT_EMPTIED"})
    void quorumsNeedEachGuard(String definition) throws Exception {
        assertThat(search(QUORUMS, definition, "-O0")).contains("assertion violated");
    }

    @Test
    void witnessesMayBeToldBeforeTheReceiptsAreSynced() throws Exception {
        assertThat(search(OVERLAP, "ALL_GUARDS", "-O0"))
                .contains("errors: 0")
                .doesNotContain("Search not completed", "too small");
    }

    @ParameterizedTest
    @ValueSource(strings = {"WITHOUT_BLOCKS_FIRST", "WITHOUT_RECEIPTS", "WITHOUT_CUT_AT_NOTE"})
    void thatOverlapNeedsEachGuard(String definition) throws Exception {
        assertThat(search(OVERLAP, definition, "-O0")).contains("assertion violated");
    }

    @Test
    void aLateWitnessReportsLostWritesAndNoOthers() throws Exception {
        assertThat(search(LATE_WITNESS, "ALL_GUARDS", "-O2"))
                .contains("errors: 0")
                .doesNotContain("Search not completed", "too small");
    }

    @ParameterizedTest
    @ValueSource(strings = {"WITHOUT_EARLIER_NOTES", "WITHOUT_GAPS"})
    void aLateWitnessNeedsEachGuard(String definition) throws Exception {
        assertThat(search(LATE_WITNESS, definition, "-O0")).contains("assertion violated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"seating.pml", "leaving-witness.pml"})
    void aChangeOfMembersLosesNoCommandAndNoNote(String model) throws Exception {
        assertThat(search(MODEL.resolveSibling(model), "ALL_GUARDS", "-O0"))
                .contains("errors: 0")
                .doesNotContain("Search not completed", "too small");
    }

    @ParameterizedTest
    @CsvSource({
        "seating.pml, WITHOUT_LAST_ENTRY",
        "seating.pml, WITHOUT_TICKETS",
        "seating.pml, REACH_NEWCOMER",
        "leaving-witness.pml, WITHOUT_HANDOVER",
        "leaving-witness.pml, WITHOUT_OTHER_WITNESSES",
        "leaving-witness.pml, WITHOUT_VOTERS"
    })
    void aChangeOfMembersNeedsEachGuard(String model, String definition) throws Exception {
        assertThat(search(MODEL.resolveSibling(model), definition, "-O0")).contains("assertion violated");
    }

    @Test
    void theOrderStartsAgainOnlyWhenNobodyLogsByTheLast() throws Exception {
        assertThat(search(MODEL.resolveSibling("order.pml"), "ALL_GUARDS", "-O0"))
                .contains("errors: 0")
                .doesNotContain("Search not completed", "too small");
    }

    @ParameterizedTest
    @ValueSource(strings = {"WITHOUT_CENSUS", "WITHOUT_EPOCHS", "WITHOUT_WITHDRAWAL", "REACH_RESTART"})
    void thatStartNeedsEachGuard(String definition) throws Exception {
        assertThat(search(MODEL.resolveSibling("order.pml"), definition, "-O0")).contains("assertion violated");
    }

    @Test
    void ofTwoRivalsUnderOneSequenceOnlyOneIsLogged() throws Exception {
        assertThat(search(MODEL.resolveSibling("rivals.pml"), "ALL_GUARDS", "-O0"))
                .contains("errors: 0")
                .doesNotContain("Search not completed", "too small");
    }

    @ParameterizedTest
    @ValueSource(strings = {"WITHOUT_SECOND_STEP", "WITHOUT_BALLOTS", "REACH_CONTEST"})
    void rivalsNeedEachGuard(String definition) throws Exception {
        assertThat(search(MODEL.resolveSibling("rivals.pml"), definition, "-O0"))
                .contains("assertion violated");
    }

    private String search(String definitions, String optimisation) throws IOException, InterruptedException {
        return search(MODEL, definitions, optimisation);
    }

    private String search(Path model, String definitions, String optimisation)
            throws IOException, InterruptedException {
        List<String> spin = new ArrayList<>(List.of("spin"));
        for (String definition : definitions.split(" ", -1)) {
            spin.add("-D" + definition);
        }
        spin.addAll(List.of("-a", model.toString()));
        run(spin);
        run(List.of(
                "gcc",
                optimisation,
                "-w",
                "-DSAFETY",
                "-DNOREDUCE",
                "-DCOLLAPSE",
                "-DMEMLIM=2000",
                "-o",
                "pan",
                "pan.c"));
        return run(List.of(folder.resolve("pan").toString(), "-E", "-n"));
    }

    private String run(List<String> command) throws IOException, InterruptedException {
        Path output = folder.resolve("output");
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor(10, TimeUnit.MINUTES))
                    .as("%s ends", command)
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
        String said = Files.readString(output);
        assertThat(process.exitValue()).as("%s said: %s", command, said).isZero();
        return said;
    }
}
