package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Release;
import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;

/** Edits the metadata of a stopped cluster. It lies in this package to use the members' own file format. */
public final class StoppedMembers {
    private StoppedMembers() {}

    /** Gives every member the most advanced member's state, as changed, and returns that. */
    public static ClusterState edit(List<? extends Disk> disks, UnaryOperator<ClusterState> change) throws IOException {
        Image best = Image.EMPTY;
        int term = 0;
        for (Disk disk : disks) {
            Image image = MemberStore.read(disk, Release.CURRENT).image();
            best = image.tip().compareTo(best.tip()) > 0 ? image : best;
            term = Math.max(term, image.term());
        }
        ClusterState state = change.apply(best.latest());
        Image.Snapshot changed =
                new Image.Snapshot(best.tip().index(), best.tip().term(), state);
        for (Disk disk : disks) {
            MemberStore.write(disk, new Image(term, changed, List.of()));
        }
        return state;
    }
}
