package dev.shardlog.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.objectstore.History.Op;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random requests under random faults. {@code -Dseeds=N} runs more, and {@code -Dseed=N} starts from one. */
class ChaosTest {
    private static final StoreTuning IMPATIENT =
            new StoreTuning(4, Duration.ofMillis(200), Duration.ZERO, 8 << 20, 4096, 150_000);

    @ParameterizedTest(name = "with disks that rot and fill: {0}")
    @ValueSource(booleans = {false, true})
    void everyHistoryIsLinearizableAndEveryObjectEndsWithAllItsCopies(boolean badDisks) {
        playSeeds(seed -> new Run(seed, badDisks, false));
    }

    @Test
    void everyHistoryIsLinearizableWhenNodesAreAbsentForLongEnoughToBeLeftOut() {
        playSeeds(seed -> new Run(seed, false, true));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void everyHistoryIsLinearizableWhenKeysHaveGuests(boolean badDisks, boolean absences) {
        // These seeds have 4, 5 and 9 nodes.
        playSeeds(seed -> new Run(9 * seed + new int[] {5, 6, 8}[(int) (seed % 3)], badDisks, absences, "aabcbbbcc"));
    }

    private static void playSeeds(LongFunction<Run> runs) {
        long first = Long.getLong("seed", 0);
        long answered = LongStream.range(first, first + Long.getLong("seeds", 60))
                .parallel()
                .map(seed -> {
                    try {
                        return runs.apply(seed).play().answered;
                    } catch (AssertionError | RuntimeException failed) {
                        throw new AssertionError("seed " + seed + ": " + failed.getMessage(), failed);
                    }
                })
                .min()
                .orElseThrow();
        assertThat(answered).isPositive();
    }

    @Test
    void aSeedReplays() {
        assertThat(new Run(1, true, false).play().world.trace())
                .isEqualTo(new Run(1, true, false).play().world.trace());
    }

    private static final class Run {
        final SimStore store;
        final World world;
        long answered;
        private final RandomGenerator random;
        private final int count;
        private final boolean badDisks;
        private final boolean absences;
        private final Saboteur saboteur;
        private final Map<String, List<Op>> histories = new TreeMap<>();
        private final Map<Integer, SimDisk> saved = new TreeMap<>();
        private boolean stopping;
        private int steps;
        private long clock;
        private int lastLoser = -1;

        Run(long seed, boolean badDisks, boolean absences) {
            this(seed, badDisks, absences, "a".repeat(9));
        }

        Run(long seed, boolean badDisks, boolean absences, String zones) {
            this.absences = absences;
            this.badDisks = badDisks;
            count = new int[] {3, 3, 3, 3, 3, 4, 5, 1, 9}[(int) (seed % 9)];
            store = new SimStore(seed, zones.substring(0, count), absences ? IMPATIENT : SimStore.TUNING);
            world = store.world;
            random = world.random();
            saboteur = new Saboteur(store);
            if (seed % 10 != 0) {
                world.wires().skipEncoding();
            }
        }

        private int holders(String key) {
            return new Placement(List.of(store.zones)).holders(key).size();
        }

        Run play() {
            world.wires().setChaos(new double[] {0, 0.002, 0.02}[random.nextInt(3)]);
            request();
            if (badDisks) {
                harmDisks();
            }
            for (int fault = 0; fault < 25; fault++) {
                world.runFor(millis(2000));
                if (absences && fault % 5 == 0) {
                    keepAway(random.nextInt(count));
                }
                injectFault();
            }
            stopping = true;
            world.wires().setChaos(0);
            world.runFor(Duration.ofSeconds(10));
            reviveAll();
            store.settle();
            histories.forEach(this::judge);
            for (int node = 0; node < count; node++) {
                assertThat(saboteur.unsoundFiles(node))
                        .as("unsound files of node %d", node)
                        .isEmpty();
                assertThat(store.nodes[node].trouble()).isEmpty();
                assertThat(store.nodes[node].problems()).isEmpty();
            }
            return this;
        }

        private void judge(String key, List<Op> history) {
            int value = world.await(store.get(0, key)).orElse(History.ABSENT);
            history.add(new Op(false, value, ++clock, ++clock));
            assertThat(History.isLinearizable(history))
                    .as("%s: %s", key, history)
                    .isTrue();
            assertThat(store.copies(key)).as("copies of %s", key).isEqualTo(value == History.ABSENT ? 0 : holders(key));
        }

        private Duration millis(int most) {
            return Duration.ofNanos(random.nextLong(most * 1_000_000L));
        }

        /** Keys come and go, so that tombstones grow old enough to be removed. */
        private String key() {
            return "k" + (1000 + steps / 60 + random.nextInt(4));
        }

        private void request() {
            int node = random.nextInt(count);
            if (!stopping) {
                world.after(millis(40), this::request);
                store.hosts[node].execute(() -> request(node, ++steps, key()));
            }
        }

        private void request(int node, int value, String key) {
            long start = ++clock;
            switch (random.nextInt(6)) {
                case 0 -> write(node, List.of(key), value, store.put(node, key, value));
                case 1 -> {
                    List<String> keys = List.of(key, key()).stream().distinct().toList();
                    write(node, keys, History.ABSENT, store.delete(node, keys));
                }
                case 2 -> then(node, store.list(node, key), page -> listed(key, page, start));
                default -> then(node, store.get(node, key), size -> read(key, size.orElse(History.ABSENT), start));
            }
        }

        private void write(int node, List<String> keys, int value, CompletableFuture<?> outcome) {
            for (String key : keys) {
                List<Op> history = histories.computeIfAbsent(key, any -> new ArrayList<>());
                Op unknown = new Op(true, value, ++clock, History.NEVER);
                history.add(unknown);
                then(
                        node,
                        outcome,
                        done -> history.set(history.indexOf(unknown), new Op(true, value, unknown.start(), ++clock)));
            }
        }

        private void listed(String after, Quorums.Listing page, long start) {
            Map<String, Integer> sizes = new TreeMap<>();
            page.entries().forEach(entry -> sizes.put(entry.key(), entry.size()));
            for (String key : histories.keySet()) {
                if (key.compareTo(after) > 0
                        && (!page.truncated()
                                || key.compareTo(page.entries().getLast().key()) <= 0)) {
                    read(key, sizes.getOrDefault(key, History.ABSENT), start);
                }
            }
        }

        private void read(String key, int value, long start) {
            histories.computeIfAbsent(key, any -> new ArrayList<>()).add(new Op(false, value, start, ++clock));
        }

        private <T> void then(int node, CompletableFuture<T> outcome, Consumer<T> succeeded) {
            store.hosts[node].when(
                    outcome,
                    value -> {
                        answered++;
                        succeeded.accept(value);
                    },
                    failure -> assertThat(failure.isTransient())
                            .as(failure.getMessage())
                            .isTrue());
        }

        /** It comes back with what it had, either still running or restarted, and sometimes to one peer before the others. Or it misses only one peer. */
        private void keepAway(int node) {
            String name = SimStore.name(node);
            int way = random.nextInt(5);
            int onlyPeer = way < 3 ? -1 : (node + 1) % count;
            Duration away = Duration.ofSeconds(12).plus(millis(6000));
            for (int peer = Math.max(0, onlyPeer); peer < (onlyPeer < 0 ? count : onlyPeer + 1); peer++) {
                Set<String> link = new HashSet<>(List.of(name, SimStore.name(peer)));
                Wires.Rule cut =
                        world.wires().drop(sent -> link.equals(new HashSet<>(List.of(sent.from(), sent.to()))));
                world.after(way == 0 ? away.plus(millis(4000)) : away, cut::lift);
            }
            if (way == 1) {
                store.hosts[node].kill();
            } else if (way == 4) {
                store.restart(node, store.disk(node));
            }
            world.runFor(away.minus(millis(2000)));
        }

        private void injectFault() {
            int node = random.nextInt(count);
            SimNode host = store.hosts[node];
            switch (random.nextInt(9)) {
                case 0 -> {
                    host.pause();
                    world.after(millis(3000), host::resume);
                }
                case 1 -> {
                    String other = SimStore.name(random.nextInt(count));
                    Wires.Rule rule = world.wires()
                            .hold(sent ->
                                    sent.from().equals(host.name()) && sent.to().equals(other));
                    world.after(millis(3000), rule::lift);
                }
                case 2 -> world.after(millis(3000), world.wires().isolate(host.name())::lift);
                case 3 -> {
                    store.disk(node).losePowerAfter(random.nextInt(20));
                    world.runFor(millis(1500));
                }
                case 4 -> {
                    for (SimNode each : store.hosts) {
                        each.kill();
                        each.disk().losePower();
                    }
                }
                case 5 ->
                    store.disk(node)
                            .setMaxDelay(millis(random.nextBoolean() ? 5 : 300).plusMillis(1));
                default -> loseDisk(node);
            }
            saved.putIfAbsent(node, store.disk(node).copy());
            reviveAll();
        }

        /** Runs beside the other faults, and often strikes several nodes at once. */
        private void harmDisks() {
            if (stopping) {
                return;
            }
            world.after(millis(1200), this::harmDisks);
            int node = random.nextInt(count);
            switch (random.nextInt(12)) {
                case 0 -> saboteur.strikeEveryCopy(node);
                case 1 -> {
                    for (int full = node; full < count; full += 1 + random.nextInt(2)) {
                        SimDisk disk = store.disk(full);
                        disk.setCapacity(disk.usedBytes() + random.nextInt(8000));
                        world.after(millis(4000), () -> disk.setCapacity(Long.MAX_VALUE));
                    }
                }
                default -> {
                    for (int strikes = 1 + random.nextInt(6); strikes > 0; strikes--) {
                        saboteur.strike(random.nextInt(count), isLastLossMadeGood() ? -1 : lastLoser);
                    }
                }
            }
        }

        private boolean isLastLossMadeGood() {
            return lastLoser < 0 || store.nodes[lastLoser].waitingFor().isEmpty();
        }

        /** The promise covers one lost disk at a time, so the last one must have been made good. */
        private void loseDisk(int node) {
            if (count == 1 || !isLastLossMadeGood() || (badDisks && !saboteur.canSpare(node))) {
                return;
            }
            lastLoser = node;
            SimDisk old = saved.remove(node);
            store.restart(
                    node,
                    old == null || random.nextInt(3) == 0 || (badDisks && !saboteur.canRollBack(node))
                            ? store.emptyDisk()
                            : old);
            if (random.nextInt(3) == 0) {
                for (SimNode each : store.hosts) {
                    each.kill();
                }
            }
        }

        private void reviveAll() {
            for (int node = 0; node < count; node++) {
                if (stopping) {
                    store.disk(node).losePowerAfter(-1);
                    store.disk(node).setMaxDelay(Duration.ofMillis(1));
                }
                if (!store.hosts[node].alive()) {
                    store.restart(node, store.disk(node));
                }
            }
        }
    }
}
