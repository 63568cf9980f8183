package dev.shardlog.writer.names;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toMap;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.documents.jobs.FilledIndexes;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.documents.mapping.Holds;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.mapping.RecoveredNames;
import dev.shardlog.log.ShardLog;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.LastEntries;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.protocol.ReleaseNames;
import dev.shardlog.protocol.UsedNames;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.writer.intake.ProducerFence;
import dev.shardlog.writer.shard.OwnedShard;
import dev.shardlog.writer.shard.OwnedShards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sees that a write is logged only where its name means what its sender took it to mean. It keeps out new entries whose senders
 * resolved names by older {@link Aliases} than this writer knows, and writes to {@linkplain Holds held} names and {@link FilledIndexes}.
 * A write goes behind
 * the drop of its name's last generation, and after the creation of its index.
 */
public final class AliasFence {
    /** What an {@link Append} says of the names in its entries. */
    public record Basis(long aliases, UsedNames pending) {}

    private final Metadata metadata;
    private final OwnedShards shards;
    private final AliasHistory history = new AliasHistory();
    private final ProducerFence producers;
    private final DueDrops drops;
    private final IndexCreator creator;
    private final UnarchivedMoves moves;
    private final SequenceNotices notices;
    private final FilledIndexes filled = new FilledIndexes();

    /** The holds that a gateway has told of and the metadata has not, each name with the version that will. */
    private final Map<String, Long> heldUntil = new HashMap<>();

    /** Those names, and the ones that the metadata holds. */
    private final Set<String> reserved = new HashSet<>();

    /** All of those, and the {@link UnarchivedMoves}. */
    private final Set<String> held = new HashSet<>();

    private long version;
    private boolean holdsAll;
    private Aliases aliases = Aliases.NONE;
    private List<Map.Entry<String, Aliases.Alias>> sorted = List.of();

    public AliasFence(Loop loop, Metadata metadata, OwnedShards shards, ProducerFence producers) {
        this.metadata = metadata;
        this.shards = shards;
        this.producers = producers;
        this.drops = new DueDrops(loop, metadata);
        this.creator = new IndexCreator(loop, metadata);
        this.moves = new UnarchivedMoves(loop, metadata);
        this.notices = new SequenceNotices(loop, metadata::nowMicros);
    }

    public void serve(Network network) {
        network.serve(
                Aliases.Lookup.class,
                lookup -> lookup.current().overlaps(held)
                        ? failedFuture(Failure.retryable("the alias is being changed"))
                        : completedFuture(pageFrom(lookup.from())));
        network.serve(HoldNames.class, hold -> completedFuture(hold(hold)));
        network.serve(ReleaseNames.class, release -> completedFuture(release(release)));
        network.serve(LastEntries.class, asked -> completedFuture(find(asked)));
    }

    /** Call it in the same turn that gives up the shards which this state has taken away, or a refusal would not bind their next owner. */
    public void follow(ClusterState state) {
        producers.follow(state);
        drops.follow(state);
        creator.follow(state);
        filled.follow(state);
        version = state.version();
        holdsAll = RecoveredNames.holdWrites(state);
        heldUntil.values().removeIf(until -> until <= version);
        reserved.clear();
        reserved.addAll(heldUntil.keySet());
        reserved.addAll(Holds.names(state));
        Aliases latest = history.of(state);
        if (latest.version() != aliases.version()) {
            aliases = latest;
            sorted = List.copyOf(new TreeMap<>(latest.byName()).entrySet());
            moves.follow(state, latest, this::gatherHeld);
        }
        gatherHeld();
    }

    private void gatherHeld() {
        held.clear();
        held.addAll(reserved);
        held.addAll(moves.names());
    }

    /**
     * Stages the drops that must come before an entry, and returns why it cannot be logged as a new one, if so. Call it in the
     * turn in which the log is offered the entry.
     */
    public @Nullable Verdict admit(ShardLog log, Entry entry, Basis basis) {
        Verdict ofHolder = entry.isNamed() ? producers.admit(entry.holder()) : null;
        if (ofHolder != null) {
            return ofHolder;
        }
        if (basis.aliases() < aliases.version()) {
            return Verdict.STALE;
        }
        if (notices.bars(entry)) {
            return Verdict.BARRED;
        }
        boolean waits = holdsAll
                || basis.pending().overlaps(held)
                || (!held.isEmpty() && entry.writesTo(held::contains))
                || filled.bar(entry)
                || (!drops.isEmpty() && entry.writesTo(name -> !drops.stage(name, log)))
                || !creator.admits(log, entry);
        return waits ? Verdict.HELD : null;
    }

