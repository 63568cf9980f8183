package dev.shardlog.node.recovery;

import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.cluster.Role;
import dev.shardlog.host.Credentials;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.SocketNetwork;
import dev.shardlog.metadata.MemberDisks;
import dev.shardlog.metadata.MetadataTuning;
import dev.shardlog.node.DataFolder;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.node.config.Secrets;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.recovery.ClusterRecovery;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.recovery.MemberFolders;
import dev.shardlog.recovery.NodeReport;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Recovers the cluster whose nodes' folders lie in one folder: all of a local cluster's, or at least the metadata members'. */
public final class FolderRecovery implements AutoCloseable {
    private final Map<Path, NodeConfig> members = new TreeMap<>();
    private final Map<String, Disk> memberDisks = new TreeMap<>();
    private final Map<String, Role> roles = new TreeMap<>();
    private final Map<String, Address> addresses = new TreeMap<>();
    private final Map<String, NodeReport.Stored> stored = new TreeMap<>();
    /** Their locks keep nodes, and another recovery, from starting meanwhile. */
    private final List<DataFolder> claimed = new ArrayList<>();

    private FolderRecovery() {}

    /** It runs a local cluster's bundled stores for as long as it needs them. */
    public static ClusterRecovery.Result run(Path dir, Declarations declared) throws IOException, InterruptedException {
        if (!LocalCluster.exists(dir)) {
            return recover(configsIn(dir), declared);
        }
        LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS);
        ClusterFile manifest = cluster.manifest();
        for (ClusterFile.Entry node : manifest.nodes()) {
            if (node.role() != Role.OBJECT_STORE && cluster.process(node.name()).isPresent()) {
                throw Failure.conflict(node.name() + " is still running; stop the cluster with 'shardlog down' first");
            }
        }
        try {
            for (ClusterFile.Entry store : manifest.nodes(Role.OBJECT_STORE)) {
                cluster.start(store.name());
            }
            return recover(
                    manifest.nodes().stream()
                            .map(node -> Blueprint.configFile(dir, node.name()))
                            .toList(),
                    declared);
        } finally {
            cluster.down();
        }
    }

    private static List<Path> configsIn(Path dir) throws IOException {
        if (!Files.isDirectory(dir)) {
            throw new Failure(Failure.Kind.NOT_FOUND, "there is no folder " + dir);
        }
        try (Stream<Path> folders = Files.list(dir)) {
            return folders.map(folder -> folder.resolve(NodeConfig.FILE_NAME))
                    .filter(Files::exists)
                    .sorted()
                    .toList();
        }
    }

    private static ClusterRecovery.Result recover(List<Path> configs, Declarations declared)
            throws IOException, InterruptedException {
        if (configs.stream()
                        .map(file -> NodeConfig.read(file).cluster())
                        .distinct()
                        .count()
                > 1) {
            throw Failure.invalid("the folder has nodes of several clusters");
        }
        try (FolderRecovery recovery = new FolderRecovery()) {
            for (Path file : configs) {
                recovery.claim(file, NodeConfig.read(file));
            }
            return recovery.carryOut(declared);
        }
    }

    private void claim(Path file, NodeConfig node) throws IOException {
        if (roles.put(node.name(), node.role()) != null) {
            throw Failure.invalid("there are two folders of " + node.name());
        }
        addresses.put(node.name(), node.address());
        if (node.role() == Role.OBJECT_STORE) {
            return;
        }
        DataFolder data = DataFolder.claim(file.resolveSibling(node.data()), node);
        claimed.add(data);
        stored.put(node.name(), data.stored());
        if (node.role() == Role.METADATA) {
            members.put(file, node);
            memberDisks.put(node.name(), data.disk());
        }
    }

    /** Any member's configuration. */
    private Map.Entry<Path, NodeConfig> model() {
        return members.entrySet().stream()
                .findFirst()
                .orElseThrow(() -> new Failure(
                        Failure.Kind.NOT_FOUND,
                        "the folder has neither a local cluster nor the folders of metadata members"));
    }

    private MemberFolders memberFolders() {
        NavigableMap<String, MemberFolders.Folder> folders = new TreeMap<>();
        members.values()
                .forEach(member -> folders.put(
                        member.name(),
                        new MemberFolders.Folder(
                                member.address(),
                                member.seat(),
                                member.zone(),
                                member.metadata().keySet())));
        return new MemberFolders(folders);
    }

    private ClusterRecovery.Result carryOut(Declarations declared) throws IOException, InterruptedException {
        Path file = model().getKey();
        NodeConfig config = model().getValue();
        Secrets secrets = Secrets.read(file.resolveSibling(config.secrets()));
        Credentials credentials = config.credentials(secrets, file);
        CompletableFuture<ClusterRecovery.Result> result = new CompletableFuture<>();
        try (EventLoop loop = new EventLoop("recover", config.timings(), result::completeExceptionally);
                S3Bucket bucket = new S3Bucket(loop, config.bucket().with(secrets.bucket(), file), config.cluster())) {
            Inspector inspector = new Inspector(loop, new SocketNetwork(loop, credentials), addresses, stored);
            loop.execute(() -> loop.when(
                    new ClusterRecovery(
                                    loop,
                                    bucket,
                                    new MemberDisks(memberDisks, MetadataTuning.DEFAULT),
                                    memberFolders(),
                                    roles,
                                    inspector::inspect,
                                    declared)
                            .run(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now())),
                    result::complete,
                    result::completeExceptionally));
            return HttpApi.await(result);
        }
    }

    @Override
    public void close() throws IOException {
        for (DataFolder folder : claimed) {
            folder.close();
        }
    }
}
