package dev.shardlog.metadata;

import dev.shardlog.metadata.Image.Snapshot;
import dev.shardlog.runtime.Loop;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.io.IOException;
import java.util.List;

/** Gives MicroRaft the {@link MemberStore}. Any error stops the node, a full disk included. */
final class RaftStorage implements RaftStore {
    private final Loop loop;
    private final MemberStore store;

    RaftStorage(Loop loop, MemberStore store) {
        this.loop = loop;
        this.store = store;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) throws IOException {
        if (state.getTerm() > store.term()) {
            store.add(new Change.Term(state.getTerm()));
            flush();
        }
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        store.add(new Change.Append(entries.stream().map(RaftCodec::entry).toList()));
    }

    /** A snapshot is one chunk. */
    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        store.addSnapshot(new Snapshot(chunk.getIndex(), chunk.getTerm(), (ReplicatedState) chunk.getOperation()));
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        store.add(new Change.Truncate(index));
    }

    @Override
    public void flush() throws IOException {
        try {
            store.flush();
        } catch (IOException | RuntimeException fatal) {
            loop.fail(fatal);
            throw fatal;
        }
    }

    @Override
    public void truncateLogEntriesUntil(long index) {
        // Adding the snapshot dropped them.
    }

    @Override
    public void deleteSnapshotChunks(long index, int count) {
        // A snapshot of one chunk is never left half received.
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
        // The gate has stored it.
    }

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
        // The gate has stored them, and they change only there.
    }
}
