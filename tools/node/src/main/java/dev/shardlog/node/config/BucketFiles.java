package dev.shardlog.node.config;

import dev.shardlog.cluster.Role;
import dev.shardlog.node.config.NodeConfig.BucketPlace;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** The configuration files of nodes that name one bucket. */
public final class BucketFiles {
    private final List<Path> files;

    /**
     * Takes those that name the same cluster and bucket as the first. An object store's file says what it serves, so it is left out.
     */
    public BucketFiles(List<Path> given) {
        List<Path> clients = given.stream()
                .filter(file -> NodeConfig.read(file).role() != Role.OBJECT_STORE)
                .toList();
        if (clients.isEmpty()) {
            throw Failure.invalid("name the file of a node that is no object store");
        }
        NodeConfig model = NodeConfig.read(clients.getFirst());
        files = clients.stream()
                .filter(file -> sharesBucket(NodeConfig.read(file), model))
                .toList();
    }

    private static boolean sharesBucket(NodeConfig one, NodeConfig other) {
        BucketPlace bucket = one.bucket();
        return one.cluster().equals(other.cluster())
                && bucket.name().equals(other.bucket().name())
                && bucket.endpoints().stream().anyMatch(other.bucket().endpoints()::contains);
    }

    public List<Path> files() {
        return files;
    }

    /** The first file changes last, so that it still names the old bucket after a crash. */
    public void name(OutsideBucket bucket) throws IOException {
        for (Path file : files.reversed()) {
            NodeConfig config = NodeConfig.read(file);
            Path secretsFile = file.resolveSibling(config.secrets());
            Secrets secrets = Secrets.read(secretsFile);
            ObjectNode tree = YamlFiles.YAML.valueToTree(config);
            tree.set("bucket", YamlFiles.YAML.valueToTree(bucket.place()));
            replace(secretsFile, secrets.withBucket(bucket.keys()));
            replace(file, YamlFiles.convert(tree, NodeConfig.class));
        }
    }

    /** The node must still be able to read a file that root has written. */
    private static void replace(Path file, Record contents) throws IOException {
        UserPrincipal owner = Files.getOwner(file);
        PrivateFiles.replace(file, YamlFiles.commented(contents));
        Files.setOwner(file, owner);
    }
}
