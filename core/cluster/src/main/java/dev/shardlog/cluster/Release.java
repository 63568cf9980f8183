package dev.shardlog.cluster;

import dev.shardlog.protocol.LogRecord;
import dev.shardlog.runtime.Failure;
import java.util.Map;

/**
 * What one release knows of formats. A cluster has one {@linkplain ClusterState#format format level}, which an operator
 * raises once every node knows the next. Until then no node may send a command, or store a record or a field, that the
 * next level brings.
 *
 * @param format the highest level that it knows
 * @param commands the level that brought each command that is younger than {@link #LEAST_FORMAT}
 */
public record Release(int format, Map<Class<? extends Command>, Integer> commands) {
    /** That of all that releases up to 0.4.0 stored. */
    public static final int FIRST_FORMAT = 1;

    /** That of 0.7.0, which runs beside no earlier release. Any command raises a cluster to it, so no code asks for it. */
    public static final int LEAST_FORMAT = 4;

    public static final Release CURRENT = new Release(LEAST_FORMAT, Map.of());

    /** The {@link LogRecord#rules} that writers log under at a level. Later rules come with a later level. */
    public static int rulesAt(int level) {
        return Math.min(LogRecord.LATEST_RULES, LogRecord.ONE_SPELLING_RULES + level - FIRST_FORMAT);
    }

    /** Stops a node that meets a cluster whose records it may misread. */
    public void requireKnown(int level) {
        if (level > format) {
            throw new IllegalStateException(
                    "this cluster is at format " + level + ", and this release of shardlog knows" + " formats up to "
                            + format + "; start this node with a newer release");
        }
    }

    /** Refuses a command that some node of a cluster in this state may not know. */
    public void requireAllowed(Command command, ClusterState state) {
        int needed = commands.getOrDefault(command.getClass(), FIRST_FORMAT);
        if (needed > state.format()) {
            throw Failure.conflict("this needs format " + needed + ", and the cluster is at " + state.format()
                    + "; upgrade every node, and run 'shardlog set format=latest'");
        }
        if (command instanceof Command.Ordered ordered) {
            requireAllowed(ordered.command(), state);
        } else if (command instanceof Command.Signed signed) {
            requireAllowed(signed.command(), state);
        } else if (command instanceof Command.Noted noted) {
            requireAllowed(noted.command(), state);
        }
    }
}
