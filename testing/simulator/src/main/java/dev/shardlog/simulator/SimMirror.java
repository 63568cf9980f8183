package dev.shardlog.simulator;

import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.MirrorMark;
import dev.shardlog.cluster.MirrorProgress;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.indexer.snapshot.SnapshotCheck;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Gap;
import dev.shardlog.objectlog.spare.MirrorPacks;
import dev.shardlog.reader.LogReader;
import dev.shardlog.reader.Page;
import dev.shardlog.recovery.MirrorPromotion;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** An operator who keeps a mirror of a cluster, notes all that its lag promises, and holds a promoted cluster to that. */
public final class SimMirror {
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final SimCluster cluster;
    private final History history;
    private final World world;
    private final SimCluster.Running operator;

    /** By true date, how far each shard had been acknowledged. */
    private final NavigableMap<Long, long[]> acked = new TreeMap<>();

    private long promisedMicros;

    /** For a cluster whose writes no {@link History} knows. */
    public SimMirror(SimCluster cluster) {
        this(cluster, new History(cluster.state().shards().size()));
    }

    /** It turns the mirror on. */
    public SimMirror(SimCluster cluster, History history) {
        this.cluster = cluster;
        this.history = history;
        this.world = cluster.world();
        this.operator = cluster.attach("mirror-operator");
        SimNode clock = world.start("mirror-clock");
        clock.every(
                Duration.ofMillis(10),
                () -> acked.put(
                        clock.wallMicros(),
                        IntStream.range(0, history.shards())
                                .mapToLong(history::ackedUntil)
                                .toArray()));
        turnOn();
        String folder = folder();
        cluster.watch(state -> Mirror.of(state)
                .filter(mirror -> mirror.folder().equals(folder))
                .ifPresent(on -> promisedMicros =
                        Math.max(promisedMicros, MirrorProgress.of(state).wholeAsOfMicros())));
    }

    public void turnOn() {
        SimNode node = operator.node();
        world.await(node.retry(
                PAUSE,
                () -> true,
                () -> operator.metadata()
                        .sync()
                        .thenCompose(state -> node.network()
                                .call(
                                        Mirror.keepers(state).getFirst().address(),
                                        new Mirror.Try(new byte[1]),
                                        Duration.ofSeconds(20))
                                .thenCompose(tried -> operator.metadata().commit(Mirror.turnOn(state, tried))))));
    }

    public String folder() {
        return Mirror.lastOf(cluster.state()).orElseThrow().folder();
    }

    public MirrorProgress progress() {
        return MirrorProgress.of(cluster.state());
    }

    /** Returns once the lag says that the mirror has all that was acknowledged before this call. */
    public void awaitWhole() {
        long nowMicros = acked.isEmpty() ? 0 : acked.lastKey() + 10_000;
        for (int tenths = 0; progress().wholeAsOfMicros() <= nowMicros; tenths++) {
            ApiClients.require(tenths < 1800, true, "the mirror catches up: " + troubles());
            world.runFor(PAUSE);
        }
    }

    private List<String> troubles() {
        return cluster.names(Role.OBJECT_LOG).stream()
                .flatMap(name -> cluster.condition(name).problems().stream())
                .toList();
    }

    /** Begins a drill, on a process that reaches only the mirror's bucket. */
    public CompletableFuture<MirrorPromotion.Result> promote(
            SimNode node, SimCluster.Shape shape, String backend, boolean acceptsLoss) {
        return promote(node, shape, backend, MirrorPromotion.Intent.DRILL, acceptsLoss);
    }

    private CompletableFuture<MirrorPromotion.Result> promote(
            SimNode node, SimCluster.Shape shape, String backend, MirrorPromotion.Intent intent, boolean acceptsLoss) {
        return new MirrorPromotion(
                        node,
                        cluster.otherBucket().view(node, folder() + "/"),
                        MirrorPacks::verify,
                        SnapshotCheck::unsound)
                .run(SimCluster.firstCommand(shape, backend), intent, acceptsLoss, node.wallMicros());
    }

