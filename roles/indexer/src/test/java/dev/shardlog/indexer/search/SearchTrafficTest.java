package dev.shardlog.indexer.search;

import static dev.shardlog.indexer.search.SearchTier.CAPACITY_PER_S;
import static dev.shardlog.indexer.search.SearchTier.COSTLY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.search.SearchTier.Result;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which replicas are asked, and what is refused. All times are simulated. */
class SearchTrafficTest {
    private static final String SHOP = "shop";
    private static final long SECOND_NS = 1_000_000_000;

    private final SearchTier tier = new SearchTier(1);
    private final long startNs = tier.world.nowNs();

    private Predicate<Result> during(String token, int fromS, int toS) {
        return result -> result.token().equals(token)
                && result.sentNs() - startNs >= fromS * SECOND_NS
                && result.sentNs() - startNs < toS * SECOND_NS;
    }

    private void finish(int seconds) {
        tier.world.runFor(Duration.ofSeconds(seconds));
        tier.world.runUntil(Duration.ofSeconds(20), "the searches to end", () -> tier.unfinished == 0);
    }

    /** Half of the capacity is in use, and the fault comes after two seconds. */
    private void assertUnharmedBy(List<String> indexers, Consumer<SimNode> fault) {
        tier.offer(SHOP, CAPACITY_PER_S / 2, Duration.ofSeconds(7));
        tier.world.after(Duration.ofSeconds(2), () -> indexers.forEach(name -> fault.accept(tier.indexers.get(name))));
        finish(7);
        assertThat(tier.results).allMatch(result -> result.refusal() == null);
        for (int second = 0; second < 7; second++) {
            assertThat(tier.p99(during(SHOP, second, second + 1)))
                    .as("second %d", second)
                    .isLessThan(250);
        }
    }

    static Stream<Arguments> coldStarts() {
        return Stream.of(1L, 2L, 3L, 4L, 5L)
                .flatMap(seed -> Stream.of(5.0, 10.0, 20.0).map(slowness -> Arguments.of(seed, slowness)));
    }

    private static SearchTier afterASlowFirstSecond(long seed, double slowness) {
        SearchTier cold = new SearchTier(seed, SearchWorkers::cold);
        cold.indexers.keySet().forEach(name -> cold.slowness.put(name, slowness));
        cold.world.after(Duration.ofSeconds(1), cold.slowness::clear);
        cold.offer(SHOP, CAPACITY_PER_S / 2, Duration.ofSeconds(3));
        cold.world.runFor(Duration.ofSeconds(5));
        return cold;
    }

    private List<String> replicasIn(String zone) {
        return tier.indexers.keySet().stream()
                .filter(name -> tier.state.zoneOf(name).equals(zone))
                .toList();
    }

    @Test
    void searchesStayInTheirZone() {
        tier.offer(SHOP, CAPACITY_PER_S / 4, Duration.ofSeconds(5));
        finish(5);
        assertThat(tier.messagesAcrossZones).isLessThan(tier.messages / 100);
    }

    @Test
    void slowReplicasLeaveTheirLoadToOtherZones() {
        List<String> slow = tier.state.layout().replicasOf(0).stream()
                .filter(replicasIn("zone-0")::contains)
                .toList();
        assertThat(slow).hasSize(2);
        assertUnharmedBy(slow, node -> tier.slowness.put(node.name(), 6.0));
    }

    @Test
    void aFrozenIndexerFailsNoSearch() {
        assertUnharmedBy(List.of("indexer-0"), SimNode::pause);
    }

    @Test
    void aSilentZoneFailsNoSearch() {
        assertUnharmedBy(replicasIn("zone-1"), SimNode::kill);
    }

    @ParameterizedTest
    @MethodSource("coldStarts")
    void hedgesDoNotDoubleTheWorkOrTheMessagesWhenAllReplicasAreSlow(long seed, double slowness) {
        SearchTier cold = afterASlowFirstSecond(seed, slowness);
        // A search needs a task for each of four partitions.
        assertThat(cold.searchesRun / (4.0 * cold.results.size())).isLessThan(1.2);
        // And a request and an answer for each.
        assertThat(cold.messages / (8.0 * cold.results.size()))
                .as("messages, of the fewest")
                .isLessThan(1.7);
    }

