package dev.shardlog.objectlog.spare;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import dev.shardlog.bucket.CleanupFailures;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.ReleasedLog;
import dev.shardlog.loglet.ReleasedLog.Part;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.cleanup.PackSweeper;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.service.RecoveryOwners;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the brokers' log into spare packs. The services that are up deal the shards among themselves, and each shard has a turn
 * once in a period, at its own phase. Nothing is recorded: a service that gains a shard goes on from what the bucket lists, so a
 * crash or a second packer costs only requests. Neither brokers nor writers wait for it.
 */
public final class SparePacker {
    /** What a recovery without brokers may lose, besides a turn's own time. */
    public static final Duration PERIOD = Duration.ofSeconds(30);

    private static final Logger LOG = LoggerFactory.getLogger(SparePacker.class);
    private static final Duration SWEEP_PAUSE = Duration.ofSeconds(1);
    private static final int TURNS_AT_ONCE = 4;

    /** Small, since a broker answers on the loop that also confirms appends. */
    private static final int READ_BYTES = 1 << 20;

    /** A new listing finds the packs that landed late, and those that the bucket has lost. */
    private static final int TURNS_PER_LISTING = 120;

    private static final class ShardCopy {
        final int shard;
        Map<SegmentId, Long> lengths = new HashMap<>();
        int turnsUntilListing;
        long dueNs;
        boolean running;

        /** The bucket has all that was released before this, or the shard was gained then. */
        long wholeAsOfNs;

        /** Whether a turn has copied it all since it was gained, and since the archive was last off. */
        boolean wasWhole;

        ShardCopy(int shard, long nowNs, long dueNs) {
            this.shard = shard;
            this.wholeAsOfNs = nowNs;
            this.dueNs = dueNs;
        }
    }

    private final ServiceContext context;
    private final Loop loop;
    private final ReleasedLog log;
    private final Duration period;
    private final SpareStore store;
    private final PackSweeper sweeper;
    private final CleanupFailures failures;
    private final long packBytes;

    /** The last block of a pack may be far larger than a pack should be. */
    private final MemoryQueue memory;

    private final Map<Integer, ShardCopy> shards = new TreeMap<>();
    private int running;
    private boolean sweeps;

    public SparePacker(ServiceContext context, SpareStore store, ReleasedLog log, Duration period) {
        this.context = context;
        this.loop = context.loop();
        this.log = log;
        this.period = period;
        this.store = store;
        this.sweeper = new PackSweeper(context, Keys.SPARES);
        this.failures = new CleanupFailures(loop);
        this.packBytes =
                Math.min(context.tuning().objectBytes(), context.tuning().shareBytes() / (TURNS_AT_ONCE + 1));
        this.memory = new MemoryQueue(loop, context.tuning().shareBytes());
    }

    /** Call it a few times a second. It does nothing in a cluster that has never wanted a copy. */
    public void tick() {
        if (!log.hasBeenWanted()) {
            return;
        }
        deal();
        if (!log.isWanted()) {
            shards.values().forEach(copy -> copy.wasWhole = false);
        }
        startTurns();
        if (!sweeps) {
            sweeps = true;
            sweep();
        }
    }

    /** The lag, unless no copy is wanted. */
    public Map<String, Long> figures() {
        long lagNs = shards.values().stream()
                .mapToLong(copy -> loop.nowNs() - copy.wholeAsOfNs)
                .max()
                .orElse(0);
        Map<String, Long> figures = new TreeMap<>();
        figures.put(Condition.LOG_ARCHIVE_LAG_MILLIS, Duration.ofNanos(lagNs).toMillis());
        if (shards.values().stream().anyMatch(copy -> !copy.wasWhole)) {
            figures.put(Condition.LOG_ARCHIVE_LAG_MILLIS + Condition.UNSURE, 1L);
        }
        return log.isWanted() ? figures : Map.of();
    }

    public List<String> problems() {
        return failures.problems();
    }

    private void sweep() {
        loop.schedule(
                SWEEP_PAUSE, () -> loop.after(failures.watch("delete spare packs", sweeper.round()), this::sweep));
    }

    private void deal() {
        List<String> services = context.registry().servers().stream()
                .filter(RecoveryOwners::isUp)
                .map(Registry.Server::name)
                .sorted()
                .toList();
        int own = services.indexOf(context.presence().name());
        shards.keySet().removeIf(shard -> own < 0 || shard % services.size() != own);
        for (int shard = own; own >= 0 && shard < log.shards(); shard += services.size()) {
            long dueNs = loop.nowNs() + period.toNanos() / log.shards() * shard;
            shards.computeIfAbsent(shard, gained -> new ShardCopy(gained, loop.nowNs(), dueNs));
        }
    }

