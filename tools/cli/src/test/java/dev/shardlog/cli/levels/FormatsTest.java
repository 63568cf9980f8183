package dev.shardlog.cli.levels;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Gates;
import dev.shardlog.runtime.Levels;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import dev.shardlog.testkit.Pins;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Holds every message and stored record to the levels that are pinned. Each module's {@code LayoutsTest} has its handwritten bytes. */
@Tag(Pins.TAG)
class FormatsTest {
    enum Side {
        LEFT,
        RIGHT
    }

    record Plain(
            boolean truth,
            int small,
            long large,
            float single,
            double real,
            String text,
            byte[] bytes,
            long[] numbers,
            Side side,
            @Nullable Integer absent,
            Map<String, List<Long>> lists) {}

    @Compact
    record Positional(Plain plain) {}

    /** Pinned with the others, though its bytes never left the heap of the process that made them. */
    private static final String DRAWING_OF_MEMORY =
            "record | stamp: 8 | where the document's record before it starts, or 0: 4 | the row's length, or 0: 4 | row |";

    /** Of a file that is no longer read or written. Level 5 does without it too. */
    private static final String DRAWING_OF_FOLDER_STAMP = "| crc 4 | birth time in nanoseconds 8 |";

    private static Product product;

    @BeforeAll
    static void scan() throws IOException, ReflectiveOperationException {
        product = new Product();
    }

    private static List<String> linesOnlyIn(String one, String other) {
        List<String> others = other.lines().toList();
        return one.lines().filter(line -> !others.contains(line)).toList();
    }

    @Test
    void noMessageOrRecordOfAPinnedLevelHasChanged() {
        Pins.OF_CHECKOUT.check(
                "schema.txt",
                level -> WireSchema.of(product.roots, level),
                (pinned, now) -> assertThat(WireSchema.withoutClassNames(now))
                        .withFailMessage(() -> "\npinned:\n" + String.join("\n", linesOnlyIn(pinned, now)) + "\nnow:\n"
                                + String.join("\n", linesOnlyIn(now, pinned)))
                        .isEqualTo(WireSchema.withoutClassNames(pinned)));
    }

    /** A new layout gets new lines, since a pinned level must still be written. */
    @Test
    void everyLayoutOfAPinnedLevelIsStillDrawn() {
        Pins.OF_CHECKOUT.check(
                "drawings.txt",
                level -> String.join("\n", product.drawings) + "\n",
                (pinned, now) ->
                        assertThat(linesOnlyIn(pinned, now)).isSubsetOf(DRAWING_OF_MEMORY, DRAWING_OF_FOLDER_STAMP));
    }

    @Test
    void aPinnedLevelKeepsItsRulesOfApplying() {
        Pins.OF_CHECKOUT.check(
                "rules.txt",
                level -> Release.rulesAt(level) + "\n",
                (pinned, now) -> assertThat(now).isEqualTo(pinned));
    }

    @Test
    void aPinnedLevelKeepsTheKeysOfItsValues() {
        Pins.OF_CHECKOUT.check(
                "keys.txt",
                level -> Gates.constantsAt(level, ValueKey.class).stream()
                        .map(key -> ((ValueKey) key).text() + "\n")
                        .sorted()
                        .collect(joining()),
                (pinned, now) -> assertThat(now).isEqualTo(pinned));
    }

    @Test
    void bothCodecsKeepTheirBytes() {
        Plain plain = new Plain(
                true,
                -300,
                1L << 40,
                1.5f,
                -2.25,
                "caf\u00e9",
                new byte[] {1, 2},
                new long[] {3, -4},
                Side.RIGHT,
                null,
                Map.of("k", List.of(5L)));
        Pins.OF_CHECKOUT.assertBytes("codecs", level -> {
            ByteArrayOutputStream out = new ByteArrayOutputStream();
            Stream.of(plain, new Positional(plain)).forEach(value -> out.writeBytes(Wire.encode(value, level)));
            return out.toByteArray();
        });
    }

    /** A type that reaches a decoder in a variable would be missing from the schema, unless it is a request or an answer. */
    @Test
    void onlyTheNetworksDecodeTypesThatTheyDoNotName() {
        assertThat(product.carriers)
                .isSubsetOf("Wire", "Frames", "Peer", "Caller", "NodeDetours", "NodeDetourServer", "LocalNetwork");
        assertThat(product.roots).extracting(Class::getSimpleName).contains("Append", "Rows", "Challenge", "Job");
    }

    @Test
    void everyMarkIsForThisReleasesOwnLevelAndThatHasItsName() throws IOException {
        for (Class<?> root : product.roots) {
            assertThat(Gates.within(root).tailSet(Levels.OWN.highest(), false))
                    .as("levels in %s; raise the one in release.properties", root)
                    .isEmpty();
            if (Request.class.isAssignableFrom(root)) {
                assertThat(Gates.within(Wire.answerType(root)).tailSet(Levels.OWN.highest(), false))
                        .as("levels in the answer to %s; raise the one in release.properties", root)
                        .isEmpty();
            }
        }
        assertThat(Files.readString(Pins.CHECKOUT.resolve("pom.xml")))
                .contains("<version>" + Levels.OWN.release() + "</version>");
    }

    /** Otherwise this release could not run beside the one before. */
    @Test
    void theLevelBeforeThisReleasesIsPinned() throws IOException {
        assertThat(Pins.OF_CHECKOUT.previousRelease()).matches("\\p{XDigit}{40}");
    }
}
