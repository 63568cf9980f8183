package dev.shardlog.writer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.documents.mapping.Reservations;
import dev.shardlog.log.ShardLog;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.EndingNames;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LastEntries;
import dev.shardlog.runtime.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sees that a write is logged only where its name means what its sender took it to mean. It keeps out new entries whose senders
 * resolved names by older {@link Aliases} than this writer knows, and writes to {@linkplain Reservations reserved} names. A write to
 * a name that is being deleted goes behind its shard's drop.
 */
final class AliasFence {
    /** What an {@link Append} says of the names in its entries. */
    record Basis(long aliases, boolean settled) {}

    private final OwnedShards shards;
    private final AliasHistory history = new AliasHistory();
    private final DueDrops drops = new DueDrops();

    /** The names that a gateway has warned of, each with the version of the aliases that reserves it. */
    private final Map<String, Long> warnedOf = new HashMap<>();

    /** While names are reserved: the position below which each log may hold writes to them. */
    private final Map<ShardLog, Long> reservedFrom = new HashMap<>();

    private Aliases aliases = Aliases.NONE;
    private NavigableMap<String, Aliases.Alias> sorted = new TreeMap<>();
    private Set<String> reserved = Set.of();

    AliasFence(OwnedShards shards) {
        this.shards = shards;
    }

    void serve(Network network) {
        network.serve(Aliases.Lookup.class, lookup -> completedFuture(pageFrom(lookup.from())));
        network.serve(EndingNames.class, ending -> completedFuture(hear(ending)));
        network.serve(LastEntries.class, asked -> completedFuture(find(asked)));
    }

    /** Call it in the same turn that gives up the shards which this state has taken away, or a refusal would not bind their next owner. */
    void follow(ClusterState state) {
        drops.follow(state);
        reserved = Reservations.names(state);
        Aliases latest = history.of(state);
        if (latest.version() != aliases.version()) {
            aliases = latest;
            warnedOf.values().removeIf(version -> version <= latest.version());
            sorted = new TreeMap<>(latest.byName());
            for (OwnedShard shard : shards.all()) {
                ShardLog log = shard.log();
                if (log != null) {
                    reservedFrom.put(log, log.next());
                }
            }
        }
        if (reserved.isEmpty()) {
            reservedFrom.clear();
        }
    }

    /**
     * Stages the drops that must come before an entry, and returns why it cannot be logged as a new one, if so. Call it in the
     * turn in which the log is offered the entry.
     */
    @Nullable
    Verdict admit(ShardLog log, Entry entry, Basis basis) {
        if (basis.aliases() < aliases.version()) {
            return Verdict.STALE;
        }
        // A later version may have ended a name's generation, whose drop this writer does not know to be due.
        boolean waits = (basis.aliases() > aliases.version() && !basis.settled())
                || (!warnedOf.isEmpty() && entry.writesTo(warnedOf::containsKey))
                || ((!reserved.isEmpty() || !drops.isEmpty())
                        && entry.writesTo(name -> reserved.contains(name) || !drops.stage(name, log)));
        return waits ? Verdict.OUT_OF_ORDER : null;
    }

    private EndingNames.Heard hear(EndingNames ending) {
        if (ending.aliases() > aliases.version()) {
            ending.names().forEach(name -> warnedOf.merge(name, ending.aliases(), Math::max));
        }
        return new EndingNames.Heard(shards.all().stream()
                .filter(shard -> shard.phase() != OwnedShard.Phase.SEALING)
                .collect(toMap(shard -> shard.number, shard -> shard.epoch)));
    }

    private Aliases.Page pageFrom(String name) {
        Map<String, Aliases.Alias> part = new TreeMap<>();
        int rows = 0;
        for (Map.Entry<String, Aliases.Alias> alias : sorted.tailMap(name).entrySet()) {
            if (rows >= Aliases.PAGE_ROWS) {
                return new Aliases.Page(new Aliases(aliases.version(), part, Set.of()), alias.getKey());
            }
            part.put(alias.getKey(), alias.getValue());
            rows += 1 + alias.getValue().former().size();
        }
        return new Aliases.Page(new Aliases(aliases.version(), part, aliases.ending()), null);
    }

    private LastEntries.Found find(LastEntries asked) {
        List<LastEntries.Last> found = new ArrayList<>();
        for (int shard : asked.shards()) {
            ShardLog log = shards.writableLog(shard);
            // Whoever has reserved a name goes on to ask for the tails, which must cover every write to it.
            LastEntries.Last last = log == null || log.tail() < reservedFrom.getOrDefault(log, 0L)
                    ? null
                    : log.lastEntry(asked.producer());
            if (last != null) {
                found.add(last);
            }
        }
        return new LastEntries.Found(aliases.version(), found);
    }
}
