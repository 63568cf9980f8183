package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.EpochStarts;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.backends.DurableEnds.End;
import dev.shardlog.cluster.backends.LostWrites.Stretch;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Compares a witness's notes with the chains, since a takeover may have gone on without hearing it. A note says only what a backend
 * had synced on enough disks, and a takeover keeps all of that, acknowledged or not. So a note that passes the next owner's first position
 * proves {@link LostWrites}. A gap puts that position beyond every note.
 */
final class NoteAudit {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final int MAX_AT_ONCE = 64;

    private final Loop loop;
    private final Loop notesLoop;
    private final Metadata metadata;
    private final String witness;
    private final DurableEnds notes;
    private boolean reporting;

    /** It lives on the metadata's loop, and touches the notes only on theirs. */
    NoteAudit(Loop loop, Metadata metadata, String witness, Loop notesLoop, DurableEnds notes) {
        this.notesLoop = notesLoop;
        this.loop = loop;
        this.metadata = metadata;
        this.witness = witness;
        this.notes = notes;
        Trigger audit = new Trigger(loop, PERIOD, this::audit);
        metadata.onChange(audit::request);
        loop.every(PERIOD, audit::request);
    }

    private void audit() {
        ClusterState state = metadata.state();
        notesLoop.execute(() -> {
            List<Stretch> found = compareWith(state);
            if (!found.isEmpty()) {
                loop.execute(() -> report(state, found));
            }
        });
    }

    private List<Stretch> compareWith(ClusterState state) {
        LostWrites known = LostWrites.of(state);
        List<Stretch> found = new ArrayList<>();
        for (int shard : state.shardNumbers()) {
            for (End note : notes.allOf(shard)) {
                OptionalLong next = EpochStarts.after(state, shard, note.epoch());
                if (next.isPresent()) {
                    Stretch beyond =
                            new Stretch(shard, note.epoch(), next.getAsLong(), note.position(), witness, false);
                    if (beyond.to() <= beyond.from() || known.has(beyond)) {
                        notes.settle(shard, note);
                    } else if (found.size() < MAX_AT_ONCE) {
                        found.add(beyond);
                    }
                }
            }
        }
        return found;
    }

    private void report(ClusterState state, List<Stretch> found) {
        if (!reporting) {
            reporting = true;
            Command report = new Command.Signed(witness, metadata.nowMicros(), LostWrites.add(state, found));
            loop.after(
                    metadata.commit(new Command.Ordered(Long.MAX_VALUE, LostWrites.SUBJECTS, report)),
                    () -> reporting = false);
        }
    }
}
