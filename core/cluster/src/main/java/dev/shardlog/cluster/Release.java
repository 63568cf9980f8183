package dev.shardlog.cluster;

import dev.shardlog.protocol.LogRecord;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Gates;
import dev.shardlog.runtime.Levels;
import java.util.function.ToIntFunction;

/**
 * What one release knows of formats. A cluster has one {@linkplain ClusterState#format format level}, which an operator
 * raises once every node knows the next. Until then no node may send a command, or store a record or a field, that the
 * next level brings.
 *
 * @param format the highest level that it knows
 * @param levelOf the level that a command needs
 */
public record Release(int format, ToIntFunction<Command> levelOf) {
    /** That of all that releases up to 0.4.0 stored. */
    public static final int FIRST_FORMAT = 1;

    private static final int LEVEL_WITHOUT_NEW_RULES = 5;

    public static final Release CURRENT = new Release(Levels.OWN.highest(), Gates::levelOf);

    /** The {@link LogRecord#rules} that writers log under at a level. Later rules come with a later level. */
    public static int rulesAt(int level) {
        int levelsWithNewRules = level - FIRST_FORMAT - (level >= LEVEL_WITHOUT_NEW_RULES ? 1 : 0);
        return Math.min(LogRecord.LATEST_RULES, LogRecord.ONE_SPELLING_RULES + levelsWithNewRules);
    }

    /** Stops a node that meets a cluster whose records it may misread. */
    public void requireKnown(int level) {
        if (level > format) {
            throw new IllegalStateException(
                    "this cluster is at format " + level + ", and this release of shardlog knows" + " formats up to "
                            + format + "; start this node with a newer release");
        }
    }

    /** Any command raises a cluster of 0.6.0 or earlier, whose nodes have all stopped, to the least level that this release runs at. */
    int raised(int level) {
        return level < Levels.FIRST_SHARED ? Levels.below(format) : level;
    }

    /** Refuses to work in a cluster whose last upgrade was never finalised, and which may still have nodes that are two releases old. */
    public void requireServed(int level) {
        if (raised(level) < Levels.below(format)) {
            throw Failure.conflict("this cluster is at format " + level + ", and this release of shardlog needs "
                    + Levels.below(format) + "; run 'shardlog set format=latest' on the previous release first");
        }
    }

    /** Refuses a command that some node of a cluster in this state may not know. */
    public void requireAllowed(Command command, ClusterState state) {
        requireServed(state.format());
        int needed = state.format() < format ? levelOf.applyAsInt(command) : 0;
        if (needed > raised(state.format())) {
            throw Failure.conflict("this needs format " + needed + ", and the cluster is at " + state.format()
                    + "; upgrade every node, and run 'shardlog set format=latest'");
        }
    }
}
