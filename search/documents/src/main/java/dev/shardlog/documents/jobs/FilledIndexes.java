package dev.shardlog.documents.jobs;

import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Entry;
import dev.shardlog.runtime.Failure;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The indexes that jobs are filling. Each takes only the writes of its job's runner, since a copy would undo any other. A job begins
 * and changes runner while its index is held, so a writer that lets a write pass knows of the job. It is for one thread.
 */
public final class FilledIndexes {
    /** The runner of a release below this level does not {@linkplain Job.Runner#producer mark its producers}. */
    private static final int LEVEL_OF_MARKS = 6;

    private Map<String, Decoded> known = Map.of();
    private Map<String, Job.Runner> runners = Map.of();
    private long version = -1;

    private record Decoded(long version, @Nullable Job job) {}

    /** Goes by this state from now on. */
    public void follow(ClusterState state) {
        if (state.version() == version) {
            return;
        }
        version = state.version();
        Map<String, Decoded> running = new HashMap<>();
        runners = new HashMap<>();
        for (String name : Bases.holders(state)) {
            long stored = state.versionOf(Job.PREFIX + name);
            Decoded last = known.get(name);
            Decoded now = last != null && last.version == stored ? last : new Decoded(stored, Job.of(state, name));
            running.put(name, now);
            if (now.job != null && isClosedBy(now.job, state)) {
                runners.put(name, now.job.runner());
            }
        }
        known = running;
    }

    private static boolean isClosedBy(Job job, ClusterState state) {
        Member runner = state.members().get(job.runner().node());
        return job.stage() != Job.Stage.LOADING
                && Names.presentScope(state, job.name()).equals(job.order().target())
                && (runner == null || runner.format() >= LEVEL_OF_MARKS);
    }

    public boolean isEmpty() {
        return runners.isEmpty();
    }

    public boolean has(String index) {
        return runners.containsKey(index);
    }

    public static Failure refusal(String index) {
        return Failure.retryable(
                "the write is not in the log: a job is filling [" + index + "], and would undo it; see GET /_log/jobs");
    }

    /** Whether it has to wait for the end of a job. */
    public boolean bar(Entry entry) {
        return !isEmpty()
                && entry.writesTo(index -> {
                    Job.Runner runner = runners.get(index);
                    return runner != null && !runner.hasIssued(entry.producer());
                });
    }
}
