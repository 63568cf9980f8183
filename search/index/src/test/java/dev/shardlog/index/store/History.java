package dev.shardlog.index.store;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.writes.Amendment;
import dev.shardlog.documents.writes.Cut;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Documents;
import dev.shardlog.documents.writes.Effects;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.documents.writes.Precedence;
import dev.shardlog.documents.writes.StoredDocument;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The plain model: a log of two shards, and every state of every document in a map. It never uses a skeleton. */
final class History implements Documents {
    static final List<Integer> SHARDS = List.of(0, 1);

    /** A document's states, by the position of the write that made each. */
    record Life(int shard, String scope, String id, NavigableMap<Long, Optional<Document>> states) {
        @Nullable
        Document before(long position) {
            Map.Entry<Long, Optional<Document>> last = states.lowerEntry(position);
            return last == null ? null : last.getValue().orElse(null);
        }
    }

    private record Whole(Document whole, long version, long seqNo, byte[] skeleton, int textBytes)
            implements StoredDocument {}

    final List<List<LogRecord>> log = List.of(new ArrayList<>(), new ArrayList<>());
    final List<List<Outcome>> outcomes = List.of(new ArrayList<>(), new ArrayList<>());
    final Map<String, Life> lives = new TreeMap<>();
    final Mappings mappings = new Mappings();
    ClusterState state = ClusterState.UNCREATED.apply(new Command.Create(
            new Settings("test", SHARDS.size(), 1, 1000, new TreeMap<>(Map.of("indexer-1", Role.INDEXER))),
            List.of(new BackendSpec("brokers", Role.BROKER)),
            "brokers"));

    private final List<Notes> notes = List.of(new Notes(this, 0, 0), new Notes(this, 1, 0));
    private long position;
    private long nowMicros;

    void append(Write write) throws IOException {
        int shard = write.shard(SHARDS.size());
        position = log.get(shard).size();
        nowMicros += 300_000;
        LogRecord record = new LogRecord(position, nowMicros, write);
        log.get(shard).add(record);
        while (true) {
            Effects effects = new Effects(this, mappings, state);
            Effects.ShardEffects ofShard = effects.of(notes.get(shard));
            Outcome outcome = ofShard.apply(record);
            if (outcome != null) {
                outcomes.get(shard).add(outcome);
                return;
            }
            ofShard.plan(List.of(record), Precedence.NONE);
            state = state.apply(effects.proposal());
        }
    }

    @Nullable
    Mapping mappingOf(String scope) {
        return mappings.find(state, scope);
    }

    @Override
    public @Nullable StoredDocument locate(String scope, String id) {
        Life life = lives.get(scope + "/" + id);
        Document now = life == null ? null : life.before(Long.MAX_VALUE);
        return now == null
                ? null
                : new Whole(
                        now,
                        now.version(),
                        now.seqNo(),
                        Cut.allText(now.source()).skeleton(),
                        now.source().length);
    }

    @Override
    public void put(int shard, Mapping mapping, String id, @Nullable Document now) {
        lives.computeIfAbsent(mapping.index() + "/" + id, key -> new Life(shard, mapping.index(), id, new TreeMap<>()))
                .states()
                .put(position, Optional.ofNullable(now));
    }

    @Override
    public void amend(Mapping mapping, String id, long version, long seqNo, Amendment amendment) {
        throw new AssertionError("a document that is all text was amended");
    }

    @Override
    public void purge(int shard, String scope, long beforeMicros) {
        for (Life life : lives.values()) {
            Document now = life.before(Long.MAX_VALUE);
            if (life.shard() == shard
                    && life.scope().equals(scope)
                    && now != null
                    && (beforeMicros == EVERYTHING || Notes.hasExpired(now.seqNo(), beforeMicros))) {
                life.states().put(position, Optional.empty());
            }
        }
    }

    @Override
    public boolean isFull(int shard) {
        return false;
    }
}
