package dev.shardlog.node.local;

import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.Status.NodeView;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Voters;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Keeps the lists in a local cluster's files up to date, for the nodes that are added later and for a recovery. */
final class MemberLists {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration LIMIT = Duration.ofSeconds(30);

    private MemberLists() {}

    /** Returns once as many members vote as can. It gives up if they do not, since the running nodes need no list. */
    static void update(Path dir, ClusterFile manifest) throws IOException, InterruptedException {
        int members = manifest.nodes(Role.METADATA).size();
        int seats = Voters.seatsFor(members);
        long deadlineNs = System.nanoTime() + LIMIT.toNanos();
        try (HttpApi api = new HttpApi(manifest.urls(), manifest.token(), manifest.trust())) {
            for (; System.nanoTime() - deadlineNs < 0; Thread.sleep(POLL)) {
                Map<String, Address> voters = voters(api, manifest);
                if (voters.size() == seats) {
                    for (ClusterFile.Entry node : manifest.nodes()) {
                        Blueprint.relist(dir, node.name(), voters);
                    }
                    return;
                }
            }
        }
    }

    private static Map<String, Address> voters(HttpApi api, ClusterFile manifest) {
        List<NodeView> nodes;
        try {
            nodes = HttpApi.await(api.status()).nodes();
        } catch (Failure unanswered) {
            return Map.of();
        }
        Map<String, Address> voters = new TreeMap<>();
        for (ClusterFile.Entry member : manifest.nodes(Role.METADATA)) {
            nodes.stream()
                    .filter(node -> node.name().equals(member.name()))
                    .filter(node -> node.figures().getOrDefault(Condition.SPARE, 1L) == 0)
                    .forEach(node -> voters.put(member.name(), member.address()));
        }
        return voters;
    }
}
