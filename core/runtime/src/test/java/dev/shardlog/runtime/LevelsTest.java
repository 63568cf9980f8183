package dev.shardlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One message, as the release of level 4 wrote it down, and as that of level 5 does. */
@SuppressWarnings("SameNameButDifferent") // That is the point.
class LevelsTest {
    interface Old {
        enum Order {
            UP,
            DOWN
        }

        @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
        sealed interface Clause {}

        @WireName("term")
        record Term(String word, Order order) implements Clause {}

        @Compact
        record Search(List<Clause> clauses, int size) {}

        record Stored(Map<String, Search> searches) {}
    }

    interface New {
        enum Order {
            UP,
            @Since(5)
            RANDOM,
            DOWN
        }

        @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
        sealed interface Clause {}

        @Since(5)
        @WireName("near")
        record Near(double metres) implements Clause {}

        @WireName("term")
        record Term(@Since(5) float boost, String word, Order order) implements Clause {}

        @Compact
        record Search(
                @Since(5) boolean profile,
                List<Clause> clauses,
                @Since(5) List<String> pins,
                @Since(5) @Nullable Integer slop,
                int size,
                @Since(5) String label,
                @Since(value = 5, hint = true) long queuedNs) {}

        record Stored(Map<String, Search> searches) {}
    }

    private static final Old.Search OLD = new Old.Search(List.of(new Old.Term("a", Old.Order.DOWN)), 7);
    private static final New.Clause TERM = new New.Term(0, "a", New.Order.DOWN);
    private static final New.Search PLAIN = with(TERM);

    private static New.Search with(New.Clause clause) {
        return new New.Search(false, List.of(clause), List.of(), null, 7, "", 0);
    }

    static Stream<New.Search> usesOfLevelFive() {
        return Stream.of(
                with(new New.Near(0)),
                with(new New.Term(2, "a", New.Order.UP)),
                with(new New.Term(0, "a", New.Order.RANDOM)),
                new New.Search(true, List.of(), List.of(), null, 7, "", 0),
                new New.Search(false, List.of(), List.of("p"), null, 7, "", 0),
                new New.Search(false, List.of(), List.of(), 0, 7, "", 0),
                new New.Search(false, List.of(), List.of(), null, 7, "x", 0));
    }

    @Test
    void theFormOfTheEarlierLevelIsThatReleasesOwn() {
        assertThat(Wire.encode(PLAIN, 4)).isEqualTo(Wire.encode(OLD)).isNotEqualTo(Wire.encode(PLAIN, 5));
        assertThat(Wire.decode(Wire.encode(OLD), New.Search.class)).isEqualTo(PLAIN);
    }

    @Test
    void aStoredRecordThatUsesNothingNewKeepsItsBytes() {
        New.Stored stored = new New.Stored(Map.of("k", PLAIN));
        byte[] old = Wire.encode(new Old.Stored(Map.of("k", OLD)));
        assertThat(Wire.encode(stored)).isEqualTo(Wire.encode(stored, 4)).isEqualTo(old);
        assertThat(Wire.decode(old, New.Stored.class)).isEqualTo(stored);
    }

    @ParameterizedTest
    @MethodSource("usesOfLevelFive")
    void whatIsNewGoesAtItsLevelAndIsNeverDroppedForAnEarlierOne(New.Search search) {
        for (Object value : List.of(search, new New.Stored(Map.of("k", search)))) {
            assertThat(Wire.decode(Wire.encode(value, 5), value.getClass())).isEqualTo(value);
            assertThatThrownBy(() -> Wire.encode(value, 4))
                    .hasMessageContaining("needs format 5")
                    .matches(refusal -> Failure.of(refusal).kind() == Failure.Kind.RETRYABLE);
        }
    }

    @Test
    void aHintIsLeftOutForAnEarlierLevel() {
        New.Search hinted = new New.Search(false, List.of(TERM), List.of(), null, 7, "", 99);
        assertThat(Wire.decode(Wire.encode(hinted, 4), Old.Search.class)).isEqualTo(OLD);
        assertThat(Wire.decode(Wire.encode(hinted, 5), New.Search.class)).isEqualTo(hinted);
    }

    @Test
    void aHintIsLeftOutOfAStoredRecordToo() {
        New.Stored hinted =
                new New.Stored(Map.of("k", new New.Search(false, List.of(TERM), List.of(), null, 7, "", 99)));
        ByteArrayOutputStream sent = new ByteArrayOutputStream();
        assertThat(Wire.encode(hinted, 4, sent)).isEmpty();
        assertThat(Wire.encode(hinted, 4))
                .isEqualTo(sent.toByteArray())
                .isEqualTo(Wire.encode(new Old.Stored(Map.of("k", OLD))));
        assertThat(Wire.decode(Wire.encode(hinted, 5), New.Stored.class)).isEqualTo(hinted);
    }

    @Test
    void aFormThatTheReceiverLacksMayBeTriedAgain() {
        assertThatThrownBy(() -> Wire.decode(Wire.encode(PLAIN, 5), Old.Search.class))
                .matches(refusal -> Failure.of(refusal).kind() == Failure.Kind.RETRYABLE);
    }
}
