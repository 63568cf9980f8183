package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.runtime.Disk;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Clients commit and sync while faults are drawn from a seed. Set {@code -Dmetadata.seeds} for a longer run, and
 * {@code -Dmetadata.firstSeed} to replay one.
 */
@Tag("slow")
final class RandomFaultsTest {
    @Test
    void nothingAcknowledgedIsLostAndEveryCopyAgrees() {
        long first = Long.getLong("metadata.firstSeed", 0);
        LongStream.range(first, first + Long.getLong("metadata.seeds", 40))
                .parallel()
                .forEach(seed -> {
                    try {
                        new Run(seed).play();
                    } catch (RuntimeException | AssertionError failure) {
                        throw new AssertionError("seed " + seed + ": " + failure, failure);
                    }
                });
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 0; seed < 3; seed++) {
            assertThat(new Run(seed).play()).isEqualTo(new Run(seed).play());
        }
    }

    private static final class Run {
        private final Rig rig;
        private final RandomGenerator random;
        private final SimDisk[] oldDisks;
        private final List<MetadataClient> clients = new ArrayList<>();
        private final Map<Long, ClusterState> byVersion = new HashMap<>();
        private final Set<Long> acknowledged = new HashSet<>();
        private long newestSeen;
        private long nextWrite;
        private int suspectDisk = -1;
        private boolean stopped;

        Run(long seed) {
            rig = Rig.running(seed, seed % 3 == 0 ? 5 : 3);
            random = rig.world.random();
            oldDisks = rig.all()
                    .mapToObj(member -> rig.nodes[member].disk().copy())
                    .toArray(SimDisk[]::new);
            if (seed % 8 != 0) {
                rig.world.wires().skipEncoding();
            }
        }

        long play() {
            for (int number = 0; number < 3; number++) {
                SimNode node = rig.world.start("c" + number);
                MetadataClient client = rig.client(node);
                clients.add(client);
                client.onChange(() -> observe(client.state()));
                work(node, client);
            }
            rig.world.wires().setChaos(random.nextInt(3) * 0.03);
            for (int step = 0; step < 30; step++) {
                strike();
                rig.runMillis(random.nextInt(1 << random.nextInt(4, 12)));
                rig.all().forEach(member -> observe(rig.members[member].state()));
            }
            rig.world.wires().setChaos(0);
            for (int round = 0; round < 12; round++) {
                rig.all().forEach(member -> rig.nodes[member].disk().losePowerAfter(-1));
                rig.all().filter(member -> !rig.nodes[member].alive()).forEach(rig::restart);
                rig.runMillis(500);
            }
            stopped = true;
            rig.runMillis(3000);
            rig.settle();
            ClusterState last = rig.world.await(rig.client().commit(new MemberCommand.Fence(-1)));
            assertThat(last.fences().containsAll(acknowledged))
                    .as("every acknowledged write is there")
                    .isTrue();
            rig.world.runUntil(
                    Duration.ofSeconds(1),
                    "the feeds to catch up",
                    () -> clients.stream().allMatch(client -> client.state().version() >= last.version()));
            return rig.world.trace();
        }

        private void work(SimNode node, MetadataClient client) {
            Runnable again = () -> node.schedule(Duration.ofMillis(random.nextInt(60)), () -> work(node, client));
            if (stopped) {
                return;
            }
            long floor = newestSeen;
            long write = nextWrite++;
            boolean writes = random.nextBoolean();
            node.when(
                    writes ? client.commit(new MemberCommand.Fence(write)) : client.sync(),
                    state -> {
                        assertThat(state.version())
                                .as("no answer is older than what was seen before the call")
                                .isGreaterThanOrEqualTo(floor);
                        if (writes) {
                            assertThat(state.fences().contains(write)).isTrue();
                            acknowledged.add(write);
                        }
                        again.run();
                    },
                    failure -> {
                        assertThat(failure.isTransient())
                                .as(failure.getMessage())
                                .isTrue();
                        again.run();
                    });
        }

        private void observe(ClusterState state) {
            assertThat(state.fences().size())
                    .as("each write makes one version")
                    .isEqualTo(Math.max(0, state.version() - 1));
            newestSeen = Math.max(newestSeen, state.version());
            ClusterState first = byVersion.computeIfAbsent(state.version(), version -> state);
            assertThat(state.equals(first))
                    .as("copies of version %d agree", state.version())
                    .isTrue();
        }

        private void strike() {
            int member = random.nextInt(rig.nodes.length);
            SimNode node = rig.nodes[member];
            Duration awhile = Duration.ofMillis(random.nextInt(3000));
            switch (random.nextInt(12)) {
                case 0 -> {
                    node.pause();
                    rig.world.after(awhile, node::resume);
                }
                case 1 -> rig.world.after(awhile, rig.world.wires().isolate(node.name())::lift);
                case 2 -> {
                    String other = "m" + random.nextInt(rig.nodes.length);
                    rig.world.after(
                            awhile,
                            rig.world
                                    .wires()
                                    .drop(message -> message.from().equals(node.name())
                                            && message.to().equals(other))::lift);
                }
                case 3 ->
                    rig.world.after(
                            awhile,
                            rig.world.wires().hold(message -> message.from().equals(node.name()))::lift);
                case 4 -> node.disk().losePowerAfter(random.nextInt(12));
                case 5 -> rig.losePower(member);
                case 6 -> oldDisks[member] = node.disk().copy();
                case 7, 8 -> spoilDisk(member);
                case 9 -> {
                    rig.all().forEach(rig::losePower);
                    spoilDisk(member);
                    rig.all().forEach(rig::restart);
                }
                default -> rig.all().filter(each -> !rig.nodes[each].alive()).forEach(rig::restart);
            }
        }

        /** One disk at a time is old, empty or damaged: the next only once the last is refilled. */
        private void spoilDisk(int member) {
            if (suspectDisk >= 0
                    && suspectDisk != member
                    && !rig.waitingFor(suspectDisk).isEmpty()) {
                return;
            }
            suspectDisk = member;
            rig.losePower(member);
            SimDisk disk = rig.nodes[member].disk();
            switch (random.nextInt(3)) {
                case 0 -> disk = rig.emptyDisk();
                case 1 -> disk = oldDisks[member].copy();
                default -> flipABit(disk);
            }
            rig.start(member, disk);
        }

        private void flipABit(SimDisk disk) {
            if (disk.list().contains(MemberStore.FILE)) {
                try (Disk.File file = disk.open(MemberStore.FILE)) {
                    disk.flipBit(MemberStore.FILE, random.nextLong(file.size()));
                } catch (IOException impossible) {
                    throw new UncheckedIOException(impossible);
                }
            }
        }
    }
}
