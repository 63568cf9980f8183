package dev.shardlog.metadata;

import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Release;
import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The disks of members that are stopped, as a recovery reads and replaces them. Every call blocks. */
public final class MemberDisks {
    private final NavigableMap<String, Disk> disks;
    private final MetadataTuning tuning;

    /**
     * @param disks by their members' names
     * @param tuning the one that the members will run with
     */
    public MemberDisks(Map<String, ? extends Disk> disks, MetadataTuning tuning) {
        this.tuning = tuning;
        this.disks = new TreeMap<>(disks);
    }

    /**
     * By member, the newest state that is known to have been committed. Later entries may be those of a deposed leader. An empty
     * disk is left out, and a damaged one gives what it has before the damage.
     *
     * @param wasSeen whether some node has seen exactly this state, which proves it committed
     */
    public NavigableMap<String, ClusterState> read(Predicate<ClusterState> wasSeen) throws IOException {
        Map<String, Image> images = new TreeMap<>();
        for (Map.Entry<String, Disk> disk : disks.entrySet()) {
            images.put(
                    disk.getKey(),
                    MemberStore.read(disk.getValue(), Release.CURRENT).image());
        }
        NavigableMap<String, ClusterState> states = new TreeMap<>();
        images.forEach((name, image) -> states.put(name, committed(image, images.values(), wasSeen)));
        states.values().removeIf(state -> !state.isCreated());
        return states;
    }

    private static ClusterState committed(Image image, Collection<Image> all, Predicate<ClusterState> wasSeen) {
        ReplicatedState replayed = image.snapshot().ledger();
        ClusterState committed = replayed.state();
        for (Image.Entry entry : image.entries()) {
            replayed = replayed.after(entry.decision());
            if (entry.index() == 1 || hasMajority(entry, image, all) || wasSeen.test(replayed.state())) {
                committed = replayed.state();
            }
        }
        return committed;
    }

    /** Raft's rule: most members have taken the entry in the term that made it. Copies of one disk count once. */
    private static boolean hasMajority(Image.Entry entry, Image holder, Collection<Image> all) {
        Image.Seat seat = holder.seat();
        return seat != null
                && all.stream()
                                .filter(image -> image.term() == entry.term()
                                        && image.tip().term() == entry.term()
                                        && image.tip().index() >= entry.index())
                                .map(Image::seat)
                                .distinct()
                                .count()
                        > seat.members().size() / 2;
    }

    /**
     * Replaces what each disk holds, one disk at a time and each atomically. No command or order from before this state acts on it.
     *
     * @param term above every term of the lost history, so that a member which still has that gives way
     */
    public void write(ClusterState state, int term) throws IOException {
        ReplicatedState ledger = new ReplicatedState(CheckedState.of(state), Sessions.startingAt(state.version()));
        // MicroRaft takes snapshots at such multiples, and expects to have some entries from before each.
        long index = state.version() - state.version() % tuning.snapshotEvery();
        Image image = new Image(term, new Image.Snapshot(index, term, ledger), List.of());
        for (Disk disk : disks.values()) {
            MemberStore.write(disk, image);
        }
    }
}