    @Test
    void aLoadThatFullCoresHaveServedIsServedAgainAfterASlowSpell() {
        tier.backgroundSlowness = 3;
        tier.offer(SHOP, 0.65 * CAPACITY_PER_S, Duration.ofSeconds(25));
        tier.world.runFor(Duration.ofSeconds(8));
        assertThat(tier.results).isNotEmpty().allMatch(result -> result.refusal() == null);

        tier.indexers.keySet().forEach(name -> tier.slowness.put(name, 2.0));
        tier.world.after(Duration.ofSeconds(2), tier.slowness::clear);
        finish(17);

        assertThat(tier.millis(during(SHOP, 20, 25).and(result -> result.refusal() != null)).length)
                .as("searches refused long after the spell")
                .isZero();
    }

    @Test
    void unsteadyHostsFailNoSearchWhileOthersHaveRoom() {
        tier.offer(SHOP, 0.7 * CAPACITY_PER_S, Duration.ofSeconds(8));
        tier.indexers.values().forEach(this::makeUnsteady);
        finish(8);
        assertThat(tier.results).allMatch(result -> result.refusal() == null);
    }

    /** About once a second it pauses for up to 100 ms, and a third of the time it loses half its speed. */
    private void makeUnsteady(SimNode node) {
        RandomGenerator random = tier.world.random();
        tier.world.after(Duration.ofMillis(random.nextInt(2000)), () -> {
            tier.slowness.put(node.name(), random.nextInt(3) == 0 ? 2.0 : 1.0);
            node.pause();
            tier.world.after(Duration.ofMillis(random.nextInt(20, 100)), () -> {
                node.resume();
                makeUnsteady(node);
            });
        });
    }

    @ParameterizedTest
    @CsvSource({"2, 2000", "5, 400"})
    void aSlowSpellOfAllReplicasCostsOnlyTime(double slowness, int millis) {
        tier.offer(SHOP, 0.65 * CAPACITY_PER_S, Duration.ofSeconds(9));
        tier.world.runFor(Duration.ofSeconds(4));
        tier.indexers.keySet().forEach(name -> tier.slowness.put(name, slowness));
        tier.world.after(Duration.ofMillis(millis), tier.slowness::clear);
        finish(5);
        assertThat(tier.millis(result -> result.refusal() != null)).isEmpty();
    }

    @Test
    void aPauseOfAllReplicasCostsOnlyTime() {
        tier.offer(SHOP, 0.65 * CAPACITY_PER_S, Duration.ofSeconds(8));
        tier.world.runFor(Duration.ofSeconds(4));
        tier.indexers.values().forEach(SimNode::pause);
        tier.world.after(Duration.ofSeconds(1), () -> tier.indexers.values().forEach(SimNode::resume));
        finish(4);
        assertThat(tier.millis(result -> result.refusal() != null)).isEmpty();
    }

    @Test
    void aSlowSpellThatLastsIsAnOverload() {
        tier.offer(SHOP, 0.65 * CAPACITY_PER_S, Duration.ofSeconds(13));
        tier.world.runFor(Duration.ofSeconds(4));
        tier.indexers.keySet().forEach(name -> tier.slowness.put(name, 3.0));
        finish(9);
        assertThat(tier.p99(during(SHOP, 9, 13).and(result -> result.refusal() != null)))
                .isLessThan(100);
        assertThat(tier.millis(during(SHOP, 9, 13).and(result -> result.refusal() == null && result.tookMs() < 1000))
                        .length)
                .isGreaterThan((int) (0.85 * CAPACITY_PER_S / 3 * 4));
    }

