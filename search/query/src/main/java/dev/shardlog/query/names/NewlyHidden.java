package dev.shardlog.query.names;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.documents.jobs.Job;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.query.model.HiddenCopy;
import dev.shardlog.runtime.Failure;
import java.util.Map;
import java.util.TreeMap;

/** The check of one command, that no index begins to hide fields while a job copies its writes to an index that would show them. */
final class NewlyHidden {
    private final ClusterState state;
    private final Mappings mappings;
    private boolean hidesAny;

    NewlyHidden(ClusterState state, Mappings mappings) {
        this.state = state;
        this.mappings = mappings;
    }

    void check(Mapping before, Mapping after) {
        if (before.hidesFields() || !after.hidesFields()) {
            return;
        }
        hidesAny = true;
        for (Job job : Job.all(state).values()) {
            Job.Order order = job.order();
            if (!job.hasEnded()
                    && order.alias() != null
                    && order.source().equals(before.index())
                    && order.target().equals(Names.presentScope(state, job.name()))
                    && new HiddenCopy(after, mappings.find(state, order.target())).shows()) {
                throw Failure.conflict("a job is copying [" + before.name() + "] to [" + job.name()
                        + "], which would show those fields; hide them there first");
            }
        }
    }

    /** The same command, which conflicts if a job has begun since the checks. Each begins with a change of names. */
    Command.Put guarding(Command.Put command) {
        if (!hidesAny) {
            return command;
        }
        Map<String, Long> expected = new TreeMap<>(command.expected());
        expected.put(ValueKey.NAMES_TURN.text(), state.versionOf(ValueKey.NAMES_TURN.text()));
        return new Command.Put(expected, command.writes(), command.removals());
    }
}
