package dev.shardlog.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.PeerHealth;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EndpointSelectorTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final Set<Integer> suspects = new HashSet<>();
    private final EndpointSelector steering = new EndpointSelector(3, 0, this::standingOf);

    private PeerHealth.Standing standingOf(int endpoint) {
        return suspects.contains(endpoint) ? PeerHealth.Standing.SUSPECT : PeerHealth.Standing.TRUSTED;
    }

    private List<Integer> begin(int calls) {
        return Stream.generate(() -> {
                    int endpoint = steering.choose();
                    steering.began(endpoint);
                    return endpoint;
                })
                .limit(calls)
                .toList();
    }

    @Test
    void callsAreSpreadEvenly() {
        assertThat(begin(6)).containsExactlyInAnyOrder(0, 0, 1, 1, 2, 2);
    }

    @Test
    void aBarredEndpointGetsNoCallHoweverBusyTheOthersAre() {
        steering.setBarred(1, true);
        assertThat(begin(6)).containsOnly(0, 2);
    }

    @Test
    void twinPutsShareAnEndpointAndALaterCopyDoesNot() {
        int first = steering.chooseForPut("a", 0);
        steering.began(first);
        assertThat(steering.chooseForPut("a", 1000)).isEqualTo(first);
        assertThat(steering.chooseForPut("a", SECOND_NS / 10)).isNotEqualTo(first);
    }

    @Test
    void aKeysCallsGoToItsHoldersHoweverBusyUntilTheyRefuse() {
        EndpointSelector nine = new EndpointSelector(9, 0, this::standingOf);
        List<Integer> holders = List.of(7, 8, 0); // The hash of "a" is 97.
        holders.forEach(holder -> nine.began(holder));
        assertThat(Stream.generate(() -> nine.choose("a")).limit(9)).hasSameElementsAs(holders);
        suspects.addAll(holders);
        assertThat(nine.choose("a")).isNotIn(holders);
    }

    @Test
    void aSuspectGetsNoCallsUntilItIsTrusted() {
        suspects.add(1);
        assertThat(begin(10)).doesNotContain(1);
        suspects.clear();
        assertThat(begin(1)).containsExactly(1);
    }

    @Test
    void aRefusingEndpointIsUsedOnlyWhenAllRefuse() {
        suspects.addAll(List.of(0, 1, 2));
        steering.began(0);
        steering.ended(0, false);
        List<Integer> others = begin(10);
        assertThat(others).doesNotContain(0);
        others.forEach(endpoint -> steering.ended(endpoint, false));
        assertThat(begin(3)).containsExactlyInAnyOrder(0, 1, 2);
    }
}
