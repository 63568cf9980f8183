package dev.shardlog.writer.pacing;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Partition;
import dev.shardlog.log.ShardLog;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.TurnRequest;
import dev.shardlog.reader.AskProgress;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.writer.shard.OwnedShard;
import dev.shardlog.writer.shard.OwnedShards;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps feeds from outrunning the indexers. It asks them how far they have come, and has two limits. What goes far beyond the
 * usual load waits briefly for its partition's {@link SurgeLimit}, so that no backlog forms. Where one has formed all the same,
 * a {@link ShardPace} turns entries away, and their senders wait for {@link Turns}.
 */
public final class FeedPacer {
    private static final Duration PERIOD = Duration.ofMillis(300);
    private static final Duration SHORT_PERIOD = Duration.ofMillis(50);
    private static final Duration SURGE_PERIOD = Duration.ofMillis(20);
    private static final Duration RELEASE_GAP = Duration.ofMillis(4);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Loop loop;
    private final Network network;
    private final Metadata metadata;
    private final OwnedShards shards;
    private final FeedDetector feeds = new FeedDetector();
    private final Set<String> asking = new HashSet<>();
    private final Map<Integer, SurgeQueue> surges = new TreeMap<>();
    private final Map<Integer, BacklogRoom> rooms = new TreeMap<>();
    private final long mostWaitingBytes;
    private final Trigger release;
    private Loop.Timer nextPoll;
    private long waitingBytes;

    /** Read once for many entries. */
    private long awakeNs;

    private boolean surging;
    private boolean pollsSoon;
    private long limitedShards;
    private long pacedEntries;

