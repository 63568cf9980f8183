package dev.shardlog.writer.pacing;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Partition;
import dev.shardlog.log.ShardLog;
import dev.shardlog.protocol.Entry;
import dev.shardlog.reader.AskProgress;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.writer.shard.OwnedShard;
import dev.shardlog.writer.shard.OwnedShards;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps feeds from outrunning the indexers. It asks them how far they have come, and keeps a {@link FeedCredit} for each partition.
 * An entry that finds none is turned away, and its sender waits for {@link Turns}.
 */
public final class FeedPacer {
    private static final Logger LOG = LoggerFactory.getLogger(FeedPacer.class);
    private static final Duration LOG_GAP = Duration.ofSeconds(10);

    static final Duration PERIOD = Duration.ofMillis(300);
    static final Duration SHORT_PERIOD = Duration.ofMillis(25);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Loop loop;
    private final Network network;
    private final Metadata metadata;
    private final OwnedShards shards;
    private final Set<String> asking = new HashSet<>();
    private Map<Integer, FeedCredit> credits = Map.of();
    private final Map<FeedCredit, CostlyIndexes> costly = new HashMap<>();
    private Loop.Timer nextPoll;
    private boolean pollsSoon;
    private long limitedShards;
    private long loggedNs;
    private long pacedEntries;

