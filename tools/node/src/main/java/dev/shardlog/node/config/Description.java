package dev.shardlog.node.config;

import static dev.shardlog.node.config.YamlFiles.check;
import static java.util.Objects.requireNonNullElse;

import dev.shardlog.cluster.Role;
import dev.shardlog.node.config.Blueprint.Site;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The file that {@code init} reads: which machines there are, and what each one runs.
 *
 * @param options those of {@code up}, apart from the counts of processes and zones
 * @param bucket an outside bucket, in place of the bundled store
 */
public record Description(
        @Nullable Map<String, String> options, @Nullable OutsideBucket bucket, List<Machine> hosts) {
    private static final Map<Role, String> COUNT_KEYS = new TreeMap<>(Map.of(
            Role.METADATA, "metadata",
            Role.COORDINATOR, "coordinators",
            Role.WRITER, "writers",
            Role.BROKER, "brokers",
            Role.OBJECT_LOG, "object_logs",
            Role.OBJECT_STORE, "object_stores",
            Role.INDEXER, "indexers"));

    /** A machine runs one node for each of its {@code roles}. Without a {@code zone}, it is a zone of its own. */
    public record Machine(String host, @Nullable String zone, List<Role> roles) {}

    public static Description read(Path file) {
        return YamlFiles.read(file, Description.class);
    }

    /** The same, with these options where it gives none. */
    public Description orElse(Map<String, String> defaults) {
        Map<String, String> all = new TreeMap<>(defaults);
        all.putAll(requireNonNullElse(options, Map.of()));
        return new Description(all, bucket, hosts);
    }

    public Blueprint blueprint() {
        List<Site> sites = new ArrayList<>();
        for (Machine machine : hosts) {
            String zone = requireNonNullElse(machine.zone(), machine.host());
            machine.roles().forEach(role -> sites.add(new Site(role, machine.host(), zone)));
        }
        return new Blueprint(optionsFor(options, sites, "hosts"), sites, bucket);
    }

    /** @param source the key that lists the sites */
    static ClusterOptions optionsFor(@Nullable Map<String, String> options, Collection<Site> sites, String source) {
        Map<String, Object> changes = new HashMap<>(requireNonNullElse(options, Map.of()));
        changes.putIfAbsent("tls", true);
        check(!changes.containsKey("zones"), "options.zones", "is taken from '" + source + "', and cannot be set");
        COUNT_KEYS.forEach((role, key) -> {
            check(!changes.containsKey(key), "options." + key, "is counted from '" + source + "', and cannot be set");
            changes.put(key, sites.stream().filter(site -> site.role() == role).count());
        });
        return ClusterOptions.DEFAULT.with(changes);
    }
}
