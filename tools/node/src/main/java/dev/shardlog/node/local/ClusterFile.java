package dev.shardlog.node.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.shardlog.client.api.ApiJson;
import dev.shardlog.cluster.Role;
import dev.shardlog.host.Trust;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.config.PrivateFiles;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A local cluster's {@code cluster.json}.
 *
 * @param ca the file of its certificate authority, if it uses TLS
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ClusterFile(
        int version, String token, @Nullable String ca, ClusterOptions options, List<Entry> nodes) {
    static final int VERSION = 1;

    /**
     * One node.
     *
     * @param pid its latest process, which may have ended; null before the first
     * @param data the folder with all of its state
     * @param address where its binary protocol listens
     * @param http the base URL of a writer or an indexer
     * @param probes the base URL of its {@code /livez} and {@code /readyz}
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Entry(
            String name,
            Role role,
            @Nullable Long pid,
            String data,
            Address address,
            @Nullable URI http,
            @Nullable URI probes) {}

    public static Path file(Path dir) {
        return dir.resolve("cluster.json");
    }

    public static ClusterFile read(Path dir) throws IOException {
        if (!Files.exists(file(dir))) {
            throw new Failure(Failure.Kind.NOT_FOUND, "there is no cluster in " + dir + "; 'shardlog up' creates one");
        }
        try {
            ClusterFile manifest = ApiJson.MAPPER.readValue(Files.readAllBytes(file(dir)), ClusterFile.class);
            if (manifest == null || manifest.version() != VERSION) {
                throw Failure.invalid(file(dir) + " is not a cluster's manifest of version " + VERSION);
            }
            return manifest;
        } catch (JacksonException malformed) {
            // The parser's own message quotes what it read, which may be the token.
            throw Failure.invalid(file(dir) + " is damaged");
        }
    }

    public Entry node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findAny()
                .orElseThrow(() -> new Failure(
                        Failure.Kind.NOT_FOUND,
                        "no node '" + name + "'; there are "
                                + String.join(
                                        ", ", nodes.stream().map(Entry::name).toList())));
    }

    public List<Entry> nodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    /** The base URLs of the writers and indexers. */
    public List<URI> urls() {
        return nodes.stream().map(Entry::http).filter(Objects::nonNull).toList();
    }

    public Trust trust() {
        return ca == null ? Trust.SYSTEM : Trust.of(Path.of(ca));
    }

    ClusterFile with(Entry changed) {
        return listing(nodes.stream()
                .map(node -> node.name().equals(changed.name()) ? changed : node)
                .toList());
    }

    ClusterFile listing(List<Entry> all) {
        return new ClusterFile(version, token, ca, options, all);
    }

    void write(Path dir) throws IOException {
        PrivateFiles.replace(
                file(dir), ApiJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
    }

    @Override
    public String toString() {
        return "a cluster of " + nodes;
    }
}
