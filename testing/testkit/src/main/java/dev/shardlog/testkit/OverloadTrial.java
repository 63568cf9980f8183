package dev.shardlog.testkit;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writers that offer a backend a steady load, whatever it takes. Like real ones they hold a bounded amount unconfirmed, turn
 * the rest away, and carry on in a new segment when one breaks or is placed elsewhere. Ended segments are trimmed at once.
 */
public final class OverloadTrial {
    /** What was confirmed in a period. */
    public record Outcome(double bytesPerSecond, long longestWaitMs) {}

    private static final int WRITERS = 3;
    private static final int SHARDS_PER_WRITER = 6;
    private static final int BLOCK_BYTES = 8 << 10;
    private static final long MOST_UNCONFIRMED_BYTES = 6 << 20;
    private static final Duration TICK = Duration.ofMillis(5);
    private static final Duration SEGMENT_AGE = Duration.ofSeconds(4);

    private final World world;
    private final FakeRegistry registry;
    private final byte[] payload = new byte[BLOCK_BYTES];
    private double offered;
    private long confirmedBytes;
    private long longestWaitNs;

    public OverloadTrial(World world, FakeRegistry registry, LogletConformance.Servers servers) {
        this.world = world;
        this.registry = registry;
        new SplittableRandom(0).nextBytes(payload); // So that no backend can compress it.
        for (int number = 0; number < WRITERS; number++) {
            SimNode node = world.start("loader-" + number);
            Writer writer = new Writer(servers.connect(node, registry.view(node)), number * SHARDS_PER_WRITER);
            node.every(TICK, writer::tick);
        }
    }

    public Outcome run(double bytesPerSecond, Duration period) {
        offered = bytesPerSecond;
        confirmedBytes = 0;
        longestWaitNs = 0;
        world.runFor(period);
        return new Outcome(confirmedBytes * 1e9 / period.toNanos(), longestWaitNs / 1_000_000);
    }

    private final class Writer {
        private final Backend backend;
        private final List<Shard> shards;
        private double dueBytes;
        private long unconfirmedBytes;
        private int turn;

        Writer(Backend backend, int firstShard) {
            this.backend = backend;
            this.shards = IntStream.range(firstShard, firstShard + SHARDS_PER_WRITER)
                    .mapToObj(shard -> new Shard(this, shard))
                    .toList();
        }

        void tick() {
            shards.forEach(Shard::steer);
            dueBytes += offered / WRITERS * TICK.toNanos() / 1e9;
            for (; dueBytes >= BLOCK_BYTES; dueBytes -= BLOCK_BYTES) {
                if (unconfirmedBytes < MOST_UNCONFIRMED_BYTES) {
                    unconfirmedBytes += BLOCK_BYTES;
                    shards.get(turn++ % shards.size()).write();
                }
            }
        }
    }

    private final class Shard implements Loglet.Listener {
        private final Writer writer;
        private final Deque<Long> waitingSinceNs = new ArrayDeque<>();
        private SegmentId segment;
        private Placement placement = new Placement(List.of());
        private Loglet.@Nullable Appender appender;
        private boolean broken;
        private long openedAtNs;
        private long next;
        private long durable;

        Shard(Writer writer, int number) {
            this.writer = writer;
            this.segment = new SegmentId(number, 1, 0);
        }

        /** A roll waits until nothing is pending, so that it sends nothing twice. */
        void steer() {
            Optional<Placement> wanted = writer.backend.place(segment.shard());
            boolean rolls = waitingSinceNs.isEmpty() && world.nowNs() - openedAtNs > SEGMENT_AGE.toNanos();
            if (wanted.isEmpty() || (wanted.get().equals(placement) && !broken && !rolls)) {
                return;
            }
            if (appender != null) {
                appender.close();
                registry.trim(segment);
                segment = new SegmentId(segment.shard(), 1, segment.number() + 1);
            }
            placement = wanted.get();
            registry.link(segment, placement);
            appender = writer.backend.loglet(segment, placement).open(this);
            broken = false;
            openedAtNs = world.nowNs();
            next = 0;
            durable = 0;
            waitingSinceNs.forEach(pending -> send());
        }

        void write() {
            waitingSinceNs.add(world.nowNs());
            send();
        }

        private void send() {
            if (appender != null) {
                appender.append(Block.of(segment, next++, 1, payload));
            }
        }

        @Override
        public void durable(long tail) {
            for (; durable < tail; durable++) {
                longestWaitNs = Math.max(longestWaitNs, world.nowNs() - waitingSinceNs.remove());
                confirmedBytes += BLOCK_BYTES;
                writer.unconfirmedBytes -= BLOCK_BYTES;
            }
        }

        @Override
        public void broken(Failure cause) {
            broken = true;
        }
    }
}
