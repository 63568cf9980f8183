package dev.shardlog.objectstore;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One node of the replicated store, without its HTTP side. */
final class StoreNode {
    private final LocalObjects local;
    private final Quorums quorums;
    private final AntiEntropy antiEntropy;

    /** Every node is given the same {@code nodes} in the same order, for life. */
    StoreNode(
            Loop loop,
            Network network,
            Network bulk,
            Disk disk,
            List<Address> nodes,
            int self,
            String zone,
            StoreTuning tuning)
            throws IOException {
        StorePeers peers = new StorePeers(loop, network, bulk, nodes, self, zone);
        local = new LocalObjects(loop, disk, new InventoryFiles.Place(self, nodes.size()), tuning);
        StoreReplica replica = new StoreReplica(loop, peers, local, tuning.mostTombstones());
        quorums = new Quorums(loop, peers, key -> local.get(key) != null);
        antiEntropy = new AntiEntropy(loop, peers, local, replica, tuning);
        network.serve(CreateStore.class, request -> create());
        new ObjectScrubber(loop, local, replica, tuning.scrubBytesPerSecond()).start();
    }

    CompletableFuture<Done> create() {
        antiEntropy.declareNew();
        return local.isBlank()
                ? failedFuture(Failure.retryable("the object store is not ready: " + waitingFor()))
                : Done.now();
    }

    Quorums quorums() {
        return quorums;
    }

    LocalObjects local() {
        return local;
    }

    /** What an operator should know first; empty if all is well. */
    String trouble() {
        return local.space().isFull() ? "free disk space" : waitingFor();
    }

    /** What keeps health from green although this node serves. */
    List<String> problems() {
        return antiEntropy.problems();
    }

    /** Why this node is not whole, in words for an operator; empty if it is. */
    String waitingFor() {
        if (!antiEntropy.waitingFor().isEmpty()) {
            return antiEntropy.waitingFor();
        }
        if (local.damaged().isEmpty()) {
            return local.hasCompleteInventory() ? "" : "disk space, to record that it has caught up";
        }
        return "a sound copy of " + local.damaged().size() + " damaged or missing objects, such as '"
                + local.damaged().first() + "'";
    }
}
