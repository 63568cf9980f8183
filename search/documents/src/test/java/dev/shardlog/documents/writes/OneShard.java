package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Invariants;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One replica of one shard in a map, with the metadata's state machine at hand. */
final class OneShard implements Documents {
    final Map<String, Document> stored = new TreeMap<>();
    final List<LogRecord> log = new ArrayList<>();
    final Mappings mappings = new Mappings();
    Notes notes = new Notes(this, 0, 0);
    ClusterState state = ClusterState.UNCREATED.apply(new Command.Create(
            new Settings("test", 1, 1, 1000, new TreeMap<>(Map.of("indexer-1", Role.INDEXER))),
            List.of(new BackendSpec("brokers", Role.BROKER)),
            "brokers"));
    int commits;
    int amended;

    /** Whether writes may change skeletons alone. */
    boolean cuts = true;

    Outcome apply(Write write) throws IOException {
        return apply(LogRecord.LATEST_RULES, List.of(write)).getFirst();
    }

    /** Applies the writes as one page of the log. */
    List<Outcome> apply(int rules, List<Write> writes) throws IOException {
        List<LogRecord> page = new ArrayList<>();
        writes.forEach(write -> page.add(new LogRecord(log.size() + page.size(), 0, write, rules)));
        return applyPage(page);
    }

    List<Outcome> applyPage(List<LogRecord> page) throws IOException {
        List<Outcome> outcomes = new ArrayList<>();
        while (outcomes.size() < page.size()) {
            Effects effects = new Effects(this, mappings, state);
            Effects.ShardEffects shard = effects.of(notes);
            Outcome outcome = shard.apply(page.get(outcomes.size()));
            if (outcome != null) {
                outcomes.add(outcome);
                continue;
            }
            shard.plan(page.subList(outcomes.size(), page.size()), Precedence.NONE);
            Command.Put proposal = effects.proposal();
            Invariants.require(Wire.encode(proposal).length < MetadataProtocol.MAX_PATCH_BYTES, "a command fits");
            state = state.apply(proposal);
            commits++;
        }
        log.addAll(page);
        return outcomes;
    }

    @Nullable
    String source(String id) {
        Document document = find("shop", id);
        return document == null ? null : new String(document.source(), UTF_8);
    }

    Mapping mapping() {
        return mappings.resolve(state, "shop");
    }

    @Override
    public @Nullable Document find(String scope, String id) {
        return stored.get(scope + "/" + id);
    }

    private record Located(Document whole, long version, long seqNo, byte[] skeleton, int textBytes)
            implements StoredDocument {}

    @Override
    public @Nullable StoredDocument locate(String scope, String id) {
        Document document = find(scope, id);
        if (document == null) {
            return null;
        }
        Mapping mapping = mappings.find(state, scope);
        Cut cut = mapping == null || !cuts ? Cut.allText(document.source()) : Cut.of(mapping, document.source());
        return new Located(document, document.version(), document.seqNo(), cut.skeleton(), cut.textBytes());
    }

    @Override
    public void amend(Mapping mapping, String id, long version, long seqNo, Amendment amendment) {
        byte[] text = Cut.of(mapping, find(mapping.index(), id).source()).text();
        put(0, mapping, id, new Document(id, version, seqNo, Cut.join(amendment.skeleton(), text)));
        amended++;
    }

    @Override
    public void put(int shard, Mapping mapping, String id, @Nullable Document now) {
        stored.compute(mapping.index() + "/" + id, (key, old) -> now);
    }

    @Override
    public void purge(int shard, String scope, long beforeMicros) {
        stored.entrySet()
                .removeIf(entry -> entry.getKey().startsWith(scope + "/")
                        && entry.getValue().seqNo() < beforeMicros);
    }

    @Override
    public boolean isFull(int shard) {
        return false;
    }
}
