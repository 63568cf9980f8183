package dev.shardlog.cluster;

import dev.shardlog.log.Chain;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Failure;
import java.util.Map;
import java.util.Set;

/**
 * Turns the newest state that a recovery has found into the first of a new timeline. The lost history may have gone on from that
 * state, so every counter that names something jumps further than it can have counted. Ids that are versions follow the version.
 *
 * @param timeline the new one. Those between it and the state's may have run too
 * @param gaps the shards that skip the positions that may have been given unseen
 * @param nodes all that the cluster has from now on, of the metadata members and of those that the state does not know
 * @param lost the nodes that will not start
 */
public record TimelineJump(
        ClusterState found, int timeline, long era, Set<Integer> gaps, Map<String, Role> nodes, Set<String> lost) {
    /** Over a year of 30,000 commits a second. */
    private static final long LONG_STEP = 1L << 40;

    /** A month of one takeover a second, and room for some 500 timelines. */
    private static final int INT_STEP = 1 << 22;

    /** A partition's id has nine digits at most. */
    private static final int PARTITION_STEP = 1_000_000;

    private static final int MAX_TIMELINES = 500;

    /** Throws if the counters cannot jump that far. */
    public static void requireRoomFor(int timeline) {
        if (timeline > MAX_TIMELINES) {
            throw Failure.conflict("the cluster has been recovered " + MAX_TIMELINES + " times, which is the limit");
        }
    }

    /** The timeline that made a version of the metadata. */
    public static int timelineOf(long version) {
        return (int) (version / LONG_STEP);
    }

    /** The Raft term that the timeline begins in. */
    public int firstTerm() {
        return timeline * INT_STEP;
    }

    /** What a counter of 64 bits jumps by. */
    public long step() {
        return timelines() * LONG_STEP;
    }

    private int timelines() {
        return timeline - timelineOf(found.version());
    }

    /** @param own the changes to values that other modules keep, and the line for the history */
    public ClusterState firstState(Command... own) {
        // Chains are marked first. A lost writer's shards get new epochs, which would make its last segments dead.
        ClusterState state = withCountersJumped();
        for (Member member : found.members().values()) {
            if (lost.contains(member.name()) || isReplaced(member.name(), member.role())) {
                state = state.apply(new MemberCommand.Judge(member.name(), member.incarnation(), Liveness.LOST));
            }
        }
        Draft draft = new Draft(new Draft(state, false).finishAt(found.version() + step() - 1), false);
        Eras.restart(draft, era);
        ArchiveState.restart(draft, timeline);
        Recoveries.add(draft, found.version());
        ServingNodes.endRuns(draft);
        Voters.forget(draft);
        found.members().values().stream()
                .filter(member -> member.role() == Role.OBJECT_LOG && member.incarnation() != 0)
                .forEach(service -> draft.fences().add(service.incarnation()));
        draft.settings = draft.settings.expecting(expected -> {
            expected.entrySet().removeIf(node -> isReplaced(node.getKey(), node.getValue()));
            nodes.forEach((name, role) -> {
                if (role == Role.METADATA || !found.members().containsKey(name)) {
                    expected.put(name, role);
                }
            });
            // Rebuilds would wait for such a broker to join.
            expected.entrySet()
                    .removeIf(node -> node.getValue() == Role.BROKER
                            && lost.contains(node.getKey())
                            && !found.members().containsKey(node.getKey()));
        });
        for (Command command : own) {
            command.applyTo(draft);
        }
        return draft.finish();
    }

    private boolean isReplaced(String name, Role role) {
        return role == Role.METADATA && !nodes.containsKey(name);
    }

    private ClusterState withCountersJumped() {
        Draft draft = new Draft(found, false);
        draft.shards().replaceAll(shard -> {
            Chain chain = shard.chain();
            return shard.with(chain.recovering(
                    jumped(chain.epoch(), INT_STEP), jumped(chain.copies(), INT_STEP), gaps.contains(shard.number())));
        });
        draft.order = new ClusterState.Order(draft.order.version() + step());
        Layout layout = draft.layout;
        if (!layout.isEmpty()) {
            draft.layout = new Layout(
                    layout.version() + step(),
                    layout.partitions(),
                    layout.next(),
                    jumped(layout.unusedId(), PARTITION_STEP),
                    layout.stale());
        }
        return draft.finish();
    }

    private int jumped(int counter, int step) {
        return Math.addExact(counter, Math.multiplyExact(timelines(), step));
    }
}
