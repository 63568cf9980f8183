package dev.shardlog.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EndpointSelectorTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final EndpointSelector steering = new EndpointSelector(3, 0);

    private List<Integer> begin(int calls, long nowNs) {
        return Stream.generate(() -> {
                    int endpoint = steering.choose(nowNs);
                    steering.began(endpoint, nowNs);
                    return endpoint;
                })
                .limit(calls)
                .toList();
    }

    @Test
    void callsAreSpreadEvenly() {
        assertThat(begin(6, 0)).containsExactlyInAnyOrder(0, 0, 1, 1, 2, 2);
    }

    @Test
    void twinPutsShareAnEndpointAndALaterCopyDoesNot() {
        int first = steering.chooseForPut("a", 0);
        steering.began(first, 0);
        assertThat(steering.chooseForPut("a", 1000)).isEqualTo(first);
        assertThat(steering.chooseForPut("a", SECOND_NS / 10)).isNotEqualTo(first);
    }

    @Test
    void aKeysCallsGoToItsHoldersHoweverBusyUntilTheyRefuse() {
        EndpointSelector nine = new EndpointSelector(9, 0);
        List<Integer> holders = List.of(7, 8, 0); // The hash of "a" is 97.
        holders.forEach(holder -> nine.began(holder, 0));
        assertThat(Stream.generate(() -> nine.choose("a", 0)).limit(9)).hasSameElementsAs(holders);
        holders.forEach(holder -> nine.ended(holder, false, 0));
        assertThat(nine.choose("a", 0)).isNotIn(holders);
    }

    @Test
    void aSilentEndpointGetsNoCallsUntilItAnswers() {
        steering.began(1, 0);
        assertThat(begin(10, SECOND_NS)).doesNotContain(1);
        steering.ended(1, true, SECOND_NS);
        assertThat(begin(1, SECOND_NS)).containsExactly(1);
    }

    @Test
    void aRefusingEndpointIsUsedOnlyWhenAllRefuse() {
        steering.began(0, 0);
        steering.ended(0, false, 0);
        List<Integer> others = begin(10, 0);
        assertThat(others).doesNotContain(0);
        others.forEach(endpoint -> steering.ended(endpoint, false, 0));
        assertThat(begin(3, 0)).containsExactlyInAnyOrder(0, 1, 2);
    }
}
