package dev.shardlog.metadata;

import dev.shardlog.metadata.PeerMessage.NotAppended;
import dev.shardlog.runtime.Address;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;

/**
 * Finds where a follower's log leaves the leader's, in one or two round trips. MicroRaft steps back by one entry for each, so after
 * an election a follower that lacked a thousand would count for nothing for many seconds. This only chooses what the leader tries
 * next, and the follower checks that as ever.
 */
final class Backtracking {
    private Backtracking() {}

    /** On the follower: adds how far its log goes. */
    static NotAppended explain(RaftState state, NotAppended refusal) {
        return new NotAppended(
                refusal.term(),
                refusal.expectedIndex(),
                refusal.round(),
                refusal.flow(),
                state.log().lastLogOrSnapshotIndex(),
                state.commitIndex());
    }

    /** On the leader: skips the tries that would fail, and returns the refusal of the last of them, for the library to step back from. */
    static NotAppended skip(RaftState state, Address from, NotAppended refusal) {
        LeaderState leading = state.leaderState();
        FollowerState follower = leading == null ? null : leading.getFollowerStateOrNull(new RaftCodec.Peer(from));
        if (follower == null || refusal.term() != state.term() || refusal.expectedIndex() != follower.nextIndex()) {
            return refusal;
        }
        long tried = refusal.expectedIndex() - 1;
        // A log that is long enough has other entries there. It may have dropped those that it knows to be committed.
        long toTry = refusal.lastIndex() < tried
                ? refusal.lastIndex()
                : Math.max(refusal.committed(), state.log().snapshotIndex());
        if (toTry >= tried || toTry < follower.matchIndex()) {
            return refusal;
        }
        follower.nextIndex(toTry + 2);
        return new NotAppended(
                refusal.term(), toTry + 2, refusal.round(), refusal.flow(), refusal.lastIndex(), refusal.committed());
    }
}
