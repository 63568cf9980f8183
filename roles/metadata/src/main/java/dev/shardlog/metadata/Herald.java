package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Seating;
import dev.shardlog.cluster.feed.MetadataProtocol.NameMembers;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.util.List;

/** While this member leads, it tells the nodes that are away who votes. Every member that they know may have been turned off. */
record Herald(Loop loop, Network network, Consensus consensus, Feed feed, List<Address> voters) {
    /** Until the first change, each node's configuration names the members. */
    void startAfter(Image.Snapshot first) {
        if (Seating.wasEverChanged(first.ledger().state())) {
            loop.every(loop.timings().dial(), this::call);
        }
    }

    private void call() {
        if (!consensus.leads()) {
            return;
        }
        ClusterState state = feed.state();
        state.members().values().stream()
                .filter(node -> !node.up() && !state.hasLeft(node.name()))
                .forEach(node -> loop.detach(network.call(
                        node.address(), new NameMembers(voters), loop.timings().dial())));
    }
}