    private void startTurns() {
        shards.values().stream()
                .filter(copy -> !copy.running && loop.nowNs() - copy.dueNs >= 0)
                .sorted(Comparator.comparingLong(copy -> copy.dueNs - loop.nowNs()))
                .limit(TURNS_AT_ONCE - running)
                .toList()
                .forEach(this::startTurn);
    }

    private void startTurn(ShardCopy copy) {
        running++;
        copy.running = true;
        copy.dueNs += period.toNanos() * (1 + (loop.nowNs() - copy.dueNs) / period.toNanos());
        CompletableFuture<Done> turn = listIfDue(copy).thenCompose(done -> log.isWanted() ? catchUp(copy) : Done.now());
        loop.when(turn, done -> endTurn(copy), failure -> {
            LOG.debug("cannot copy shard {} to the bucket: {}", copy.shard, failure.getMessage());
            endTurn(copy);
        });
    }

    private void endTurn(ShardCopy copy) {
        running--;
        copy.running = false;
        loop.execute(this::startTurns);
    }

    private CompletableFuture<Done> listIfDue(ShardCopy copy) {
        if (copy.turnsUntilListing-- > 0) {
            return Done.now();
        }
        return store.lengths(copy.shard).thenApply(listed -> {
            listed.keySet().forEach(sweeper::watch);
            copy.lengths = listed;
            copy.turnsUntilListing = TURNS_PER_LISTING;
            return Done.DONE;
        });
    }

    /** A segment that cannot be read does not keep later ones from the bucket. */
    private CompletableFuture<Done> catchUp(ShardCopy copy) {
        long startNs = loop.nowNs();
        List<Part> parts = log.partsOf(copy.shard);
        copy.lengths.keySet().retainAll(parts.stream().map(Part::id).collect(toSet()));
        List<Failure> unread = new ArrayList<>();
        CompletableFuture<Done> all = Done.now();
        for (Part part : parts) {
            all = all.thenCompose(done -> pack(copy, part, unread));
        }
        return all.thenApply(done -> {
            if (!unread.isEmpty()) {
                throw unread.getFirst();
            }
            copy.wholeAsOfNs = startNs;
            copy.wasWhole = true;
            return done;
        });
    }

    /** Stores one pack after another. A chain of futures would grow with the backlog. */
    private CompletableFuture<Done> pack(ShardCopy copy, Part part, List<Failure> unread) {
        CompletableFuture<Done> packed = new CompletableFuture<>();
        packOn(copy, part, unread, packed);
        return packed;
    }

    private void packOn(ShardCopy copy, Part part, List<Failure> unread, CompletableFuture<Done> packed) {
        long from = copy.lengths.getOrDefault(part.id(), 0L);
        if (from >= part.length()) {
            packed.complete(Done.DONE);
        } else if (!log.isWanted() || !copy.equals(shards.get(copy.shard))) {
            packed.completeExceptionally(Failure.conflict("this service no longer copies it"));
        } else {
            loop.when(
                    memory.read(() -> read(part, from, new ArrayList<>(), packBytes), Block::sizeOf),
                    held -> loop.when(
                            put(copy, part.id(), held.value())
                                    .whenComplete((done, error) -> held.grant().release()),
                            done -> packOn(copy, part, unread, packed),
                            packed::completeExceptionally),
                    failure -> {
                        unread.add(failure);
                        packed.complete(Done.DONE);
                    });
        }
    }

    /** A put that fails may have landed, so the sweeper hears of it either way. */
    private CompletableFuture<?> put(ShardCopy copy, SegmentId segment, List<Block> blocks) {
        long next = blocks.getLast().nextOffset();
        return store.put(segment, blocks)
                .whenComplete((done, error) -> sweeper.watch(segment))
                .thenAccept(done -> copy.lengths.put(segment, next));
    }

    private CompletableFuture<List<Block>> read(Part part, long from, List<Block> blocks, long roomBytes) {
        if (from >= part.length() || roomBytes <= 0) {
            return completedFuture(blocks);
        }
        return part.loglet()
                .read(from, part.length(), Math.clamp(roomBytes, 1, READ_BYTES))
                .thenCompose(more -> {
                    long next = from;
                    for (Block block : more) {
                        if (block.offset() != next || !block.segment().equals(part.id())) {
                            throw Failure.unknown("a read of " + part.id() + " at " + next + " gave another block");
                        }
                        next = block.nextOffset();
                    }
                    blocks.addAll(more);
                    return read(part, next, blocks, roomBytes - Block.sizeOf(more));
                });
    }
}
