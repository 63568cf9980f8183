package dev.shardlog.node.config;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Role;
import dev.shardlog.runtime.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The file that {@code create} reads: the nodes that a cluster begins with.
 *
 * @param nodes the address of each, by role and name
 */
public record FirstNodes(@Nullable Map<String, String> options, Map<Role, Map<String, Address>> nodes) {
    /** The others are in each node's own file. */
    private static final List<String> OPTIONS = List.of("shards", "replicas", "partitions", "backend", "retention");

    public FirstNodes {
        YamlFiles.check(
                options == null || OPTIONS.containsAll(options.keySet()),
                "options",
                "takes only " + String.join(", ", OPTIONS));
    }

    public static FirstNodes read(Path file) {
        return YamlFiles.read(file, FirstNodes.class);
    }

    public Map<String, Address> of(Role role) {
        return nodes.getOrDefault(role, Map.of());
    }

    /** Each host counts as a zone, until the nodes have joined with their own. */
    public Command.Create command(String cluster) {
        Map<String, Blueprint.Site> sites = new TreeMap<>();
        nodes.forEach((role, named) -> named.forEach((name, address) -> YamlFiles.check(
                sites.put(name, new Blueprint.Site(role, address.host(), address.host())) == null,
                "nodes",
                "names " + name + " twice")));
        return Blueprint.firstCommand(cluster, Description.optionsFor(options, sites.values(), "nodes"), sites);
    }
}
