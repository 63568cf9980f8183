package dev.shardlog.simulator;

import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.MirrorMark;
import dev.shardlog.cluster.Role;
import dev.shardlog.recovery.MirrorPromotion;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A seed in which a mirror is kept under faults, and promoted at some moment while the old cluster goes on. */
final class MirrorTrial {
    private final SimCluster cluster;
    private final Clients clients;
    private final World world;
    private final RandomGenerator random;
    private final SimCluster.Shape shape;
    private final FaultContext stage;
    private final Orders orders;
    private final List<Runnable> faults = new ArrayList<>();

    MirrorTrial(SimCluster cluster, Clients clients, SimCluster.Shape shape) {
        this.cluster = cluster;
        this.clients = clients;
        this.world = cluster.world();
        this.random = world.random();
        this.shape = shape;
        this.stage = new FaultContext(cluster, clients);
        this.orders = new Orders(stage);
        faults.addAll(orders.all());
        faults.addAll(new ProcessFaults(stage).all());
        if (random.nextBoolean()) {
            faults.addAll(new NetworkFaults(stage).all());
        }
        faults.addAll(List.of(this::refuseSome, this::holdSome, this::garble));
    }

    List<String> story() {
        return stage.story;
    }

    private Predicate<SimBucket.Call> someCalls() {
        String node = stage.pick(cluster.names(Role.OBJECT_LOG));
        SimBucket.Verb verb = stage.pick(List.of(SimBucket.Verb.values()));
        boolean anyNode = random.nextBoolean();
        boolean anyVerb = random.nextBoolean();
        return call -> (anyNode ? !call.node().equals("promote") : call.node().equals(node))
                && (anyVerb || call.verb() == verb);
    }

    private void refuseSome() {
        stage.until("the mirror's bucket refuses", cluster.otherBucket().refuse(someCalls())::lift);
    }

    private void holdSome() {
        stage.until("the mirror's bucket holds requests", cluster.otherBucket().hold(someCalls())::lift);
    }

    private void garble() {
        cluster.otherBucket().setChaos(0.05);
        stage.until(
                "the mirror's bucket loses replies", () -> cluster.otherBucket().setChaos(0));
    }

    void run() {
        SimBucket other = cluster.otherBucket();
        other.setSpeed(random.nextBoolean() ? SimBucket.Speed.S3 : SimBucket.Speed.LOCAL);
        other.setPageSize(random.nextInt(20, 200));
        other.setListingLag(Duration.ZERO, Duration.ofSeconds(random.nextInt(3) * 4L));
        SimConsumer live = clients.consumer("live", true).follow().commit();
        clients.pipeline(Duration.ofMillis(100), ProducerOptions.DEFAULT);
        clients.oneAtATime(Duration.ofMillis(80));
        Optional<ApiClients> shop = shape.indexers() > 0 ? Optional.of(new ApiClients(cluster)) : Optional.empty();
        world.runFor(Duration.ofMillis(random.nextInt(4000)));
        SimMirror mirror = new SimMirror(cluster, clients.history());
        rage(random.nextInt(3000));
        mirror.awaitWhole();
        // Some runs last until the mirror has been cleaned up twice.
        rage(random.nextInt(shop.isEmpty() && random.nextInt(4) == 0 ? 150_000 : 20_000));

        SimCluster.Shape next = new SimCluster.Shape(
                shape.shards(),
                3,
                1,
                random.nextInt(1, 4),
                3,
                random.nextInt(1, 3),
                shop.isEmpty() ? 0 : random.nextInt(1, 4),
                shape.retention());
        MirrorPromotion.Result promotion = promote(mirror, next);
        rage(random.nextInt(3000));
        world.runUntil(Duration.ofMinutes(1), "the faults to end", () -> stage.isCalmFor(Duration.ZERO));
        orders.keepResuming();
        awaitLongDrain();
        cluster.awaitGreen();
        shop.ifPresent(ApiClients::close);
        Map<Integer, Long> tails = clients.finish();
        world.runUntil(Duration.ofMinutes(2), List.of(tails, live), () -> live.hasReached(tails));
        world.runUntil(
                Duration.ofMinutes(2),
                "the fence to be found",
                () -> mirror.progress().promoted());
        world.runFor(Duration.ofSeconds(20));

        SimCluster promoted = mirror.start(next, promotion);
        clients.history().checkComplete(tails);
        ApiClients.require(promoted.state().consumers().containsKey("live"), true, "consumers are kept");
        if (shop.isPresent()) {
            auditIndexes(promoted, promotion.mark());
        }
        Clients users = new Clients(promoted);
        users.pipeline(Duration.ofMillis(100), ProducerOptions.DEFAULT);
        promoted.world().runFor(Duration.ofSeconds(2));
        users.finish();
    }

    /** Some runs are killed at any step, and then repeated. */
    private MirrorPromotion.Result promote(SimMirror mirror, SimCluster.Shape next) {
        String backend = random.nextBoolean() ? SimCluster.BROKERS : SimCluster.OBJECTS;
        for (int crashes = random.nextInt(3); crashes > 0; crashes--) {
            SimNode node = world.start("promote");
            node.detach(mirror.promote(node, next, backend, false));
            world.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(5, 12))));
            node.kill();
            stage.tell("kill promote");
        }
        MirrorPromotion.Result result = mirror.promote(next, backend);
        stage.tell("promoted as of " + result.mark().asOfMicros());
        return result;
    }

    /** A long run has hundreds of segments, and a drain waits for a listing of each. It has time while it takes four in 30 s, half its usual pace. */
    private void awaitLongDrain() {
        for (long before = Long.MAX_VALUE, left = undrained(); left > 0 && left <= before - 4; left = undrained()) {
            before = left;
            world.runFor(Duration.ofSeconds(30));
        }
    }

    private long undrained() {
        ClusterState state = cluster.state();
        return state.shards().stream()
                .flatMap(shard -> shard.chain().kept())
                .filter(segment -> state.drainOf(segment.backend()).isPresent())
                .count();
    }

    private void rage(int millis) {
        for (long untilNs = world.nowNs() + millis * 1_000_000L; world.nowNs() < untilNs; ) {
            stage.pick(faults).run();
            world.runFor(Duration.ofMillis(random.nextInt(2400)));
        }
    }

    /** An index whose deletion was under way at the mark is deleted from every shard. */
    private void auditIndexes(SimCluster promoted, MirrorMark mark) {
        IndexModel replay = new IndexModel(clients.history().below(mark::endOf));
        Http http = new Http(promoted, "auditor");
        ApiClients.awaitGreenHealth(promoted, http);
        http.await("POST /_refresh", "");
        JsonNode existing = http.await("GET /_mapping", "");
        Collection<String> aliased =
                http.await("GET /_alias/" + ApiClients.ALIAS, "").propertyNames();
        for (String index : replay.indexes()) {
            Map<String, Long> found =
                    existing.has(index) ? ApiClients.search(http, index, "{\"match_all\":{}}") : Map.of();
            Map<String, Long> logged = replay.documents(index, 0);
            boolean mayBeDeleted = !aliased.contains(index)
                    && Stream.of(ApiClients.ORDERS, ApiClients.STOCK, ApiClients.SHELF, History.INDEX)
                            .noneMatch(index::equals);
            if (!mayBeDeleted || !logged.entrySet().containsAll(found.entrySet())) {
                ApiClients.require(found, logged, index + " holds what the log says up to the mark");
            }
        }
        mark.state().shardNumbers().forEach(shard -> ApiClients.requireAgreement(http, shard));
    }
}
