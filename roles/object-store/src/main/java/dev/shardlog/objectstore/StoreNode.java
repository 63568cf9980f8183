package dev.shardlog.objectstore;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.io.IOException;
import java.util.List;

/** One node of the replicated store, without its HTTP side. */
final class StoreNode {
    private final Shelf shelf;
    private final Quorums quorums;
    private final Mender mender;

    /** Every node is given the same {@code nodes} in the same order, for life. */
    StoreNode(Loop loop, Network network, Network bulk, Disk disk, List<Address> nodes, int self, StoreTuning tuning)
            throws IOException {
        Peers peers = new Peers(loop, network, bulk, nodes, self);
        shelf = new Shelf(loop, disk, tuning);
        Replica replica = new Replica(loop, peers, shelf);
        quorums = new Quorums(loop, peers, key -> shelf.get(key) != null);
        mender = new Mender(loop, peers, shelf, replica, tuning);
        new Scrubber(loop, shelf, replica, tuning.scrubBytesPerSecond()).start();
    }

    Quorums quorums() {
        return quorums;
    }

    Shelf shelf() {
        return shelf;
    }

    /** What an operator should know first; empty if all is well. */
    String trouble() {
        return shelf.isFull() ? "free disk space" : waitingFor();
    }

    /** Why this node is not whole, in words for an operator; empty if it is. */
    String waitingFor() {
        if (!mender.waitingFor().isEmpty() || shelf.damaged().isEmpty()) {
            return mender.waitingFor();
        }
        return "a sound copy of " + shelf.damaged().size() + " damaged objects, such as '"
                + shelf.damaged().first() + "'";
    }
}
