package dev.shardlog.indexer.replay;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Deletion;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Drops;
import dev.shardlog.documents.writes.Effects;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.index.store.IndexScan;
import dev.shardlog.index.store.ScratchStore;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Invariants;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** One index in a scratch store, to which the log is applied by the replicas' own rules. It proposes nothing. For one thread. */
final class ReplayedIndex {
    private final ScratchCopy copy;
    private final String scope;
    private final String name;

    /** Its own, since the drops that it replays are no news to the node's searches. */
    private final Mappings mappings = new Mappings();

    /** The shards in which the replay has come to the index's drop. */
    private final Set<Integer> ended = new HashSet<>();

    private @Nullable IndexScan reading;

    ReplayedIndex(ScratchCopy copy, String scope) {
        this.copy = copy;
        this.scope = scope;
        this.name = Names.nameOf(scope);
    }

    /** Returns the position that it has reached. That is short of the slice's end and the stop only if a write waits for the metadata. */
    long apply(ClusterState state, int shard, long from, LogSource.Slice slice, long stop) throws IOException {
        if (mappings.find(state, scope) == null) {
            throw Failure.invalid("the mapping of [" + name + "] is no longer kept");
        }
        ScratchStore open = copy.store();
        Effects.ShardEffects effects = new Effects(open.documents(), mappings, state).of(notesOf(shard));
        if (slice.isGap()) {
            crossGap(state, shard, slice.next());
            return Math.min(stop, slice.next());
        }
        long position = from;
        for (LogRecord record : slice.records().get()) {
            if (record.position() >= stop) {
                break;
            }
            Invariants.require(record.position() == position, "a shard is replayed without gaps");
            if (matters(shard, record.write())) {
                if (effects.apply(record) == null) {
                    break;
                }
                open.makeRoom();
            }
            position++;
        }
        return position;
    }

    /** Its own drop does not, nor anything after that, so an instant during its deletion gives its last state. */
    private boolean matters(int shard, Write write) throws IOException {
        if (!write.index().equals(name)) {
            return false;
        }
        if (write.op() == Op.DROP && Drops.generationOf(write) >= Names.generationOf(scope)) {
            ended.add(shard);
        }
        return !ended.contains(shard) && (write.op() == Op.DROP || generationIn(shard) == Names.generationOf(scope));
    }

    /** A gap may have taken drops. */
    private void crossGap(ClusterState state, int shard, long to) throws IOException {
        for (Deletion deletion : Deletion.all(state).values()) {
            Integer generation = deletion.generations().get(name);
            if (generation != null && deletion.positions()[shard] < to) {
                if (generation >= Names.generationOf(scope)) {
                    ended.add(shard);
                } else {
                    notesOf(shard).drop(name, generation);
                }
            }
        }
    }

    /** Gives the next of the documents that a shard has now, and returns whether there was one. */
    boolean giveNext(int shard, Consumer<Document> taker) throws IOException {
        if (reading == null) {
            if (generationIn(shard) > Names.generationOf(scope)) {
                throw Snapshot.unusable("the base is from after [" + name + "] was deleted");
            }
            if (generationIn(shard) < Names.generationOf(scope) && !ended.contains(shard)) {
                throw Failure.invalid(
                        "at that time [" + name + "] was an alias, or an index whose mapping is no longer kept");
            }
            reading = copy.store().read(shard, scope);
        }
        if (reading.giveNext(taker)) {
            return true;
        }
        reading.close();
        reading = null;
        return false;
    }

    private int generationIn(int shard) throws IOException {
        return Names.generationOf(requireNonNull(notesOf(shard).scopeOf(name)));
    }

    private Notes notesOf(int shard) {
        return copy.notesOf(shard);
    }

    void close() {
        IOUtils.closeWhileHandlingException(reading);
    }
}