    public MirrorPromotion.Result promote(SimCluster.Shape shape, String backend) {
        return promote(shape, backend, false);
    }

    public MirrorPromotion.Result promote(SimCluster.Shape shape, String backend, boolean acceptsLoss) {
        return promote(shape, backend, MirrorPromotion.Intent.DRILL, acceptsLoss);
    }

    public MirrorPromotion.Result promote(
            SimCluster.Shape shape, String backend, MirrorPromotion.Intent intent, boolean acceptsLoss) {
        SimNode node = world.start("promote");
        try {
            CompletableFuture<MirrorPromotion.Result> promotion = promote(node, shape, backend, intent, acceptsLoss);
            world.runUntil(Duration.ofMinutes(10), "the promotion to end", promotion::isDone);
            return world.await(promotion);
        } finally {
            node.kill();
        }
    }

    /**
     * Starts the promoted cluster in a world of its own, on the bucket as the old cluster has left it by now. It must have all that the
     * lag has ever promised, each write at its position, and nothing beyond the mark.
     */
    public SimCluster start(SimCluster.Shape shape, MirrorPromotion.Result promotion) {
        MirrorMark mark = promotion.mark();
        ApiClients.require(mark.asOfMicros() >= promisedMicros, true, "the mark is as late as the lag has said");
        List<String> ofOldNodes = promotion.first().values().keySet().stream()
                .filter(key -> cluster.names().stream().anyMatch(key::contains))
                .toList();
        ApiClients.require(ofOldNodes, List.of(), "a promotion leaves out what the metadata keeps of each old node");
        World next = new World(world.random().nextLong());
        next.runFor(Duration.ofNanos(world.nowNs()));
        SimCluster promoted = SimCluster.promoted(next, shape, cluster.otherBucket(), folder(), promotion);
        // Its cleanup may be eager, and the whole log is to be read.
        SimCluster.Running checker = promoted.attach("mirror-checker");
        promoted.keepOff(promoted.names(Role.COORDINATOR));
        next.runUntil(
                Duration.ofMinutes(2),
                "every shard to open",
                () -> checker.metadata().state().isCreated()
                        && checker.metadata().state().shards().stream().allMatch(Shard::isOpen));
        Map.Entry<Long, long[]> before = acked.floorEntry(mark.asOfMicros());
        for (int shard : mark.state().shardNumbers()) {
            long promised = before == null ? 0 : before.getValue()[shard];
            History.check(
                    mark.endOf(shard) >= promised || !promotion.lacking().isEmpty(),
                    "the mirror has what its lag says",
                    shard,
                    promised);
            readAll(checker, next, shard, mark);
        }
        promoted.keepOff(List.of());
        promoted.names(Role.COORDINATOR).forEach(promoted::reboot);
        promoted.awaitGreen();
        return promoted;
    }

    private void readAll(SimCluster.Running checker, World next, int shard, MirrorMark mark) {
        LogReader reader = Clients.readerOn(checker);
        Chain chain = checker.metadata().state().shard(shard).chain();
        long at = mark.state().shard(shard).chain().head();
        while (at < mark.endOf(shard)) {
            long from = at;
            Gap earlier = mark.state().shard(shard).chain().gapAt(from);
            if (earlier != null) {
                at = earlier.to();
                continue;
            }
            Page page = next.await(checker.node()
                    .retry(PAUSE, () -> true, () -> reader.read(shard, from, 1 << 20, Duration.ofSeconds(1))));
            history.read(shard, from, page, false);
            at = page.next();
        }
        History.check(
                at == mark.endOf(shard) && new Gap(at, at + Gap.AFTER_PROMOTION).equals(chain.gapAt(at)),
                "the log ends at the mark, and gives no position twice",
                shard,
                at);
    }
}
