package dev.shardlog.simulator;

import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.TimelineJump;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** A seed's load and checks, where {@link Disasters} strike once or twice. */
final class DisasterTrial {
    private final SimCluster cluster;
    private final Clients clients;
    private final RandomGenerator random;
    private final Disasters.Kind kind;
    private final boolean servesShop;
    private final Disasters disasters;

    DisasterTrial(SimCluster cluster, Clients clients, Disasters.Kind kind) {
        this.cluster = cluster;
        this.clients = clients;
        this.random = cluster.world().random();
        this.kind = kind;
        // The shop's audit allows no loss at all.
        this.servesShop =
                kind == Disasters.Kind.METADATA && !cluster.names(Role.INDEXER).isEmpty();
        this.disasters =
                new Disasters(cluster, clients, cluster.names(Role.INDEXER).isEmpty());
    }

    List<String> story() {
        return disasters.story();
    }

    void run() {
        SimConsumer live = clients.consumer("live", true).follow().commit();
        SimConsumer last = clients.consumer("last", true);
        if (random.nextBoolean()) {
            last.follow().commit();
        }
        long registered = cluster.state().version();
        cluster.world()
                .runUntil(
                        Duration.ofMinutes(1),
                        "the consumers to be archived",
                        () -> ArchiveState.of(cluster.state()).covers(registered));
        write();
        Optional<ApiClients> shop =
                servesShop ? Optional.of(new ApiClients(cluster).readingFeedsIf(clients.hasFeeds())) : Optional.empty();
        for (int left = random.nextInt(4) == 0 ? 2 : 1; left > 0; left--) {
            int timeline = TimelineJump.timelineOf(cluster.state().version());
            disasters.strike(kind);
            if (kind != Disasters.Kind.METADATA) {
                // A shard that has lost its table of producers refuses all that were issued before its rebuild.
                cluster.world()
                        .runUntil(
                                Duration.ofMinutes(2),
                                "every rebuild",
                                () -> cluster.state().shards().stream().allMatch(Shard::isOpen)
                                        && TimelineJump.timelineOf(
                                                        cluster.state().version())
                                                > timeline);
                write();
            }
        }
        disasters.end();
        cluster.awaitGreen();
        cluster.world().runFor(Duration.ofSeconds(2));
        shop.ifPresent(ApiClients::close);
        Map<Integer, Long> tails = clients.finish();
        last.follow();
        cluster.world()
                .runUntil(
                        Duration.ofMinutes(2),
                        List.of(tails, live, last),
                        () -> live.hasReached(tails) && last.hasReached(tails));
        clients.history().checkComplete(tails);
        shop.ifPresent(closed -> closed.audit(clients.history()));
        if (!servesShop && !cluster.names(Role.INDEXER).isEmpty()) {
            Http http = new Http(cluster, "auditor");
            http.await("POST /_refresh", "");
            clients.allShards().forEach(shard -> ApiClients.requireAgreement(http, shard));
        }
    }

    private void write() {
        clients.pipeline(Duration.ofMillis(60), ProducerOptions.DEFAULT.withAuditFraction(0.05));
        clients.oneAtATime(Duration.ofMillis(40));
    }
}