    public FeedPacer(Loop loop, Network network, Metadata metadata, OwnedShards shards) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
        this.shards = shards;
        this.loggedNs = loop.nowNs() - LOG_GAP.toNanos();
        this.nextPoll = loop.schedule(PERIOD, this::poll);
    }

    /** For an entry that has no turn. One that is logged already is always answered. */
    public boolean admits(OwnedShard shard, Entry entry, boolean small, boolean isCostly) {
        ShardLog log = shard.writableLog();
        boolean admitted = log == null
                || (!shard.credit.isLimited() && !isCostly)
                || !log.isNew(entry)
                || ((!shard.credit.isLimited()
                                || (!shard.line.hasAhead(small) && shard.credit.admits(small, loop.awakeNs())))
                        && (!isCostly
                                || (!shard.costly.line.hasAhead(small) && shard.costly.admits(small, loop.awakeNs()))));
        pacedEntries += admitted ? 0 : 1;
        return admitted;
    }

    /** Takes the credit for a turn, if there is any. */
    boolean takeRoom(OwnedShard shard, TurnLine.Waiting waiting, boolean atOnce, boolean isCostly) {
        boolean small = waiting.small() || (shard.credit.sparesFeeds() && waiting.isNearlyOver(loop.nowNs()));
        if ((isCostly && !shard.costly.admits(waiting.small(), loop.awakeNs()))
                || !shard.credit.admits(small, loop.awakeNs())) {
            return false;
        }
        pacedEntries += atOnce ? 0 : 1;
        take(shard, waiting.request().writes(), small, isCostly);
        return true;
    }

    /** For a turn, and for a logged entry that had none. */
    public void take(OwnedShard shard, int writes, boolean small, boolean isCostly) {
        shard.credit.take(writes, small, loop.awakeNs());
        shard.costly.take(writes, small, isCostly, loop.awakeNs());
        if (shard.credit.needsNews()) {
            pollSoon();
        }
    }

    private void pollSoon() {
        if (!pollsSoon) {
            pollsSoon = true;
            nextPoll.cancel();
            nextPoll = loop.schedule(SHORT_PERIOD, this::poll);
        }
    }

    public void report(Map<String, Long> figures) {
        figures.put("paced_shards", limitedShards);
        figures.put("paced_entries", pacedEntries);
    }

    private void poll() {
        ClusterState state = metadata.state();
        // A pause of this node must not look like lag or silence of the replicas.
        long nowNs = loop.awakeNs();
        Map<Integer, FeedCredit> kept = new TreeMap<>();
        Map<String, Map<Integer, Long>> tailsByIndexer = new TreeMap<>();
        limitedShards = 0;
        costly.values().removeIf(indexes -> !indexes.update(nowNs));
        for (Partition partition : state.layout().partitions()) {
            Map<Integer, Long> tails = new TreeMap<>();
            FeedCredit credit = credits.getOrDefault(partition.id(), new FeedCredit(nowNs));
            CostlyIndexes behind = costly.get(credit);
            int owned = 0;
            for (int number : partition.shards()) {
                OwnedShard shard = shards.get(number);
                if (shard != null) {
                    owned++;
                    shard.credit = credit;
                    shard.costly.indexes = behind;
                    ShardLog log = shard.writableLog();
                    if (log != null) {
                        tails.put(number, log.tail());
                    }
                }
            }
            if (owned > 0) {
                kept.put(partition.id(), credit);
                double share = (double) owned / partition.shards().size();
                credit.assign(partition.replicas(), share);
                if (behind != null) {
                    behind.credit.assign(partition.replicas(), share);
                }
                credit.update(nowNs);
                limitedShards +=
                        credit.slowsFeeds(nowNs) || (behind != null && behind.credit.slowsFeeds(nowNs)) ? owned : 0;
                if (credit.slowsFeeds(nowNs) && loop.hasElapsed(loggedNs, LOG_GAP)) {
                    loggedNs = loop.nowNs();
                    LOG.info("feeds to partition {} are paced, since {}", partition.id(), credit.cause());
                }
            }
            if (!tails.isEmpty() && (behind != null || !credit.isIdle(tails))) {
                partition
                        .replicas()
                        .forEach(indexer -> tailsByIndexer
                                .computeIfAbsent(indexer, name -> new TreeMap<>())
                                .putAll(tails));
            }
        }
        credits = kept;
        tailsByIndexer.forEach((name, tails) -> {
            Member indexer = state.members().get(name);
            if (indexer != null && indexer.up() && asking.add(name)) {
                ask(indexer, tails);
            }
        });
        pollsSoon = kept.values().stream().anyMatch(FeedCredit::needsNews)
                || costly.values().stream().anyMatch(indexes -> indexes.credit.needsNews());
        nextPoll = loop.schedule(pollsSoon ? SHORT_PERIOD : PERIOD, this::poll);
    }

    private void ask(Member indexer, Map<Integer, Long> tails) {
        loop.when(
                network.call(indexer.address(), new AskProgress(List.copyOf(tails.keySet())), TIMEOUT),
                report -> {
                    asking.remove(indexer.name());
                    hear(indexer.name(), report, tails);
                },
                failure -> asking.remove(indexer.name()));
    }

    private void hear(String indexer, AskProgress.Report report, Map<Integer, Long> tails) {
        Map<FeedCredit, List<AskProgress.Progress>> byPartition = new LinkedHashMap<>();
        for (AskProgress.Progress progress : report.shards()) {
            OwnedShard shard = shards.get(progress.shard());
            if (shard != null) {
                byPartition
                        .computeIfAbsent(shard.credit, credit -> new ArrayList<>())
                        .add(progress);
            }
        }
        for (int number : report.opening()) {
            OwnedShard shard = shards.get(number);
            if (shard != null) {
                shard.credit.hearOpening(indexer, loop.awakeNs());
            }
        }
        byPartition.forEach((credit, progress) -> {
            credit.hear(
                    indexer,
                    progress.stream().map(AskProgress.Progress::ofPassingWrites).toList(),
                    tails,
                    loop.awakeNs());
            boolean skips = progress.stream().anyMatch(shard -> shard.passing() != null);
            boolean isNews = skips && !costly.containsKey(credit);
            if (skips || costly.containsKey(credit)) {
                costly.computeIfAbsent(credit, first -> new CostlyIndexes(loop.awakeNs()))
                        .hear(indexer, progress, tails, loop.awakeNs());
            }
            if (isNews || credit.needsNews()) {
                pollSoon();
            }
        });
    }
}