    public FeedPacer(Loop loop, Network network, Metadata metadata, OwnedShards shards, long mostWaitingBytes) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
        this.shards = shards;
        this.mostWaitingBytes = mostWaitingBytes;
        this.release = new Trigger(loop, RELEASE_GAP, this::release);
        this.nextPoll = loop.schedule(PERIOD, this::poll);
    }

    /** Call it with each append, before {@link #mustWait} and {@link #admits}. */
    public void observe(List<Entry> entries, boolean fromFeeds) {
        awakeNs = loop.awakeNs();
        if (limitedShards > 0 || surging) {
            feeds.observe(entries, fromFeeds, loop.nowNs());
        }
    }

    /** If so, {@link #enqueue} it. */
    public boolean mustWait(OwnedShard shard, Entry entry) {
        SurgeQueue surge = shard.surge;
        return surge != null && !(surge.isEmpty() && surge.limit.hasRoom(awakeNs)) && feeds.isFromFeed(entry);
    }

    public void enqueue(OwnedShard shard, Entry entry, SurgeQueue.Turn turn) {
        SurgeQueue surge = requireNonNull(shard.surge);
        pacedEntries++;
        if (waitingBytes >= mostWaitingBytes) {
            turn.take(entry, false);
            return;
        }
        waitingBytes += entry.size();
        surge.add(
                entry,
                (kept, hasRoom) -> {
                    waitingBytes -= kept.size();
                    turn.take(kept, hasRoom);
                },
                awakeNs);
        release.request();
    }

    /** Whoever asks for a producer's last entries should not find later that more were waiting here. */
    public void turnAway(ProducerId producer) {
        surges.values().forEach(surge -> surge.turnAway(producer));
    }

    public long waitingBytes() {
        return waitingBytes;
    }

    private void release() {
        awakeNs = loop.awakeNs();
        surges.values().forEach(surge -> surge.release(awakeNs));
        if (waitingBytes > 0) {
            release.request();
        }
    }

    public boolean admits(OwnedShard shard, Entry entry) {
        ShardLog log = shard.writableLog();
        if (log != null && !pollsSoon && shard.pace.isSurprisedBy(log.tail())) {
            // In one period the log can take what the replicas need seconds for.
            pollNow();
        }
        boolean admitted = log == null || limitedShards == 0 || !log.isNew(entry) || admitsNewcomer(shard, entry);
        pacedEntries += admitted ? 0 : 1;
        return admitted;
    }

    private boolean admitsNewcomer(OwnedShard shard, Entry entry) {
        boolean small = !feeds.isFromFeed(entry);
        return !shard.line.hasAhead(small) && takeBacklogRoom(shard, entry.count(), small);
    }

    private static boolean takeBacklogRoom(OwnedShard shard, int writes, boolean small) {
        boolean admitted =
                shard.pace.admitsIf(shard.room.admits(small)) || (small && shard.pace.takeFromReserve(writes));
        if (admitted && shard.pace.isLimited()) {
            shard.room.take(writes);
        }
        return admitted;
    }

    /** Takes the room for a turn, if there is any. Its entries then pass both limits. */
    boolean takeRoom(OwnedShard shard, TurnLine.Waiting waiting, boolean atOnce) {
        awakeNs = loop.awakeNs();
        TurnRequest request = waiting.request();
        SurgeQueue surge = shard.surge;
        if ((surge != null && !waiting.small() && !surge.hasRoomForTurn(loop.nowNs() - waiting.sinceNs(), awakeNs))
                || !takeBacklogRoom(shard, request.writes(), waiting.small())) {
            return false;
        }
        pacedEntries += atOnce ? 0 : 1;
        noteLoad(shard, request.writes(), request.bytes(), !waiting.small());
        return true;
    }

    /** For an entry that had no turn. */
    public void noteLogged(OwnedShard shard, Entry entry) {
        noteLoad(shard, entry.count(), entry.size(), surging && feeds.isFromFeed(entry));
    }

    private void noteLoad(OwnedShard shard, int writes, int bytes, boolean fromFeed) {
        SurgeQueue surge = shard.surge;
        if (surge != null) {
            surge.limit.take(bytes + (long) SurgeLimit.WRITE_BYTES * writes, fromFeed, awakeNs);
            if (!surging && surge.limit.isLimiting()) {
                surging = true;
                pollNow();
            }
        }
    }

    private void pollNow() {
        pollsSoon = true;
        nextPoll.cancel();
        nextPoll = loop.schedule(Duration.ZERO, this::poll);
    }

    /** Gives each shard the queue and the room of its partition. A queue that has lost its shards stays until it is empty. */
    private void updateSurges(Layout layout) {
        long nowNs = loop.awakeNs();
        Map<Integer, Integer> owned = new TreeMap<>();
        for (Partition partition : layout.partitions()) {
            for (int number : partition.shards()) {
                OwnedShard shard = shards.get(number);
                if (shard != null) {
                    shard.surge = surges.computeIfAbsent(partition.id(), id -> new SurgeQueue(nowNs));
                    shard.room = rooms.computeIfAbsent(partition.id(), id -> new BacklogRoom());
                    owned.merge(partition.id(), 1, Integer::sum);
                }
            }
            Integer count = owned.get(partition.id());
            if (count != null) {
                requireNonNull(surges.get(partition.id()))
                        .limit
                        .update((double) count / partition.shards().size(), nowNs);
            }
        }
        rooms.keySet().retainAll(owned.keySet());
        surges.entrySet()
                .removeIf(each ->
                        !owned.containsKey(each.getKey()) && each.getValue().isEmpty());
        surging = surges.values().stream().anyMatch(surge -> surge.limit.isLimiting());
    }

    public void report(Map<String, Long> figures) {
        figures.put("paced_shards", limitedShards);
        figures.put("paced_entries", pacedEntries);
    }

    private void poll() {
        ClusterState state = metadata.state();
        Map<String, Map<Integer, Long>> tailsByIndexer = new TreeMap<>();
        updateSurges(state.layout());
        shards.all().forEach(shard -> shard.room.clear());
        limitedShards = 0;
        boolean soon = false;
        for (OwnedShard shard : shards.all()) {
            ShardLog log = shard.writableLog();
            if (log != null && !state.layout().isEmpty() && !shard.pace.isIdle(log.tail())) {
                // A pause of this node must not look like lag or silence of the replicas.
                shard.pace.update(log.tail(), log.next(), loop.awakeNs());
                limitedShards +=
                        shard.pace.isLimited() || (shard.surge != null && shard.surge.limit.isLimiting()) ? 1 : 0;
                if (shard.pace.isLimited()) {
                    shard.room.add(shard.pace, log.next() + shard.line.promisedWrites());
                }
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
        pollsSoon = soon || surging;
        nextPoll = loop.schedule(surging ? SURGE_PERIOD : soon ? SHORT_PERIOD : PERIOD, this::poll);
    }

    private void ask(Member indexer, Map<Integer, Long> tails) {
        long askedNs = loop.awakeNs();
        loop.when(
                network.call(indexer.address(), new AskProgress(List.copyOf(tails.keySet())), TIMEOUT),
                report -> {
                    asking.remove(indexer.name());
                    hear(indexer.name(), report, tails, askedNs);
                },
                failure -> asking.remove(indexer.name()));
    }

    private void hear(String indexer, AskProgress.Report report, Map<Integer, Long> tails, long askedNs) {
        long nowNs = loop.awakeNs();
        Map<SurgeQueue, Long> delaysNs = new LinkedHashMap<>();
        for (AskProgress.Progress progress : report.shards()) {
            OwnedShard shard = shards.get(progress.shard());
            Long tail = tails.get(progress.shard());
            if (shard != null && tail != null) {
                shard.pace.hear(indexer, progress, tail, nowNs);
                if (shard.surge != null) {
                    long delayNs = progress.applied() < tail
                            ? shard.releases.ageNs(progress.applied(), nowNs)
                            : nowNs - askedNs;
                    delaysNs.merge(shard.surge, delayNs, Math::max);
                }
            }
        }
        delaysNs.forEach((surge, delayNs) -> surge.hear(indexer, delayNs, nowNs));
    }
}
