package dev.shardlog.writer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.log.ShardLog;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.LastEntries;
import dev.shardlog.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Keeps out new entries whose senders resolved names by older {@link Aliases} than this writer knows. */
final class AliasFence {
    private final OwnedShards shards;
    private final AliasHistory history = new AliasHistory();
    private Aliases aliases = Aliases.NONE;
    private NavigableMap<String, Aliases.Alias> sorted = new TreeMap<>();

    AliasFence(OwnedShards shards) {
        this.shards = shards;
    }

    void serve(Network network) {
        network.serve(Aliases.Lookup.class, lookup -> completedFuture(pageFrom(lookup.from())));
        network.serve(LastEntries.class, asked -> completedFuture(find(asked)));
    }

    /** Call it in the same turn that gives up the shards which this state has taken away, or a refusal would not bind their next owner. */
    void follow(ClusterState state) {
        Aliases latest = history.of(state);
        if (latest.version() != aliases.version()) {
            aliases = latest;
            sorted = new TreeMap<>(latest.byName());
        }
    }

    boolean isStale(Append append) {
        return append.aliases() < aliases.version();
    }

    private Aliases.Page pageFrom(String name) {
        Map<String, Aliases.Alias> part = new TreeMap<>();
        int rows = 0;
        for (Map.Entry<String, Aliases.Alias> alias : sorted.tailMap(name).entrySet()) {
            if (rows >= Aliases.PAGE_ROWS) {
                return new Aliases.Page(new Aliases(aliases.version(), part), alias.getKey());
            }
            part.put(alias.getKey(), alias.getValue());
            rows += 1 + alias.getValue().former().size();
        }
        return new Aliases.Page(new Aliases(aliases.version(), part), null);
    }

    private LastEntries.Found find(LastEntries asked) {
        List<LastEntries.Last> found = new ArrayList<>();
        for (int shard : asked.shards()) {
            ShardLog log = shards.writableLog(shard);
            LastEntries.Last last = log == null ? null : log.lastEntry(asked.producer());
            if (last != null) {
                found.add(last);
            }
        }
        return new LastEntries.Found(aliases.version(), found);
    }
}
