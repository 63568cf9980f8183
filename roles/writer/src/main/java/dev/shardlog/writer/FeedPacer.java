package dev.shardlog.writer;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.log.ShardLog;
import dev.shardlog.protocol.Entry;
import dev.shardlog.reader.AskProgress;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps feeds from outrunning the indexers. It asks them how far they have come, and turns away what a {@link ShardPace} has no
 * room for. Senders resend that, so nothing waits here.
 */
final class FeedPacer {
    private static final Duration PERIOD = Duration.ofMillis(300);
    private static final Duration SHORT_PERIOD = Duration.ofMillis(50);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Loop loop;
    private final Network network;
    private final Metadata metadata;
    private final OwnedShards shards;
    private final FeedDetector feeds = new FeedDetector();
    private final Set<String> asking = new HashSet<>();
    private Loop.Timer nextPoll;
    private boolean pollsSoon;
    private long limitedShards;
    private long refusals;

    FeedPacer(Loop loop, Network network, Metadata metadata, OwnedShards shards) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
        this.shards = shards;
        this.nextPoll = loop.schedule(PERIOD, this::poll);
    }

    /** Call it with each append, before {@link #admits}. */
    void observe(List<Entry> entries) {
        if (limitedShards > 0) {
            feeds.observe(entries, loop.nowNs());
        }
    }

    boolean admits(OwnedShard shard, Entry entry) {
        ShardLog log = shard.writableLog();
        if (log != null && !pollsSoon && shard.pace.isSurprisedBy(log.tail())) {
            // In one period the log can take what the replicas need seconds for.
            pollsSoon = true;
            nextPoll.cancel();
            nextPoll = loop.schedule(Duration.ZERO, this::poll);
        }
        boolean admitted = log == null
                || limitedShards == 0
                || shard.pace.admits(log.next())
                || !log.isNew(entry)
                || (!feeds.isFromFeed(entry) && shard.pace.takeFromReserve(entry.count()));
        refusals += admitted ? 0 : 1;
        return admitted;
    }

    void report(Map<String, Long> figures) {
        figures.put("paced_shards", limitedShards);
        figures.put("paced_entries", refusals);
    }

    private void poll() {
        ClusterState state = metadata.state();
        Map<String, Map<Integer, Long>> tailsByIndexer = new TreeMap<>();
        limitedShards = 0;
        boolean soon = false;
        for (OwnedShard shard : shards.all()) {
            ShardLog log = shard.writableLog();
            if (log != null && !state.layout().isEmpty() && !shard.pace.isIdle(log.tail())) {
                // A pause of this node must not look like lag or silence of the replicas.
                shard.pace.update(log.tail(), log.next(), loop.awakeNs());
                limitedShards += shard.pace.isLimited() ? 1 : 0;
                soon |= shard.pace.needsNews();
                for (String indexer : state.layout().replicasOf(shard.number)) {
                    tailsByIndexer
                            .computeIfAbsent(indexer, name -> new TreeMap<>())
                            .put(shard.number, log.tail());
                }
            }
        }
        tailsByIndexer.forEach((name, tails) -> {
            Member indexer = state.members().get(name);
            if (indexer != null && indexer.up() && asking.add(name)) {
                ask(indexer, tails);
            }
        });
        pollsSoon = soon;
        nextPoll = loop.schedule(soon ? SHORT_PERIOD : PERIOD, this::poll);
    }

    private void ask(Member indexer, Map<Integer, Long> tails) {
        loop.when(
                network.call(indexer.address(), new AskProgress(List.copyOf(tails.keySet())), TIMEOUT),
                report -> {
                    asking.remove(indexer.name());
                    for (AskProgress.Progress progress : report.shards()) {
                        OwnedShard shard = shards.get(progress.shard());
                        Long tail = tails.get(progress.shard());
                        if (shard != null && tail != null) {
                            shard.pace.hear(indexer.name(), progress, tail, loop.awakeNs());
                        }
                    }
                },
                failure -> asking.remove(indexer.name()));
    }
}
