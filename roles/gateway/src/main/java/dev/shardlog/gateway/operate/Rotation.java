package dev.shardlog.gateway.operate;

import dev.shardlog.client.api.Status.NodeView;
import dev.shardlog.runtime.Condition;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names the nodes that are a step behind in a change of the certificate authority, and that the next step would cut off. */
final class Rotation {
    private Rotation() {}

    static List<String> stragglers(List<NodeView> nodes) {
        return Stream.of(
                        behind(nodes, Condition.NEWEST_AUTHORITY)
                                .map(names -> "the new authority is not trusted yet by " + names
                                        + ", so use no certificate of it")
                                .or(() -> unlike(nodes)),
                        behind(nodes, Condition.OWN_AUTHORITY)
                                .map(names -> "an old certificate is still used by " + names
                                        + ", so keep trusting the old authority"))
                .flatMap(Optional::stream)
                .toList();
    }

    private static Optional<String> behind(List<NodeView> nodes, String figure) {
        return allButLast(grouped(nodes, figure));
    }

    /** Nothing tells which side is behind, so it names the smaller. */
    private static Optional<String> unlike(List<NodeView> nodes) {
        return allButLast(grouped(nodes, Condition.AUTHORITIES).stream()
                        .sorted(Comparator.comparingInt(List::size))
                        .toList())
                .map(names -> "the authorities in ca.pem of " + names + " are not those of the other nodes");
    }

    /** The nodes' names, in the order of that figure. */
    private static List<List<String>> grouped(List<NodeView> nodes, String figure) {
        TreeMap<Long, List<String>> groups = nodes.stream()
                .filter(node -> node.figures().containsKey(figure))
                .collect(Collectors.groupingBy(
                        node -> node.figures().getOrDefault(figure, 0L),
                        TreeMap::new,
                        Collectors.mapping(NodeView::name, Collectors.toList())));
        return List.copyOf(groups.values());
    }

    private static Optional<String> allButLast(List<List<String>> groups) {
        return groups.size() < 2
                ? Optional.empty()
                : Optional.of(groups.subList(0, groups.size() - 1).stream()
                        .flatMap(List::stream)
                        .sorted()
                        .collect(Collectors.joining(", ")));
    }
}