    @Test
    void anOverloadThatReturnsSoonIsRefusedBeforeSearchesAreDropped() {
        tier.offer(SHOP, 0.65 * CAPACITY_PER_S, Duration.ofSeconds(15));
        tier.world.runFor(Duration.ofSeconds(4));
        tier.offer(SHOP, 2 * CAPACITY_PER_S, Duration.ofSeconds(2));
        tier.world.runFor(Duration.ofSeconds(8));
        tier.indexers.keySet().forEach(name -> tier.slowness.put(name, 2.5));
        finish(3);
        assertThat(tier.p99(during(SHOP, 12, 15))).isLessThan(2000);
    }

    @Test
    void aBurstIsNotRefused() {
        tier.offer(SHOP, CAPACITY_PER_S / 4, Duration.ofSeconds(3));
        tier.world.after(Duration.ofSeconds(1), () -> tier.offer(SHOP, 4 * CAPACITY_PER_S, Duration.ofMillis(100)));
        finish(3);
        assertThat(tier.results).allMatch(result -> result.refusal() == null);
    }

    @ParameterizedTest
    @MethodSource("coldStarts")
    void theSlowFirstSearchesOfColdIndexersAreNotRefused(long seed, double slowness) {
        SearchTier cold = afterASlowFirstSecond(seed, slowness);
        assertThat(cold.unfinished).isZero();
        assertThat(cold.millis(result -> result.refusal() != null)).isEmpty();
    }

    @Test
    void anOverloadOfColdIndexersIsRefusedAtOnceAfterSomeSeconds() {
        SearchTier cold = new SearchTier(1, SearchWorkers::cold);
        cold.offer(SHOP, 3 * CAPACITY_PER_S, Duration.ofSeconds(10));
        cold.world.runFor(Duration.ofSeconds(12));
        assertThat(cold.unfinished).isZero();
        assertThat(cold.p99(during(SHOP, 7, 10).and(result -> result.refusal() != null)))
                .isLessThan(100);
        assertThat(cold.millis(during(SHOP, 7, 10).and(result -> result.refusal() == null && result.tookMs() < 1000))
                        .length)
                .isGreaterThan((int) (0.85 * CAPACITY_PER_S * 3));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10})
    void anOverloadIsRefusedAtOnceAndTheRestIsServed(int times) {
        tier.offer(SHOP, CAPACITY_PER_S / 4, Duration.ofSeconds(13));
        tier.world.after(Duration.ofSeconds(1), () -> tier.offer(SHOP, times * CAPACITY_PER_S, Duration.ofSeconds(8)));
        finish(13);
        assertThat(tier.millis(during(SHOP, 1, 9).and(result -> result.refusal() == null && result.tookMs() < 1000))
                        .length)
                .isGreaterThan((int) (0.85 * CAPACITY_PER_S * 8));
        assertThat(tier.p99(result -> result.refusal() != null)).isLessThan(100);
        assertThat(tier.results)
                .allMatch(result -> result.refusal() == null || result.refusal() == Failure.Kind.OVERLOADED);
        assertThat(tier.millis(during(SHOP, 10, 13).and(result -> result.refusal() != null)))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {COSTLY, "cheap"})
    void oneTokensFloodDoesNotDoubleAnothersWait(String flooder) {
        tier.offer(SHOP, CAPACITY_PER_S / 5, Duration.ofSeconds(9));
        tier.world.after(
                Duration.ofSeconds(3),
                () -> tier.offer(
                        flooder,
                        flooder.equals(COSTLY) ? CAPACITY_PER_S / 3 : 3 * CAPACITY_PER_S,
                        Duration.ofSeconds(6)));
        finish(9);
        assertThat(tier.millis(during(SHOP, 0, 9).and(result -> result.refusal() != null)))
                .isEmpty();
        assertThat(tier.p99(during(SHOP, 3, 9))).isLessThan(2 * tier.p99(during(SHOP, 0, 3)));
        assertThat(tier.millis(during(flooder, 3, 9).and(result -> result.refusal() == null)))
                .isNotEmpty();
    }
}
