package dev.shardlog.node.config;

import static dev.shardlog.node.config.YamlFiles.check;
import static java.util.Objects.requireNonNullElse;

import dev.shardlog.cluster.Role;
import dev.shardlog.host.FolderDisk;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * A node for a cluster that exists. It becomes a member by starting.
 *
 * @param port its binary port
 * @param httpPort if null, a writer or an indexer takes the next port, and another role has no probes
 * @param backend null for the usual one of its role; an unknown name creates a backend
 * @param bucket for an object-log service, a bucket other than that of the node that it is modelled on
 */
public record Newcomer(
        Role role,
        String name,
        String zone,
        String host,
        int port,
        @Nullable Integer httpPort,
        @Nullable String backend,
        @Nullable OutsideBucket bucket) {
    public Newcomer {
        if (role == Role.OBJECT_STORE) {
            throw Failure.invalid(
                    "the number of nodes with the role " + role.label() + " is fixed when a cluster is created");
        }
        check(
                backend == null || NodeConfig.servesBackend(role),
                "backend",
                "is only for brokers and object-log services");
        check(bucket == null || role == Role.OBJECT_LOG, "bucket", "is only for object-log services");
        check(
                bucket == null || (backend != null && !backend.equals(ClusterOptions.OBJECTS)),
                "bucket",
                "needs a backend of its own");
    }

    /** Its configuration, with everything that it does not say taken from another node's. */
    public NodeConfig configLike(Path model) {
        NodeConfig like = NodeConfig.read(model);
        ObjectNode tree = YamlFiles.YAML.valueToTree(like);
        tree.remove(List.of("bind", "http_port", "backend", "object_stores", "object_latency"));
        tree.put("name", name)
                .put("role", role.label())
                .put("zone", zone)
                .put("host", host)
                .put("port", port);
        tree.put("data", Blueprint.DATA_FOLDER).put("secrets", Blueprint.SECRETS_FILE);
        tree.put("heap_percent", HeapShares.percentLike(role, like));
        if (httpPort != null || NodeConfig.servesHttp(role)) {
            tree.put("http_port", requireNonNullElse(httpPort, port + 1));
        }
        if (NodeConfig.servesBackend(role)) {
            tree.put("backend", backend != null ? backend : NodeConfig.usualBackend(role));
        }
        if (bucket != null) {
            tree.set("bucket", YamlFiles.YAML.valueToTree(bucket.place()));
        }
        if (tree.hasNonNull("tls")) {
            tree.set("tls", YamlFiles.YAML.valueToTree(TlsFiles.ISSUED));
        }
        return YamlFiles.convert(tree, NodeConfig.class);
    }

    /** Writes its folder into {@code dir}, which holds the authority if the cluster uses TLS. */
    public NodeConfig create(Path model, Path dir) throws IOException {
        NodeConfig config = configLike(model);
        NodeConfig like = NodeConfig.read(model);
        Path secretsFile = model.resolveSibling(like.secrets());
        Secrets secrets = Secrets.read(secretsFile);
        Path token = dir.resolve(Blueprint.TOKEN_FILE);
        if (Files.exists(token) && !Files.readString(token).strip().equals(secrets.token())) {
            throw Failure.conflict(
                    secretsFile + " and " + token
                            + " hold different tokens, so the new node could accept one that has been replaced; update the old one");
        }
        Authority authority = like.tls() == null
                ? null
                : authorityFor(model.resolveSibling(like.tls().ca()), dir);
        if (Files.exists(dir.resolve(name))) {
            throw Failure.conflict(dir.resolve(name) + " exists already; a new node needs a new name");
        }
        FolderDisk.createDurably(dir.resolve(name).toAbsolutePath());
        Blueprint.write(dir, config, bucket == null ? secrets : secrets.withBucket(bucket.keys()), authority);
        return config;
    }

    /** A model may be a copy of a node's YAML files alone. */
    private static Authority authorityFor(Path trustedByModel, Path dir) {
        Authority authority = Authority.open(dir);
        if (Files.exists(trustedByModel) && !authority.isIn(trustedByModel)) {
            throw Failure.conflict(dir.resolve(Authority.KEY) + " belongs to no authority in " + trustedByModel
                    + ", so the new node could not join; put the present authority's ca.pem and ca.key in " + dir);
        }
        return authority;
    }
}