    /** Denies a barred append, unless its sender may have taken an alias for an index. It is then told that it is stale. */
    public Append screened(Append append) {
        if (append.isBarredDespite(aliases.version())) {
            throw new Failure(Failure.Kind.DENIED, "the token is limited to other indexes");
        }
        return append;
    }

    private HoldNames.Held hold(HoldNames hold) {
        if (hold.version() > version) {
            hold.names().forEach(name -> heldUntil.merge(name, hold.version(), Math::max));
            reserved.addAll(hold.names());
            gatherHeld();
        }
        return new HoldNames.Held(shards.all().stream()
                .filter(shard -> shard.phase() != OwnedShard.Phase.SEALING)
                .collect(toMap(shard -> shard.number, shard -> new HoldNames.Owned(shard.epoch, shard.next()))));
    }

    /** Only the metadata ends a hold. This tells where that has happened. */
    private ReleaseNames.Released release(ReleaseNames release) {
        List<ShardLog> logs = release.version() > version || moves.awaits(release.version())
                ? List.of()
                : shards.all().stream()
                        .flatMap(shard -> Stream.ofNullable(shard.writableLog()))
                        .toList();
        return new ReleaseNames.Released(
                drops.finish(logs, release.version()).stream()
                        .map(ShardLog::shard)
                        .toList(),
                shards.aheadMicros());
    }

    private Aliases.Page pageFrom(String from) {
        if (!from.matches("[0-9]{0,9}")) {
            throw Failure.invalid("a page of aliases starts where an earlier one has said");
        }
        int first = Math.min(sorted.size(), from.isEmpty() ? 0 : Integer.parseInt(from));
        Map<String, Aliases.Alias> part = new TreeMap<>();
        Map<String, List<String>> unwritable = new TreeMap<>();
        int rows = 0;
        for (Map.Entry<String, Aliases.Alias> alias : sorted.subList(first, sorted.size())) {
            if (rows >= Aliases.PAGE_ROWS) {
                return new Aliases.Page(
                        new Aliases(aliases.version(), part), Integer.toString(first + part.size()), unwritable);
            }
            part.put(alias.getKey(), alias.getValue());
            rows += 1 + alias.getValue().former().size();
            if (alias.getValue().index() == null) {
                List<String> indexes = Names.of(metadata.state(), alias.getKey()).targets().stream()
                        .map(Names.Target::index)
                        .toList();
                unwritable.put(alias.getKey(), indexes);
                rows += indexes.size();
            }
        }
        return new Aliases.Page(new Aliases(aliases.version(), part), null, unwritable);
    }

    private boolean ownsSince(int shard, int[] epochs) {
        OwnedShard owned = shards.get(shard);
        return owned != null && shard < epochs.length && owned.epoch >= epochs[shard];
    }

    private LastEntries.Found find(LastEntries asked) {
        List<LastEntries.Last> found = new ArrayList<>();
        LastEntries.Holder holder = asked.holder();
        Verdict ofHolder = holder == null
                ? null
                : producers.admit(new ProducerEpoch(asked.producer().issuedMicros(), holder.epoch()));
        if (ofHolder == Verdict.FENCED) {
            throw ProducerEpoch.fenced();
        }
        boolean waits = ofHolder != null || asked.current().overlaps(held);
        for (int shard : new TreeSet<>(asked.shards())) {
            ShardLog log = holder == null || ownsSince(shard, holder.shardEpochs()) ? shards.writableLog(shard) : null;
            LastEntries.Last last = log == null || waits ? null : log.lastEntry(asked.producer());
            if (last != null) {
                found.add(last);
            }
        }
        LastEntries.Notice notice = asked.notice();
        boolean setsBars = metadata.state().format() >= LastEntries.Notice.BALLOTS_LEVEL;
        return new LastEntries.Found(
                aliases.version(), found, notice == null ? null : notices.take(asked.producer(), notice, setsBars));
    }
}
