package dev.shardlog.writer.names;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Release;
import dev.shardlog.documents.mapping.Capacity;
import dev.shardlog.documents.mapping.Creations;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Effects;
import dev.shardlog.log.ShardLog;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Commits the {@linkplain Creations creation} of an index before its first write is logged. That write is turned away meanwhile. */
final class IndexCreator {
    private static final int MOST_IN_COMMAND = 128;

    private final Loop loop;
    private final Metadata metadata;
    private final Trigger commit;

    /** Indexes of the present state that writes have named. */
    private final Set<String> present = new HashSet<>();

    /** Scopes, so that a wish cannot bring back an index that has been created and deleted since. */
    private final SequencedSet<String> wanted = new LinkedHashSet<>();

    private ClusterState state = ClusterState.UNCREATED;
    private @Nullable Creations creations;
    private boolean committing;

    IndexCreator(Loop loop, Metadata metadata) {
        this.loop = loop;
        this.metadata = metadata;
        this.commit = new Trigger(loop, Duration.ZERO, this::commit);
    }

    void follow(ClusterState latest) {
        state = latest;
        creations = null;
        present.clear();
    }

    /** Returns whether the log may be offered an entry, and otherwise asks for its indexes. A resend creates none. */
    boolean admits(ShardLog log, Entry entry) {
        if (state.layout().isEmpty() || !entry.writesTo(this::canCreate) || !log.isNew(entry)) {
            return true;
        }
        Set<String> missing = new TreeSet<>();
        for (Write write : entry.writes()) {
            if (missing.size() < Capacity.MAX_INDEXES
                    && !missing.contains(write.index())
                    && canCreate(write.index())
                    && Effects.createsIndex(
                            write, Names.presentScope(state, write.index()), Release.rulesAt(state.format()))) {
                missing.add(write.index());
            }
        }
        missing.stream()
                .limit(Capacity.MAX_INDEXES - wanted.size())
                .forEach(name -> wanted.add(Names.presentScope(state, name)));
        commit.request();
        return missing.isEmpty();
    }

    private boolean canCreate(String name) {
        if (present.contains(name)) {
            return false;
        }
        if (Names.isIndex(state, name)) {
            present.add(name);
            return false;
        }
        return creations().canCreate(name);
    }

    private Creations creations() {
        if (creations == null) {
            creations = new Creations(state);
        }
        return creations;
    }

    /** A commit that fails is not repeated, since the senders ask again for as long as they care. */
    private void commit() {
        while (!committing && !wanted.isEmpty()) {
            List<String> scopes = wanted.stream().limit(MOST_IN_COMMAND).toList();
            scopes.forEach(wanted::remove);
            Command.Put command = creations().command(scopes);
            if (command != null) {
                committing = true;
                loop.after(metadata.commit(command), () -> {
                    committing = false;
                    commit.request();
                });
            }
        }
    }
}
